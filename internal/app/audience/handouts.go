package audience

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"io"
	"math"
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
	// newest is the turn of the last version that was new, and kept the turn up to which storing has been tried.
	newest, kept uint64
	// stored has the turn up to which each shelf and those before it have them all.
	stored [Shelves]uint64
	// storing is closed when the one call that is storing them has done.
	storing chan struct{}
	keeper  Keeper
}

// Shelves is in how many files handouts are stored. Each has what has come since the one before was written, so the last is small.
const Shelves = 3

// Keeper stores handouts.
type Keeper struct {
	// Fit is false for those of erased versions, whose sum would confirm a guess at them.
	Fit func(Handout) bool
	// Write durably replaces a shelf, and reports whether it could.
	Write func(shelf int, list []Handout) bool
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

// after returns the latest of those since a turn. It needs the lock.
func (h *Handouts) after(turn uint64) (all []Handout) {
	for _, same := range h.byHead {
		for i := range same {
			if same[i].Turn > turn {
				all = append(all, same[i])
			}
		}
	}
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
	h.store(h.add(out))
}

// add returns the turn that must be stored before the handout is read.
func (h *Handouts) add(out Handout) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.turn++
	out.Turn = h.turn
	had := h.byHead[string(out.Head)]
	if !slices.ContainsFunc(had, func(old Handout) bool { return old.Version == out.Version }) {
		h.newest = h.turn
	}
	others := slices.DeleteFunc(had, func(old Handout) bool {
		same := old.Scope == out.Scope && old.Resource == out.Resource
		out.Several = out.Several || same && (old.Several || old.Version != out.Version)
		return same
	})
	if h.byHead[string(out.Head)] = append(others, out); h.turn%maxHandouts == 0 {
		h.reset(h.after(0))
	}
	return h.newest
}

// KeepWith takes in those of the later shelves, and has any more stored before they are read.
func (h *Handouts) KeepWith(later []Handout, keeper Keeper) {
	h.mu.Lock()
	h.stored = [Shelves]uint64{h.turn, h.turn, h.turn}
	h.mu.Unlock()
	for _, out := range later {
		h.add(out)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.keeper, h.kept = keeper, h.turn
}

// everything is a turn that never comes.
const everything = math.MaxUint64

// StoreAll writes every shelf again, without what is no longer fit.
func (h *Handouts) StoreAll() { h.store(everything) }

// store returns once a turn has been stored, or that has failed. Callers that wait together share one write.
func (h *Handouts) store(due uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.kept < due && h.storing != nil {
		done := h.storing
		h.mu.Unlock()
		<-done
		h.mu.Lock()
	}
	if h.kept >= due || h.keeper.Write == nil {
		return
	}
	first := 2
	if due == everything || h.turn-h.stored[0] > maxRecently {
		first = 0
	} else if h.turn-h.stored[1] > maxLately {
		first = 1
	}
	turn, keeper, since := h.turn, h.keeper, uint64(0)
	if first > 0 {
		since = h.stored[first-1]
	}
	list, stored := h.after(since), h.stored
	h.storing = make(chan struct{})
	h.mu.Unlock()
	list = slices.DeleteFunc(list, func(out Handout) bool { return !keeper.Fit(out) })
	for shelf := first; shelf < Shelves; shelf++ {
		if keeper.Write(shelf, list) {
			since = turn
		}
		since = max(since, stored[shelf])
		stored[shelf], list = since, slices.DeleteFunc(slices.Clone(list), func(out Handout) bool { return out.Turn <= since })
	}
	h.mu.Lock()
	close(h.storing)
	h.kept, h.stored, h.storing = turn, stored, nil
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
