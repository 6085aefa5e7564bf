package members

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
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
	// spellings has each team as the file first writes it, by its name in lower case.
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

// column says what a column's cells are.
type column uint8

const (
	other column = iota
	fullName
	firstName
	lastName
	cardColumn
	teamColumn
)

// headings are without spaces, case and punctuation. Only those of teams may be numbered.
var headings = map[string]column{
	"name": fullName, "names": fullName, "fullname": fullName, "displayname": fullName,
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
	return slices.Contains([]column{fullName, firstName, lastName}, columnOf(heading))
}

func errTable(format string, args ...any) error {
	return schema.Errorf(schema.CodeInvalid, format, args...).
		WithHint("nothing was done; save it as CSV, with a first row that heads the columns Name, and if wanted Card and Teams")
}

// decodeText reads UTF-8, or UTF-16 after its mark. Anything else is taken for what Excel saves in western Europe and America.
func decodeText(file []byte) (string, error) {
	fallback := textunicode.UTF8.NewDecoder()
	if !utf8.Valid(file) {
		fallback = charmap.Windows1252.NewDecoder()
	}
	text, _, err := transform.Bytes(textunicode.BOMOverride(fallback), file)
	if err != nil || bytes.ContainsRune(text, 0) {
		return "", errTable("the file is not text")
	}
	if !bytes.ContainsRune(text, '\n') { // Old spreadsheets on a Mac end lines so.
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	return string(text), nil
}

// separatorOf goes by Excel's "sep=" line, which it drops, or else by what splits the first line most.
func separatorOf(text string) (separator rune, rest string) {
	first, after, _ := strings.Cut(strings.TrimLeft(text, "\r\n"), "\n")
	if named, ok := strings.CutPrefix(strings.TrimRight(first, "\r"), "sep="); ok && len(named) == 1 {
		return rune(named[0]), after
	}
	most := 0
	for _, candidate := range ",;\t" {
		if cells, _ := reader(first, candidate).Read(); len(cells) > most { // A quotation mark out of place rules a separator out.
			separator, most = candidate, len(cells)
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

func readTable(file []byte) (t table, _ error) {
	text, err := decodeText(file)
	if err != nil {
		return t, err
	}
	t.separator, text = separatorOf(text)
	r, cards := reader(text, t.separator), map[identity.PersonID]int{}
	t.spellings = map[string]string{}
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
		case strings.TrimSpace(strings.Join(cells, "")) == "":
			continue
		case first && slices.ContainsFunc(cells, func(cell string) bool { return columnOf(cell) != other }):
			if t.heading = cells; !slices.ContainsFunc(cells, isName) {
				return t, errTable("the file has no column of names")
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
		case earlier > 0 && len(next.card.Devices) > 0:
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

func (t table) readRow(cells []string) (row, error) {
	r, parts := row{cells: cells}, map[column]string{}
	for i, cell := range cells {
		kind := other
		switch cell = strings.Join(strings.Fields(cell), " "); {
		case cell == "":
		case identity.IsCard(cell):
			kind = cardColumn
		case t.heading == nil && i == 0:
			kind = fullName
		case t.heading == nil || i >= len(t.heading): // It could be a team, half of a name or an address.
			return r, errors.New("one of its columns has no heading")
		default:
			kind = columnOf(t.heading[i])
		}
		if kind != teamColumn {
			parts[kind] = cmp.Or(parts[kind], cell)
			continue
		}
		for _, team := range strings.FieldsFunc(cells[i], func(r rune) bool { return strings.ContainsRune(",;|\n", r) }) {
			if strings.TrimSpace(team) == "" {
				continue
			} else if team, err := input.CleanName(strings.TrimSpace(team)); err != nil {
				return r, err
			} else if team = t.spelling(team); !slices.Contains(r.teams, team) {
				r.teams = append(r.teams, team)
			}
		}
	}
	if !strings.Contains(parts[fullName], parts[firstName]) || parts[fullName] == "" { // Beside a first name, "Name" may be the surname.
		parts[fullName] = strings.TrimSpace(parts[firstName] + " " + cmp.Or(parts[lastName], parts[fullName]))
	}
	var err error
	if r.name, err = input.CleanName(parts[fullName]); err == nil && parts[cardColumn] != "" {
		r.card, err = input.ParseCard(parts[cardColumn])
	}
	return r, err
}

func (t table) spelling(team string) string {
	key := strings.ToLower(team)
	t.spellings[key] = cmp.Or(t.spellings[key], team)
	return t.spellings[key]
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
