package check

import (
	"maps"
	"slices"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/history"
	"harborline/load/check/model"
)

// trial judges all that happened in one space.
type trial struct {
	*space
	machine *machine
	run     *Run
	found   tally

	// all is every record that any peer of the machine held.
	all         *model.View
	holdings    map[*content][]holding
	receipted   map[*content]int64 // when the author first accepted a receipt from another machine
	arrivals    map[*record][]arrival
	passedOn    map[*content]int64 // when a relay first sent it
	begun       map[*content]bool  // passed on in part before it was stored
	destroyedAt map[*content]int64 // when its author first did
	leaks       exposures
	against     map[identity.DeviceID][]*model.Node

	// published is when each record first reached a community peer. On several machines, any peer counts.
	published   map[*record]int64
	hostSets    []hostSet
	evictions   []eviction
	cutHoldings map[*record][]holding
	// inherited has the devices that were sent an envelope for the owners, with the fewest records that a sender held.
	inherited map[*content]map[model.ID]*model.View
	// lastUnder is the last send under each cut.
	lastUnder map[*model.Node]cutSend
}

// cutsAgainst lists the cuts that ever took something from a device.
func (t *trial) cutsAgainst(device identity.DeviceID) []*model.Node {
	cuts, ok := t.against[device]
	if !ok {
		cuts = t.all.CutsAgainst(device)
		t.against[device] = cuts
	}
	return cuts
}

// holding is one peer's copy of an item or a cut.
type holding struct {
	peer     *peerHistory
	storedAt int64
	// durableAt is when fsyncs had covered the item and all that it depends on.
	durableAt int64
	permitted bool
}

// arrival is a cut taking effect on a peer.
type arrival struct {
	peer *peerHistory
	at   int64
}

// replay follows one peer through a space, life after life.
type replay struct {
	*trial
	peer *peerHistory
	life *life
	view *model.View

	// parked is set while this life has parked the space.
	parked bool

	// What this life holds.
	held      map[*content]bool
	copies    bareCopies
	orders    orders
	cuts      []*record
	unwritten map[key]bool // records that the disk refused
	lastSent  map[audience]cutSend

	// What the lives since the last wipe achieved.
	itemDurable map[*content]int64
	// reliedOn are the items that it wrote, or gave a receipt for.
	reliedOn map[*content]bool
	// owed are the cuts that a new life must hold before it sends anything.
	owed     map[*record]bool
	reminded bool

	// What any life did.
	applied  map[*record]bool // cuts only
	authored map[*content]bool
}

func (t *trial) replay(p *peerHistory) {
	r := &replay{
		trial: t, peer: p, reliedOn: map[*content]bool{},
		itemDurable: map[*content]int64{}, owed: map[*record]bool{}, applied: map[*record]bool{}, authored: map[*content]bool{},
	}
	for _, l := range p.lives {
		if l.wiped {
			clear(r.owed)
			clear(r.reliedOn)
			clear(r.itemDurable)
		}
		r.life, r.view, r.reminded, r.parked = l, r.rules.NewView(), false, false
		r.held, r.cuts, r.unwritten, r.lastSent = map[*content]bool{}, nil, map[key]bool{}, map[audience]cutSend{}
		r.copies = bareCopies{map[*content]bool{}, map[item.ResourceID]int{}}
		r.orders = newOrders()
		earlier := maps.Clone(r.owed)
		for _, i := range t.trails[l] {
			if e := l.events[i]; !isAnswer(e.Kind) {
				r.step(e, earlier)
			}
		}
		r.blameUnheard()
	}
}

// remind checks, once a life, that earlier lives' cuts are still in force.
func (r *replay) remind(earlier map[*record]bool) {
	if r.reminded {
		return
	}
	r.reminded = true
	for cut := range earlier {
		r.found.expect(r.view.Has(cut.node), NothingAfterRevocation, "peer %v forgot cut %v across a restart", r.name(), short(cut.ID))
	}
}

func (r *replay) name() short { return short(r.peer.device) }

// reportedAt returns when this peer told its user that a cut was done.
func (r *replay) reportedAt(cut *record) int64 {
	for _, e := range r.machine.revoked[keyOf(cut.ID)] {
		if e.A == keyOf(r.peer.device) {
			return e.At
		}
	}
	return never
}

func (r *replay) step(e history.Event, earlier map[*record]bool) {
	m := r.machine
	switch e.Kind {
	case evApplied:
		r.apply(e, m.records[e.A])
	case evStored, evListed:
		r.stored(e, m.items[e.A])
	case evEvicted:
		r.evicted(e, m.items[e.A])
	case evDestroyed:
		r.destroyed(e, m.items[e.A])
	case evForgotten:
		r.forgotten(m.items[e.A])
	case evErased:
		erase(r.held, e.B)
		erase(r.reliedOn, e.B)
		for c := range r.copies.bare {
			r.copies.set(c, r.held[c])
		}
	case evAccepted:
		r.accepted(e, m.items[e.B])
	case evParked:
		r.parked = e.C&flagUnparked == 0
	default:
		r.remind(earlier)
		r.judgeParked(e, m.device(e.A))
		r.sent(e, m.device(e.A))
	}
}

func (r *replay) apply(e history.Event, rec *record) {
	n := rec.node
	if e.B == 0 {
		r.unwritten[e.A] = true
	} else if len(r.unwritten) > 0 {
		delete(r.unwritten, e.A)
	}
	if !r.view.Has(n) {
		switch {
		case n.Flaw != "":
			r.found.fail(FullCascade, "peer %v accepted record %v although %s", r.name(), short(n.ID), n.Flaw)
		case !r.view.HasPastOf(n):
			r.found.fail(SameAnswers, "peer %v applied record %v before its past", r.name(), short(n.ID))
		}
		r.view.Add(n)
	}
	if r.peer.community || !r.run.alone() {
		if at, ok := r.published[rec]; !ok || e.At < at {
			r.published[rec] = e.At
		}
	}
	if n.IsCut() {
		r.applyCut(e, rec)
	}
}

func (r *replay) applyCut(e history.Event, cut *record) {
	r.cuts = append(r.cuts, cut)
	durable, reported := r.life.durableAt(e.B), r.reportedAt(cut)
	r.cutHoldings[cut] = append(r.cutHoldings[cut], holding{peer: r.peer, storedAt: e.At, durableAt: durable})
	r.blame(cut.node)
	if r.life.stopped || durable != never || reported != never {
		r.owed[cut] = true
	}
	if r.applied[cut] {
		return
	}
	r.applied[cut] = true
	r.arrivals[cut] = append(r.arrivals[cut], arrival{r.peer, e.At})
	if reported != never && e.B != 0 {
		r.found.expect(durable <= reported, NothingAfterRevocation, "peer %v reported cut %v before an fsync covered it", r.name(), short(cut.ID))
	}
}

// needs lists the items without which c cannot be read.
func needs(c *content) []item.ID {
	var ids []item.ID
	if c.Kind == item.Salvage { // It does not build on the versions that it names.
		ids = slices.Clone(c.Parents)
	} else if c.Kind.OfDocument() {
		ids = slices.Concat(c.Parents, c.Needs)
	}
	if c.Epoch != (item.ID{}) {
		ids = append(ids, c.Epoch)
	}
	return ids
}

func (r *replay) stored(e history.Event, c *content) {
	replayed := e.C&flagReplayed != 0
	at := r.life.durableAt(e.B)
	if replayed {
		at = e.At // it has just been read from the disk
	}
	complete := r.view.HasAll(c.heads)
	if !complete && !replayed {
		r.found.fail(NoNewEnemy, "peer %v stored item %v without the authority heads that it cites", r.name(), short(c.ID))
	}
	// The store is a log, so an fsync that covers the item covers all before it.
	if slices.ContainsFunc(c.heads, func(id model.ID) bool { return r.unwritten[keyOf(id)] }) {
		at = never
	}
	for _, id := range needs(c) {
		complete = complete && (r.held[r.machine.items[keyOf(id)]] || r.orders.items[id])
	}
	if !complete && !replayed {
		at = never
		r.found.fail(NoSideDoor, "peer %v stored item %v ahead of what accounts for it", r.name(), short(c.ID))
	}
	r.held[c] = true
	r.orders.add(c)
	if r.copies.set(c, e.Kind == evListed); e.Kind == evListed {
		return
	}
	r.itemDurable[c] = at
	if own := c.Author == r.peer.device; own && e.C&(flagReplayed|flagFetched) == 0 {
		if r.reliedOn[c] = true; c.Kind == item.Erasure {
			r.ordered(e, c)
		}
	} else if !own && r.copies.inDocument[c.Resource] > 0 {
		at = never // It counts as a copy only from its receipt on.
	}
	// At a start the items are read before the records.
	permitted := replayed || r.mayHold(c)
	r.holdings[c] = append(r.holdings[c], holding{r.peer, e.At, at, permitted})

	if c.Author == r.peer.device && c.Kind.OfDocument() && !r.authored[c] {
		r.authored[c] = true
		// A device on a replaced machine fetches what it wrote before its history began.
		if past := r.rules.Past(c.heads); past != nil && len(r.cuts) > 0 && e.C&(flagReplayed|flagFetched) == 0 {
			r.found.expect(past.HasCutsOf(r.view), NoNewEnemy, "peer %v wrote %v without citing a cut that it had seen", r.name(), short(c.ID))
		}
	}
}

func (r *replay) mayHold(c *content) bool {
	return r.view.Holds(r.peer.device, c.Scope) && !r.view.Relay(r.peer.device)
}

func (r *replay) accepted(e history.Event, c *content) {
	if r.machine.peers[e.A] == nil && r.view.Holds(r.machine.device(e.A), c.Scope) && !r.view.Relay(r.machine.device(e.A)) && c.Author == r.peer.device {
		r.markReceipted(c, e.At)
	}
}

func (t *trial) markReceipted(c *content, at int64) {
	for todo := []*content{c}; len(todo) > 0; {
		c, todo = todo[len(todo)-1], todo[:len(todo)-1]
		if earlier, ok := t.receipted[c]; c == nil || ok && earlier <= at {
			continue
		}
		t.receipted[c] = at
		for _, parent := range c.Parents {
			todo = append(todo, t.machine.items[keyOf(parent)])
		}
	}
}
