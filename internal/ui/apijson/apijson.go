// Package apijson writes the JSON that the API, the web app and the commands answer with.
package apijson

import (
	"bufio"
	"bytes"
	"io"
	"iter"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var options = json.JoinOptions(jsonv1.DefaultOptionsV1(), json.FormatNilSliceAsNull(false), json.FormatNilMapAsNull(false))

// Marshal is like that of encoding/json, but an empty list is always [] and an empty map {}, never null.
func Marshal(value any) ([]byte, error) { return json.Marshal(value, options) }

// WriteList writes a list and a newline, without holding it all. After an error the list is not closed, so that nobody takes it for whole.
func WriteList[Entry any](w io.Writer, entries iter.Seq2[Entry, error]) error {
	out, separator := bufio.NewWriterSize(w, 64<<10), ""
	_ = out.WriteByte('[')                      // Later writes report it.
	text, held := new(bytes.Buffer), new(Entry) // Both serve every entry.
	for entry, err := range entries {
		if *held = entry; err == nil {
			err = json.MarshalWrite(text, held, options)
		}
		if err == nil {
			_, _ = out.WriteString(separator)
			_, err = text.WriteTo(out)
		}
		if separator = ","; err != nil {
			return err
		}
	}
	_, _ = out.WriteString("]\n")
	return out.Flush()
}
