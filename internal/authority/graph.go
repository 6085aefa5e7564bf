package authority

import (
	"fmt"
	"slices"

	"harborline/internal/identity"
)

// Graph is one space's records and what follows from them.
//
// It is not safe for concurrent use, even by readers: questions fill caches.
// The slices that it returns are never changed afterwards, and callers must not
// change them.
type Graph struct {
	dag

	space  SpaceID
	public ScopeID
	owners []identity.PersonID

	scopes     []*scope // the root first
	scopeByID  map[ScopeID]*scope
	people     map[identity.PersonID]*person
	devices    map[identity.DeviceID]deviceEntry
	enrolments []*enrolment
	cuts       []*cut
	holders    []*person // those ever granted hold
	admins     []*person // those ever granted admin

	hosts, members []identity.DeviceID // caches; nil when stale
	walk           uint64              // counts walks over scopes
	trial          *trial              // set while a preview is in force
}

// New starts a graph from a space's genesis.
func New(genesis *Record) (*Graph, error) {
	if genesis.kind != KindGenesis {
		return nil, malformed("a space starts with a genesis, not a %s record", genesis.kind)
	}
	if genesis.Rules() != Rules { // Rule 10.
		return nil, fmt.Errorf("rule set %d: %w", genesis.Rules(), ErrUnknownRules)
	}
	g := &Graph{
		dag:       dag{positions: map[RecordID]position{}},
		space:     genesis.Space(),
		public:    genesis.Space().Public(),
		owners:    genesis.Owners(),
		scopeByID: map[ScopeID]*scope{},
		people:    map[identity.PersonID]*person{},
		devices:   map[identity.DeviceID]deviceEntry{},
	}
	for _, id := range g.owners {
		g.ensurePerson(id).owner = true
	}
	g.addScope(&scope{id: g.space.Root()})
	g.append(genesis, nil, g.enrol(genesis.Chain()))
	return g, nil
}

// Add applies a record. It returns ErrDuplicate, ErrMissingPast or ErrMalformed
// and changes nothing if the record cannot be added.
func (g *Graph) Add(r *Record) error {
	var buffer [8]position
	parents, err := g.parentsOf(r, buffer[:0])
	if err != nil {
		return err
	}
	switch r.kind {
	case KindDevice:
		if err = g.resolveDevice(r); err == nil {
			g.append(r, parents, g.enrol(r.Chain()))
		}
	case KindGroup:
		var s *scope
		if s, err = g.resolveGroup(r); err == nil {
			g.append(r, parents, nil)
			g.addScope(s)
		}
	case KindGrant:
		var x *grant
		if x, err = g.resolveGrant(r); err == nil {
			x.at = g.append(r, parents, x)
			g.addGrant(x)
		}
	default:
		var c *cut
		if c, err = g.resolveCut(r); err == nil {
			g.append(r, parents, c)
			g.addCut(c)
		}
	}
	g.hosts, g.members = nil, nil
	return err
}

// parentsOf appends the positions of the records that a new record names.
func (g *Graph) parentsOf(r *Record, parents []position) ([]position, error) {
	if g.Has(r.id) {
		return nil, ErrDuplicate
	}
	if r.Space() != g.space {
		return nil, malformed("it belongs to another space")
	}
	if r.Scope() == g.public || ScopeID(r.Target()) == g.public { // Rule 9.
		return nil, malformed("no record may name the public scope")
	}
	for id := range r.named {
		at, held := g.positions[id]
		if !held {
			return nil, ErrMissingPast
		}
		parents = append(parents, at)
	}
	return parents, nil
}

// lookup returns the working form of a record, or nil if the record is not held
// or is of another kind.
func lookup[T grant | cut | enrolment](g *Graph, id RecordID) *T {
	if at, held := g.positions[id]; held {
		if form, ok := g.nodes[at].form.(*T); ok {
			return form
		}
	}
	return nil
}

func (g *Graph) root() *scope { return g.scopes[0] }

func (g *Graph) addScope(s *scope) {
	s.index = int32(len(g.scopes))
	g.scopes = append(g.scopes, s)
	g.scopeByID[s.id] = s
}

func (g *Graph) ensurePerson(id identity.PersonID) *person {
	p := g.people[id]
	if p == nil {
		p = &person{id: id}
		p.holdings = p.room[:0]
		g.people[id] = p
	}
	return p
}

func (g *Graph) ensureDevice(id identity.DeviceID) *device {
	d := g.devices[id].device
	if d == nil {
		d = &device{}
		g.devices[id] = deviceEntry{device: d}
	}
	return d
}

// enrolmentsOf returns the chains that end at a key.
func (g *Graph) enrolmentsOf(id identity.DeviceID) []*enrolment {
	if d := g.devices[id].device; d != nil {
		return d.enrolments
	}
	return nil
}

func (g *Graph) enrolmentOf(chain identity.Chain) *enrolment {
	for _, e := range g.enrolmentsOf(chain.Device()) {
		if e.chain == chain {
			return e
		}
	}
	return nil
}

// enrol notes that the next record carries chain.
func (g *Graph) enrol(chain identity.Chain) *enrolment {
	e := g.enrolmentOf(chain)
	if e == nil {
		e = &enrolment{chain: chain, person: g.people[chain.Person()]}
		for _, id := range chain.Devices() {
			d := g.ensureDevice(id)
			d.below = append(d.below, e)
			e.path = append(e.path, d)
			e.dead = e.dead || len(d.retires) > 0 // Rule 7.
		}
		own := e.path[len(e.path)-1]
		own.enrolments = append(own.enrolments, e)
		e.person.devices = append(e.person.devices, e)
		g.enrolments = append(g.enrolments, e)
		g.setDead(e, e.dead)
	}
	e.records = append(e.records, g.next())
	return e
}

// setDead records whether e is dead, and keeps its device's entry in step.
func (g *Graph) setDead(e *enrolment, dead bool) {
	e.dead = dead
	entry := deviceEntry{device: e.path[len(e.path)-1]}
	if !dead && len(entry.enrolments) == 1 {
		entry.actsFor = e.person
	}
	g.devices[e.chain.Device()] = entry
}

// addGrant files a grant as live, then applies the cuts that came before it.
func (g *Graph) addGrant(x *grant) {
	if x.record.has(fieldPerson) {
		g.fileUnderPerson(x, g.ensurePerson(x.record.Person()))
	} else {
		x.tally = x.scope.ensureFeeder(g.scopeByID[ScopeID(x.record.Target())])
	}
	x.tally.grants = append(x.tally.grants, x)
	x.tally.levels[ignoringCuts] |= 1 << x.level
	x.count(+1)
	x.signer.issued = append(x.signer.issued, x)
	if x.via != nil {
		x.sibling, x.via.child = x.via.child, x
	}
	g.applyEarlierCuts(x)
}

func (g *Graph) fileUnderPerson(x *grant, p *person) {
	i, found := p.findTally(x.scope)
	if !found {
		p.tallies = slices.Insert(p.tallies, i, &tally{scope: x.scope})
		p.holdings = slices.Insert(p.holdings, i, holding{scope: x.scope.index})
	}
	x.to, x.tally, x.index = p, p.tallies[i], int32(len(p.grants))
	p.grants = append(p.grants, x)
	if x.level == Admin && !p.everAdmin {
		p.everAdmin, g.admins = true, append(g.admins, p)
	}
	if x.level == Hold && !x.tally.levels[ignoringCuts].has(Hold) {
		g.holders = append(g.holders, p)
	}
}

func (s *scope) ensureFeeder(from *scope) *tally {
	for _, t := range s.feeders {
		if t.from == from {
			return t
		}
	}
	t := &tally{scope: s, from: from}
	s.feeders = append(s.feeders, t)
	return t
}

// count adds x to the live grants, or takes it out.
func (x *grant) count(delta int32) {
	x.tally.count(x.level, delta)
	if x.to != nil {
		i, _ := x.to.findTally(x.scope)
		x.to.holdings[i].levels = x.tally.levels
		x.to.liveGrants += delta
	}
}

// Space returns the space's ID.
func (g *Graph) Space() SpaceID { return g.space }

// Owners returns the space's owners, in order.
func (g *Graph) Owners() []identity.PersonID { return g.owners }

// Scopes returns the root, the public scope, and then the groups in the order
// of their addition.
func (g *Graph) Scopes() []ScopeID {
	ids := append(make([]ScopeID, 0, len(g.scopes)+1), g.space.Root(), g.public)
	for _, s := range g.scopes[1:] {
		ids = append(ids, s.id)
	}
	return ids
}

// HasScope reports whether id is one of Scopes.
func (g *Graph) HasScope(id ScopeID) bool { return id == g.public || g.scopeByID[id] != nil }

// Parent returns the scope that a group lies in. The root and the public scope
// have none.
func (g *Graph) Parent(id ScopeID) (ScopeID, bool) {
	if s := g.scopeByID[id]; s != nil && s.parent != nil {
		return s.parent.id, true
	}
	return ScopeID{}, false
}
