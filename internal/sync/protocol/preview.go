package protocol

import (
	"encoding/binary"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// Preview is a host's word on where some documents stand, for a device that has yet to get their
// history. It follows their heads, which are sent as items flagged [Ahead].
type Preview struct {
	Scope authority.ScopeID
	// Round is that of the last WantPreview.
	Round uint8
	// First begins a list of all the scope's documents. Complete says that the list, and every change
	// since, has now been sent, as have the scope's keys, notes, vouches and erasures.
	First, Complete bool
	Documents       []Previewed
}

// Previewed is where one document stands.
type Previewed struct {
	Resource item.ResourceID
	// Heads are its supported latest versions, the current one first.
	Heads []item.ID
	// Disputed are the latest of the versions that are.
	Disputed []item.ID
	// Versions counts them all, and SetAside those that are.
	Versions, SetAside uint32
	// Whole says that its history has been sent, and that new versions are pushed as usual.
	Whole bool
}

// WantPreview asks for a preview that is under way to begin again.
type WantPreview struct {
	Scope authority.ScopeID
	Round uint8
}

// WantHistory asks for a previewed document's history before that of the others.
type WantHistory struct{ Resource item.ResourceID }

// WantAhead asks for items of a previewed document with their blobs, flagged [Ahead].
// For an item that has been erased, the answer is the salvage of its blobs.
type WantAhead struct {
	Resource item.ResourceID
	IDs      []item.ID
}

func (*Preview) tag() tag     { return tagPreview }
func (*WantPreview) tag() tag { return tagWantPreview }
func (*WantHistory) tag() tag { return tagWantHistory }
func (*WantAhead) tag() tag   { return tagWantAhead }

func (m *Preview) encode(b []byte) ([]byte, [][]byte) {
	b = flat.AppendBool(flat.AppendBool(append(flat.AppendKey(b, m.Scope), m.Round), m.First), m.Complete)
	b = binary.BigEndian.AppendUint16(b, uint16(len(m.Documents)))
	for _, d := range m.Documents {
		b = flat.AppendKeys(flat.AppendKeys(flat.AppendKey(b, d.Resource), d.Heads), d.Disputed)
		b = flat.AppendBool(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, d.Versions), d.SetAside), d.Whole)
	}
	return b, nil
}

func (d *decoder) preview() *Preview {
	const leastPreviewed = 32 + 2 + 2 + 4 + 4 + 1
	m := &Preview{Scope: d.Key(), Round: d.Uint8(), First: d.Bool(), Complete: d.Bool()}
	count := d.Count(leastPreviewed)
	d.limit("documents", count, MaxIDs)
	for range min(count, MaxIDs) {
		doc := Previewed{Resource: d.Key(), Heads: d.ids(), Disputed: d.ids(), Versions: d.Uint32(), SetAside: d.Uint32(), Whole: d.Bool()}
		d.limit("heads", max(len(doc.Heads), len(doc.Disputed)), MaxPreviewedHeads)
		m.Documents = append(m.Documents, doc)
	}
	return m
}

func (m *WantPreview) encode(b []byte) ([]byte, [][]byte) {
	return append(flat.AppendKey(b, m.Scope), m.Round), nil
}

func (m *WantHistory) encode(b []byte) ([]byte, [][]byte) { return flat.AppendKey(b, m.Resource), nil }

func (m *WantAhead) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(flat.AppendKey(b, m.Resource), m.IDs), nil
}
