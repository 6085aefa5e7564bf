package vault

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"harborline/internal/authority"
	"harborline/internal/base/cost"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// Someone who is let in after a horizon gets none of the epochs behind it. They read
// what is under those through inventories: notes, under later epochs, with the key
// of each version or note that they may read. A page can also list the keys of earlier pages, so what has
// not changed is not listed again (pageindex.go). This file reads inventories.

// ErrWithheld is a version from before this device was let in, which did not go with its grant.
var ErrWithheld = fmt.Errorf("%w: it is from before this device was let in", ErrNotFound)

// inventory is what the pages that this device can open say. It is built on first use.
type inventory struct {
	mu sync.Mutex
	// pages is nil until it is built. order has them as they were opened.
	pages    map[item.ID]*page
	order    []*page
	listings map[item.ID][]listing
	// withheld has the listings without a key.
	withheld []listing
	// heldBack has, for each document that has been withheld for no final reason, the version that was listed last.
	heldBack map[seal.Subject]item.ID
	// drawn has the pages that were made with each horizon, by how many they say that they are. An attempt that was broken off leaves fewer.
	drawn map[drawing]map[uint32][]*page
	// unread is set if a note could not be read, so that the notes have to be gone through again.
	unread bool
}

// page is an open page of an inventory.
type page struct {
	seal.Inventory
	item   item.ID
	epoch  item.ID
	key    seal.MessageKey
	author identity.DeviceID
	heads  []authority.RecordID
	// announced is set once what it makes readable has been. The inventory's lock guards it.
	announced bool
}

// listing is a key, or the word that a version is withheld, and the page that has it.
type listing struct {
	seal.Listing
	page *page
}

func (l listing) opens() bool {
	_, _, withholds := l.Withholds()
	return !withholds
}

type drawing struct {
	horizon authority.RecordID
	author  identity.DeviceID
}

// openPage opens a page with its epoch's secret, or else by one of its listings.
func (s *scope) openPage(it *item.Item, listings func(item.ID) []listing) *page {
	for _, key := range s.keysTo(it, listings) {
		if opened, err := key.OpenInventory(it.Sealed); err == nil {
			return &page{Inventory: opened, item: it.ID, epoch: it.Epoch, key: key, author: it.Author, heads: slices.Clone(it.Heads)}
		}
	}
	return nil
}

// keysTo returns the key to an item if this device has its epoch, and otherwise those that are listed for it.
func (s *scope) keysTo(it *item.Item, listings func(item.ID) []listing) (keys []seal.MessageKey) {
	if secret, err := s.secret(it.Epoch); err == nil {
		if key, err := secret.MessageKey(it.Sealed); err == nil {
			keys = append(keys, key)
		}
		return keys
	}
	for _, l := range listings(it.ID) {
		if l.opens() && !slices.Contains(keys, l.Key) {
			keys = append(keys, l.Key)
		}
	}
	return keys
}

// withInventory runs fn with the inventory built and locked.
func (s *scope) withInventory(fn func(*inventory)) {
	x := &s.inventory
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.pages == nil {
		x.pages, x.listings, x.unread = map[item.ID]*page{}, map[item.ID][]listing{}, true
		x.drawn, x.heldBack = map[drawing]map[uint32][]*page{}, map[seal.Subject]item.ID{}
	}
	if x.unread {
		x.unread = false
		todo := s.v.node.Reader.Items(s.Space, s.ID, item.Note)
		for i := 0; i < len(todo); i++ {
			if x.pages[todo[i]] != nil {
				continue
			}
			it, err := s.item(item.Note, todo[i])
			if err != nil {
				x.unread = x.unread || isAwaited(err)
				continue
			}
			if p := s.openPage(it, func(id item.ID) []listing { return x.listings[id] }); p != nil {
				x.add(p)
				todo = append(todo, p.indexed()...)
			}
		}
	}
	fn(x)
}

// indexed returns the pages that a page lists.
func (p *page) indexed() (pages []item.ID) {
	if p.Index {
		for _, l := range p.Listings {
			pages = append(pages, l.Item)
		}
	}
	return pages
}

// add needs the lock. It does nothing before the inventory is built.
func (x *inventory) add(p *page) {
	if x.pages == nil || x.pages[p.item] != nil {
		return
	}
	x.pages[p.item], x.order = p, append(x.order, p)
	if by := (drawing{p.Horizon, p.author}); p.Pages > 0 {
		if x.drawn[by] == nil {
			x.drawn[by] = map[uint32][]*page{}
		}
		x.drawn[by][p.Pages] = append(x.drawn[by][p.Pages], p)
	}
	for _, l := range p.Listings {
		x.listings[l.Item] = append(x.listings[l.Item], listing{l, p})
		if why, of, withholds := l.Withholds(); withholds {
			x.withheld = append(x.withheld, listing{l, p})
			if why == seal.Unexplained && of != (seal.Subject{}) { // Earlier releases name no document, and list deletions so too.
				x.heldBack[of] = l.Item
			}
		}
	}
}

// below adds to a set some pages and those that they lead to, and reports whether all are here.
func (x *inventory) below(tops []*page, set map[*page]bool) (whole bool) {
	whole = true
	for todo := slices.Clone(tops); len(todo) > 0; {
		p := todo[len(todo)-1]
		if todo = todo[:len(todo)-1]; p == nil {
			whole = false
		} else if !set[p] {
			set[p] = true
			todo = append(todo, x.childrenOf(p)...)
		}
	}
	return whole
}

// childrenOf returns the pages that one lists, with nil for each that is not here or has another key.
func (x *inventory) childrenOf(p *page) (children []*page) {
	for i, id := range p.indexed() {
		child := x.pages[id]
		if child != nil && child.key != p.Listings[i].Key {
			child = nil
		}
		children = append(children, child)
	}
	return children
}

func (x *inventory) forget() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.pages, x.order, x.listings, x.withheld, x.drawn = nil, nil, nil, nil, nil
}

func (s *scope) listingsOf(id item.ID) (listings []listing) {
	s.withInventory(func(x *inventory) { listings = x.listings[id] })
	return listings
}

// whyWithheld returns the reason that inventories give for withholding a version, if they do.
func (s *scope) whyWithheld(id item.ID) (why seal.Reason, withheld bool) {
	if !s.hasHorizon() {
		return why, false
	}
	for _, l := range s.listingsOf(id) {
		reason, _, withholds := l.Withholds()
		if withholds && reason != seal.Coming && reason != seal.Onward {
			why, withheld = max(why, reason), true
		}
	}
	return why, withheld
}

// onwardOf returns the listings that say where a version moved its document to.
func (s *scope) onwardOf(id item.ID) (onward []seal.Listing) {
	for _, l := range s.listingsOf(id) {
		if why, _, withholds := l.Withholds(); withholds && why == seal.Onward && !slices.Contains(onward, l.Listing) {
			onward = append(onward, l.Listing)
		}
	}
	return onward
}

func (s *scope) hasHorizon() bool { return len(s.latestHorizons()) > 0 }

// needsInventory reports whether there is an epoch that this device lacks, and may never get.
func (s *scope) needsInventory() bool { return s.lacksEpochs() && s.hasHorizon() }

// isListed reports whether an inventory has a key for an item.
func (s *scope) isListed(id item.ID) bool {
	return s.hasHorizon() && slices.ContainsFunc(s.listingsOf(id), listing.opens)
}

// unseal calls open with what may open a version or a note, until it succeeds. A device uses
// every key that it has, whether or not it would be given the epoch today.
func (s *scope) unseal(it *item.Item, open func(seal.Opener) error) error {
	cost.OpeningVersion.Count()
	secret, err := s.secret(it.Epoch)
	if err == nil {
		return open(secret)
	}
	unread := false
	if s.hasHorizon() {
		var listings []listing
		s.withInventory(func(x *inventory) { listings, unread = x.listings[it.ID], x.unread })
		for _, l := range listings {
			if l.opens() && open(l.Key) == nil { // Any reader may have listed a wrong key.
				return nil
			}
		}
	}
	if unread {
		return errInventoryUnread
	} else if s.isClosed(it.Epoch) {
		return ErrWithheld
	}
	return err
}

var errInventoryUnread = errors.New("the list of keys could not be read from this device's store")

// pageAdded takes in a page of an inventory, and announces what it has made readable.
func (s *scope) pageAdded(p *page) {
	s.inventory.mu.Lock()
	s.inventory.add(p)
	s.inventory.mu.Unlock()
	s.resume()
	if !s.lacksEpochs() {
		return
	}
	announced := false
	s.withInventory(func(x *inventory) {
		x.add(p)
		announced, x.pages[p.item].announced = x.pages[p.item].announced, true
	})
	if announced {
		return
	}
	for _, l := range p.Listings {
		listed, err := s.anyItem(l.Item)
		if err != nil || s.hasSecret(listed.Epoch) {
			continue
		}
		switch listed.Kind {
		case item.Note:
			s.noteAdded(listed)
		case item.Version:
			s.touch(listed.Resource)
			if doc, _ := s.v.node.Latest.Document(s.Space, listed.Resource); slices.Contains(doc.Heads, listed.ID) {
				s.announceListed(listed)
				s.headListed(doc, listed.ID)
			}
		}
	}
	s.lookForGaps()
}

// headListed follows the word of an inventory on one head of a document, which may settle that another is current.
func (s *scope) headListed(doc replicate.Document, head item.ID) {
	if len(doc.Heads) > 1 || !s.isListed(head) {
		s.v.config.Observe(Event{Kind: Changed, Scope: s.Scope, Resource: doc.Resource})
	}
	s.lookForGaps(doc.Resource)
}

// announceListed announces an item whose epoch this device lacks, if an inventory has its key.
func (s *scope) announceListed(it *item.Item) {
	if s.isListed(it.ID) {
		s.announce(arrival{it.ID, it.Resource, it.Author}, it)
	} else if it.Kind == item.Version && s.hasHorizon() {
		s.lookForGaps(it.Resource)
	}
}
