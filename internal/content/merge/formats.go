package merge

import (
	"bytes"
	"encoding/csv"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/pelletier/go-toml/v2"
	"go.yaml.in/yaml/v3"
)

// sameEncoding reports whether what a and b added to base is known to be in one encoding.
// Of one that is not UTF-8, the only evidence is a word beyond ASCII that both have.
func sameEncoding(base, a, b []byte) bool {
	if utf8.Valid(a) && utf8.Valid(b) {
		return true
	}
	beyondASCII := func(text []byte) []string { return slices.DeleteFunc(words(string(text)), isASCII) }
	inBase, ofA, ofB := count(beyondASCII(base)), beyondASCII(a), beyondASCII(b)
	isNew := func(word string) bool { return inBase[strings.TrimSpace(word)] == 0 }
	if !slices.ContainsFunc(ofA, isNew) || !slices.ContainsFunc(ofB, isNew) {
		return true
	}
	inA := count(ofA)
	return slices.ContainsFunc(ofB, func(word string) bool { return !utf8.ValidString(word) && inA[word] > 0 })
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

func mixesLineEnds(text []byte) bool {
	crlf := bytes.Count(text, []byte("\r\n"))
	return crlf > 0 && crlf < bytes.Count(text, []byte("\n"))
}

// grammar reports whether a text is well formed. A key that is given twice is not.
type grammar func(text []byte) bool

var grammars = map[string]grammar{
	".json": isJSON, ".geojson": isJSON, ".ipynb": isJSON,
	".xml": isXML, ".svg": isXML, ".kml": isXML, ".gpx": isXML, ".fodt": isXML, ".fods": isXML,
	".yaml": isYAML, ".yml": isYAML, ".toml": isTOML,
}

// wellFormed reports whether merged follows the grammar that its extension
// names, and any other that both a and b turn out to follow.
func wellFormed(ext string, a, b, merged []byte) bool {
	a, b, merged = withoutBOM(a), withoutBOM(b), withoutBOM(merged)
	if named, ok := grammars[ext]; ok {
		return named(merged)
	}
	likely := []grammar{isJSON, isXML, hasSoundFrontMatter}
	if ext == ".csv" || ext == ".tsv" {
		likely = []grammar{isTable(','), isTable(';'), isTable('\t'), isTable('|')}
	}
	return !slices.ContainsFunc(likely, func(follows grammar) bool { return follows(a) && follows(b) && !follows(merged) })
}

func withoutBOM(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\uFEFF")) }

func isJSON(text []byte) bool { return jsontext.Value(text).IsValid() }

func isTOML(text []byte) bool {
	return len(text) <= maxSettings && toml.Unmarshal(text, new(any)) == nil
}

func isYAML(text []byte) bool {
	documents := yaml.NewDecoder(bytes.NewReader(text))
	for len(text) <= maxSettings {
		if err := documents.Decode(new(any)); err != nil {
			return errors.Is(err, io.EOF)
		}
	}
	return false
}

func hasSoundFrontMatter(text []byte) bool {
	matter, _, closed := bytes.Cut(text, []byte("\n---"))
	return !closed || !bytes.HasPrefix(matter, []byte("---")) || isYAML(matter)
}

func isXML(text []byte) bool {
	tokens, depth, roots := xml.NewDecoder(bytes.NewReader(text)), 0, 0
	for {
		token, err := tokens.Token()
		if err != nil {
			return errors.Is(err, io.EOF) && roots == 1
		}
		switch element := token.(type) {
		case xml.StartElement:
			if depth++; depth == 1 {
				roots++
			}
			names := make(map[xml.Name]bool, len(element.Attr))
			for _, attribute := range element.Attr {
				names[attribute.Name] = true
			}
			if len(names) < len(element.Attr) {
				return false
			}
		case xml.EndElement:
			depth--
		}
	}
}

// isTable wants the same number of fields in every row.
func isTable(separator rune) grammar {
	return func(text []byte) bool {
		rows := csv.NewReader(bytes.NewReader(text))
		rows.Comma = separator
		_, err := rows.ReadAll()
		return err == nil
	}
}
