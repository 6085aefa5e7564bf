package members

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harborline/internal/app/local/input"
	"harborline/internal/identity"
	"harborline/schema"
)

// table is a CSV file of people.
type table struct {
	separator rune
	// heading is nil if the file has none. Its columns are then the name and any card, which the first row must have.
	heading []string
	// known are the teams that there are. spellings has the others as the file first writes them, by [nameKey].
	known     []string
	spellings map[string]string
	rows      []row
}

type row struct {
	cells []string
	name  string
	// card is the zero value for someone who is to be invited.
	card  identity.Card
	teams []string
}

func (r row) hasCard() bool { return len(r.card.Devices) > 0 }

// column says what a column's cells are.
type column uint8

const (
	other column = iota
	fullName
	// bareName is the whole name, or whichever half no other column has.
	bareName
	firstName
	lastName
	// displayName counts only in a row that has no other.
	displayName
	cardColumn
	teamColumn
)

// headings are without spaces, case and punctuation. Only those of teams may be numbered.
var headings = map[string]column{
	"name": bareName, "names": bareName, "fullname": fullName, "displayname": displayName,
	"firstname": firstName, "givenname": firstName, "forename": firstName, "lastname": lastName, "surname": lastName, "familyname": lastName,
	"card": cardColumn, "team": teamColumn, "teams": teamColumn, "teamname": teamColumn, "teamnames": teamColumn,
}

func columnOf(heading string) column {
	plain := strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) || r == '#' {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
	if headings[strings.TrimRight(plain, "0123456789")] == teamColumn {
		return teamColumn
	}
	return headings[plain]
}

func isName(heading string) bool {
	return slices.Contains([]column{fullName, bareName, firstName, lastName, displayName}, columnOf(heading))
}

func errTable(format string, args ...any) error {
	return schema.Errorf(schema.CodeInvalid, format, args...).
		WithHint("nothing was done; save it as CSV, with a first row that heads the columns Name, and if wanted Card and Teams")
}

// decodeText reads UTF-8, or UTF-16 after its mark. Nothing in a file says which other encoding it has.
func decodeText(file []byte) (string, error) {
	text, _, err := transform.Bytes(textunicode.BOMOverride(textunicode.UTF8.NewDecoder()), file)
	if err != nil || bytes.ContainsRune(text, 0) {
		return "", errTable("the file is not text")
	}
	if !bytes.ContainsRune(text, '\n') { // Old spreadsheets on a Mac end lines so.
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	if at := bytes.IndexRune(text, utf8.RuneError); at >= 0 {
		return "", schema.Errorf(schema.CodeInvalid, "line %d is not in UTF-8, so its letters cannot be told", 1+bytes.Count(text[:at], []byte("\n"))).
			WithHint("nothing was done; save the file as \"CSV UTF-8\"")
	}
	return string(text), nil
}

// separatorOf goes by Excel's "sep=" line, which it drops, or else by what gives the first line the most known headings, and then the most cells.
func separatorOf(text string) (separator rune, rest string) {
	first, after, _ := strings.Cut(strings.TrimLeft(text, "\r\n"), "\n")
	if named, ok := strings.CutPrefix(strings.TrimRight(first, "\r"), "sep="); ok && len(named) == 1 {
		return rune(named[0]), after
	}
	most := 0
	for _, candidate := range ",;\t" {
		cells, _ := reader(first, candidate).Read() // A quotation mark out of place rules a separator out.
		score := len(cells)
		for _, cell := range cells {
			if columnOf(cell) != other {
				score += len(first)
			}
		}
		if score > most {
			separator, most = candidate, score
		}
	}
	if most == 0 {
		separator = ','
	}
	return separator, text
}

func reader(text string, separator rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord = separator, -1
	return r
}

// readTable reads a file, given the names of the teams that there are.
func readTable(file []byte, teams ...string) (t table, _ error) {
	text, err := decodeText(file)
	if err != nil {
		return t, err
	}
	t.separator, text = separatorOf(text)
	r, cards := reader(text, t.separator), map[identity.PersonID]int{}
	t.known, t.spellings = teams, map[string]string{}
	lines := map[string]int{}
	for {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return t, errTable("the file cannot be read: %v", err)
		}
		line, _ := r.FieldPos(0)
		switch first := t.heading == nil && len(t.rows) == 0; {
		case slices.ContainsFunc(cells, t.mayHoldRows):
			return t, schema.Errorf(schema.CodeInvalid, "line %d: a quotation mark there takes in what follows, up to the next one", line).
				WithHint("nothing was done; write out any ditto marks, and close every quotation mark on its line")
		case strings.TrimSpace(strings.Join(cells, "")) == "":
			continue
		case first && slices.ContainsFunc(cells, func(cell string) bool { return columnOf(cell) != other }):
			if t.heading = cells; !slices.ContainsFunc(cells, isName) {
				return t, errTable("the file has no column of names")
			} else if twice := repeatedHeading(cells); twice != "" {
				return t, errTable("line %d: two columns are headed %q, or the like", line, input.Clip(twice))
			}
			continue
		case first && !slices.ContainsFunc(cells, identity.IsCard): // It could be a heading in another language.
			return t, errTable("the file has no heading that is known")
		}
		whole := strings.Join(cells, "\x00")
		next, err := t.readRow(cells)
		switch earlier := cards[next.card.Person]; {
		case err != nil:
			return t, errTable("line %d: %s", line, err)
		case earlier > 0 && next.hasCard():
			return t, errTable("lines %d and %d have the same person's card", earlier, line)
		case lines[whole] > 0:
			return t, schema.Errorf(schema.CodeInvalid, "lines %d and %d are the same", lines[whole], line).
				WithHint("nothing was done; delete one, or if they are two people, add a column that tells them apart")
		case len(t.rows) == MaxRows:
			return t, schema.Errorf(schema.CodeTooLarge, "the file has more than %d people", MaxRows).WithHint("nothing was done; split it")
		}
		t.rows, cards[next.card.Person], lines[whole] = append(t.rows, next), line, line
	}
	if len(t.rows) == 0 {
		return t, errTable("the file names nobody")
	}
	return t, nil
}

// mayHoldRows reports whether a cell looks like all that lies between two stray quotation marks.
// It then begins where a ditto mark's cell ends, or one of its later lines has as many cells as the heading.
func (t table) mayHoldRows(cell string) bool {
	separator := string(t.separator)
	first, rest, spans := strings.Cut(strings.TrimLeft(cell, " "), "\n")
	if !spans {
		return first != "" && strings.Trim(first, separator+" ") == ""
	}
	return first == "" || strings.HasPrefix(first, separator) ||
		slices.ContainsFunc(strings.Split(rest, "\n"), func(line string) bool { // In prose a space follows a comma.
			return t.heading != nil && strings.Count(line, separator)-strings.Count(line, separator+" ") >= len(t.heading)-1
		})
}

func repeatedHeading(heading []string) string {
	seen := map[column]bool{}
	for _, cell := range heading {
		kind := columnOf(cell)
		if seen[kind] && kind != other && kind != teamColumn {
			return cell
		}
		seen[kind] = true
	}
	return ""
}

// readRow reads only the columns that the heading names.
func (t table) readRow(cells []string) (r row, err error) {
	r.cells = cells
	parts := map[column]string{}
	for i, cell := range cells {
		var kind column
		switch cell = strings.Join(strings.Fields(cell), " "); {
		case cell == "":
			continue
		case i < len(t.heading):
			kind = columnOf(t.heading[i])
		case t.heading == nil && identity.IsCard(cell) && parts[cardColumn] == "":
			kind = cardColumn
		case t.heading == nil && i == 0:
			kind = fullName
		default: // It could be a team, half of a name or an address.
			return r, errors.New("one of its columns has no heading")
		}
		if parts[kind] = cell; kind != teamColumn {
			continue
		}
		teams, err := t.readTeams(cells[i])
		if err != nil {
			return r, err
		}
		for _, team := range teams {
			if !slices.Contains(r.teams, team) {
				r.teams = append(r.teams, team)
			}
		}
	}
	if r.name, err = input.CleanName(wholeName(parts)); err == nil && parts[cardColumn] != "" {
		r.card, err = input.ParseCard(parts[cardColumn])
	}
	return r, err
}

// wholeName drops nothing of a name. "Name" is the whole if it has the words of the halves and more. Otherwise it is the half that is missing.
func wholeName(parts map[column]string) string {
	first, last, bare := parts[firstName], parts[lastName], parts[bareName]
	words := func(name string) []string {
		return strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
	}
	halves, all := words(first+" "+last), words(bare)
	switch {
	case len(all) > len(halves) && !slices.ContainsFunc(halves, func(word string) bool { return !slices.Contains(all, word) }):
		first, last = bare, ""
	case first == "":
		first = bare
	case last == "":
		last = bare
	}
	return cmp.Or(parts[fullName], strings.TrimSpace(first+" "+last), parts[displayName])
}

// readTeams splits a cell, but never the name of a team that there is. A comma may also be part of a new team's name,
// so it does not part a team that there is from one that there is not.
func (t table) readTeams(cell string) (teams []string, _ error) {
	for _, list := range t.split(cell, ";|\n") {
		names, known := t.split(list, ","), 0
		for _, name := range names {
			name, err := input.CleanName(name)
			if err != nil {
				return nil, err
			}
			like := t.knownAs(name)
			if len(like) > 1 {
				return nil, fmt.Errorf("%q fits %d teams", name, len(like))
			}
			t.spellings[nameKey(name)] = cmp.Or(t.spellings[nameKey(name)], name)
			teams, known = append(teams, append(like, t.spellings[nameKey(name)])[0]), known+len(like)
		}
		if known > 0 && known < len(names) {
			return nil, fmt.Errorf("%q could be one new team or several; make the new team first, or put semicolons between the teams", input.Clip(list))
		}
	}
	return teams, nil
}

func (t table) split(text, separators string) (parts []string) {
	if len(t.knownAs(strings.TrimSpace(text))) > 0 {
		separators = ""
	}
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(separators, r) }) {
		if part = strings.TrimSpace(part); part != "" {
			parts = append(parts, part)
		}
	}
	return parts
}

// knownAs returns the team that has a name, or else those that have it in another case.
func (t table) knownAs(name string) []string {
	if name = input.NormalName(name); slices.Contains(t.known, name) {
		return []string{name}
	}
	return slices.DeleteFunc(slices.Clone(t.known), func(team string) bool { return nameKey(team) != nameKey(name) })
}

// withLinks returns the table with one more column, in a form that spreadsheets open.
func (t table) withLinks(members []schema.NewMember) []byte {
	lines := [][]string{t.heading}
	if t.heading == nil {
		lines[0] = []string{"Name"}
	}
	width := len(lines[0])
	for _, r := range t.rows {
		lines, width = append(lines, r.cells), max(width, len(r.cells))
	}
	file := bytes.NewBufferString("\ufeff")
	w := csv.NewWriter(file)
	w.Comma, w.UseCRLF = t.separator, true
	for i, cells := range lines {
		last := "Link"
		if i > 0 {
			last = members[i-1].Link
		}
		_ = w.Write(slices.Concat(cells, make([]string, width-len(cells)), []string{last})) // The reader took the same separator.
	}
	w.Flush()
	return file.Bytes()
}
