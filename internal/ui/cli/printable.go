package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// actsOnTerminal reports whether r can move the cursor, start an escape
// sequence, forge a line or reorder the text around it.
func actsOnTerminal(r rune) bool {
	if r >= ' ' && r <= '~' { // A long listing is nearly all this.
		return false
	}
	return unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp) || r >= 0x202a && r <= 0x202e || r >= 0x2066 && r <= 0x2069
}

// printable returns s as one harmless line, with Go escapes in place of
// control characters and invalid UTF-8.
func printable(s string) string {
	if utf8.ValidString(s) && !strings.ContainsFunc(s, actsOnTerminal) {
		return s
	}
	var out strings.Builder
	for s != "" {
		r, size := utf8.DecodeRuneInString(s)
		if actsOnTerminal(r) || r == utf8.RuneError && size == 1 {
			out.WriteString(strings.Trim(strconv.QuoteToASCII(s[:size]), `"`))
		} else {
			out.WriteString(s[:size])
		}
		s = s[size:]
	}
	return out.String()
}

// printableJSON escapes what encoding/json leaves raw. The value is unchanged.
func printableJSON(encoded []byte) []byte {
	if !bytes.ContainsFunc(encoded, actsOnTerminal) {
		return encoded
	}
	var out []byte
	for _, r := range string(encoded) {
		if actsOnTerminal(r) {
			out = fmt.Appendf(out, `\u%04x`, r)
		} else {
			out = utf8.AppendRune(out, r)
		}
	}
	return out
}

// copyPrintable copies a document to a terminal, keeping its lines and tabs.
func copyPrintable(w io.Writer, content io.Reader) error {
	lines := bufio.NewReaderSize(content, 64<<10)
	for {
		raw, readErr := lines.ReadSlice('\n')
		line, ended := strings.CutSuffix(string(raw), "\n")
		if ended {
			line = strings.TrimSuffix(line, "\r")
		}
		cells := strings.Split(line, "\t")
		for i, cell := range cells {
			cells[i] = printable(cell)
		}
		if line = strings.Join(cells, "\t"); ended {
			line += "\n"
		}
		if _, err := io.WriteString(w, line); err != nil {
			return err
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		}
		if readErr != nil && !errors.Is(readErr, bufio.ErrBufferFull) {
			return readErr
		}
	}
}
