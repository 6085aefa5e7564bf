package replicate

import (
	"bytes"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// In a space without hosts, an owner's write is saved on a reader's device, which cannot vouch. If the owner retires the device that wrote it,
// no writer may have it. So a reader names what it had before that cut, ahead of its word that it has the cut. The owner's device
// takes that only while the cut is unconfirmed, and vouches. A reader who is reached later may have been given a thief's edit since.

// testify answers an owner's device that asks whether a cut is here. It reports false if that must wait.
func (ev *evidence) testify(c *channel, cut authority.RecordID) bool {
	s := ev.space
	if len(s.graph.Hosts()) > 0 || !s.graph.IsOwner(c.link.peer) {
		return true
	}
	var list []item.ID
	deadlinesOf := deadlines()
	for _, sc := range s.scopes {
		if !sc.held || sc.vouchLevel() != authority.None {
			continue
		}
		for _, e := range sc.entries {
			if !e.signer.live && (sc.staleSupport && !e.builtOn && (e.kind == item.Version || e.kind == item.Vouch) || len(e.unsupported()) > 0) && e.byAnOwner() &&
				slices.ContainsFunc(deadlinesOf(e), func(d deadline) bool { return d.cut == cut && e.ref <= d.inTime }) {
				list = append(list, e.id)
			}
		}
	}
	for batch := range slices.Chunk(list, protocol.MaxIDs) {
		if c.put(&protocol.Evidence{Signer: s.n.self, Dated: protocol.SignDated(s.n.cfg.Device, clocks.Date{Before: cut}, batch)}) == gate.Wait {
			return false
		}
	}
	return true
}

func (e *entry) byAnOwner() bool {
	g := e.scope.s.graph
	person, _ := g.PersonOf(e.signer.device)
	return slices.Contains(g.Owners(), person)
}

// hear takes a reader's testimony, if it is in time.
func (ev *evidence) hear(c *channel, m *protocol.Evidence) {
	s, cut := ev.space, m.Dated.Date.Before
	if c.membership != authority.Member || m.Signer != c.link.peer || !s.surelyUnconfirmed(cut) || s.pending.voters().Len() > 0 || !s.graph.IsOwner(s.n.self) ||
		slices.ContainsFunc(ev.list, func(old *datedReceipt) bool { return old.Signature == m.Dated.Signature }) || !ev.withinRation(c, m.Dated) {
		return
	}
	r := &datedReceipt{Dated: m.Dated, signer: m.Signer, at: s.n.clock()}
	ev.keep(r)
	ev.noteTestimony(r)
	s.n.disk.wantSync()
	for _, e := range s.entries(r.IDs) {
		ev.heed(e)
	}
}

// surelyUnconfirmed reports whether this device has made a cut since it started, and awaits its confirmation.
// One that another made, or that it finds in its store, may have been confirmed long ago.
func (s *space) surelyUnconfirmed(cut authority.RecordID) bool {
	if s.pending.find(cut) == nil {
		return false
	}
	came, r := s.arrivals.atCut[cut], s.graph.Record(cut)
	made := came.own || r.Kind() == authority.KindRetire && s.n.Cuts.retiring[r.Chain().Device()] && !s.hasSibling()
	return made && came.had > s.n.cfg.Store.Recovery().Last
}

// hasSibling reports whether this device's person has another in the space. That may have passed a retirement on first, and had it confirmed.
func (s *space) hasSibling() bool {
	return slices.ContainsFunc(s.graph.Devices(s.n.cfg.Device.Person()), func(c identity.Chain) bool { return c.Device() != s.n.self })
}

// Retiring takes a person's card as it is before this device adds a retirement to it. This device may pass that on only later, in a space that has
// yet to come. It can then be sure that nobody has had it confirmed there only if it is the first to make it, and leaves the person no other device.
func (cs *Cuts) Retiring(card identity.Card, notice identity.Retirement) {
	n := cs.node
	n.lock()
	defer n.unlock()
	if card.Retired(notice.Chain()) || slices.ContainsFunc(card.Live(), func(c identity.Chain) bool { return c.Device() != n.self && !notice.Retires(c) }) {
		return
	}
	put(&cs.retiring, notice.Device(), true)
	incarnation := n.cfg.Store.Incarnation()
	n.disk.remember(append(flat.AppendKey([]byte{byte(tagRetiring)}, notice.Device()), incarnation[:]...))
	n.disk.wantSync()
}

// restoreRetiring reads such a mark at the start. A store that has been put back may have forgotten that the retirement was confirmed.
func (cs *Cuts) restoreRetiring(r *flat.Reader) {
	device, incarnation := identity.DeviceID(r.Key()), cs.node.cfg.Store.Incarnation()
	if bytes.Equal(r.Rest(), incarnation[:]) {
		put(&cs.retiring, device, true)
	}
}

// isTestimony reports whether a receipt on a device is one: nobody else gives it one that has no date.
func (ev *evidence) isTestimony(r *datedReceipt) bool {
	return !ev.space.host && r.signer != ev.space.n.self && r.Date.IsZero()
}

func (ev *evidence) noteTestimony(r *datedReceipt) {
	for _, id := range r.IDs {
		put(&ev.testified, id, append(ev.testified[id], testimony{r.signer, r.Date.Before}))
	}
}

// testimony is a reader's word that it had an item before a cut.
type testimony struct {
	reader identity.DeviceID
	cut    authority.RecordID
}

// heed follows the meeting of an item and the testimony for it, whichever came first.
func (ev *evidence) heed(e *entry) {
	if s := ev.space; ev.testified[e.id] != nil {
		e.scope.owesVouches, s.recounts.at = true, s.wakeIn(recountAfter)
	}
}

// hasTestimony reports whether someone who can still read an owner's item had it before a cut.
func (ev *evidence) hasTestimony(e *entry, cut authority.RecordID) bool {
	return slices.ContainsFunc(ev.testified[e.id], func(t testimony) bool {
		return t.cut == cut && e.byAnOwner() && ev.space.graph.DeviceLevel(t.reader, e.scope.id) >= authority.Read
	})
}
