package protocol

import (
	"encoding/binary"

	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// ReadPublic asks for the current version of a public document. Anyone may send
// it, on channel 0. The answer is Public or Absent.
type ReadPublic struct {
	Request  uint32
	Resource item.ResourceID
	// Have is a version that the asker has seen. Only then is it told of a withdrawal.
	Have item.ID
	// Content asks for the blobs that a reader needs from byte Offset on. Asking by
	// position leaves no way to name a blob of another version or document.
	Content bool
	Offset  uint64
}

// Public answers a ReadPublic. Of the version only its proof is encoded, and of
// each blob only the bytes, so it decodes as RawPublic.
type Public struct {
	Request uint32
	Version *item.Item
	Blobs   []Carried
}

// Carried is a blob, and the item that accounts for it.
type Carried struct {
	By   *item.Item
	Data []byte
}

// RawPublic is a Public message as received: nothing in it is verified.
type RawPublic struct {
	Request uint32
	Proof   []byte
	Blobs   [][]byte
}

func (*ReadPublic) tag() tag { return tagReadPublic }
func (*Public) tag() tag     { return tagPublic }
func (*RawPublic) tag() tag  { return tagPublic }

func (m *ReadPublic) encode(b []byte) ([]byte, [][]byte) {
	b = flat.AppendKey(flat.AppendKey(binary.BigEndian.AppendUint32(b, m.Request), m.Resource), m.Have)
	return binary.BigEndian.AppendUint64(flat.AppendBool(b, m.Content), m.Offset), nil
}

func (m *Public) encode(b []byte) ([]byte, [][]byte) {
	raw := RawPublic{Request: m.Request, Proof: m.Version.Proof()} // any other item has none, and the gate refuses it
	for _, blob := range m.Blobs {
		raw.Blobs = append(raw.Blobs, blob.Data)
	}
	return raw.encode(b)
}

func (m *RawPublic) encode(b []byte) ([]byte, [][]byte) {
	b = flat.AppendBytes(binary.BigEndian.AppendUint32(b, m.Request), m.Proof)
	b = binary.BigEndian.AppendUint16(b, uint16(len(m.Blobs)))
	for _, blob := range m.Blobs {
		b = flat.AppendBytes(b, blob)
	}
	return b, nil
}

func (d *decoder) readPublic() *ReadPublic {
	return &ReadPublic{Request: d.Uint32(), Resource: d.Key(), Have: d.Key(), Content: d.Bool(), Offset: d.Uint64()}
}

func (d *decoder) public() *RawPublic {
	m := &RawPublic{Request: d.Uint32(), Proof: d.Bytes(), Blobs: make([][]byte, d.Count(4))}
	d.limit("blobs", len(m.Blobs), MaxPublicBlobs)
	for i := range m.Blobs {
		m.Blobs[i] = d.Bytes()
	}
	return m
}
