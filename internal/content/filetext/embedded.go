package filetext

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"iter"
)

// A file that is written out in base64 or hexadecimal has lines of minEncodedLine characters or more, with at most maxLineBreak between them.
const minEncodedLine, maxLineBreak = 40, 24

// Embedded is a file that is written out inside a text, as a picture is in SVG, RTF or mail.
type Embedded struct {
	Start, End int
	Media      []Medium
}

// EmbeddedIn finds those that are no plain text. It parses nothing, so it needs no sandbox.
func EmbeddedIn(text []byte) (found []Embedded) {
	rich := bytes.HasPrefix(text, []byte(`{\rtf`))
	if rich && !bytes.Contains(text, []byte(`\pict`)) && !bytes.Contains(text, []byte(`\objdata`)) {
		return nil // Word puts its theme into every one.
	}
	var width, lastEnd int
	for start, end := range encodedLines(text) {
		follows := lastEnd > 0 && start-lastEnd <= maxLineBreak
		var media []Medium
		if !follows || end-start != width {
			declared := !follows && rich || bytes.HasSuffix(text[:start], []byte("base64,"))
			media = encodedMedia(text[start:min(end, start+2*minEncodedLine)], declared)
		}
		if last := len(found) - 1; media != nil {
			found = append(found, Embedded{start, end, media})
		} else if follows && last >= 0 && found[last].End == lastEnd {
			found[last].End = end
		}
		width, lastEnd = end-start, end
	}
	return found
}

func encodedLines(text []byte) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for end := 0; end < len(text); end++ {
			start := end
			for end < len(text) && isBase64(text[end]) {
				end++
			}
			if end-start >= minEncodedLine && !yield(start, end) {
				return
			}
		}
	}
}

func isBase64(c byte) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '/' <= c && c <= '9' || c == '+'
}

// encodedMedia returns those of the file that a line begins. An unknown format is taken for a hash or a key, unless it is declared to be a file.
func encodedMedia(line []byte, declared bool) []Medium {
	start, err := hex.DecodeString(string(line[:len(line)&^1]))
	if err != nil {
		start, _ = base64.StdEncoding.DecodeString(string(line[:len(line)&^3])) // It has only such characters.
	}
	if kind := kindOf(start); kind != unknown && kind != plainText && kind != wideText {
		return MediaOf(start)
	} else if declared {
		return []Medium{Picture, Sound}
	}
	return nil
}
