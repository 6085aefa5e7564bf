package check

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/load/check/history"
)

// Life describes how a peer starts.
type Life struct {
	Community bool
	// Wiped is set if its store was deleted since it last ran.
	Wiped bool
	// Light is set if it has been given a budget.
	Light bool
}

// Recorder watches one peer from one start to its stop or crash.
type Recorder struct {
	journal *Journal
	life    uint32
	device  identity.DeviceID
	begun   firstPieces
	// parked is set once the peer has parked a space.
	parked atomic.Bool
}

// Start begins a life. Give the peer the recorder's Tap, Audit and FS.
func (j *Journal) Start(device identity.DeviceID, life Life) *Recorder {
	r := &Recorder{journal: j, life: j.lives.Add(1), device: device, begun: firstPieces{byItem: map[key]*firstPiece{}}}
	r.add(history.Event{Kind: evStart, C: flagIf(life.Community, flagCommunity) | flagIf(life.Wiped, flagWiped) | flagIf(life.Light, flagLight)}, device[:])
	return r
}

// Stop records that the peer has closed cleanly. A life without it was a crash.
func (r *Recorder) Stop() { r.add(history.Event{Kind: evStop}, nil) }

func (r *Recorder) add(e history.Event, data []byte) { r.journal.log.Append(r.life, e, data) }

// Audit records a change of the peer's state. Its claims of durability are
// ignored: FS sees the real fsyncs.
func (r *Recorder) Audit(a replicate.Audit) {
	switch a.Kind {
	case replicate.AuditRecord:
		r.defineRecord(a.Record.Bytes())
		r.add(history.Event{Kind: evApplied, A: keyOf(a.Record.ID()), B: uint64(a.Ref)}, nil)
	case replicate.AuditItem, replicate.AuditListed:
		kind := evStored
		if a.Kind == replicate.AuditListed {
			kind = evListed
		}
		if a.Item != nil && !a.Item.Stub {
			r.journal.define(evItemBytes, keyOf(a.ID), a.Item.Raw)
		}
		r.add(history.Event{Kind: kind, A: keyOf(a.ID), B: uint64(a.Ref), C: flagIf(a.Item == nil, flagReplayed) | flagIf(a.Peer != r.device && a.Peer != identity.DeviceID{}, flagFetched)}, nil)
	case replicate.AuditEvicted:
		r.add(history.Event{Kind: evEvicted, A: keyOf(a.ID)}, nil)
	case replicate.AuditDestroyed:
		r.add(history.Event{Kind: evDestroyed, A: keyOf(a.ID)}, nil)
	case replicate.AuditForgotten:
		r.add(history.Event{Kind: evForgotten, A: keyOf(a.ID)}, nil)
	case replicate.AuditErased:
		r.add(history.Event{Kind: evErased, A: keyOf(a.Space), B: keyOf(a.Scope)}, nil)
	case replicate.AuditParked:
		r.parked.Store(true)
		r.add(history.Event{Kind: evParked, A: keyOf(a.Space), C: flagIf(a.Void, flagUnparked)}, nil)
	case replicate.AuditReceipt:
		r.add(history.Event{Kind: evAccepted, A: keyOf(a.Peer), B: keyOf(a.ID)}, nil)
	}
}

func (r *Recorder) defineRecord(raw []byte) (fingerprint uint64) {
	fingerprint = xxhash.Sum64(raw)
	r.journal.define(evRecordBytes, fingerprint, raw)
	return fingerprint
}

// Tap records a frame that is about to be written to a connection.
func (r *Recorder) Tap(to identity.DeviceID, frame [][]byte) {
	if len(frame) == 3 && r.tapKnownItem(keyOf(to), frame) {
		return
	}
	whole := frame[0]
	if len(frame) > 1 {
		whole = slices.Concat(frame...)
	}
	_, m, err := protocol.Decode(whole)
	if err != nil {
		r.add(history.Event{Kind: evUnread}, []byte(err.Error()))
		return
	}
	sent := func(kind history.Kind, b key, data []byte) {
		r.add(history.Event{Kind: kind, A: keyOf(to), B: b}, data)
	}
	sentRecords := func(raws [][]byte) {
		list := make([]byte, 0, 8*len(raws))
		for _, raw := range raws {
			list = binary.BigEndian.AppendUint64(list, r.defineRecord(raw))
		}
		sent(evSentRecords, 0, list)
	}
	sentIDs := func(lists ...[]authority.RecordID) {
		var list []byte
		for _, id := range slices.Concat(lists...) {
			list = append(list, id[:8]...)
		}
		sent(evSentHeads, 0, list)
	}
	sentWord := func(about []authority.RecordID) {
		if len(about) > 0 && r.parked.Load() {
			sent(evSentWord, keyOf(about[0]), nil)
		}
	}
	switch m := m.(type) {
	case *protocol.Item:
		flags := r.tapItem(keyOf(to), m.Item, whole, m.Flags&protocol.Bare != 0 && len(m.Payload) == 0 || m.Item.CheckPayload(m.Payload) == nil)
		if flags == 0 && len(frame) == 3 && m.Flags&protocol.Bare == 0 && !m.Item.Stub {
			_, fingerprint := fingerprintItem(frame)
			r.journal.log.MarkSeen(fingerprint)
		}
	case *protocol.Envelopes:
		for _, it := range m.List {
			r.tapItem(keyOf(to), it, it.Raw, it.CheckPayload(nil) == nil)
		}
	case *protocol.Piece:
		r.tapPiece(keyOf(to), m, whole)
	case *protocol.Blob:
		listed := slices.Contains(m.Item.Blobs, item.Blob{ID: item.HashBlob(m.Data), Size: uint32(len(m.Data))})
		r.tapItem(keyOf(to), m.Item, whole, listed)
	case *protocol.RawRecords:
		sentRecords(m.List)
	case *protocol.Votes:
		for _, v := range m.List {
			sentIDs(v.Heads, v.Withheld, v.Void)
			sentWord(v.Heads)
		}
	case *protocol.Heads:
		sentIDs(m.Heads, m.Landmarks, m.BeforeGrants)
	case *protocol.Check:
		sentIDs(m.Cuts, m.Changes)
	case *protocol.Checked:
		sentIDs(m.Kept, m.Confirmed)
		sentWord(slices.Concat(m.Kept, m.Confirmed))
	case *protocol.Open:
		sent(evSentSpace, keyOf(m.Space), nil)
	case *protocol.Compare:
		sent(evSentScope, keyOf(m.Set.Scope), nil)
	case *protocol.Compared:
		sent(evSentScope, keyOf(m.Set.Scope), nil)
	case *protocol.Progress:
		for _, note := range m.Notes {
			sent(evSentScope, keyOf(note.Set.Scope), nil)
		}
	case *protocol.Coming:
		sent(evSentScope, keyOf(m.Scope), nil)
	case *protocol.Skip:
		sent(evSentScope, keyOf(m.Scope), nil)
	case *protocol.Hint:
		sent(evSentScope, keyOf(m.Scope), nil)
	case *protocol.Reached:
		sent(evSentScope, keyOf(m.Scope), nil)
	case *protocol.Preview:
		sent(evSentScope, keyOf(m.Scope), nil)
	case *protocol.WantPreview:
		sent(evSentScope, keyOf(m.Scope), nil)
	case *protocol.Confirm:
		sent(evSentScope, keyOf(m.Scope), nil)
	case *protocol.WantKeys:
		sent(evSentScope, keyOf(m.Scope), nil)
	case *protocol.Forward:
		for _, id := range m.IDs {
			sent(evSentForward, keyOf(id), nil)
		}
	case *protocol.Unforward:
		for _, id := range m.IDs {
			sent(evSentForward, keyOf(id), nil)
		}
	case *protocol.Evidence:
		for _, id := range m.Dated.IDs {
			sent(evSentDate, keyOf(id), nil)
		}
	case *protocol.Receipt:
		if m.Copies == protocol.Gone || m.Copies == protocol.Short { // It claims no copy.
			break
		}
		for _, id := range m.IDs {
			sent(evSentReceipt, keyOf(id), nil)
		}
	case // No check reads these. They keep up a connection or a channel,
		*protocol.Hello, *protocol.Beat, *protocol.Ping, *protocol.Pong, *protocol.Same, *protocol.Update, *protocol.SetMode, *protocol.Close,
		*protocol.Renew, *protocol.Renewed, *protocol.Met, *protocol.AskWhen, *protocol.MadeWhen, *protocol.Clock, *protocol.FeedFrom, *protocol.Carry, *protocol.Load,
		// ask or refuse,
		*protocol.Want, *protocol.WantBlobs, *protocol.WantHistory, *protocol.WantAhead, *protocol.WantVotes, *protocol.Fetch,
		*protocol.NoBlobs, *protocol.Absent,
		// are for anyone,
		*protocol.ReadPublic, *protocol.RawPublic,
		// or date writes and settle records.
		*protocol.Dated, *protocol.RunKey, *protocol.Voids, *protocol.Dismiss, *protocol.Lineage, *protocol.Motion, *protocol.Approval, *protocol.Election:
	default:
		r.add(history.Event{Kind: evUnread}, fmt.Appendf(nil, "Recorder.Tap does not know what a %T discloses", m))
	}
}

func (r *Recorder) tapItem(to key, it *item.Item, frame []byte, intact bool) (flags uint32) {
	flags = flagIf(!intact, flagWrongBytes) | flagIf(bytes.Contains(frame, []byte(Marker)), flagPlaintext)
	if !it.Stub { // It counts as the item, which its sender has stored.
		r.journal.define(evItemBytes, keyOf(it.ID), it.Raw)
	}
	r.add(history.Event{Kind: evSentItem, A: to, B: keyOf(it.ID), C: flags}, nil)
	return flags
}

// tapKnownItem is the usual case: the very same item and blobs have already
// been sent from this machine, and were found intact then.
func (r *Recorder) tapKnownItem(to key, frame [][]byte) bool {
	id, fingerprint := fingerprintItem(frame)
	if !r.journal.log.Seen(fingerprint) {
		return false
	}
	r.add(history.Event{Kind: evSentItem, A: to, B: id}, nil)
	return true
}

// fingerprintItem reads a frame that is in the pieces header, item and blobs.
// The fingerprint covers the frame's type and all of the last two.
func fingerprintItem(frame [][]byte) (id key, fingerprint uint64) {
	const signature = ed25519.SignatureSize
	raw := frame[1]
	if len(frame[0]) == 0 || len(raw) < signature {
		return 0, 1
	}
	id = keyOf(sha256.Sum256(raw[:len(raw)-signature]))
	var d xxhash.Digest
	d.ResetWithSeed(id + uint64(frame[0][0]))
	_, _ = d.Write(frame[2]) // never fails
	return id, d.Sum64()
}
