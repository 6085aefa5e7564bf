package client

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
)

// maxPresized caps the memory that is set aside on the word of a Content-Length.
const maxPresized = 64 << 20

// readBody reads to the end of a body. size is its announced length, or negative if there is none.
func readBody(body io.Reader, size int64) ([]byte, error) {
	if size < 0 {
		return io.ReadAll(body)
	}
	all := bytes.NewBuffer(make([]byte, 0, min(size, maxPresized)+bytes.MinRead))
	_, err := all.ReadFrom(body)
	return all.Bytes(), err
}

// decodeAnswer reads a JSON answer.
func decodeAnswer(resp *http.Response, out any) error {
	text, err := readBody(resp.Body, resp.ContentLength)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, out)
}
