package folder

import (
	"maps"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A file that is dragged into a folder with fewer readers is deleted by one
// folder and added by the other, in either order. The two together are a move.
// Unlike a deletion, that is final: no edit made meanwhile brings the story back.

// handover is what is known of a document that may have been moved so.
type handover struct {
	// deletion is this folder's, and successor the other folder's document.
	deletion  item.ID
	successor vault.Doc
	began     time.Time
}

// original is a document that an upload has the file of.
type original struct {
	scope    vault.Scope
	resource item.ResourceID
}

// announce tells the folders that a new document's file came from, if it now has fewer readers.
// A move names its other end, so there is none between two identities: it would tie an alias to its person.
// Nor is there one out of a scope that could not take the document back.
func (f *folder) announce(u *upload) {
	for _, from := range u.originals {
		for _, other := range f.siblings() {
			if other.scope == from.scope && other.device() == f.device() && f.CheckNew(other.scope) == nil && f.Guard.Gain(f.scope, from.scope).Any() {
				successor := vault.Doc{Scope: f.scope, Resource: u.resource}
				other.inbox.post(func(m *mail) {
					m.calls = append(m.calls, func() { other.handOver(from.resource, func(h *handover) { h.successor = successor }) })
				})
			}
		}
	}
}

// handOver notes one half of a move.
func (f *folder) handOver(resource item.ResourceID, note func(*handover)) {
	h, known := f.handovers[resource]
	if !known || time.Since(h.began) > maxHandover {
		h = handover{began: time.Now()}
	}
	if note(&h); h.deletion != (item.ID{}) && h.successor != (vault.Doc{}) {
		f.moved = append(f.moved, resource)
	}
	f.handovers[resource] = h
}

// endMoved ends the documents of which both halves are known.
func (f *folder) endMoved() error {
	for len(f.moved) > 0 {
		resource := f.moved[0]
		h := f.handovers[resource]
		// One that has come back since has text which the other folder lacks.
		if now, err := f.vault().Stat(f.scope, resource, item.ID{}); err == nil && now.Version == h.deletion && f.level >= authority.Write {
			if _, err := f.moveTo(resource, h.deletion, h.successor); err != nil { // The deletion has withdrawn any copy.
				return err
			}
		}
		f.moved = f.moved[1:]
		delete(f.handovers, resource)
	}
	return nil
}

// moveTo reports whether the move takes a public copy down.
func (f *folder) moveTo(resource item.ResourceID, seen item.ID, successor vault.Doc) (bool, error) {
	_, err := f.vault().Supersede(f.ctx, f.scope, resource, []item.ID{seen}, successor.Resource)
	return err == nil && f.OnMove(vault.Doc{Scope: f.scope, Resource: resource}, successor), err
}

func (f *folder) expireHandovers() {
	maps.DeleteFunc(f.handovers, func(_ item.ResourceID, h handover) bool { return time.Since(h.began) > maxHandover })
}
