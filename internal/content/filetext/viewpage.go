package filetext

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"harborline/internal/base/lazyre"

	"golang.org/x/net/html"
)

var (
	// unshownTags are those that a browser draws otherwise than as the words inside them.
	unshownTags = strings.Fields("applet audio canvas embed frame iframe math meter object progress select svg video")
	// tellingRule matches a style sheet that strikes text or adds some. Those are not applied.
	tellingRule = lazyre.New(`(?i)line-through|[{;\s]content\s*:\s*["']\S`)
	pageBlanks  = lazyre.New(`[ \t\r\n]+`)
)

// pageLayout keeps what the places of a web page's words say: rows, cells and the numbers of lists.
type pageLayout struct {
	*extraction
	tables []pageTable
	// lists has the next number in each open list, or zero if it has bullets.
	lists []int
}

// pageTable is an open table.
type pageTable struct {
	inRow, inCell bool
	// column is that of the next cell, and width how many the open cell has.
	column, width int
	// spanned has, by column, how many rows a cell still covers, with the present one.
	spanned map[int]int
	// from is where the open cell's words begin, and due what must come between them and any more.
	from int
	due  string
}

func (l *pageLayout) table() *pageTable {
	if len(l.tables) == 0 {
		return nil
	}
	return &l.tables[len(l.tables)-1]
}

// text writes some words. In a table, the blanks of the source break no row.
func (l *pageLayout) text(with pen, words string) error {
	t := l.table()
	if t == nil {
		return l.put(with, words)
	}
	words = pageBlanks.ReplaceAllString(words, " ")
	inner := strings.Trim(words, " ")
	if strings.HasPrefix(words, " ") {
		t.due = cmp.Or(t.due, " ")
	}
	if inner == "" {
		return nil
	}
	var err error
	if l.words.Len() > t.from {
		err = l.write(t.due)
	}
	t.due = words[len(strings.TrimRight(words, " ")):]
	return cmp.Or(err, l.put(with, inner))
}

// tag writes what a tag stands for.
func (l *pageLayout) tag(token html.Token) error {
	isStart, t := token.Type != html.EndTagToken, l.table()
	value := func(name string) (string, bool) {
		if i := slices.IndexFunc(token.Attr, func(a html.Attribute) bool { return a.Key == name }); i >= 0 {
			return token.Attr[i].Val, true
		}
		return "", false
	}
	number := func(name string) int {
		text, _ := value(name)
		n, _ := strconv.Atoi(text) // Most have none.
		return max(n, 1)
	}
	l.passedOver = l.passedOver || slices.Contains(unshownTags, token.Data)
	switch name := token.Data; {
	case name == "table" && isStart:
		l.passedOver = l.passedOver || len(l.tables) >= maxPageDepth
		err := l.write("\n")
		l.tables = append(l.tables[:min(len(l.tables), maxPageDepth-1)], pageTable{spanned: map[int]int{}, from: l.words.Len()})
		return err
	case name == "table" && t != nil:
		err := l.endRow(t)
		l.tables = l.tables[:len(l.tables)-1]
		return cmp.Or(err, l.write("\n"))
	case name == "tr" && t != nil:
		return l.endRow(t)
	case (name == "td" || name == "th") && t != nil:
		if err := l.endCell(t); err != nil || !isStart {
			return err
		}
		return l.beginCell(t, min(number("colspan"), maxProseColumns), number("rowspan"))
	case name == "blockquote" && isStart:
		return cmp.Or(l.endLine(), l.text(pen{}, "[quotation]"), l.endLine())
	case name == "blockquote":
		return cmp.Or(l.endLine(), l.text(pen{}, "[end of quotation]"), l.endLine())
	case name == "q" && isStart:
		return l.text(pen{}, "“")
	case name == "q":
		return l.text(pen{}, "”")
	case name == "img" && isStart:
		if width, _ := value("width"); width == "0" || width == "1" { // It only tells its sender that the mail was opened.
			return nil
		}
		alt, _ := value("alt")
		l.passedOver = true
		return l.text(pen{}, " ["+strings.TrimSuffix("picture: "+alt, ": ")+"] ")
	case name == "input" && isStart:
		kind, _ := value("type")
		shown, _ := value("value")
		if _, checked := value("checked"); strings.EqualFold(kind, "checkbox") || strings.EqualFold(kind, "radio") {
			return l.text(pen{}, tickBox(checked)+" ")
		}
		return l.text(pen{}, " ["+shown+"] ")
	case name == "ol" && isStart:
		_, isReversed := value("reversed")
		kind, _ := value("type")
		l.lists, l.passedOver = append(l.lists, number("start")), l.passedOver || isReversed || kind != "" && kind != "1"
	case name == "ul" && isStart:
		l.lists = append(l.lists, 0)
	case (name == "ol" || name == "ul") && len(l.lists) > 0:
		l.lists = l.lists[:len(l.lists)-1]
	case name == "li" && isStart && len(l.lists) > 0 && l.lists[len(l.lists)-1] > 0:
		next := &l.lists[len(l.lists)-1]
		if _, isSet := value("value"); isSet {
			*next = number("value")
		}
		*next++
		return cmp.Or(l.endLine(), l.text(pen{}, strconv.Itoa(*next-1)+". "))
	case isInline(name):
		return nil
	}
	return l.endLine()
}

func (l *pageLayout) endLine() error {
	if t := l.table(); t != nil {
		t.due = "\n"
		return nil
	}
	return l.write("\n")
}

// beginCell first leaves a blank for each column that a cell of an earlier row covers.
func (l *pageLayout) beginCell(t *pageTable, columns, rows int) error {
	var before strings.Builder
	if !t.inRow {
		if l.words.Len() > t.from {
			before.WriteString("\n")
		}
		before.WriteString(cellBar[1:])
	}
	for ; t.spanned[t.column] > 0; t.column++ {
		before.WriteString(cellBar)
	}
	for i := range columns {
		t.spanned[t.column+i] = rows
	}
	err := l.write(before.String())
	t.inRow, t.inCell, t.width, t.from, t.due = true, true, columns, l.words.Len(), ""
	return err
}

func (l *pageLayout) endCell(t *pageTable) error {
	if !t.inCell {
		return nil
	}
	t.inCell, t.column = false, t.column+t.width
	return l.write(strings.Repeat(cellBar, t.width))
}

func (l *pageLayout) endRow(t *pageTable) error {
	if !t.inRow {
		return nil
	}
	err := cmp.Or(l.endCell(t), l.write("\n"))
	t.inRow, t.column, t.from = false, 0, l.words.Len()
	for column := range t.spanned {
		if t.spanned[column]--; t.spanned[column] <= 0 {
			delete(t.spanned, column)
		}
	}
	return err
}

func tickBox(ticked bool) string {
	if ticked {
		return "☒"
	}
	return "☐"
}
