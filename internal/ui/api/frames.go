package api

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"

	"harborline/client"
	"harborline/internal/base/memshare"
)

// decodeStrictly refuses unknown fields, so that a misspelt option is not silently ignored.
func decodeStrictly(text []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return badBody(err)
	}
	if len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return badBody(errors.New("there is more after the JSON value"))
	}
	return nil
}

// readFrameLine decodes the next JSON line. It returns io.EOF only at a clean end.
func readFrameLine(r *bufio.Reader, v any) error {
	var line []byte
	for {
		part, err := r.ReadSlice('\n')
		line = append(line, part...)
		switch {
		case len(line) > maxFrameLine:
			return client.Errorf(client.CodeTooLarge, "a JSON line is longer than %d bytes", maxFrameLine)
		case err == nil:
			return decodeStrictly(line, v)
		case errors.Is(err, bufio.ErrBufferFull):
		case errors.Is(err, io.EOF) && len(line) == 0:
			return io.EOF
		case errors.Is(err, io.EOF):
			return badBody(io.ErrUnexpectedEOF)
		default:
			return badBody(err)
		}
	}
}

// commitBuffers hold the new chunks of small commits, which a write encrypts and does not keep.
var commitBuffers = sync.Pool{New: func() any { return new([]byte) }}

// roomForChunks returns memory for a commit's new chunks. If they are small it is buffer, which it may grow.
func (c *call) roomForChunks(buffer *[]byte, size int) ([]byte, error) {
	if size <= largeContent {
		*buffer = slices.Grow((*buffer)[:0], size)
		return (*buffer)[:size], nil
	}
	if err := c.take(memshare.Whole, int64(size)); err != nil {
		return nil, err
	}
	return make([]byte, size), nil
}

// readCommit reads a commit's pieces. It puts the data of the new chunks in what room returns.
func readCommit(body io.Reader, room func(size int) ([]byte, error)) ([]client.Piece, error) {
	r := bufio.NewReaderSize(body, 512) // chunks bypass so small a buffer
	var header client.CommitHeader
	if err := readFrameLine(r, &header); errors.Is(err, io.EOF) {
		return nil, badBody(io.ErrUnexpectedEOF)
	} else if err != nil {
		return nil, err
	}
	total := 0
	for _, piece := range header.Pieces {
		if piece.Size < 0 {
			return nil, client.Errorf(client.CodeInvalid, "a chunk has the size %d", piece.Size)
		}
		if piece.Size > client.MaxCommitBytes-total {
			return nil, client.Errorf(client.CodeTooLarge, "the new chunks of a commit exceed %d bytes", client.MaxCommitBytes).
				WithHint("commit in several steps, or put the whole content")
		}
		total += piece.Size
	}
	data, err := room(total)
	if err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, badBody(io.ErrUnexpectedEOF)
	}
	if _, err := r.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, badBody(errors.New("there are more bytes than the pieces announce"))
	}
	for i := range header.Pieces {
		if size := header.Pieces[i].Size; size > 0 {
			header.Pieces[i].Data, data = data[:size:size], data[size:]
		}
	}
	return header.Pieces, nil
}

// readFiles yields the files of an import. Each must be read before the next is asked for.
func readFiles(body io.Reader) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		r := bufio.NewReaderSize(body, 64<<10)
		for {
			var file client.File
			err := readFrameLine(r, &file)
			if errors.Is(err, io.EOF) {
				return
			}
			if err == nil && file.Size < 0 {
				err = client.Errorf(client.CodeInvalid, "%q has the size %d", file.Path, file.Size)
			}
			file.Content = &exactReader{io.LimitedReader{R: r, N: file.Size}}
			if !yield(file, err) || err != nil {
				return
			}
			if _, err := io.Copy(io.Discard, file.Content); err != nil {
				yield(client.File{}, err)
				return
			}
		}
	}
}

// exactReader fails if its source ends early, so that a cut-off upload is never stored as a short file.
type exactReader struct{ rest io.LimitedReader }

func (e *exactReader) Read(p []byte) (int, error) {
	n, err := e.rest.Read(p)
	if err != nil && e.rest.N > 0 {
		return n, badBody(io.ErrUnexpectedEOF)
	}
	return n, err
}
