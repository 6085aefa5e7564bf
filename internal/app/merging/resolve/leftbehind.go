package resolve

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// LeftBehindIn counts the documents of a space that have an edit which a deletion or a move left behind, where this device may write.
func (w *Watcher) LeftBehindIn(space authority.SpaceID) (n int) {
	for _, in := range w.unsurveyed(space) {
		w.survey(in)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for about := range w.leftBehind {
		if about.scope.Space == space {
			n++
		}
	}
	return n
}

func (w *Watcher) unsurveyed(space authority.SpaceID) (scopes []vault.Scope) {
	_ = w.Node.Graph(space, func(g *authority.Graph) { // A space without records has no documents.
		for _, id := range g.Scopes() {
			if id != space.Public() && g.DeviceLevel(w.Device, id) >= authority.Write {
				scopes = append(scopes, vault.Scope{Space: space, ID: id})
			}
		}
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(scopes, func(in vault.Scope) bool { return w.surveyed[in] })
}

// survey finds what was left behind before the start. No event tells of that until another peer is in reach.
func (w *Watcher) survey(in vault.Scope) {
	for _, doc := range w.Node.Reader.Documents(in.Space, in.ID) {
		if crossed := len(doc.Unseen) > 0 && w.crossesErasure(in, doc.Resource); crossed || len(doc.Heads) > 1 {
			_, _ = w.examine(subject{in, doc.Resource}, crossed) // One that does not open yet has an event when it does.
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.surveyed[in] = true
}

// examine returns a document's current version, and notes whether an edit is left behind. crossed says that one has crossed an erasure.
func (w *Watcher) examine(about subject, crossed bool) (vault.Entry, error) {
	shown, err := w.Vault.Stat(about.scope, about.resource, item.ID{})
	w.noteLeftBehind(about, len(shown.LeftBehind) > 0 || crossed && errors.Is(err, vault.ErrSetAside))
	return shown, err
}

func (w *Watcher) noteLeftBehind(about subject, some bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.leftBehind, about); some {
		w.leftBehind[about] = true
	}
}
