package authority

import (
	"bytes"
	"iter"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Membership is where a device stands with a space.
type Membership uint8

const (
	// Stranger is a device that was never a member.
	Stranger Membership = iota
	// Former is a device that is not a member, but would be one at a peer that
	// held only some of the records.
	Former
	// Member is a device with a live device record, whose person is an owner or
	// has a live grant.
	Member
)

var membershipNames = [...]string{"stranger", "former", "member"}

// String returns the membership's name.
func (m Membership) String() string { return nameOf(membershipNames[:], m) }

func (p *person) member() bool { return p.owner() || p.liveGrants > 0 }

func (e *enrolment) member() bool { return !e.dead && e.person.member() }

// Membership returns where a device stands with the space.
func (g *Graph) Membership(id identity.DeviceID) Membership {
	if s := g.badgeOf(&id); s != nil && s.member() {
		return Member
	}
	switch enrolments := g.enrolmentsOf(id); {
	case slices.ContainsFunc(enrolments, (*enrolment).member):
		return Member
	case slices.ContainsFunc(enrolments, g.wasMember):
		return Former
	default:
		return Stranger
	}
}

// wasMember reports whether some device record of e, with some grant to its
// person or some seat of theirs, makes it a member when nothing but their pasts is held. So it is the
// same whether a grant arrived before its cut or after.
func (g *Graph) wasMember(e *enrolment) bool {
	// The verdict on a pair never changes, so each is tried once.
	grants := e.person.grants
	e.wasMember = e.wasMember || g.wasOwner(e) || g.admitted(e, e.records[e.judged.records:], grants) ||
		len(grants) > e.judged.grants && g.admitted(e, e.records[:e.judged.records], grants[e.judged.grants:])
	e.judged.records, e.judged.grants = len(e.records), len(grants)
	return e.wasMember
}

func (g *Graph) admitted(e *enrolment, records []position, grants []*grant) bool {
	return slices.ContainsFunc(records, func(at position) bool {
		enrolled := g.pastOf(at)
		return !e.deadIn(enrolled) && slices.ContainsFunc(grants, func(x *grant) bool {
			if g.annulled(x) {
				return true
			} else if g.deadIn(x, enrolled) {
				return false
			}
			granted := g.pastOf(x.at)
			return !e.deadIn(granted) && !g.deadIn(x, granted)
		})
	})
}

// Removal returns the cuts, or for a host the roster, that show a Former device that it is out, choosing
// the earliest so that their past reveals as little as it can. It returns nil
// for any other device.
func (g *Graph) Removal(id identity.DeviceID) []RecordID {
	if g.Membership(id) != Former {
		return nil
	}
	var cuts []*cut
	for _, e := range g.enrolmentsOf(id) {
		cuts = append(cuts, g.removalOf(e)...)
	}
	// Latest first, so that a cut in the past of another drops out.
	slices.SortFunc(cuts, func(a, b *cut) int { return g.compareCuts(b, a) })
	var tops []position
	var past view
	for _, c := range slices.Compact(cuts) {
		if !past.has(c.at) {
			tops = append(tops, c.at)
			past = g.pastOf(tops...)
		}
	}
	return codec.SortIDs(g.idsAt(tops))
}

// removalOf returns a retire of e, or a cut for each of its person's grants and seats,
// whichever ends sooner.
func (g *Graph) removalOf(e *enrolment) []*cut {
	retire := g.earliest(e.retires)
	if e.person.member() {
		return []*cut{retire}
	}
	var cuts []*cut
	for _, x := range e.person.grants {
		// Whoever holds a grant that was dead from the start holds its cut.
		if end := g.endOf(x); !end.stillborn || g.annulled(x) {
			cuts = append(cuts, end.first)
		}
	}
	if roster := g.unseatedBy(e.person); roster != nil {
		cuts = append(cuts, roster)
	}
	for _, s := range e.person.seats {
		cuts = append(cuts, g.earliest(s.cuts))
	}
	if retire != nil && len(cuts) > 0 && g.compareCuts(retire, slices.MaxFunc(cuts, g.compareCuts)) <= 0 {
		return []*cut{retire}
	}
	return cuts
}

// ending is how a dead grant ended, as found when the graph had so many cuts.
type ending struct {
	// first is the earliest cut that kills it, and stillborn is set if one in its own past does.
	first     *cut
	stillborn bool
	cuts      int
}

// endOf returns a grant's ending. Only an earlier cut that comes later can change it, so it is remembered.
func (g *Graph) endOf(x *grant) ending {
	if x.live() {
		return ending{}
	}
	end, known := g.endings[x]
	if !known || slices.ContainsFunc(g.cuts[end.cuts:], func(c *cut) bool { return g.compareCuts(c, end.first) < 0 }) {
		end.first, end.stillborn = g.earliest(g.killers(x)), g.deadIn(x, g.pastOf(x.at))
	}
	if g.trial == nil && end.first != nil {
		if end.cuts = len(g.cuts); g.endings == nil {
			g.endings = map[*grant]ending{}
		}
		g.endings[x] = end
	}
	return end
}

func (g *Graph) compareCuts(a, b *cut) int { return g.compareAge(a.at, b.at) }

func (g *Graph) earliest(cuts iter.Seq[*cut]) (first *cut) {
	for c := range cuts {
		if first == nil || g.compareCuts(c, first) < 0 {
			first = c
		}
	}
	return first
}

// Knows reports whether a person is or was an owner, or is named by a grant or a remove.
func (g *Graph) Knows(id identity.PersonID) bool { return g.people[id] != nil }

// IsOwner reports whether a device is live and acts for an owner.
func (g *Graph) IsOwner(id identity.DeviceID) bool {
	return slices.ContainsFunc(g.enrolmentsOf(id), func(e *enrolment) bool { return !e.dead && e.person.owner() })
}

// IsHost reports whether a device is one of Hosts.
func (g *Graph) IsHost(id identity.DeviceID) bool {
	if s := g.badgeOf(&id); s != nil {
		var room [badgeScopes]holding
		if p := s.standing(&room); !p.hosting(liveOnly) {
			return false
		}
	}
	return slices.ContainsFunc(g.enrolmentsOf(id), g.hosting)
}

// ChainOf returns the chain of a device that has a device record, live or not.
// Should the device have countersigned several, every peer picks the same.
func (g *Graph) ChainOf(id identity.DeviceID) (identity.Chain, bool) {
	enrolments := g.enrolmentsOf(id)
	if len(enrolments) == 0 {
		return identity.Chain{}, false
	}
	return slices.MinFunc(enrolments, compareEnrolments).chain, true
}

// compareEnrolments orders by device, and a device's member chains first.
func compareEnrolments(a, b *enrolment) int {
	if order := codec.CompareIDs(a.chain.Device(), b.chain.Device()); order != 0 {
		return order
	}
	switch {
	case a.member() == b.member():
		return bytes.Compare(a.chain.Marshal(), b.chain.Marshal())
	case a.member():
		return -1
	default:
		return +1
	}
}

// PersonOf returns the person in ChainOf.
func (g *Graph) PersonOf(id identity.DeviceID) (identity.PersonID, bool) {
	chain, ok := g.ChainOf(id)
	return chain.Person(), ok
}

// Retired reports whether this space has retired any device in a chain.
func (g *Graph) Retired(chain identity.Chain) bool {
	return g.hasRetire(chain, func(*cut) bool { return true })
}

// RetiresFromOutside reports whether the space is kept off a device, and a held record carries a retirement notice that names it as the agent.
func (g *Graph) RetiresFromOutside(device identity.DeviceID, id RecordID) bool {
	r := g.Record(id)
	return r != nil && r.Notice() != nil && r.Notice().Names(device) &&
		slices.ContainsFunc(g.enrolmentsOf(device), func(e *enrolment) bool { return slices.ContainsFunc(e.chain.Devices(), g.Excluded) })
}

// Excluded reports whether a device has been retired in this space alone, by a record that names it.
func (g *Graph) Excluded(id identity.DeviceID) bool {
	d := g.devices[id].device
	return d != nil && slices.ContainsFunc(d.retires, func(c *cut) bool { return c.record.Notice() == nil })
}

// Reviewed is like Retired, but does not count relayed notices, which leave the
// device's earlier grants alone. Until it is true, a device that can should
// sign a retire.
func (g *Graph) Reviewed(chain identity.Chain) bool {
	return g.hasRetire(chain, func(c *cut) bool { return !c.record.relayed() })
}

func (g *Graph) hasRetire(chain identity.Chain, counts func(*cut) bool) bool {
	return slices.ContainsFunc(chain.Devices(), func(id identity.DeviceID) bool {
		d := g.devices[id].device
		return d != nil && slices.ContainsFunc(d.retires, counts)
	})
}

// Hosts returns those that the roster names, in order. In a space without one, they are
// the live devices of people with a live hold grant that is neither a relay's nor a learner's.
func (g *Graph) Hosts() []identity.DeviceID {
	if last := lastOf(g.rosters.line); last != nil {
		return slices.Clip(last.Hosts)
	}
	if g.hosts == nil {
		g.hosts = deviceIDs(g.holderDevices(), (*enrolment).appointed)
	}
	return g.hosts
}

// FormerHosts returns the past or present members whose person was made a host
// but that are not Hosts now, in order.
func (g *Graph) FormerHosts() []identity.DeviceID {
	return deviceIDs(g.holderDevices(), func(e *enrolment) bool {
		ended := func(x *grant) bool { return x.makesHost() && (e.dead || !x.live()) }
		return slices.ContainsFunc(e.person.grants, ended) && !g.IsHost(e.chain.Device()) && g.wasMember(e)
	})
}

// Senior returns, of some past or present hosts, the one that was granted hold first.
func (g *Graph) Senior(hosts []identity.DeviceID) (senior identity.DeviceID) {
	var first *grant
	for _, id := range codec.SortIDs(slices.Clone(hosts)) {
		for _, e := range g.enrolmentsOf(id) {
			for _, x := range e.person.grants {
				if x.makesHost() && (first == nil || g.compareAge(x.at, first.at) < 0) {
					senior, first = id, x
				}
			}
		}
	}
	return senior
}

func (g *Graph) holderDevices() (all []*enrolment) {
	for _, p := range g.holders {
		all = append(all, p.devices...)
	}
	return all
}

// Members returns every device that is a Member, hosts included, in order.
func (g *Graph) Members() []identity.DeviceID {
	if g.members == nil {
		g.members = deviceIDs(g.enrolments, (*enrolment).member)
	}
	return g.members
}

// CountMembers returns how many Members there are, or a limit if they are more.
func (g *Graph) CountMembers(limit int) int { return g.countDevices(limit, (*enrolment).member) }

// CountReaders is the same for a scope's Readers.
func (g *Graph) CountReaders(on ScopeID, limit int) int { return g.countDevices(limit, g.reads(on)) }

func (g *Graph) countDevices(limit int, wanted func(*enrolment) bool) (count int) {
	for _, e := range slices.Backward(g.enrolments) { // The latest are the least likely to have left.
		if count >= limit {
			break
		}
		if chains := e.device().enrolments; wanted(e) && (len(chains) == 1 || chains[slices.IndexFunc(chains, wanted)] == e) {
			count++
		}
	}
	return count
}

// deviceIDs never returns nil.
func deviceIDs(enrolments []*enrolment, wanted func(*enrolment) bool) []identity.DeviceID {
	ids := []identity.DeviceID{}
	for _, e := range enrolments {
		if wanted(e) {
			ids = append(ids, e.chain.Device())
		}
	}
	return slices.Clip(codec.SortIDs(ids))
}

// Readers returns the members' devices that may read a scope, in order.
func (g *Graph) Readers(on ScopeID) []identity.Chain {
	return chainsOf(g.enrolments, g.reads(on))
}

func (g *Graph) reads(on ScopeID) func(*enrolment) bool {
	return func(e *enrolment) bool { return e.member() && g.personLevel(e.person, on, liveOnly) >= Read }
}

// Devices returns a person's live devices, in order.
func (g *Graph) Devices(id identity.PersonID) []identity.Chain {
	if p := g.people[id]; p != nil {
		return chainsOf(p.devices, func(e *enrolment) bool { return !e.dead })
	}
	return nil
}

// chainsOf returns one chain for each wanted device.
func chainsOf(enrolments []*enrolment, wanted func(*enrolment) bool) []identity.Chain {
	picked := slices.DeleteFunc(slices.Clone(enrolments), func(e *enrolment) bool { return !wanted(e) })
	slices.SortFunc(picked, compareEnrolments)
	chains := make([]identity.Chain, len(picked))
	for i, e := range picked {
		chains[i] = e.chain
	}
	return slices.CompactFunc(chains, func(a, b identity.Chain) bool { return a.Device() == b.Device() })
}
