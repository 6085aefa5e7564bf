package authority

import (
	"fmt"
	"slices"

	"harborline/internal/identity"
)

// The builders return signed records and do not add them. Where they return
// several, each comes after those that it names.

// Audience is whom a grant is to: a person, or everyone who can read a scope.
// Exactly one field is set.
type Audience struct {
	Person identity.PersonID `json:"person,omitzero"`
	Scope  ScopeID           `json:"scope,omitzero"`
}

// Terms says what to grant.
type Terms struct {
	To       Audience
	Scope    ScopeID
	Level    Level
	CanShare bool
	// NoHistory keeps from the audience the versions from before the scope's latest horizon.
	NoHistory bool
	// Until is when the hosts are to revoke the grant.
	Until EndDate
	// Relay makes the audience of a hold grant a relay, and not a host.
	Relay bool
	// Learner makes it a learner.
	Learner bool
	// Via is the signer's grant to issue this one under. If it is zero, an owner
	// uses none, and anyone else the one nearest an owner.
	Via RecordID
	// Nonce is that of the [Offer] that the grant is for, if there is one.
	Nonce [32]byte
	// Team marks the grant as one of a team's.
	Team TeamID
	// Lifts is the number of the person's last suspension that the grant is made in spite of.
	Lifts uint64
	// Replaces says that the grant changes the audience's terms, and that [Graph.Replace] follows. It then falls to any removal that it had not seen.
	Replaces bool
}

// Genesis starts a space. The signer's person is always an owner. The nonce
// should be random: the same arguments give the same space.
func Genesis(signer *identity.Device, owners []identity.PersonID, nonce [32]byte) (*Record, error) {
	return Found(signer, Charter{Owners: owners}, nonce)
}

// Found is Genesis for a space that may have trustees from the start. No owner of such a space can ever make a rival succession.
func Found(signer *identity.Device, charter Charter, nonce [32]byte) (*Record, error) {
	d := Draft{Kind: KindGenesis, Rules: Rules, Owners: append(slices.Clone(charter.Owners), signer.Person()), Trustees: charter.Trustees, Nonce: nonce, Chain: signer.Chain()}
	if len(charter.Trustees.People) > 0 {
		d.Rules = RulesWithSuccession
	}
	return d.Sign(signer)
}

// Draft starts a record of a member's, citing the current heads and the signer's
// device record. It fails if the signer has no live device record.
func (g *Graph) Draft(kind Kind, signer *identity.Device) (Draft, error) {
	d, _, err := g.draft(kind, signer)
	return d, err
}

func (g *Graph) draft(kind Kind, signer *identity.Device) (Draft, *enrolment, error) {
	e := g.enrolmentOf(signer.Chain())
	if e == nil {
		return Draft{}, nil, forbidden("this device is not enrolled in the space")
	}
	if e.dead {
		return Draft{}, nil, forbidden("this device is retired")
	}
	return Draft{Kind: kind, Space: g.space, Seen: g.seen(), DeviceRecord: g.node(e.records[0]).record.id}, e, nil
}

// seen returns the heads for a new record to cite.
func (g *Graph) seen() []RecordID {
	if heads := g.Heads(); len(heads) <= maxSeen {
		return heads
	}
	// A flood of heads must not hide a cut from the fence, so the tallest, which
	// are where honest peers build, go first.
	tips := slices.SortedFunc(slices.Values(g.tips), func(a, b position) int { return g.compareAge(b, a) })
	return g.idsAt(tips[:maxSeen])
}

func (g *Graph) grantableScope(id ScopeID) (*scope, error) {
	if id == g.public {
		return nil, forbidden("anyone may read the public scope, and the space's admins write it; use the space or a group")
	}
	if s := g.scopeByID[id]; s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("scope %s: %w", id, ErrNotFound)
}

// chooseVia returns p's live grant nearest an owner among those that serve. An
// owner needs none.
func chooseVia(p *person, serves func(*grant) bool) (via *grant, ok bool) {
	if p.owner() {
		return nil, true
	}
	for _, x := range p.grants {
		if x.live() && (via == nil || x.depth < via.depth) && serves(x) {
			via = x
		}
	}
	return via, via != nil
}

// id is zero for a nil grant.
func (x *grant) id() RecordID {
	if x == nil {
		return RecordID{}
	}
	return x.record.id
}

// Group makes a scope under parent. Its ScopeID is the record's ID. The nonce
// should be random, so that two groups made at once differ.
func (g *Graph) Group(signer *identity.Device, parent ScopeID, nonce [32]byte) (*Record, error) {
	d, e, err := g.draft(KindGroup, signer)
	if err != nil {
		return nil, err
	}
	s, err := g.grantableScope(parent)
	if err != nil {
		return nil, err
	}
	via, ok := chooseVia(e.person, func(x *grant) bool { return x.administers(s) })
	if !ok {
		return nil, forbidden("making a group takes admin on its parent; ask an admin or an owner")
	}
	if s.depth >= MaxGroupDepth {
		return nil, forbidden("groups nest at most %d deep", MaxGroupDepth)
	}
	d.Scope, d.Via, d.Nonce = parent, via.id(), nonce
	return d.Sign(signer)
}

// Grant gives access. It overrides the removes held so far, so it lets a removed
// person back in. To enrol the person's devices too, use GrantCard.
func (g *Graph) Grant(signer *identity.Device, terms Terms) (*Record, error) {
	d, err := g.draftGrant(signer, terms)
	if err != nil {
		return nil, err
	}
	return d.Sign(signer)
}

func (g *Graph) draftGrant(signer *identity.Device, t Terms) (Draft, error) {
	d, e, err := g.draft(KindGrant, signer)
	if err != nil {
		return Draft{}, err
	}
	on, err := g.grantableScope(t.Scope)
	if err == nil && t.toScope() {
		_, err = g.grantableScope(t.To.Scope)
	}
	if err != nil {
		return Draft{}, err
	}
	via, err := g.viaForGrant(e.person, on, t)
	if err == nil {
		err = g.checkLead(via, t)
	}
	if err != nil {
		return Draft{}, err
	}
	d.Via, d.Scope, d.Level, d.CanShare, d.Until = via.id(), t.Scope, t.Level, t.CanShare, t.Until
	d.Person, d.Target, d.NoHistory, d.Relay = t.To.Person, RecordID(t.To.Scope), t.NoHistory, t.Relay
	d.Learner, d.Nonce, d.Basis, d.Lifts = t.Learner, t.Nonce, optional(t.Team), t.Lifts
	if p := g.people[t.To.Person]; p != nil && len(p.removes) > 0 {
		planned := newGrant(&Record{level: t.Level}, e, via, on)
		planned.to = p
		for _, c := range p.removes {
			if c.record.Suspension() == nil && c.reaches(planned) {
				d.Overrides = append(d.Overrides, c.record.id)
			}
		}
	}
	if d.OverridesPast = len(d.Overrides) > maxListedOverrides; d.OverridesPast {
		seen, _ := g.viewOf(d.Seen)
		d.Overrides = slices.DeleteFunc(d.Overrides, func(id RecordID) bool { return seen.has(lookup[cut](g, id).at) })
	}
	if t.Replaces {
		narrowed := g.narrowedBy(e, t, via)
		d.Overrides, d.Heritable = append(d.Overrides, narrowed...), len(narrowed) > 0
	}
	return d, nil
}

func (t Terms) toScope() bool { return t.To.Scope != ScopeID{} }

func (g *Graph) viaForGrant(issuer *person, on *scope, t Terms) (*grant, error) {
	switch {
	case t.Level < Hold || t.Level > Admin:
		return nil, forbidden("the level must be hold, read, comment, write or admin")
	case t.Level == Hold && (!issuer.owner() || on != g.root() || t.CanShare || t.toScope()):
		return nil, forbidden("hold is granted only by an owner, to a host, on the whole space, and cannot be shared")
	case t.toScope() && (t.Level > Write || t.CanShare):
		return nil, forbidden("a grant to a group is read, comment or write, and cannot be shared")
	}
	serves := func(x *grant) bool { return x.canIssue(on, t.Level, t.toScope()) && mayMark(x, t.Team) }
	if t.Via != (RecordID{}) {
		if via := lookup[grant](g, t.Via); via != nil && via.to == issuer && via.live() && serves(via) {
			return via, nil
		}
		return nil, forbidden("via is not a live grant of yours that allows this one")
	}
	// An earlier grant without history stays live once it is renewed, and would keep the history from the audience.
	// A lead's grant comes last, since what rests on it ends when its holder leaves the team.
	via, ok := chooseVia(issuer, func(x *grant) bool { return serves(x) && !x.noHistory && !x.leads(x) })
	if !ok {
		via, ok = chooseVia(issuer, func(x *grant) bool { return serves(x) && !x.noHistory })
	}
	if !ok {
		via, ok = chooseVia(issuer, serves)
	}
	switch {
	case ok:
		return via, nil
	case t.toScope() || t.Level == Admin || t.Team != TeamID{}:
		return nil, forbidden("this grant takes admin on the scope; ask an admin or an owner")
	default:
		return nil, forbidden("granting %[1]s takes admin, or a %[1]s grant on that scope that may be shared; ask an admin or an owner", t.Level)
	}
}

// GrantCard grants access to the person on a card, whatever terms.To says. It
// returns the grant, and all the records to add: the card's retirement notices
// that are new here, the grant, and device records for the card's new devices.
func (g *Graph) GrantCard(signer *identity.Device, card identity.Card, terms Terms) (grant *Record, all []*Record, err error) {
	terms.To = Audience{Person: card.Person}
	d, err := g.draftGrant(signer, terms)
	if err != nil {
		return nil, nil, err
	}
	// The notices go first: a retired device can then do nothing with this grant.
	b := batch{g: g}
	b.relay(card)
	grant = b.add(d, signer)
	if b.err == nil {
		b.enrol(card, grant.id)
	}
	all, err = b.result()
	return grant, all, err
}

// Admit returns the records that bring the space up to date with the card of an
// owner or a person with a live grant: its new retirement notices and devices.
// For anyone else it returns none.
func (g *Graph) Admit(card identity.Card) ([]*Record, error) {
	p := g.people[card.Person]
	if p == nil || !p.member() {
		return nil, nil
	}
	b := batch{g: g}
	b.relay(card)
	basis, _ := chooseVia(p, func(*grant) bool { return true })
	b.enrol(card, basis.id())
	return b.result()
}

// Enrol returns a device record for a chain, if its person is an owner or has a
// live grant, and the device is neither enrolled nor retired here.
func (g *Graph) Enrol(chain identity.Chain) (*Record, bool) {
	records, err := g.Admit(identity.Card{Person: chain.Person(), Devices: []identity.Chain{chain}})
	if err != nil || len(records) == 0 {
		return nil, false
	}
	return records[0], true
}

// Merge returns a record that changes nothing, and joins as many heads as one
// record may. It is another device record for a member's chain.
func (g *Graph) Merge(chain identity.Chain) (*Record, error) {
	e := g.enrolmentOf(chain)
	if e == nil || !e.member() {
		return nil, forbidden("this device is not a member of the space")
	}
	basis, _ := chooseVia(e.person, func(*grant) bool { return true })
	return Draft{Kind: KindDevice, Space: g.space, Seen: g.seen(), Chain: chain, Target: basis.id()}.Sign(nil)
}

// batch builds records in a line, so that together they add one head.
type batch struct {
	g       *Graph
	records []*Record
	err     error
}

func (b *batch) add(d Draft, signer Signer) *Record {
	if b.err != nil {
		return nil
	}
	if d.Space = b.g.space; len(b.records) == 0 {
		d.Seen = b.g.seen()
	} else {
		d.Seen = []RecordID{b.records[len(b.records)-1].id}
	}
	r, err := d.Sign(signer)
	b.records, b.err = append(b.records, r), err
	return r
}

func (b *batch) relay(card identity.Card) {
	for _, notice := range card.Retirements {
		if !b.g.Retired(notice.Chain()) {
			b.add(Draft{Kind: KindRetire, Notice: &notice, Heritable: true}, nil)
		}
	}
}

func (b *batch) enrol(card identity.Card, basis RecordID) {
	for _, chain := range card.Live() {
		if chain.Person() == card.Person && b.g.enrolmentOf(chain) == nil && !b.g.Retired(chain) && b.g.admits(chain) {
			b.add(Draft{Kind: KindDevice, Chain: chain, Target: basis}, nil)
		}
	}
}

func (b *batch) result() ([]*Record, error) {
	if b.err != nil {
		return nil, b.err
	}
	return b.records, nil
}
