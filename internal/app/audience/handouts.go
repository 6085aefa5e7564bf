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
	Space   authority.SpaceID `json:"space"`
	Scope   authority.ScopeID `json:"scope"`
	Version item.ID           `json:"version"`
	// Head is the SHA-256 of its start.
	Head []byte `json:"head"`
	// Turn orders handouts.
	Turn uint64 `json:"turn"`
}

// Handouts remembers the latest handouts, so that the guard knows them if they come back. It is safe for concurrent use.
type Handouts struct {
	mu sync.Mutex
	// byHead has at most one for each scope.
	byHead map[string][]Handout
	turn   uint64
}

// NewHandouts begins with what [Handouts.Retain] returned.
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

// latest needs the lock.
func (h *Handouts) latest() []Handout {
	all := slices.Concat(slices.Collect(maps.Values(h.byHead))...)
	slices.SortFunc(all, func(a, b Handout) int { return cmp.Compare(a.Turn, b.Turn) })
	return all[max(0, len(all)-maxHandouts):]
}

func readHead(content io.Reader) ([]byte, error) {
	var head bytes.Buffer
	_, err := head.ReadFrom(io.LimitReader(content, headSize))
	return head.Bytes(), err
}

func sumOfHead(content []byte) []byte {
	sum := sha256.Sum256(content[:min(len(content), headSize)])
	return sum[:]
}

// Note remembers a version that is about to be read, and leaves the reader at its start.
func (h *Handouts) Note(r *vault.Reader) {
	head, err := readHead(r)
	_, _ = r.Seek(0, io.SeekStart) // only a negative offset fails
	if err != nil || len(head) < minRecognised {
		return // What cannot be read is not handed out either.
	}
	out := Handout{Space: r.Entry.Scope.Space, Scope: r.Entry.Scope.ID, Version: r.Entry.Version, Head: sumOfHead(head)}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.turn++
	out.Turn = h.turn
	others := slices.DeleteFunc(h.byHead[string(out.Head)], func(old Handout) bool { return old.Scope == out.Scope })
	if h.byHead[string(out.Head)] = append(others, out); len(h.byHead) > 2*maxHandouts {
		h.reset(h.latest())
	}
}

// Retain returns the handouts that are fit to be stored: those of versions that the device still has.
// The sum of an erased one would confirm a guess at it.
func (h *Handouts) Retain(held func(Handout) bool) []Handout {
	h.mu.Lock()
	all := h.latest()
	h.mu.Unlock()
	return slices.DeleteFunc(all, func(out Handout) bool { return !held(out) })
}

// MayRecognise reports whether anything has been read out of the peer.
func (g Guard) MayRecognise() bool {
	if g.Handed == nil {
		return false
	}
	g.Handed.mu.Lock()
	defer g.Handed.mu.Unlock()
	return len(g.Handed.byHead) > 0
}

// Origins returns the scopes that a file with this start was read from: none if the readers of to have it in one of them.
func (g Guard) Origins(start []byte, to vault.Scope) (from []vault.Scope) {
	if !g.MayRecognise() {
		return nil
	}
	sum := sumOfHead(start)
	g.Handed.mu.Lock()
	for _, out := range g.Handed.byHead[string(sum)] {
		from = append(from, vault.Scope{Space: out.Space, ID: out.Scope})
	}
	g.Handed.mu.Unlock()
	if slices.ContainsFunc(from, func(scope vault.Scope) bool { return !g.Gain(scope, to).Any() }) {
		return nil
	}
	return from
}
