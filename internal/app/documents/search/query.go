package search

import (
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"harborline/internal/base/lazyre"
	"harborline/internal/content/wordindex"
	"harborline/schema"
)

// query holds if each of its clauses does, and a clause if any of its conditions does.
type query [][]condition

// condition is a term or a filter, or with not its opposite.
type condition struct {
	not    bool
	term   wordindex.Term
	filter filter
	// number is its place in the query.
	number int
}

type filter func(*document, stamp) bool

// token matches a minus, a filter's name, and a word or a phrase.
var token = lazyre.New(`(-?)(?:(?i:(folder|type|after|before):)("[^"]*"?|[^\s\pZ"]*)|("[^"]*"?|[^\s\pZ"]+))`)

func parseQuery(text string) (q query, _ error) {
	var or, not bool
	conditions := 0
	for _, m := range token.FindAllStringSubmatch(wordindex.StraightQuotes.Replace(text), -1) {
		c := condition{not: not != (m[1] != ""), number: conditions}
		terms, err := wordindex.Parse(m[4])
		switch {
		case err != nil:
			return nil, schema.Errorf(schema.CodeTooLarge, "%v", err)
		case m[0] == "NOT":
			not = !not
			continue
		case (m[0] == "OR" || m[0] == "AND") && len(q) > 0:
			or = m[0] == "OR"
			continue
		case m[2] != "":
			if c.filter, err = parseFilter(strings.ToLower(m[2]), strings.Trim(m[3], `"`)); err != nil {
				return nil, err
			}
		case strings.HasPrefix(m[4], "(") && !strings.Contains(m[4], ")") && (c.not || slices.Contains(strings.Fields(text), "OR")):
			return nil, schema.Errorf(schema.CodeInvalid, "brackets do not group words").WithHint("`harbor bid OR tender` finds harbor with either of the others")
		case len(terms) == 0:
			continue
		default:
			c.term = terms[0]
		}
		if conditions++; conditions > maxConditions {
			return nil, schema.Errorf(schema.CodeTooLarge, "the query is too long: it may have %d words, phrases and filters", maxConditions)
		} else if !or {
			q = append(q, nil)
		}
		q[len(q)-1], or, not = append(q[len(q)-1], c), false, false
	}
	if or || not {
		return nil, schema.Errorf(schema.CodeInvalid, "a word must follow OR and NOT").WithHint("to find one of those words, write it in small letters")
	}
	return q, nil
}

// families are the types that stand for several extensions.
var families = map[string]string{
	"mail": "eml mbox", "word": "doc docx docm odt rtf", "sheet": "xls xlsx xlsm ods csv tsv", "slides": "ppt pptx odp", "text": "txt md markdown",
	"picture": "jpg jpeg png gif webp tif tiff heic bmp svg", "audio": "mp3 m4a wav ogg oga opus flac aac", "video": "mp4 m4v mov webm mkv avi ogv",
	"archive": "zip tar gz tgz bz2 7z rar",
}

func parseFilter(name, value string) (filter, error) {
	fold := wordindex.Fold
	switch value = fold(value); {
	case strings.Trim(value, "/.") == "":
		return nil, schema.Errorf(schema.CodeInvalid, "%s: needs a value, with no space before it", name).WithHint(`such as folder:"court files", type:pdf or after:2024-03-01`)
	case name == "folder":
		folder := "/" + strings.Trim(value, "/") + "/"
		return func(doc *document, _ stamp) bool { return strings.Contains("/"+fold(doc.Path), folder) }, nil
	case name == "type":
		extensions := append(strings.Fields(families[value]), strings.TrimPrefix(value, "."))
		return func(doc *document, p stamp) bool {
			return value == "mail" && p.IsMail || slices.Contains(extensions, strings.TrimPrefix(fold(path.Ext(doc.Path)), "."))
		}, nil
	}
	start, err := time.Parse(time.DateOnly[:min(len(value), len(time.DateOnly))], value)
	if err != nil || !slices.Contains([]int{4, 7, 10}, len(value)) {
		return nil, schema.Errorf(schema.CodeInvalid, "%s: takes a year, a month or a day", name).WithHint("such as 2024, 2024-03 or 2024-03-01")
	}
	return func(_ *document, p stamp) bool { return (p.Dated < start.UnixMicro()) == (name == "before") }, nil
}

// wanted returns the terms that a snippet marks.
func (q query) wanted() (terms []wordindex.Term) {
	for _, c := range slices.Concat(q...) {
		if c.filter == nil && !c.not {
			terms = append(terms, c.term)
		}
	}
	return terms
}

// findings has, for each condition of a query in order, the texts of a batch that have its term.
type findings [maxConditions]wordindex.Found

func (q query) lookUp(index *wordindex.Segment, encoded io.ReaderAt, found *findings) (err error) {
	for _, c := range slices.Concat(q...) {
		if c.filter == nil && err == nil {
			found[c.number], err = index.Find(encoded, c.term)
		}
	}
	return err
}

// piece is a text that can be a hit.
type piece struct {
	stamp
	text  int
	found *findings
}

// grade is how well something matches. The best is the least.
type grade int

const (
	byName grade = iota
	byText
	noMatch
)

func (q query) grade(doc *document, p *piece) (worst grade) {
	for _, clause := range q {
		best := noMatch
		for i := range clause {
			best = min(best, clause[i].grade(doc, p))
		}
		if worst = max(worst, best); worst == noMatch {
			break
		}
	}
	return worst
}

func (c *condition) grade(doc *document, p *piece) grade {
	g := noMatch
	if c.filter != nil && c.filter(doc, p.stamp) || c.filter == nil && doc.name.Has(c.term) {
		g = byName
	} else if p.found[c.number].Has(p.text) {
		g = byText
	}
	switch {
	case !c.not:
		return g
	case g == noMatch:
		return byName
	}
	return noMatch
}
