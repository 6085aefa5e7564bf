// Package officetext reads the words of Word and OpenDocument files, in a [sandbox.Job].
package officetext

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"strings"

	"harborline/internal/base/sandbox"
)

var job sandbox.Job

func init() {
	job = sandbox.NewJob("words", sandbox.Limits{Time: maxTime, Memory: maxMemory, Output: maxText}, extract)
}

// Extract returns a file's paragraphs. It returns false for a file of another
// type, a damaged or oversized one, and when ctx ends.
func Extract(ctx context.Context, file []byte) (string, bool) {
	if !bytes.HasPrefix(file, []byte("PK")) {
		return "", false
	}
	text, err := job.Run(ctx, bytes.NewReader(file))
	return string(text), err == nil
}

func extract(file []byte, out io.Writer) error {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return err
	}
	body, err := archive.Open("word/document.xml")
	if err != nil {
		body, err = archive.Open("content.xml")
	}
	if err != nil {
		return err
	}
	defer body.Close()
	text, err := paragraphs(io.LimitReader(body, maxXML))
	if err == nil {
		_, err = io.WriteString(out, text)
	}
	return err
}

// paragraphs returns the paragraphs of a document body. The two formats use
// the same names for little, but none of them for different things.
func paragraphs(body io.Reader) (string, error) {
	var text strings.Builder
	decoder := xml.NewDecoder(body)
	for depth := 0; text.Len() <= maxText; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return text.String(), nil
		} else if err != nil {
			return "", err
		}
		switch t := token.(type) {
		case xml.StartElement:
			switch t.Name.Local {
			case "p", "h":
				depth++
			case "s", "tab", "br", "line-break":
				text.WriteByte(' ')
			case "instrText", "delText", "tracked-changes", "pPr": // field codes, deleted words and layout
				if err := decoder.Skip(); err != nil {
					return "", err
				}
			}
		case xml.EndElement:
			if t.Name.Local == "p" || t.Name.Local == "h" {
				depth--
				text.WriteString("\n\n")
			}
		case xml.CharData:
			if depth > 0 {
				text.Write(t)
			}
		}
	}
	return "", errors.New("the text is too long")
}
