package filetext

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/charset"

	"harborline/internal/content/pdf"
)

// decode turns text into UTF-8 as a browser would.
func decode(file []byte) ([]byte, error) {
	var err error
	if !utf8.Valid(file) {
		encoding, _, _ := charset.DetermineEncoding(file, "")
		file, err = encoding.NewDecoder().Bytes(file)
	}
	return bytes.TrimPrefix(file, []byte("\ufeff")), err
}

func (e *extraction) readText(file []byte) error {
	text, err := decode(file)
	return errors.Join(err, e.write(string(text)))
}

// inlineTags can stand inside a word.
var inlineTags = strings.Fields("a abbr b code em font i ins mark s small span strong sub sup u wbr")

func (e *extraction) readPage(file []byte) error {
	text, err := decode(file)
	if err != nil {
		return err
	}
	page, hidden := html.NewTokenizer(bytes.NewReader(text)), false
	for err == nil && page.Next() != html.ErrorToken { // From memory, the only error is the end.
		switch token := page.Token(); {
		case token.Type == html.TextToken && !hidden:
			err = e.write(token.Data)
		case token.Type == html.StartTagToken || token.Type == html.EndTagToken || token.Type == html.SelfClosingTagToken:
			hidden = token.Type == html.StartTagToken && (token.Data == "script" || token.Data == "style")
			if !slices.Contains(inlineTags, token.Data) {
				err = e.write("\n")
			}
		}
	}
	return err
}

func (e *extraction) readPDF(content []byte) error {
	file, err := pdf.Open(content)
	if errors.Is(err, pdf.ErrPassword) {
		return gapError(Password)
	} else if err != nil {
		return err
	}
	defer file.Close()
	for i := range file.Pages {
		text, err := file.Text(i)
		if strings.TrimSpace(text) != "" {
			if err := e.write(text + "\n\n"); err != nil {
				return err
			}
		} else if err == nil && !file.IsBlank(i) {
			err = gapError(NoText)
		}
		e.note(fmt.Sprint("page ", i+1), err)
	}
	return nil
}
