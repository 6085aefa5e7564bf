package protocol

import (
	"encoding/binary"

	"harborline/internal/base/flat"
)

// tag is a frame's first byte.
type tag uint8

const (
	tagHello tag = iota + 1
	tagBeat
	tagPing
	tagPong
	tagOpen
	tagSame
	tagHeads
	tagUpdate
	tagSetMode
	tagClose
	tagRecords
	tagItem
	tagCompare
	tagCompared
	tagHint
	tagWant
	tagConfirm
	tagReceipt
	tagWantKeys
	tagFetch
	tagBlob
	tagAbsent
	tagReadPublic
	tagPublic
	tagRenew
	tagRenewed
	tagCheck
	tagChecked
	tagVoids
	tagDismiss
	tagFeedFrom
	tagCarry
	tagLoad
	tagWantBlobs
	tagNoBlobs
	tagPreview
	tagWantPreview
	tagWantHistory
	tagComing
	tagSkip
	tagWantAhead
	tagWantVotes
	tagVotes
	tagForward
	tagClock
	tagDated
	tagEvidence
	tagPiece
	tagMotion
	tagApproval
	tagLineage
	tagElection
	tagEnvelopes
	tagMet
	tagRunKey
	tagProgress
	tagReached
)

// Encode returns a frame as pieces to be written in order. Long fields are not copied.
func Encode(ch Channel, m Message) [][]byte {
	b := append(make([]byte, 0, 64), byte(m.tag()))
	head, tail := m.encode(binary.BigEndian.AppendUint32(b, uint32(ch)))
	return append(append(make([][]byte, 0, 1+len(tail)), head), tail...)
}

func (*Hello) tag() tag      { return tagHello }
func (*Beat) tag() tag       { return tagBeat }
func (*Ping) tag() tag       { return tagPing }
func (*Pong) tag() tag       { return tagPong }
func (*Open) tag() tag       { return tagOpen }
func (*Same) tag() tag       { return tagSame }
func (*Heads) tag() tag      { return tagHeads }
func (*Update) tag() tag     { return tagUpdate }
func (*SetMode) tag() tag    { return tagSetMode }
func (*Close) tag() tag      { return tagClose }
func (*Records) tag() tag    { return tagRecords }
func (*RawRecords) tag() tag { return tagRecords }
func (*Item) tag() tag       { return tagItem }
func (*Compare) tag() tag    { return tagCompare }
func (*Compared) tag() tag   { return tagCompared }
func (*Hint) tag() tag       { return tagHint }
func (*Want) tag() tag       { return tagWant }
func (*Confirm) tag() tag    { return tagConfirm }
func (*Receipt) tag() tag    { return tagReceipt }
func (*WantKeys) tag() tag   { return tagWantKeys }
func (*Fetch) tag() tag      { return tagFetch }
func (*Blob) tag() tag       { return tagBlob }
func (*Absent) tag() tag     { return tagAbsent }

func (m *Hello) encode(b []byte) ([]byte, [][]byte) {
	return append(binary.BigEndian.AppendUint16(b, m.Spare), m.Chain...), nil
}

func (*Beat) encode(b []byte) ([]byte, [][]byte)      { return b, nil }
func (*Ping) encode(b []byte) ([]byte, [][]byte)      { return b, nil }
func (*Pong) encode(b []byte) ([]byte, [][]byte)      { return b, nil }
func (*Close) encode(b []byte) ([]byte, [][]byte)     { return b, nil }
func (m *Same) encode(b []byte) ([]byte, [][]byte)    { return m.Standing.appendTo(b), nil }
func (m *Update) encode(b []byte) ([]byte, [][]byte)  { return m.Standing.appendTo(b), nil }
func (m *SetMode) encode(b []byte) ([]byte, [][]byte) { return append(b, byte(m.Mode)), nil }

func (m *Want) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(flat.AppendBool(b, m.MayBeBare), m.IDs), nil
}

func (st Standing) appendTo(b []byte) []byte { return binary.BigEndian.AppendUint32(b, uint32(st)) }

func (m *Open) encode(b []byte) ([]byte, [][]byte) {
	b = m.Standing.appendTo(append(flat.AppendKey(b, m.Space), byte(m.Mode)))
	return append(b, m.Summary[:]...), nil
}

func (m *Heads) encode(b []byte) ([]byte, [][]byte) {
	b = flat.AppendBool(m.Standing.appendTo(b), m.Ask)
	return flat.AppendKeys(flat.AppendKeys(flat.AppendKeys(b, m.Heads), m.Landmarks), m.BeforeGrants), nil
}

func (m *Item) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint32(append(b, byte(m.Flags)), uint32(len(m.Item.Raw)))
	return b, [][]byte{m.Item.Raw, m.Payload}
}

func appendSet(b []byte, s Set) []byte {
	return flat.AppendBool(flat.AppendKey(b, s.Scope), s.Envelopes)
}

func (m *Compare) encode(b []byte) ([]byte, [][]byte) {
	return m.Doubts.appendTo(flat.AppendBool(appendSet(b, m.Set), m.Instead)), [][]byte{m.Data}
}

func (m *Compared) encode(b []byte) ([]byte, [][]byte) {
	return m.Doubts.appendTo(flat.AppendBool(flat.AppendBool(appendSet(b, m.Set), m.Ask), m.Outdated)), nil
}

func (d Doubts) appendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, d.Sender), d.Receiver)
}

func (m *Hint) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(flat.AppendKey(b, m.Scope), m.IDs), nil
}

func (m *Confirm) encode(b []byte) ([]byte, [][]byte) {
	b = flat.AppendBool(flat.AppendKey(b, m.Scope), m.Relay)
	return flat.AppendKeys(flat.AppendBool(b, m.Unhurried), m.IDs), nil
}

func (m *Receipt) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(append(b, byte(m.Copies)), m.IDs), nil
}

func (m *WantKeys) encode(b []byte) ([]byte, [][]byte) {
	b = flat.AppendKey(flat.AppendKey(b, m.Scope), m.Device)
	return flat.AppendKeys(flat.AppendBool(flat.AppendBool(b, m.Again), m.Useless), m.Epochs), nil
}

func (m *Fetch) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint32(b, m.Request)
	return flat.AppendKey(flat.AppendKey(b, m.Resource), m.Blob), nil
}

func (m *Blob) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint32(b, m.Request)
	return binary.BigEndian.AppendUint32(b, uint32(len(m.Item.Raw))), [][]byte{m.Item.Raw, m.Data}
}

func (m *Absent) encode(b []byte) ([]byte, [][]byte) {
	return binary.BigEndian.AppendUint32(b, m.Request), nil
}
