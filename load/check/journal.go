package check

import (
	"encoding/json"
	"sync/atomic"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/history"
)

// Marker belongs in all private content, paths and names of a run, and in
// nothing public. It must never show on the wire or on a host's disk.
const Marker = "zQ7xPriv"

// Journal is where one process writes its share of a machine's history. It is
// safe for concurrent use, and what it has recorded survives SIGKILL.
type Journal struct {
	log   *history.Log
	lives atomic.Uint32
}

// OpenJournal starts this process's journal in the machine's history directory.
func OpenJournal(dir string) (*Journal, error) {
	log, err := history.Create(dir)
	if err != nil {
		return nil, err
	}
	return &Journal{log: log}, nil
}

// Close ends the journal. Later events are ignored.
func (j *Journal) Close() error { return j.log.Close() }

// Write is what a peer answered to a write.
type Write struct {
	Author identity.DeviceID
	Space  authority.SpaceID
	// Doc names the document, for people who read a history.
	Doc     string
	Path    string
	Version item.ID
	// Sum is the SHA-256 of the version's content, or zero if it is not known.
	Sum     [32]byte
	Started time.Time
	// Saved is set if the peer has just confirmed the write as saved.
	Saved bool
	// TypedOn is set for a save of typing, to the version that its author typed on from.
	TypedOn item.ID
}

// Wrote records a write at the moment of its answer. Call it again if the
// write is confirmed as saved later.
func (j *Journal) Wrote(w Write) { j.appendJSON(evWrote, w) }

func (j *Journal) appendJSON(kind history.Kind, fact any) {
	data, err := json.Marshal(fact)
	if err != nil {
		data = nil // which the reader refuses
	}
	j.log.Append(0, history.Event{Kind: kind}, data)
}

// Revoked records that a peer has just reported a cut as made, and whether as confirmed.
func (j *Journal) Revoked(device identity.DeviceID, record authority.RecordID, confirmed bool) {
	j.log.Append(0, history.Event{Kind: evRevoked, A: keyOf(device), B: keyOf(record), C: flagIf(confirmed, flagConfirmed)}, nil)
}

// Mismatch records that a peer delivered other content than was written.
func (j *Journal) Mismatch(device identity.DeviceID, version item.ID) {
	j.log.Append(0, history.Event{Kind: evMismatch, A: keyOf(device), B: keyOf(version)}, nil)
}

// define records the bytes of a record or an item, unless the machine has them.
func (j *Journal) define(kind history.Kind, fingerprint uint64, raw []byte) {
	if !j.log.Seen(fingerprint) {
		j.log.Append(0, history.Event{Kind: kind}, raw)
		j.log.MarkSeen(fingerprint)
	}
}
