package api

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"harborline/client"
)

func TestBadCommitsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		body string
		want client.Code
	}{
		"empty":           {"", client.CodeInvalid},
		"no newline":      {`{"pieces":[]}`, client.CodeInvalid},
		"unknown field":   {`{"parts":[]}` + "\n", client.CodeInvalid},
		"short data":      {`{"pieces":[{"size":5}]}` + "\nabc", client.CodeInvalid},
		"extra data":      {`{"pieces":[{"size":1}]}` + "\nabc", client.CodeInvalid},
		"negative size":   {`{"pieces":[{"size":-1}]}` + "\n", client.CodeInvalid},
		"overflowing sum": {`{"pieces":[{"size":1},{"size":9223372036854775807}]}` + "\n", client.CodeTooLarge},
		"endless line":    {strings.Repeat(" ", maxFrameLine+1), client.CodeTooLarge},
	} {
		if _, err := readCommit(strings.NewReader(c.body), room); client.CodeOf(err) != c.want {
			t.Errorf("%s: got %v, want %s", name, err, c.want)
		}
	}
}

func FuzzReadCommit(f *testing.F) {
	f.Add([]byte(`{"pieces":[{"size":2},{"from":1,"count":-1},{"size":1}]}` + "\nabc"))
	f.Fuzz(func(t *testing.T, body []byte) {
		pieces, err := readCommit(bytes.NewReader(body), room)
		if err != nil {
			return
		}
		var data []byte
		for _, piece := range pieces {
			if len(piece.Data) != piece.Size {
				t.Fatalf("a piece of size %d has %d bytes", piece.Size, len(piece.Data))
			}
			data = append(data, piece.Data...)
		}
		if _, rest, _ := bytes.Cut(body, []byte("\n")); !bytes.Equal(data, rest) {
			t.Fatalf("the chunks are %q, and the body ends in %q", data, rest)
		}
	})
}

func FuzzReadFiles(f *testing.F) {
	f.Add([]byte(`{"path":"a","size":2}` + "\nab" + `{"path":"b","size":0}` + "\n"))
	f.Add([]byte(`{"path":"cut off","size":9}` + "\nab"))
	f.Fuzz(func(t *testing.T, body []byte) {
		for file, err := range readFiles(bytes.NewReader(body)) {
			if err != nil {
				return
			}
			if data, err := io.ReadAll(file.Content); err == nil && int64(len(data)) != file.Size {
				t.Fatalf("a file of size %d ended cleanly after %d bytes", file.Size, len(data))
			}
		}
	})
}

func room(size int) ([]byte, error) { return make([]byte, size), nil }
