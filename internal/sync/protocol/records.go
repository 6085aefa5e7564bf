package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
)

// Two thirds of a record are IDs. Most are the same as its neighbours', which DEFLATE finds. One is usually the
// ID of the record before it, which is left out, since the receiver can work it out. See journal/records-once.md.

var errPacking = errors.New("badly packed")

func (m *Records) encode(b []byte) ([]byte, [][]byte) {
	raw, size := RawRecords{List: make([][]byte, len(m.List))}, 0
	for i, r := range m.List {
		raw.List[i] = r.Bytes()
		size += len(r.Bytes())
	}
	if len(m.List) < minPacked || size > maxUnpacked/2 {
		return raw.encode(b)
	}
	gaps := make([]byte, 0, 2*len(m.List))
	for i, before := range m.List[:len(m.List)-1] {
		id, whole := before.ID(), raw.List[i+1]
		at := max(0, bytes.Index(whole, id[:]))
		if gaps = binary.BigEndian.AppendUint16(gaps, uint16(at)); at > 0 {
			raw.List[i+1] = slices.Concat(whole[:at], whole[at+len(id):])
		}
	}
	return appendPacked(flat.AppendBool(b, true), append(appendList(make([]byte, 0, size), raw.List), gaps...)), nil
}

func appendPacked(b, plain []byte) []byte {
	packed := bytes.NewBuffer(b)
	_ = flate.StatelessDeflate(packed, plain, true, nil) // Only its writer can fail.
	return packed.Bytes()
}

// unpack returns a decoder of what was packed.
func unpack(packed []byte) decoder {
	unread := bytes.NewReader(packed)
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(unread), maxUnpacked+1))
	if err != nil || len(plain) > maxUnpacked || unread.Len() > 0 {
		return decoder{err: errPacking}
	}
	return decoder{Reader: flat.NewReader(plain)}
}

func (m *RawRecords) encode(b []byte) ([]byte, [][]byte) {
	return appendList(flat.AppendBool(b, false), m.List), nil
}

func appendList(b []byte, list [][]byte) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(len(list)))
	for _, raw := range list {
		b = flat.AppendBytes(b, raw)
	}
	return b
}

func (d *decoder) records() *RawRecords {
	if packed := d.Bool(); !packed {
		return d.plainRecords()
	}
	m, err := unpackRecords(d.Rest())
	d.err = err
	return m
}

func (d *decoder) plainRecords() *RawRecords {
	m := &RawRecords{List: make([][]byte, d.Count(4))}
	d.limit("records", len(m.List), MaxRecords)
	for i := range m.List {
		m.List[i] = d.Bytes()
	}
	return m
}

func unpackRecords(packed []byte) (*RawRecords, error) {
	d := unpack(packed)
	m := d.plainRecords()
	for i := 1; i < len(m.List) && d.err == nil; i++ {
		if at, rest := int(d.Uint16()), m.List[i]; at > 0 {
			id, err := authority.IDOf(m.List[i-1])
			if err != nil || at > len(rest) {
				return nil, errPacking
			}
			m.List[i] = slices.Concat(rest[:at], id[:], rest[at:])
		}
	}
	if d.err != nil || !d.Done() {
		return nil, errPacking
	}
	return m, nil
}
