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
	}
	latest := s.latestHorizons()
	if len(latest) > 1 || v.LacksInventory(in) || v.Locked(in) > 0 {
		return true
	} else if !history {
		return len(v.node.Reader.Documents(in.Space, in.ID)) > 0 || v.node.Eraser.Any(in.Space, in.ID) // Work on what was erased may yet come.
	}
	var gone []item.ResourceID
	unread := false
	s.withPaths(func(x *pathIndex) {
		unread = len(x.unread) > 0
		for resource, sl := range x.slots {
			if !sl.live {
				gone = append(gone, resource)
			}
		}
	})
	t := newStocktake(s, latest)
	return unread || slices.ContainsFunc(gone, func(resource item.ResourceID) bool {
		doc, _ := v.node.Reader.Document(in.Space, resource)
		return !t.hides(doc) && (len(doc.Heads) == 0 || !s.shareOf(doc, nil).history)
	})
}

// LacksInventory reports whether the latest horizon of a scope is without all its pages, as after a grant that was broken off.
func (v *Vault) LacksInventory(in Scope) bool {
	s, err := v.scope(in)
	return err == nil && !s.public && slices.ContainsFunc(s.latestHorizons(), func(h *authority.Record) bool { return !s.hasWholeInventory(h) })
}

// hides reports whether all of a document is behind the horizon, and the inventory has the key to none of its versions.
func (t *stocktake) hides(doc replicate.Document) bool {
	return len(t.horizons) > 0 && !slices.ContainsFunc(doc.Heads, func(head item.ID) bool {
		it, err := t.anyItem(head)
		return err != nil || !t.isBehind(it.Epoch)
	}) && !slices.ContainsFunc(t.v.node.Reader.History(t.Space, doc.Resource), func(r replicate.Revision) bool { return t.hasKey(r.ID) })
}

// TakeInventory comes before a grant. It lists what the newcomer may read from behind the latest horizon, with or
// without the earlier versions. The horizon is zero unless this device has just drawn it.
func (v *Vault) TakeInventory(ctx context.Context, in Scope, horizon authority.RecordID, history bool) error {
	s, err := v.scope(in)
	if err != nil {
		return err
	}
	s.stocktaking.Lock()
	defer s.stocktaking.Unlock()
	latest := s.latestHorizons()
	if horizon != (authority.RecordID{}) && !slices.ContainsFunc(latest, func(h *authority.Record) bool { return h.ID() == horizon }) {
		return ErrNewHorizon
	} else if len(latest) == 0 || slices.Equal(latest, s.stockedAt) {
		return nil
	}
	if err = s.takeStock(ctx, latest, horizon, history); err == nil && history {
		s.stockedAt = latest
	}
	return err
}

func (s *scope) latestHorizons() (latest []*authority.Record) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { latest = g.LatestHorizons(s.ID) })
	return latest
}

// hasHistory reports whether this device is due earlier versions.
func (s *scope) hasHistory() (history bool) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { history = g.MayOpen(s.v.me, s.ID, g.Heads(), true) })
	return history
}

func (s *scope) horizonsInUse() (inUse []*authority.Record) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { inUse = g.HorizonsInUse(s.ID) })
	return inUse
}

// hasWholeInventory reports whether this device has every page that came with a horizon. It then knows of each deletion that the horizon hides.
func (s *scope) hasWholeInventory(horizon *authority.Record) (whole bool) {
	s.withInventory(func(x *inventory) {
		for count, drawn := range x.drawn[drawing{horizon.ID(), horizon.Signer()}] {
			whole = whole || len(drawn) >= int(count) && x.below(drawn, map[*page]bool{})
		}
	})
	return whole
}

// topUp lists what the readers who came after a horizon lack, such as a write that was made offline.
// It waits until this device is current, since a document's deletion comes after the document, and until its own offline work has been looked at.
// If this device did not finish the inventory of a horizon that it drew, it does so now.
func (s *scope) topUp() error {
	if s.owesTopUp.Store(true); !s.v.node.Freshness(s.Space, s.ID).State.Current() || s.v.node.Writes.AwaitsAbsence(s.Space, s.ID) {
		return nil
	}
	s.stocktaking.Lock()
	defer s.stocktaking.Unlock()
	s.owesTopUp.Store(false)
	var unfinished authority.RecordID
	inUse := s.horizonsInUse()
	for _, h := range inUse {
		if h.Signer() == s.v.me && !s.hasWholeInventory(h) {
			unfinished = h.ID()
		}
	}
	var err error
	if len(inUse) > 0 {
		err = s.takeStock(context.Background(), inUse, unfinished, true)
	}
	if err != nil {
		s.owesTopUp.Store(true)
	}
	if errors.Is(err, ErrNewHorizon) {
		return nil
	}
	return err
}

// resume is called when something has come that a top-up or a bequest may have waited for.
func (s *scope) resume() {
	if topUp, bequeath := s.owesTopUp.Load(), s.owesBequest.Load(); topUp || bequeath {
		s.later(func(o *owed) { o.topUp, o.bequeath = o.topUp || topUp, o.bequeath || bequeath })
	}
}

// lateArrival has the device that drew the latest horizon list an item that was written without knowledge of it.
func (s *scope) lateArrival(it *item.Item) {
	mine := false
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		mine = g.Behind(s.ID, it.Heads) && slices.ContainsFunc(g.LatestHorizons(s.ID), func(h *authority.Record) bool { return h.Signer() == s.v.me })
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

// stocktake gathers the listings that readers who came after some horizons lack.
type stocktake struct {
	*scope
	horizons []*authority.Record
	// latest are the latest horizons at its start.
	latest           []*authority.Record
	behind           map[item.ID]bool
	current, history []seal.Listing
	// forAll are the pages that each of those readers can get to, and forHistory those that the ones with history can.
	forAll, forHistory map[*page]bool
	// ahead are the documents of which a page withholds a version that has yet to come here.
	ahead map[seal.Subject][]listing
}

func newStocktake(s *scope, horizons []*authority.Record) *stocktake {
	t := &stocktake{
		scope: s, horizons: horizons, latest: s.latestHorizons(), behind: map[item.ID]bool{},
		forAll: map[*page]bool{}, forHistory: map[*page]bool{}, ahead: map[seal.Subject][]listing{},
	}
	if len(horizons) > 0 {
		s.withInventory(func(x *inventory) {
			since := slices.DeleteFunc(slices.Clone(x.order), func(p *page) bool { return t.isBehind(p.epoch) })
			x.below(since, t.forHistory)
			x.below(slices.DeleteFunc(since, func(p *page) bool { return s.isForHistory(p.epoch) }), t.forAll)
		})
	}
	return t
}

// isBehind reports whether an epoch was made without knowledge of one of the horizons.
func (t *stocktake) isBehind(id item.ID) bool {
	behind, known := t.behind[id]
	if !known {
		it, err := t.item(item.Epoch, id)
		_ = t.v.node.Graph(t.Space, func(g *authority.Graph) {
			behind = err != nil || slices.ContainsFunc(t.horizons, func(h *authority.Record) bool { return !g.Covers(it.Heads, h.ID()) })
		})
		t.behind[id] = behind
	}
	return behind
}

func (t *stocktake) listed(wanted seal.Listing, on map[*page]bool) bool {
	return slices.ContainsFunc(t.listingsOf(wanted.Item), func(l listing) bool { return l.Listing == wanted && on[l.page] })
}

func (t *stocktake) hasKey(id item.ID) bool {
	return slices.ContainsFunc(t.listingsOf(id), func(l listing) bool { return l.opens() && t.forHistory[l.page] })
}

// everyoneHas reports whether the readers without history can open a version already.
func (t *stocktake) everyoneHas(id item.ID) bool {
	_, behind := t.itemBehind(id)
	return !behind || slices.ContainsFunc(t.listingsOf(id), func(l listing) bool { return l.opens() && t.forAll[l.page] })
}

// descendsFromGiven reports whether an edit has no earlier text, or the readers without history can open one of its parents.
func (e *edit) descendsFromGiven() bool {
	if e.base == nil || len(e.parents) == 0 || e.meta.Deleted {
		return true
	}
	latest := e.s.latestHorizons()
	byEpochs := &stocktake{scope: e.s, horizons: latest, behind: map[item.ID]bool{}} // Most edits need no look at the pages.
	if _, behind := byEpochs.itemBehind(e.parents[0]); !behind {
		return true
	}
	return slices.ContainsFunc(e.parents, newStocktake(e.s, latest).everyoneHas)
}

// itemBehind returns an item if it can be read, and is behind a horizon or sealed as if it were.
func (t *stocktake) itemBehind(id item.ID) (*item.Item, bool) {
	it, err := t.anyItem(id)
	return it, err == nil && (t.isBehind(it.Epoch) || it.Kind == item.Version && t.isForHistory(it.Epoch))
}

// disclose adds the key of an item to a list, if it needs one, some pages lack it, and this device has it.
func (t *stocktake) disclose(list *[]seal.Listing, on map[*page]bool, id item.ID) {
	if it, behind := t.itemBehind(id); behind {
		for _, key := range t.keysTo(it, t.listingsOf) {
			if l := (seal.Listing{Item: id, Key: key}); !t.listed(l, on) {
				*list = append(*list, l)
			}
		}
	}
}

// document lists what is missing of a document's share.
func (t *stocktake) document(doc replicate.Document, withHistory bool) {
	sh, lags := t.awaited(doc)
	if !lags {
		sh = t.shareOf(doc, t.everyoneHas)
	}
	for _, l := range sh.withheld {
		if _, behind := t.itemBehind(l.Item); behind && !t.listed(l, t.forAll) {
			t.current = append(t.current, l)
		}
	}
	for _, id := range sh.current {
		before := len(t.current)
		if t.disclose(&t.current, t.forAll, id); len(t.current) > before && t.isUnderWay(id) {
			t.current = append(t.current, seal.Withhold(id, doc.Resource, seal.Coming))
		}
	}
	if !withHistory || !sh.history {
		return
	}
	history := t.v.node.Reader.History(t.Space, doc.Resource)
	unlisted := func(id item.ID) bool {
		if slices.Contains(sh.current, id) || t.hasKey(id) {
			return false
		}
		_, behind := t.itemBehind(id)
		return behind
	}
	if slices.ContainsFunc(history, func(r replicate.Revision) bool { return unlisted(r.ID) }) {
		for _, id := range t.earlierVersions(doc.Resource, history) {
			if !slices.Contains(sh.current, id) {
				t.disclose(&t.history, t.forHistory, id)
			}
		}
	}
}

// awaitsInventory reports whether someone else has let a person in, and may yet say what they deleted before.
// A later horizon ends the wait, if it is this device's own or has its inventory.
func (s *scope) awaitsInventory() bool {
	latest := s.latestHorizons()
	settled := func(h *authority.Record) bool { return h.Signer() == s.v.me || s.hasWholeInventory(h) }
	return slices.ContainsFunc(s.horizonsInUse(), func(h *authority.Record) bool {
		return !settled(h) && s.v.level(s.Scope, h.Signer()) >= authority.Read && (slices.Contains(latest, h) || !slices.ContainsFunc(latest, settled))
	})
}

// takeStock writes the pages that are due after some horizons. Unless drawn is zero, they are all of that horizon's inventory.
func (s *scope) takeStock(ctx context.Context, horizons []*authority.Record, drawn authority.RecordID, history bool) error {
	t, whole := newStocktake(s, horizons), drawn != authority.RecordID{}
	if s.awaitsInventory() {
		return ErrNewHorizon
	}
	history = history && s.hasHistory() // A key that this device made would let it open what others list under that.
	if whole {                          // Only someone who could delete a document keeps it from a new grant.
		t.findAhead(authority.Write)
		clear(t.forAll)
	} else {
		t.findAhead(authority.Read)
	}
	for _, doc := range s.v.node.Reader.Documents(s.Space, s.ID) {
		if t.document(doc, history); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	var notes []item.ID
	s.withNotes(func(x *noteIndex) {
		if x.unread != nil { // Nobody asks for a note.
			s.owesTopUp.Store(true)
		}
		for _, topic := range x.topics {
			for _, note := range topic {
				notes = append(notes, note.id)
			}
		}
	})
	for _, id := range notes {
		t.disclose(&t.current, t.forAll, id)
	}
	if err := t.publishAll(t.paginate(t.history, t.current), true); err != nil {
		return err
	}
	pages := t.paginate(t.current, nil)
	if whole && len(pages) == 0 {
		pages = append(pages, seal.Inventory{})
	}
	for i := 0; whole && i < len(pages); i++ {
		pages[i].Horizon, pages[i].Pages = drawn, uint32(len(pages))
	}
	return t.publishAll(pages, false)
}

// ErrNewHorizon stops an inventory: there is a horizon that may hide deletions which this device has yet to hear of.
var ErrNewHorizon = errors.New("someone else is letting a person in at the same time")

// publishPage seals a page under a clean epoch. Earlier versions are listed under one that only they use.
func (t *stocktake) publishPage(content seal.Inventory, history bool) (*page, error) {
	p := &page{Inventory: content, author: t.v.me}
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
	p.item, p.epoch, p.heads = it.ID, it.Epoch, it.Heads
	t.withInventory(func(x *inventory) { x.add(p) })
	return p, nil
}
