package typing

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"

	"harborline/internal/base/codec"
	"harborline/internal/sync/item"
)

// record is what a typed version carries in its sealed manifest, beside its plain text.
type record struct {
	_      struct{} `cbor:",toarray"`
	Origin item.ID
	// Depth counts the saves since a whole state. At zero, Update is one, deflated.
	Depth uint16
	// Since is when the first edit was made, in Unix milliseconds, or zero for a join.
	Since   int64
	Revises bool
	// Alone is set if the author knew that colleagues could not see the edits as they were made.
	Alone  bool
	Caret  []byte
	Update []byte
}

// parseRecord returns nil for a plain version. So does one whose record is malformed: its text still counts.
func parseRecord(edits []byte) *record {
	var r record
	if len(edits) == 0 || codec.Unmarshal(edits, &r) != nil || len(r.Update) == 0 || len(r.Caret) > maxCaret {
		return nil
	}
	return &r
}

func (r *record) whole() bool { return r.Depth == 0 }

func (r *record) update() ([]byte, error) {
	if !r.whole() {
		return r.Update, nil
	}
	state, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(r.Update)), maxState+1))
	if len(state) == 0 || len(state) > maxState {
		err = errors.Join(err, errTooLong)
	}
	return state, err
}

func deflate(state []byte) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // the level is valid, and a buffer takes every write
	_, _ = w.Write(state)
	_ = w.Close()
	return packed.Bytes()
}
