package vault

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// This file writes the inventories that inventory.go reads.

// NeedsHorizon reports whether someone who was let into a scope now, with no new horizon, could
// read a document that is deleted or moved away. Without history, an earlier version counts too.
func (v *Vault) NeedsHorizon(in Scope, history bool) bool {
	s, err := v.scope(in)
	if err != nil || s.public {
		return false
	} else if !history {
		return len(v.node.Reader.Documents(in.Space, in.ID)) > 0
	}
	t := newStocktake(s)
	latest := t.latest
	if len(latest) > 1 || len(latest) == 1 && !s.hasWholeInventory(latest[0]) || v.Locked(in) > 0 {
		return true
	}
	var gone []item.ResourceID
	s.withPaths(func(x *pathIndex) {
		for resource, sl := range x.slots {
			if !sl.live {
				gone = append(gone, resource)
			}
		}
	})
	return slices.ContainsFunc(gone, func(resource item.ResourceID) bool {
		doc, _ := v.node.Reader.Document(in.Space, resource)
		if len(latest) > 0 && t.hides(doc) {
			return false
		}
		shown, err := s.show(doc)
		return err != nil || !s.isFolded(shown)
	})
}

// hides reports whether the inventory withholds a document, and has the key to none of its versions.
func (t *stocktake) hides(doc replicate.Document) bool {
	return !slices.ContainsFunc(doc.Heads, func(head item.ID) bool {
		it, err := t.anyItem(head)
		return err != nil || !t.isBehind(it.Epoch) || !t.listed(head, seal.MessageKey{})
	}) && !slices.ContainsFunc(t.v.node.Reader.History(t.Space, doc.Resource), func(r replicate.Revision) bool { return t.hasKey(r.ID) })
}

// TakeInventory follows a horizon that this device has just drawn. It lists the keys
// of the notes, of the documents that are not deleted, and of their earlier versions.
func (v *Vault) TakeInventory(ctx context.Context, in Scope, horizon authority.RecordID) error {
	s, err := v.scope(in)
	if err != nil {
		return err
	}
	return s.takeStock(ctx, horizon)
}

func (s *scope) latestHorizons() (latest []*authority.Record) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { latest = g.LatestHorizons(s.ID) })
	return latest
}

// hasWholeInventory reports whether this device has every page that came with a horizon,
// and every version that those withhold. It then knows of each deletion that the horizon hides.
func (s *scope) hasWholeInventory(horizon *authority.Record) (whole bool) {
	var withheld []item.ID
	s.withInventory(func(x *inventory) {
		drawn, pages := x.drawn[drawing{horizon.ID(), horizon.Signer()}], map[*page]bool{}
		whole = len(drawn) > 0 && len(drawn) >= int(drawn[0].Pages) && x.below(drawn, pages)
		for p := range pages {
			for _, l := range p.Listings {
				if l.Key == (seal.MessageKey{}) {
					withheld = append(withheld, l.Item)
				}
			}
		}
	})
	return whole && !slices.ContainsFunc(withheld, func(id item.ID) bool {
		_, err := s.anyItem(id)
		return err != nil
	})
}

// topUp lists what has come under earlier epochs since the inventory, such as a write that was made
// offline. It waits until this device is current, since a document's deletion comes after the document.
func (s *scope) topUp() error {
	if s.owesTopUp.Store(true); !s.v.node.Freshness(s.Space, s.ID).State.Current() {
		return nil
	}
	err := s.takeStock(context.Background(), authority.RecordID{})
	if errors.Is(err, ErrNewHorizon) {
		return nil
	}
	s.owesTopUp.Store(false)
	return err
}

// resumeTopUp is called when something has come that a top-up may have waited for.
func (s *scope) resumeTopUp() {
	if s.owesTopUp.Load() {
		s.later(func(o *owed) { o.topUp = true })
	}
}

// lateArrival has the device that drew the latest horizon list an item that was written without knowledge of it.
func (s *scope) lateArrival(it *item.Item) {
	mine := false
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		mine = g.Behind(s.ID, it.Heads) && slices.ContainsFunc(g.HorizonsInUse(s.ID), func(h *authority.Record) bool { return h.Signer() == s.v.me })
	})
	if mine {
		s.later(func(o *owed) { o.topUp = true })
	}
}

// horizonsAdded notes whether this device has writes that a new horizon's inventory cannot know of.
func (s *scope) horizonsAdded(records []*authority.Record) {
	if slices.ContainsFunc(records, func(r *authority.Record) bool { return r.Kind() == authority.KindHorizon && r.Scope() == s.ID }) &&
		len(s.v.node.Writes.Unsaved(s.Space, s.ID)) > 0 {
		s.owesTopUp.Store(true)
	}
}

// stocktake gathers the listings that the inventory since the latest horizon lacks.
type stocktake struct {
	*scope
	// latest are the latest horizons at its start.
	latest           []*authority.Record
	behind           map[item.ID]bool
	current, history []seal.Listing
	// carried are the pages that those since the latest horizon led to at its start.
	carried map[*page]bool
}

func newStocktake(s *scope) *stocktake {
	t := &stocktake{scope: s, latest: s.latestHorizons(), behind: map[item.ID]bool{}, carried: map[*page]bool{}}
	if len(t.latest) > 0 {
		s.withInventory(func(x *inventory) {
			x.below(slices.DeleteFunc(slices.Clone(x.order), func(p *page) bool { return t.isBehind(p.epoch) }), t.carried)
		})
	}
	return t
}

// counts reports whether someone who is let in now can get to a listing.
func (t *stocktake) counts(l listing) bool { return t.carried[l.page] || !t.isBehind(l.page.epoch) }

// isBehind reports whether an epoch is behind a horizon.
func (t *stocktake) isBehind(id item.ID) bool {
	behind, known := t.behind[id]
	if !known {
		it, err := t.item(item.Epoch, id)
		_ = t.v.node.Graph(t.Space, func(g *authority.Graph) { behind = err != nil || g.Behind(t.ID, it.Heads) })
		t.behind[id] = behind
	}
	return behind
}

func (t *stocktake) listed(id item.ID, key seal.MessageKey) bool {
	return slices.ContainsFunc(t.listingsOf(id), func(l listing) bool { return l.key == key && t.counts(l) })
}

func (t *stocktake) hasKey(id item.ID) bool {
	return slices.ContainsFunc(t.listingsOf(id), func(l listing) bool { return !l.withholds() && t.counts(l) })
}

// unlisted reports whether a version is behind a horizon, and the inventory has no key for it.
func (t *stocktake) unlisted(r replicate.Revision) bool {
	if t.hasKey(r.ID) {
		return false
	}
	it, err := t.anyItem(r.ID)
	return err == nil && t.isBehind(it.Epoch)
}

// disclose adds the key of an item to a list, if it needs one, lacks it, and this device has it.
func (t *stocktake) disclose(list *[]seal.Listing, id item.ID) {
	it, err := t.anyItem(id)
	if err != nil || !t.isBehind(it.Epoch) {
		return
	}
	for _, key := range t.keysTo(it, t.listingsOf) {
		if !t.listed(id, key) {
			*list = append(*list, seal.Listing{Item: id, Key: key})
		}
	}
}

// document lists one document. One that was folded into another counts as that one's history.
func (t *stocktake) document(doc replicate.Document) {
	shown, err := t.show(doc)
	if errors.Is(err, errMargin) {
		t.margin(doc)
		return
	} else if shown.locked {
		return // It is left to a reader who knows whether it is deleted.
	}
	current := &t.current
	if err != nil || shown.ended() {
		for _, head := range doc.Heads {
			if !t.listed(head, seal.MessageKey{}) {
				t.current = append(t.current, seal.Listing{Item: head})
			}
		}
		if err != nil || !t.isFolded(shown) {
			return
		}
		current = &t.history
	}
	for _, head := range doc.Heads {
		t.disclose(current, head)
	}
	if doc.SetAside == 0 && !slices.ContainsFunc(t.v.node.Reader.History(t.Space, doc.Resource), t.unlisted) {
		return
	}
	log, _ := t.v.Log(t.Scope, doc.Resource) // with none there is nothing more to list
	for i, spell := range Spells(log) {
		switch r := log[i]; {
		case slices.Contains(doc.Heads, r.Version):
		case r.SetAside:
			t.disclose(current, r.Version)
		case !r.Typed || spell == r.Version || len(log)-i <= maxListedSaves:
			t.disclose(&t.history, r.Version)
		}
	}
}

// takeStock writes the pages that are due. The horizon is zero unless this device has just drawn it.
func (s *scope) takeStock(ctx context.Context, horizon authority.RecordID) error {
	s.stocktaking.Lock()
	defer s.stocktaking.Unlock()
	t, drawn := newStocktake(s), horizon != authority.RecordID{}
	var inUse []*authority.Record
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { inUse = g.HorizonsInUse(s.ID) })
	if len(inUse) == 0 || slices.ContainsFunc(inUse, func(h *authority.Record) bool { return h.ID() != horizon && !s.hasWholeInventory(h) }) {
		return ErrNewHorizon
	}
	for _, doc := range s.v.node.Reader.Documents(s.Space, s.ID) {
		if t.document(doc); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	var notes []item.ID
	s.withNotes(func(x *noteIndex) {
		for _, topic := range x.topics {
			for _, note := range topic {
				notes = append(notes, note.id)
			}
		}
	})
	for _, id := range notes {
		t.disclose(&t.current, id)
	}
	if err := t.publishAll(t.paginate(t.history, t.current), true); err != nil {
		return err
	}
	pages := t.paginate(t.current, nil)
	if drawn && len(pages) == 0 {
		pages = append(pages, seal.Inventory{})
	}
	for i := 0; drawn && i < len(pages); i++ {
		pages[i].Horizon, pages[i].Pages = horizon, uint32(len(pages))
	}
	return t.publishAll(pages, false)
}

// ErrNewHorizon stops an inventory: there is a horizon that may hide deletions which this device has yet to hear of.
var ErrNewHorizon = errors.New("someone else is letting a person in at the same time")

// publishPage seals a page under a clean epoch. Earlier versions are listed under one that only they use.
func (t *stocktake) publishPage(content seal.Inventory, history bool) (*page, error) {
	p := &page{Inventory: content}
	it, err := t.publish(item.Note, nil, false, func(body *item.Body) error {
		key, err := t.cleanKey(nil, history)
		if !slices.Equal(t.latest, t.latestHorizons()) {
			return ErrNewHorizon
		} else if err != nil {
			return err
		}
		body.Epoch, body.Sealed = key.id, key.secret.SealInventory(content)
		p.key, err = key.secret.MessageKey(body.Sealed)
		return err
	})
	if err != nil {
		return nil, err
	}
	p.item, p.epoch = it.ID, it.Epoch
	t.withInventory(func(x *inventory) { x.add(p, it.Author) })
	return p, nil
}
