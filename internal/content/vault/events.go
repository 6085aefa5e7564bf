package vault

import (
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// EventKind says what happened.
type EventKind uint8

// The kinds of event.
const (
	// Readable means that Version and its key are both here, and but on a light device the blobs that it adds. It fires for the
	// device's own writes too, and may repeat when a key arrives late. Nothing
	// has been decrypted: Stat gives the path.
	Readable EventKind = iota + 1
	// Changed means that a cut or a vouch changed Resource's current version.
	Changed
	// NoteChanged means that a note on Topic arrived, or on any topic if Topic is empty.
	NoteChanged
	// Exported means that the scope was lost, and unsaved work was written to
	// Dir. Err says what could not be.
	Exported
	// Contested means that Resource, last written by this device, has the path of an earlier document. It may repeat.
	Contested
	// Compared means that the scope has been reconciled with another peer.
	Compared
	// Erased means that versions of Resource have been destroyed, or all of it. It may repeat.
	Erased
	// Remarked means that a remark in the margin of Resource can be read. It may repeat.
	Remarked
	// Relisted means that the name under which Resource is listed may have changed, because another document took or left its path.
	Relisted
)

// Event is something that a user of the vault may want to show.
type Event struct {
	Kind     EventKind
	Scope    Scope
	Resource item.ResourceID
	Version  item.ID
	Author   identity.DeviceID
	Topic    string
	Dir      string
	Err      error
}

// Handle takes one event of the Node. Slow work is left to Run, apart from what the Node waits for:
// the export of unsaved work before it erases a scope, and the marks that go ahead of a backlog.
func (v *Vault) Handle(e replicate.Event) {
	id := Scope{e.Space, e.Scope}
	switch e.Kind {
	case replicate.ItemAdded:
		v.itemAdded(e.Item, e.Blobs, e.Early)
	case replicate.BlobsAdded:
		v.blobsAdded(id, e.Version)
	case replicate.BlobsLacking:
		if s, err := v.scope(id); err == nil {
			s.hurry(e)
		}
	case replicate.DocumentChanged:
		if s, err := v.scope(id); err == nil {
			s.touch(e.Resource)
			s.lookForGaps(e.Resource)
			s.resume()
			v.config.Observe(Event{Kind: Changed, Scope: id, Resource: e.Resource})
		}
	case replicate.ItemsErased, replicate.SalvageWanted:
		v.interims.Purge()
		if v.itemsErased(id, e.Resource) && (e.Kind == replicate.ItemsErased || v.isEmptied(id, e.Resource)) {
			if s, err := v.scope(id); err == nil {
				s.lookForGaps(e.Resource)
				s.resume()
			}
			v.config.Observe(Event{Kind: Erased, Scope: id, Resource: e.Resource})
		}
	case replicate.RecordsAdded:
		if len(e.Records) == 0 {
			v.spaceFound(e.Space)
		}
		v.recordsAdded(e.Space, e.Records)
	case replicate.KeysWanted:
		if s, err := v.scope(id); err == nil {
			s.asked(e.Device, e.Epochs)
		}
	case replicate.InSync:
		// Loading a keyring asks for what it lacks and resumes what it owes.
		scopes, _ := v.privateScopes(e.Space)
		for _, s := range scopes {
			s.withKeys(func(*keyring) {})
			s.resume()
			s.lookForGaps()
			v.config.Observe(Event{Kind: Compared, Scope: s.Scope})
		}
	case replicate.BecameCurrent:
		for _, s := range v.loaded(e.Space) {
			s.resume()
			s.lookForGaps()
		}
	case replicate.ScopeLost:
		e.Fail(v.export(id))
		v.drop(id)
	case replicate.WarningOwed:
		e.Fail(v.forewarnOfBacklog(e.Space))
	case replicate.ScopeErased:
		v.drop(id)
	}
}

// itemAdded takes in an item. One that is early is listed, and announced only when its blobs come.
func (v *Vault) itemAdded(it *item.Item, payload []byte, early bool) {
	if it.Kind != item.Version && it.Kind != item.Salvage && !it.Kind.OfKeys() || (it.Kind == item.Envelope && it.To != v.me && !it.ForOwners()) {
		return
	}
	s, err := v.scope(Scope{it.Space, it.Scope})
	if err != nil {
		return // held for others
	}
	switch it.Kind {
	case item.Epoch:
		s.withKeys(func(*keyring) { s.admit(it) })
		s.announceUnlocked()
	case item.Envelope:
		// It may be the repair of one that could not be read when it was tried.
		s.withKeys(func(*keyring) { s.tryEnvelope(s.epoch(it.Epoch), it) })
		s.announceUnlocked()
	case item.Salvage:
		s.noteSalvage(it)
	case item.Version:
		if it.Author != v.me {
			s.noteOvertaking()
		}
		s.noteSalvage(it)
		v.recent.put(it, payload, v.config.Now())
		s.mark(it.Resource, change{version: it.ID})
		s.versionAdded(it)
		s.copyChanged(it)
		fallthrough
	default:
		if a := (arrival{it.ID, it.Resource, it.Author}); s.public || !s.waitForKey(it.Epoch, a) {
			if !early {
				s.announce(a, it)
			}
		} else {
			s.announceListed(it)
		}
		if !s.public && (it.Author != v.me || it.Kind == item.Note) { // Its own note may have been repaired.
			s.lateArrival(it)
		}
	}
}

// blobsAdded announces a version that came early. If its key is not here yet, that does.
func (v *Vault) blobsAdded(in Scope, id item.ID) {
	s, err := v.scope(in)
	if err != nil {
		return
	}
	if ver, err := s.version(item.ResourceID{}, id); err == nil {
		s.announce(arrival{id, ver.item.Resource, ver.item.Author}, ver.item)
	}
}

// arrival is a version, or a note if resource is zero.
type arrival struct {
	id       item.ID
	resource item.ResourceID
	author   identity.DeviceID
}

// announce reports an item whose key is here. The item itself may be nil.
func (s *scope) announce(a arrival, it *item.Item) {
	if a.resource != (item.ResourceID{}) {
		if s.announceRemark(a, it) {
			return
		}
		if s.paths.placed.Load() && a.author != s.v.me && (it == nil || len(it.Parents) == 0) {
			s.later(func(o *owed) { o.refresh = true })
		}
		if s.v.node.Reader.Arrived(s.Space, a.id) {
			s.v.config.Observe(Event{Kind: Readable, Scope: s.Scope, Resource: a.resource, Version: a.id, Author: a.author})
		}
		return
	}
	if it == nil {
		var err error
		if it, err = s.item(item.Note, a.id); err != nil {
			return
		}
	}
	s.noteAdded(it)
}

// announceUnlocked announces what waited for keys that have now arrived. If not all of
// that was remembered, it announces the heads of every document under them.
func (s *scope) announceUnlocked() {
	var waited []arrival
	var forgotten map[item.ID]bool
	s.withKeys(func(k *keyring) { waited, forgotten, k.released, k.rescan = k.released, k.rescan, nil, nil })
	told := make(map[item.ID]bool, len(waited))
	for _, a := range waited {
		told[a.id] = true
		if a.resource != (item.ResourceID{}) {
			s.touch(a.resource)
		}
		s.announce(a, nil)
	}
	if len(forgotten) == 0 {
		return
	}
	s.inventory.forget()
	limited := s.needsInventory()
	s.later(func(o *owed) { o.unlisted = true })
	for _, doc := range s.v.node.Latest.Documents(s.Space, s.ID) {
		s.touch(doc.Resource)
		for _, head := range doc.Heads {
			if it, err := s.item(item.Version, head); err == nil && forgotten[it.Epoch] && !told[head] {
				s.announce(arrival{head, doc.Resource, it.Author}, it)
			} else if err == nil && limited && !s.hasSecret(it.Epoch) {
				s.announceListed(it)
			}
		}
	}
	s.notes.outdated.Store(true)
	s.v.config.Observe(Event{Kind: NoteChanged, Scope: s.Scope})
}

// spaceFound notes, at the start, the scopes in which this device wrote while it was out of reach.
func (v *Vault) spaceFound(space authority.SpaceID) {
	scopes, _ := v.privateScopes(space)
	for _, s := range scopes {
		if len(v.node.Writes.Unsaved(space, s.ID)) > 0 {
			s.paths.placed.Store(true)
		}
	}
}

func (v *Vault) recordsAdded(space authority.SpaceID, records []*authority.Record) {
	cut := false
	for _, r := range records {
		cut = cut || r.IsCut()
	}
	for _, s := range v.loaded(space) {
		// A host that stops being a reader keeps the scope, and so hears no ScopeLost.
		if cut && v.level(s.Scope, v.me) == authority.Hold {
			v.drop(s.Scope)
		} else if !s.public {
			s.expectKey(records)
			s.admitted(records)
			s.accessChanged()
			s.horizonsAdded(records)
			s.resume()
		}
	}
}
