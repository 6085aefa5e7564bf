package web

import (
	"strings"

	"harborline/client"
)

// The Markdown renderer's time can grow with the square of a text, which may be
// anyone's. The sandbox would stop it, but only after a wait.

func errIntricate() error {
	return client.Errorf(client.CodeTooLarge, "this text is too intricate to preview").WithHint("read it as it is written")
}

// isIntricate reports whether parsing a text may cost too much. Each mark can
// cause a search of its paragraph, each line a visit to every block that is open
// around it, and each row of a table as many cells as the widest.
func isIntricate(text string) bool {
	var (
		paragraph            struct{ bytes, marks, rows, columns int }
		searched, cells      int
		lines, deepestPrefix int
	)
	for line := range strings.Lines(text + "\n\n") {
		lines++
		content := strings.TrimLeft(line, " \t\r\n")
		if content == "" {
			searched, cells = searched+paragraph.marks*paragraph.bytes, cells+paragraph.rows*paragraph.columns
			paragraph.bytes, paragraph.marks, paragraph.rows, paragraph.columns = 0, 0, 0, 0
			continue
		}
		prefix := line[:len(line)-len(strings.TrimLeft(line, " \t>-+*.)0123456789"))]
		deepestPrefix = max(deepestPrefix, countOf(prefix, " \t>"))
		paragraph.bytes, paragraph.marks = paragraph.bytes+len(line), paragraph.marks+countOf(line, "[*_~`<")
		paragraph.rows, paragraph.columns = paragraph.rows+1, max(paragraph.columns, strings.Count(line, "|"))
	}
	return searched > maxPreviewSearch || cells > maxPreviewCells || deepestPrefix*(lines+deepestPrefix) > maxPreviewVisits
}

func countOf(text, signs string) (n int) {
	for _, sign := range signs {
		n += strings.Count(text, string(sign))
	}
	return n
}
