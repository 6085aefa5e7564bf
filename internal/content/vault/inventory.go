package vault

import (
	"fmt"
	"slices"
	"sync"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Someone who is let in after a horizon gets none of the epochs behind it. They read
// what is under those through inventories: notes, under later epochs, with the key
// of each version or note that they may read. This file reads inventories.

// ErrWithheld is a version from before this device was let in, which did not go with its grant.
var ErrWithheld = fmt.Errorf("%w: it is from before this device was let in", ErrNotFound)

// inventory is what the pages that this device can open say. It is built on first use.
type inventory struct {
	mu sync.Mutex
	// read is nil until it is built.
	read     map[item.ID]bool
	listings map[item.ID][]listing
	// drawn has the pages that were made with each horizon.
	drawn map[drawing]*drawnPages
}

// listing is a key, or with a zero one the word that a version is withheld, and the epoch of its page.
type listing struct {
	key   seal.MessageKey
	epoch item.ID
}

func (l listing) withholds() bool { return l.key == seal.MessageKey{} }

type drawing struct {
	horizon authority.RecordID
	author  identity.DeviceID
}

type drawnPages struct {
	held, all uint32
	withheld  []item.ID
}

func (s *scope) openPage(it *item.Item) (seal.Inventory, error) {
	secret, err := s.secret(it.Epoch)
	if err != nil {
		return seal.Inventory{}, err
	}
	return secret.OpenInventory(it.Sealed)
}

// withInventory runs fn with the inventory built and locked.
func (s *scope) withInventory(fn func(*inventory)) {
	x := &s.inventory
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.read == nil {
		x.read, x.listings, x.drawn = map[item.ID]bool{}, map[item.ID][]listing{}, map[drawing]*drawnPages{}
		for _, id := range s.v.node.Reader.Items(s.Space, s.ID, item.Note) {
			if it, err := s.item(item.Note, id); err == nil {
				if page, err := s.openPage(it); err == nil {
					x.add(it, page)
				}
			}
		}
	}
	fn(x)
}

// add needs the lock. It does nothing before the inventory is built.
func (x *inventory) add(it *item.Item, page seal.Inventory) {
	if x.read == nil || x.read[it.ID] {
		return
	}
	x.read[it.ID] = true
	by := drawing{page.Horizon, it.Author}
	if x.drawn[by] == nil {
		x.drawn[by] = &drawnPages{all: page.Pages}
	}
	drawn := x.drawn[by]
	drawn.held++
	for _, l := range page.Listings {
		held := listing{l.Key, it.Epoch}
		if x.listings[l.Item] = append(x.listings[l.Item], held); held.withholds() && page.Pages > 0 {
			drawn.withheld = append(drawn.withheld, l.Item)
		}
	}
}

func (x *inventory) forget() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.read, x.listings, x.drawn = nil, nil, nil
}

func (s *scope) listingsOf(id item.ID) (listings []listing) {
	s.withInventory(func(x *inventory) { listings = x.listings[id] })
	return listings
}

// isWithheld reports whether an inventory says that a version is not for this device, and none gives its key.
func (s *scope) isWithheld(id item.ID) bool {
	listings := s.listingsOf(id)
	return len(listings) > 0 && !slices.ContainsFunc(listings, func(l listing) bool { return !l.withholds() })
}

// unseal calls open with what may open a version or a note, until it succeeds.
func (s *scope) unseal(it *item.Item, open func(seal.Opener) error) error {
	secret, err := s.secret(it.Epoch)
	if err == nil {
		return open(secret)
	} else if !s.isClosed(it.Epoch) {
		return err
	}
	for _, l := range s.listingsOf(it.ID) {
		if !l.withholds() && open(l.key) == nil { // Any reader may have listed a wrong key.
			return nil
		}
	}
	return ErrWithheld
}

// pageAdded takes in a page of an inventory, and announces what it has made readable.
func (s *scope) pageAdded(it *item.Item, page seal.Inventory) {
	s.inventory.mu.Lock()
	s.inventory.add(it, page)
	s.inventory.mu.Unlock()
	s.resumeTopUp()
	if !s.hasClosedEpochs() {
		return
	}
	for _, l := range page.Listings {
		listed, err := s.anyItem(l.Item)
		if err != nil || !s.isClosed(listed.Epoch) {
			continue
		}
		switch listed.Kind {
		case item.Note:
			s.noteAdded(listed)
		case item.Version:
			s.touch(listed.Resource)
			if doc, _ := s.v.node.Latest.Document(s.Space, listed.Resource); slices.Contains(doc.Heads, listed.ID) {
				s.announceClosed(listed)
			}
		}
	}
	s.later(func(o *owed) { o.unlisted = true })
}

// announceClosed announces an item of a closed epoch, if an inventory has its key.
func (s *scope) announceClosed(it *item.Item) {
	if slices.ContainsFunc(s.listingsOf(it.ID), func(l listing) bool { return !l.withholds() }) {
		s.announce(arrival{it.ID, it.Resource, it.Author}, it)
	} else if it.Kind == item.Version {
		s.later(func(o *owed) { o.unlisted = true })
	}
}

// askForListings asks for the closed epochs of the heads that no inventory mentions. The answer is one that does.
func (s *scope) askForListings() {
	var epochs []item.ID
	for _, resource := range s.lockedDocuments() {
		doc, _ := s.v.node.Latest.Document(s.Space, resource)
		for _, head := range doc.Heads {
			if it, err := s.item(item.Version, head); err == nil && s.isClosed(it.Epoch) && !slices.Contains(epochs, it.Epoch) {
				epochs = append(epochs, it.Epoch)
			}
		}
	}
	s.withKeys(func(k *keyring) {
		k.unlisted, k.lockedChanged = epochs, k.lockedChanged || len(epochs)+len(k.unlisted) > 0
	})
}
