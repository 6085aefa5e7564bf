package copyredact

import (
	"slices"
	"time"

	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// text is one that has gone to a new place, and whose original this device holds.
type text struct {
	resolve.Taken
	entry
	key copylink.Key
}

func (t text) kind() copylink.Kind {
	if t.row != nil {
		return t.row.kind()
	}
	return t.link.Kind
}

// copied is zero for a publication, and for a row.
func (t text) copied() vault.Doc {
	if t.link.Copy == (item.ResourceID{}) {
		return vault.Doc{}
	}
	return vault.Doc{Scope: t.link.In, Resource: t.link.Copy}
}

// text returns an entry's. It reports false if this device does not read the original, or has nothing that bears the link out.
func (w *Watcher) text(key copylink.Key) (text, bool) {
	e, found := w.index.get(key)
	if !found {
		return text{}, false
	} else if e.row != nil {
		t := text{e.row.Taken, e, key}
		t.By = w.Settler.Device
		return t, true
	}
	link := e.link
	original, found := w.find(link)
	if !found || !w.isBorneOut(link, original) {
		return text{}, false
	}
	taken := resolve.Taken{Original: original, Version: link.Version, Seen: link.Seen, At: time.Unix(0, link.At), Unsure: link.Unsure, By: link.By}
	taken.ByOutsider = w.levelOf(link.By, original.Scope) < authority.Read
	return text{taken, e, key}, true
}

// find looks for a link's original, or for where it was erased.
func (w *Watcher) find(link copylink.Noted) (vault.Doc, bool) {
	node, spaces := w.Catalog.Node, []authority.SpaceID{link.In.Space}
	if link.Afar {
		spaces = node.Spaces()
	}
	for _, space := range spaces {
		doc, held := node.Latest.Document(space, link.Original)
		for _, id := range w.Catalog.ReadableScopes(space) {
			if held && doc.Scope == id || !held && node.Eraser.WasErased(space, id, link.Original) && node.Eraser.ErasedIn(space, id)[link.Original] {
				return vault.Doc{Scope: vault.Scope{Space: space, ID: id}, Resource: link.Original}, true
			}
		}
	}
	return vault.Doc{}, false
}

// isBorneOut reports whether a link's author was let into the original's scope, and wrote the copy. Any writer can name any two documents.
func (w *Watcher) isBorneOut(link copylink.Noted, original vault.Doc) (is bool) {
	node := w.Catalog.Node
	_ = node.Graph(original.Scope.Space, func(g *authority.Graph) { is = g.EverHeld(link.By, original.Scope.ID) }) // an unknown space gives no rights
	if link.Kind == copylink.Published {
		return is && link.In == original.Scope
	}
	history := node.Reader.History(link.In.Space, link.Copy)
	if len(history) == 0 {
		return is && node.Eraser.WasErased(link.In.Space, link.In.ID, link.Copy)
	}
	doc, _ := node.Reader.Document(link.In.Space, link.Copy)
	return is && doc.Scope == link.In.ID && (history[0].AfterGap || slices.ContainsFunc(history, func(r replicate.Revision) bool { return r.Author == link.By }))
}

// levelOf is that of a device's person, so that a link outlives the device that wrote it.
func (w *Watcher) levelOf(device identity.DeviceID, in vault.Scope) (level authority.Level) {
	_ = w.Catalog.Node.Graph(in.Space, func(g *authority.Graph) { // an unknown space gives no rights
		if person, known := g.PersonOf(device); known {
			level = g.Level(person, in.ID)
		}
	})
	return level
}

func (w *Watcher) isOld(t text) bool {
	return w.Now(t.Original.Scope.Space).At.Sub(t.At) > watchFor
}

func (w *Watcher) mayWrite(in vault.Scope) bool {
	level, _ := w.Catalog.LevelIn(in) // on failure it is none
	return level >= authority.Write
}

// madeOf returns the texts that have been taken from a document, at any place to which it has moved.
func (w *Watcher) madeOf(doc vault.Doc) (texts []text) {
	for _, place := range w.Catalog.Vault.Trail(doc).Docs {
		for _, key := range w.index.concerning(place.Resource) {
			if t, known := w.text(key); known && t.Original == place && t.kind() != copylink.Moved {
				texts = append(texts, t)
			}
		}
	}
	return texts
}

// follow returns a document's trail, once every event on it is sure to lead to a text.
func (w *Watcher) follow(t text, doc vault.Doc) (trail vault.Trail) {
	for added := true; added; added = w.index.watch(t.key, trail.Resources()...) {
		trail = w.Catalog.Vault.Trail(doc)
	}
	return trail
}

func (w *Watcher) outcome(e entry) (copylink.Outcome, error) {
	if e.row != nil {
		return e.row.outcome(), nil
	}
	outcome, _, err := e.link.Outcome(w.Catalog.Vault)
	return outcome, err
}

func (w *Watcher) record(t text, news copylink.Outcome) error {
	if t.row == nil {
		w.index.noteOutcomes(t.key)
		return t.link.Record(w.Catalog.Vault, news)
	}
	w.linking.Lock()
	defer w.linking.Unlock()
	now, found := w.index.get(t.key)
	if !found { // It has a link by now, which is looked at afresh.
		return nil
	}
	return w.store(now.row.with(news))
}

// editions returns the public versions of a publication.
func (t text) editions() []item.ID {
	if t.row != nil {
		return t.row.Editions
	}
	return t.link.Made
}
