package vault

import (
	"sync"

	"harborline/internal/sync/item"
)

// A read can fail for a moment, as when there are no file descriptors. Whoever asked may have kept what they
// made of that. So the item is read again until that works, and is then announced as if it had changed.

// rereads are the items whose reading failed in that way.
type rereads struct {
	mu    sync.Mutex
	items map[reread]struct{}
}

type reread struct {
	scope *scope
	id    item.ID
}

func (s *scope) readFailed(id item.ID, failure error) {
	s.v.unknowns.notePassing(failure)
	x := &s.v.rereads
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.items == nil {
		x.items = map[reread]struct{}{}
		s.v.chores.wake.Ring()
	}
	x.items[reread{s, id}] = struct{}{}
}

func (x *rereads) any() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.items != nil
}

// reread tries each once. Those that fail again are noted again.
func (v *Vault) reread() {
	x := &v.rereads
	x.mu.Lock()
	items := x.items
	x.items = nil
	x.mu.Unlock()
	notes := map[*scope]bool{}
	for r := range items {
		s := r.scope
		if find(v.loaded(s.Space), s.ID) != s {
			continue
		}
		switch it, err := s.anyItem(r.id); {
		case err != nil:
		case it.Kind == item.Version:
			s.touch(it.Resource)
			s.lookForGaps(it.Resource)
			v.config.Observe(Event{Kind: Changed, Scope: s.Scope, Resource: it.Resource})
		case it.Kind.OfKeys():
			notes[s] = true
		}
	}
	for s := range notes {
		s.announceUnlocked()
		s.resume()
		v.config.Observe(Event{Kind: NoteChanged, Scope: s.Scope})
	}
}
