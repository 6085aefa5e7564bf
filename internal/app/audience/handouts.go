package audience

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"io"
	"maps"
	"slices"
	"sync"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Handout is a version that has been read out of the peer.
type Handout struct {
	Space    authority.SpaceID `json:"space"`
	Scope    authority.ScopeID `json:"scope"`
	Resource item.ResourceID   `json:"resource,omitzero"`
	Version  item.ID           `json:"version"`
	// Several is set if other versions of the document, with the same start, have been read too.
	Several bool `json:"several,omitempty"`
	// Head is the SHA-256 of its start.
	Head []byte `json:"head"`
	// Turn orders handouts.
	Turn uint64 `json:"turn"`
}

// Handouts remembers the latest handouts, so that the guard knows them if they come back. It is safe for concurrent use.
type Handouts struct {
	mu sync.Mutex
	// byHead has at most one for each document.
	byHead map[string][]Handout
	turn   uint64
	// stored is the turn up to which all have been stored together.
	stored uint64
	// keep stores the later ones, or all. It is nil until [Handouts.KeepWith].
	keep func(all bool)
}

// NewHandouts begins with some that were stored.
func NewHandouts(kept []Handout) *Handouts {
	h := new(Handouts)
	h.reset(kept)
	return h
}

func (h *Handouts) reset(kept []Handout) {
	h.byHead = map[string][]Handout{}
	for _, out := range kept {
		h.byHead[string(out.Head)], h.turn = append(h.byHead[string(out.Head)], out), max(h.turn, out.Turn)
	}
}

func byTurn(a, b Handout) int { return cmp.Compare(a.Turn, b.Turn) }

// latest needs the lock.
func (h *Handouts) latest() []Handout {
	all := slices.Concat(slices.Collect(maps.Values(h.byHead))...)
	slices.SortFunc(all, byTurn)
	return all[max(0, len(all)-maxHandouts):]
}

func readStart(content io.Reader, size int64) ([]byte, error) {
	var head bytes.Buffer
	_, err := head.ReadFrom(io.LimitReader(content, size))
	return head.Bytes(), err
}

func sumOfHead(content []byte) []byte {
	sum := sha256.Sum256(content[:min(len(content), headSize)])
	return sum[:]
}

// Note remembers, durably, a version that is about to be read, and leaves the reader at its start.
func (h *Handouts) Note(r *vault.Reader) {
	head, err := readStart(r, headSize)
	_, _ = r.Seek(0, io.SeekStart) // only a negative offset fails
	if err != nil || len(head) < minRecognised {
		return // What cannot be read is not handed out either.
	}
	out := Handout{Space: r.Entry.Scope.Space, Scope: r.Entry.Scope.ID, Resource: r.Entry.Resource, Version: r.Entry.Version, Head: sumOfHead(head)}
	if keep, all := h.add(out); keep != nil {
		keep(all)
	}
}

// add returns how to store a handout, or nil if that version was known already.
func (h *Handouts) add(out Handout) (keep func(bool), all bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.turn++
	out.Turn = h.turn
	had := h.byHead[string(out.Head)]
	if !slices.ContainsFunc(had, func(old Handout) bool { return old.Version == out.Version }) {
		keep = h.keep
	}
	others := slices.DeleteFunc(had, func(old Handout) bool {
		same := old.Scope == out.Scope && old.Resource == out.Resource
		out.Several = out.Several || same && (old.Several || old.Version != out.Version)
		return same
	})
	if h.byHead[string(out.Head)] = append(others, out); h.turn%maxHandouts == 0 {
		h.reset(h.latest())
	}
	return keep, h.turn-h.stored > maxLately
}

// KeepWith takes in those that were stored on their own, and has keep called before any more is read. That
// must store what [Handouts.Lately] returns, or with all call [Handouts.Store].
func (h *Handouts) KeepWith(lately []Handout, keep func(all bool)) {
	h.mu.Lock()
	h.stored = h.turn
	h.mu.Unlock()
	for _, out := range lately {
		h.add(out)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.keep = keep
}

// Lately returns the handouts since all were last stored, but for those that are not fit to be.
func (h *Handouts) Lately(held func(Handout) bool) (lately []Handout) {
	h.mu.Lock()
	for _, same := range h.byHead {
		for _, out := range same {
			if out.Turn > h.stored {
				lately = append(lately, out)
			}
		}
	}
	h.mu.Unlock()
	slices.SortFunc(lately, byTurn)
	return slices.DeleteFunc(lately, func(out Handout) bool { return !held(out) })
}

// Store passes write all the handouts that are fit to be stored: not those of erased versions,
// whose sum would confirm a guess at them. Calls must not overlap.
func (h *Handouts) Store(held func(Handout) bool, write func([]Handout) error) error {
	h.mu.Lock()
	all, turn := h.latest(), h.turn
	h.mu.Unlock()
	if err := write(slices.DeleteFunc(all, func(out Handout) bool { return !held(out) })); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stored = turn
	return nil
}

func (h *Handouts) any() bool {
	if h == nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.byHead) > 0
}

// find returns the versions that a file with this start was read from.
func (h *Handouts) find(start []byte) (from []origin) {
	if !h.any() {
		return nil
	}
	sum := sumOfHead(start)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, out := range h.byHead[string(sum)] {
		from = append(from, origin{vault.Doc{Scope: vault.Scope{Space: out.Space, ID: out.Scope}, Resource: out.Resource}, out.Version, out.Several})
	}
	return from
}
