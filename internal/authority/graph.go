package authority

import (
	"fmt"
	"slices"

	"harborline/internal/base/codec"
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

	terms      []*term // the genesis first
	termByID   map[termID]*term
	everOwners []*person

	scopes       []*scope // the root first
	scopeByID    map[ScopeID]*scope
	people       map[identity.PersonID]*person
	devices      map[identity.DeviceID]deviceEntry
	enrolments   []*enrolment
	confined     bool // a record names a confined device
	dated        bool // a grant has an end date
	commenters   bool // a grant is of comment
	cuts         []*cut
	settings     []*setting // the latest
	raises       []*Record  // in order of addition, without the void
	policies     []*policy  // in order of addition
	following    []*policy  // the follow records, likewise
	teams        map[TeamID][]*grant
	lifting      bool           // a grant lifts a suspension
	appointments []*appointment // likewise, without the unfounded
	appointed    map[*grant]*appointment
	rosters      rosters
	newTerms     newTerms
	sparing      []*cut               // the revokes that may leave grants below their targets
	horizons     map[*scope][]horizon // in order of addition
	holders      []*person            // those ever granted hold
	admins       []*person            // those ever granted admin
	void         []RecordID           // in order of addition
	isVoid       map[RecordID]bool
	beforeGrants Prefix // zero unless the last record only admits

	badges                 badges
	hosts, relays, members []identity.DeviceID // caches; nil when stale
	disputed               map[*cut]bool       // likewise
	endings                map[*grant]ending
	walk                   uint64 // counts walks over scopes
	trial                  *trial // set while a preview is in force
}

// New starts a graph from a space's genesis.
func New(genesis *Record) (*Graph, error) {
	if genesis.kind != KindGenesis {
		return nil, malformed("a space starts with a genesis, not a %s record", genesis.kind)
	}
	if genesis.Rules() > LatestRules { // Rule 10.
		return nil, fmt.Errorf("rule set %d: %w", genesis.Rules(), ErrUnknownRules)
	}
	g := &Graph{
		dag:       dag{positions: map[RecordID]position{}},
		space:     genesis.Space(),
		public:    genesis.Space().Public(),
		termByID:  map[termID]*term{},
		scopeByID: map[ScopeID]*scope{},
		people:    map[identity.PersonID]*person{},
		devices:   map[identity.DeviceID]deviceEntry{},
		appointed: map[*grant]*appointment{},
		teams:     map[TeamID][]*grant{},
		badges:    newBadges(2),
	}
	g.addTerm(genesis, 0, nil, false)
	g.addScope(&scope{id: g.space.Root()})
	g.append(genesis, nil, g.enrol(genesis.Chain(), g.people[genesis.Chain().Person()]))
	return g, nil
}

// Add applies a record. It returns ErrDuplicate, ErrMissingPast or ErrMalformed
// and changes nothing if the record cannot be added.
func (g *Graph) Add(r *Record) error { return g.add(r, false) }

func (g *Graph) add(r *Record, void bool) error {
	if err := g.screen(r); err != nil {
		return err
	}
	var buffer [8]position
	l := g.linksOf(r)
	parents, err := g.parentsOf(r, l, buffer[:0])
	if err != nil {
		return err
	}
	switch r.kind {
	case KindSuccession:
		var follows []*term
		if follows, err = g.resolveSuccession(r); err == nil {
			c := &cut{record: r}
			c.at = g.append(r, parents, c)
			g.addSuccession(c, follows, void)
		}
	case KindDevice:
		var p *person
		if p, err = g.resolveDevice(r, l); err == nil {
			g.append(r, parents, g.enrol(r.Chain(), p))
		}
	case KindGroup:
		var s *scope
		if s, err = g.resolveGroup(r, l); err == nil {
			g.append(r, parents, s)
			g.addScope(s)
		}
	case KindGrant:
		var x *grant
		if x, err = g.resolveGrant(r, l); err == nil {
			x.at = g.append(r, parents, x)
			g.addGrant(x)
		}
	case KindHorizon:
		var s *scope
		if s, err = g.resolveHorizon(r, l); err == nil {
			g.addHorizon(s, horizon{r, g.append(r, parents, nil)})
		}
	case KindPolicy:
		var p *policy
		if p, err = g.resolvePolicy(r, l); err == nil {
			g.append(r, parents, nil)
			g.policies = append(g.policies, p)
		}
	case KindFollow:
		var f *policy
		if f, err = g.resolveFollow(r, l); err == nil {
			g.append(r, parents, nil)
			g.following = append(g.following, f)
		}
	case KindRoster:
		if err = g.resolveRoster(r); err == nil {
			g.addRoster(r, g.append(r, parents, nil), void)
		}
	case KindSetting:
		var s *setting
		if s, err = g.resolveSetting(r, l); err == nil {
			if g.append(r, parents, s); !void {
				g.addSetting(s)
			}
		}
	default:
		var c *cut
		if c, err = g.resolveCut(r, l); err == nil {
			if g.append(r, parents, c); !void {
				g.addCut(c)
			}
			if c.successor != nil {
				appendOnce(&g.newTerms.replacements, c.target, c)
			}
		}
	}
	g.confined = g.confined || err == nil && r.Chain().IsConfined()
	g.hosts, g.relays, g.members, g.disputed = nil, nil, nil, nil
	return err
}

// screen refuses a record that is held, or that no past could make well formed.
func (g *Graph) screen(r *Record) error {
	switch {
	case g.Has(r.id):
		return ErrDuplicate
	case r.Space() != g.space:
		return malformed("it belongs to another space")
	case r.Scope() == g.public || ScopeID(r.Target()) == g.public: // Rule 9.
		return malformed("no record may name the public scope")
	default:
		return nil
	}
}

// links holds where the records are that one names in single fields, so that each
// is looked up once.
type links struct{ device, via, scope, target position }

// The values of a link that are not positions.
const (
	unnamed position = -1 - iota
	notHeld
)

func (g *Graph) linksOf(r *Record) links {
	link := func(f idField) position {
		if !r.has(f) {
			return unnamed
		}
		return g.find(r.field(f))
	}
	return links{link(fieldDevice), link(fieldVia), link(fieldScope), link(fieldTarget)}
}

// find returns a record's position, or notHeld. Most records name the genesis and
// the one before them.
func (g *Graph) find(id RecordID) position {
	if SpaceID(id) == g.space {
		return 0
	}
	if last := g.next() - 1; id == g.node(last).record.id {
		return last
	}
	if at, held := g.positions[id]; held {
		return at
	}
	return notHeld
}

// parentsOf appends the positions of the records that a new record names.
func (g *Graph) parentsOf(r *Record, l links, parents []position) ([]position, error) {
	for _, at := range [...]position{0, l.device, l.via, l.scope, l.target} {
		if at != unnamed {
			parents = append(parents, at)
		}
	}
	for _, list := range [...]idList{r.seen(), r.list()} {
		for i := range list.len() {
			parents = append(parents, g.find(list.at(i)))
		}
	}
	if slices.Contains(parents, notHeld) {
		return nil, ErrMissingPast
	}
	return parents, nil
}

// lookup returns the working form of a record, or nil if the record is not held
// or is of another kind.
func lookup[T workingForm](g *Graph, id RecordID) *T { return formAt[T](g, g.find(id)) }

type workingForm interface {
	grant | cut | enrolment | scope
}

// formAt is lookup for a link.
func formAt[T workingForm](g *Graph, at position) *T {
	if at < 0 {
		return nil
	}
	form, _ := g.node(at).form.(*T)
	return form
}

func (g *Graph) root() *scope { return g.scopes[0] }

// scope returns the root or a group, or nil.
func (g *Graph) scope(id ScopeID) *scope {
	if id == g.space.Root() {
		return g.root()
	}
	return g.scopeByID[id]
}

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
		d.enrolments, d.below = d.room[:0:1], d.room[1:1]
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

// enrol notes that the next record carries chain, which is p's.
func (g *Graph) enrol(chain identity.Chain, p *person) *enrolment {
	e := g.enrolmentOf(chain)
	if e == nil {
		e = &enrolment{chain: chain, person: p}
		e.records, e.path = e.room.record[:0], e.room.device[:0]
		for _, id := range chain.Devices() {
			d := g.ensureDevice(id)
			d.below = append(d.below, e)
			e.path = append(e.path, d)
			e.dead = e.dead || len(d.retires) > 0 // Rule 7.
		}
		own := e.device()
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
	id := e.chain.Device()
	entry := g.devices[id]
	if entry.actsFor != nil {
		g.badges.spoil(entry.actsFor)
	}
	entry.actsFor = nil
	if !dead && len(entry.enrolments) == 1 {
		entry.actsFor = e.person
	}
	g.devices[id] = entry
}

// addGrant files a grant as live, then applies the cuts that came before it.
func (g *Graph) addGrant(x *grant) {
	if x.record.has(fieldPerson) {
		g.fileUnderPerson(x, g.ensurePerson(x.record.Person()))
	} else {
		x.tally = x.scope.ensureFeeder(g.scopeByID[ScopeID(x.record.Target())])
	}
	g.newTerms.used = g.newTerms.used || x.record.Heritable()
	g.dated = g.dated || x.record.Until() != 0
	x.tally.grants = append(x.tally.grants, x)
	x.tally.levels[ignoringCuts] |= 1 << x.level
	g.count(x, +1)
	g.commenters = g.commenters || x.level == Comment
	g.lifting = g.lifting || x.record.Lifts() > 0
	if team := x.record.Team(); x.ofTeam() {
		g.teams[team] = append(g.teams[team], x)
	}
	x.signer.issued = append(x.signer.issued, x)
	if x.via != nil {
		x.sibling, x.via.child = x.via.child, x
	}
	g.applyEarlierCuts(x)
}

func (g *Graph) fileUnderPerson(x *grant, p *person) {
	i, found := p.findTally(x.scope)
	if !found {
		p.tallies = slices.Insert(p.tallies, i, &tally{})
		p.holdings = slices.Insert(p.holdings, i, holding{scope: x.scope.index})
		for j := i; j < len(p.tallies); j++ {
			p.tallies[j].holding = int32(j)
		}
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
	i, found := slices.BinarySearchFunc(s.feeders, from.id, func(t *tally, id ScopeID) int { return codec.CompareIDs(t.from.id, id) })
	if !found {
		s.feeders = slices.Insert(s.feeders, i, &tally{from: from})
	}
	return s.feeders[i]
}

// count adds x to the live grants, or takes it out.
func (g *Graph) count(x *grant, delta int32) {
	x.tally.count(x.level, delta)
	if x.to != nil {
		x.to.holdings[x.tally.holding].levels = x.tally.levels
		x.to.liveGrants += delta
		g.badges.spoil(x.to)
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
