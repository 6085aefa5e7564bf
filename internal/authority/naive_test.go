package authority

import (
	"maps"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// naive is the test oracle: docs/reference/rules.md written out over a set of records, with
// no index and no state that depends on their order. It shares only the parser
// with Graph.
type naive struct {
	genesis *Record
	records recordSet

	// Memos of functions that depend only on their arguments' pasts.
	pasts   map[RecordID]recordSet
	touched map[[2]RecordID]bool
}

type recordSet map[RecordID]*Record

func (s recordSet) any(f func(*Record) bool) bool {
	for _, r := range s {
		if f(r) {
			return true
		}
	}
	return false
}

func (s recordSet) ofKind(kinds ...Kind) (found []*Record) {
	for _, r := range s {
		if slices.Contains(kinds, r.Kind()) {
			found = append(found, r)
		}
	}
	slices.SortFunc(found, func(a, b *Record) int { return codec.CompareIDs(a.ID(), b.ID()) })
	return found
}

var none RecordID

func newNaive(genesis *Record) *naive {
	return &naive{genesis, recordSet{genesis.ID(): genesis}, map[RecordID]recordSet{}, map[[2]RecordID]bool{}}
}

// only returns the evaluator of a peer that holds just ids and their past.
func (n *naive) only(ids ...RecordID) *naive {
	part := *n
	part.records = n.closure(ids...)
	return &part
}

func (n *naive) closure(ids ...RecordID) recordSet {
	set := recordSet{}
	for _, id := range ids {
		if r := n.records[id]; r != nil {
			set[id] = r
			maps.Copy(set, n.past(r))
		}
	}
	return set
}

func (n *naive) past(r *Record) recordSet {
	if n.pasts[r.ID()] == nil {
		n.pasts[r.ID()] = n.closure(r.Past()...)
	}
	return n.pasts[r.ID()]
}

func (n *naive) heads() (heads []RecordID) {
	for id := range n.records {
		if !n.records.any(func(r *Record) bool { return n.past(r)[id] != nil }) {
			heads = append(heads, id)
		}
	}
	return heads
}

func (n *naive) is(id RecordID, kinds ...Kind) bool {
	return n.records[id] != nil && slices.Contains(kinds, n.records[id].Kind())
}

// follows reports whether a term is another, or follows it however distantly.
func (n *naive) follows(later, earlier *Record) bool {
	return later.Term() == earlier.Term() || slices.ContainsFunc(later.Follows(), func(id RecordID) bool { return n.follows(n.records[id], earlier) })
}

// Rule 12.
func (n *naive) seated(p identity.PersonID, term *Record, cuts recordSet) bool {
	return slices.Contains(term.Owners(), p) && !cuts.any(func(r *Record) bool {
		return r.Kind() == KindSuccession && !slices.Contains(r.Owners(), p) && !n.follows(term, r)
	})
}

func (n *naive) ownerAmong(p identity.PersonID, held, cuts recordSet) bool {
	return held.any(func(term *Record) bool { return n.seated(p, term, cuts) })
}

func (n *naive) owner(p identity.PersonID) bool { return n.ownerAmong(p, n.records, n.records) }

// byOwner reports whether a record's past makes a person an owner.
func (n *naive) byOwner(r *Record, p identity.PersonID) bool {
	return n.ownerAmong(p, n.past(r), n.past(r))
}

func (n *naive) knows(r, succession *Record) bool {
	return n.past(r).any(func(earlier *Record) bool { return earlier.Term() == succession.Term() })
}

// Rule 11.
func (n *naive) approved(succession *Record) bool {
	return !slices.ContainsFunc(succession.Follows(), func(id RecordID) bool {
		before := n.records[id].Charter()
		count := func(people []identity.PersonID) int {
			return len(slices.DeleteFunc(succession.Approvers(), func(p identity.PersonID) bool { return !slices.Contains(people, p) }))
		}
		if len(before.Trustees.People) > 0 {
			return count(before.Trustees.People) < before.Trustees.Need
		}
		return 2*count(before.Owners) <= len(before.Owners)
	})
}

// Rule 13.
func (n *naive) unseats(succession, grant *Record) bool {
	leavesOut := func(p identity.PersonID) bool { return !slices.Contains(succession.Owners(), p) }
	dropped := leavesOut(grant.Person()) &&
		slices.ContainsFunc(succession.Follows(), func(id RecordID) bool { return slices.Contains(n.records[id].Owners(), grant.Person()) })
	unseen := grant.Via() == none && !grant.ByHosts() && leavesOut(n.author(grant)) && n.past(succession)[grant.ID()] == nil
	return (dropped || unseen) && !n.knows(grant, succession)
}

func (n *naive) keeps(cut, child *Record) bool {
	if cut.Kind() == KindSuccession {
		return n.past(cut)[child.ID()] != nil
	}
	return cut.Kind() != KindRetire && slices.Contains(cut.Keep(), child.ID())
}

func (n *naive) author(r *Record) identity.PersonID {
	return n.records[r.DeviceRecord()].Chain().Person()
}

func (n *naive) scopes() (ids []ScopeID) {
	for _, r := range n.records.ofKind(KindGenesis, KindGroup) {
		ids = append(ids, ScopeID(r.ID()))
	}
	return ids
}

func (n *naive) within(inner, outer ScopeID) bool {
	return inner == outer || n.is(RecordID(inner), KindGroup) && n.within(n.records[RecordID(inner)].Scope(), outer)
}

func (n *naive) ancestors(grant *Record) (chain []*Record) {
	for via := n.records[grant.Via()]; via != nil; via = n.records[via.Via()] {
		chain = append(chain, via)
	}
	return chain
}

func (n *naive) adminOver(via *Record, scope ScopeID) bool {
	return via != nil && via.Level() == Admin && n.within(scope, via.Scope())
}

// expires reports whether a revoke is a host's, of a grant that has an end date or has been given one.
func (n *naive) expires(revoke *Record) bool {
	via, target, known := n.records[revoke.Via()], n.records[revoke.Target()], n.past(revoke)
	dates := func(r *Record) bool {
		if r.Kind() != KindGrant || r.Until() == 0 || r.Audience() != target.Audience() || r.Scope() != target.Scope() || n.past(r)[target.ID()] == nil {
			return false
		}
		above := n.records[r.Via()]
		return above == nil || n.author(r) == target.Person() || slices.Contains(n.ancestors(target), above) ||
			(n.adminOver(above, target.Scope()) || leadsTeamOf(above, target)) && (target.Level() == Read || target.Level() == Comment || target.Level() == Write)
	}
	return via != nil && via.Level() == Hold && (target.Until() != 0 || known.any(dates))
}

// idle reports whether a revoke is a host's of a grant that has only been given a date, and is live in its past.
func (n *naive) idle(revoke, grant *Record) bool {
	return !revoke.ByHosts() && !n.mayCut(revoke, grant) && grant.Until() == 0 && !n.dead(grant, n.past(revoke))
}

// wellFormed judges a record whose past is held, and that Parse accepted.
func (n *naive) wellFormed(r *Record) bool {
	if slices.ContainsFunc(r.Keep(), func(id RecordID) bool { return !n.is(id, KindGrant) }) {
		return false
	}
	switch r.Kind() {
	case KindRetire:
		return true
	case KindSuccession:
		return n.approved(r)
	case KindDevice:
		if r.Target() == none {
			return n.byOwner(r, r.Chain().Person())
		}
		return n.is(r.Target(), KindGrant) && n.records[r.Target()].Person() == r.Chain().Person()
	}
	if !n.is(r.DeviceRecord(), KindGenesis, KindDevice) || n.records[r.DeviceRecord()].Chain().Device() != r.Signer() {
		return false
	}
	via := n.records[r.Via()]
	if via != nil && (via.Kind() != KindGrant || via.Person() != n.author(r)) {
		return false
	}
	if r.Kind() != KindRevoke && r.Kind() != KindSetting && r.Kind() != KindFollow && !slices.Contains(n.scopes(), r.Scope()) {
		return false
	}
	asOwner := via == nil && n.byOwner(r, n.author(r))
	switch r.Kind() {
	case KindHorizon:
		return true
	case KindSetting, KindFollow:
		return asOwner
	case KindGroup:
		return asOwner || n.adminOver(via, r.Scope())
	case KindGrant:
		return n.namesSoundly(r) && (asOwner || n.narrows(r, via) && (r.Team() == TeamID{} || via.Level() == Admin || via.Team() == r.Team()))
	case KindRevoke:
		return n.is(r.Target(), KindGrant) && (n.mayCut(r, n.records[r.Target()]) || n.expires(r))
	default:
		if s := r.Suspension(); s != nil {
			hostless := !n.past(r).any(func(x *Record) bool { return x.Kind() == KindGrant && x.Level() == Hold }) ||
				n.past(r).any(func(x *Record) bool { return x.Kind() == KindRoster && len(x.Roster().Hosts) == 0 })
			return (asOwner || via != nil && (via.Level() == Hold || hostless)) && n.past(r).any(func(f *Record) bool { return f.Followed() == s.List })
		}
		return asOwner || via != nil || n.author(r) == r.Person()
	}
}

func (n *naive) namesSoundly(grant *Record) bool {
	return (grant.Target() == none || slices.Contains(n.scopes(), grant.Audience().Scope)) &&
		!slices.ContainsFunc(grant.Overrides(), func(id RecordID) bool {
			return !n.is(id, KindRemove) || n.records[id].Person() != grant.Person()
		})
}

// Rule 2.
func (n *naive) narrows(grant, via *Record) bool {
	return n.adminOver(via, grant.Scope()) ||
		via != nil && via.CanShare() && via.Scope() == grant.Scope() && grant.Target() == none && grant.Level() <= via.Level()
}

// Rule 3.
func (n *naive) mayCut(cut, grant *Record) bool {
	via := n.records[cut.Via()]
	return n.byOwner(cut, n.author(cut)) || n.author(cut) == grant.Person() || slices.Contains(n.ancestors(grant), via) ||
		(n.adminOver(via, grant.Scope()) || leadsTeamOf(via, grant)) && (grant.Level() == Read || grant.Level() == Comment || grant.Level() == Write)
}

// Rule 23.
func leadsTeamOf(via, grant *Record) bool {
	return via != nil && via.CanShare() && via.Team() != TeamID{} && via.Team() == grant.Team() && via.Scope() == grant.Scope()
}

// Rule 4.
func (n *naive) fenced(cut, grant *Record) bool {
	known := n.past(grant)
	unseated := n.byOwner(cut, n.author(cut)) && !n.ownerAmong(n.author(cut), n.past(cut), union(known, n.past(cut)))
	return unseated || retired(n.records[cut.DeviceRecord()].Chain(), known) || cut.Via() != none && n.dead(n.records[cut.Via()], known)
}

func union(a, b recordSet) recordSet {
	both := maps.Clone(a)
	maps.Copy(both, b)
	return both
}

// Rules 4, 5, 7, 13 and 16.
func (n *naive) touches(cut, grant *Record) bool {
	key := [2]RecordID{cut.ID(), grant.ID()}
	touches, known := n.touched[key]
	if known {
		return touches
	}
	switch cut.Kind() {
	case KindRevoke:
		touches = cut.Target() == grant.ID() && !n.unfounded(cut) && !n.idle(cut, grant) && !n.fenced(cut, grant)
	case KindRemove:
		if s := cut.Suspension(); s != nil { // Rule 22.
			touches = cut.Person() == grant.Person() && grant.Level() != Hold && grant.Lifts() < s.Number && !n.fenced(cut, grant)
			break
		}
		touches = cut.Person() == grant.Person() && n.within(grant.Scope(), cut.Scope()) && n.mayCut(cut, grant) &&
			!slices.Contains(grant.Overrides(), cut.ID()) && (!grant.OverridesPast() || n.past(grant)[cut.ID()] == nil) && !n.fenced(cut, grant)
	case KindSuccession:
		touches = n.unseats(cut, grant)
	case KindRetire:
		relayed := cut.Signer() == identity.DeviceID{}
		touches = !grant.ByHosts() && n.records[grant.DeviceRecord()].Chain().Contains(cut.Chain().Device()) &&
			!slices.Contains(cut.Keep(), grant.ID()) && (!relayed || n.past(grant)[cut.ID()] != nil)
	}
	touches = touches || n.undermines(cut, grant)
	n.touched[key] = touches
	return touches
}

// Rule 6.
func (n *naive) kills(cut, grant *Record) bool {
	child := grant
	for _, ancestor := range n.ancestors(grant) {
		if n.touches(cut, ancestor) && !n.keeps(cut, child) {
			return true
		}
		child = ancestor
	}
	return n.touches(cut, grant)
}

func (n *naive) dead(grant *Record, cuts recordSet) bool {
	return cuts[grant.ID()] != nil && n.unfounded(grant) || cuts.any(func(r *Record) bool { return r.IsCut() && n.kills(r, grant) })
}

// Rule 7.
func retired(chain identity.Chain, cuts recordSet) bool {
	return cuts.any(func(r *Record) bool { return r.Kind() == KindRetire && chain.Contains(r.Chain().Device()) })
}

// snapshot is what is live among a peer's records when only some cuts count.
type snapshot struct {
	n      *naive
	grants []*Record
	chains []identity.Chain
	owners []identity.PersonID
}

func (n *naive) now() snapshot { return n.under(n.records) }

func (n *naive) under(cuts recordSet) snapshot {
	s := snapshot{n: n}
	for _, term := range n.records.ofKind(KindGenesis, KindSuccession) {
		s.owners = append(s.owners, slices.DeleteFunc(term.Owners(), func(p identity.PersonID) bool { return !n.seated(p, term, cuts) })...)
	}
	s.grants = slices.DeleteFunc(n.records.ofKind(KindGrant), func(r *Record) bool { return n.dead(r, cuts) })
	for _, r := range n.records.ofKind(KindGenesis, KindDevice) {
		if !retired(r.Chain(), cuts) {
			s.chains = append(s.chains, r.Chain())
		}
	}
	return s
}

// Rules 1, 8 and 9.
func (s snapshot) levels(p identity.PersonID) map[ScopeID]Level {
	levels, scopes := map[ScopeID]Level{}, s.n.scopes()
	for changed := true; changed; {
		changed = false
		raise := func(scope ScopeID, level Level) {
			if level > levels[scope] {
				levels[scope], changed = level, true
			}
		}
		for _, scope := range scopes {
			if slices.Contains(s.owners, p) {
				raise(scope, Admin)
			}
			for _, grant := range s.grants {
				flows := (grant.Level() == Admin || grant.Level() == Hold) && s.n.within(scope, grant.Scope())
				if grant.Person() == p && (grant.Scope() == scope || flows) {
					raise(scope, grant.Level())
				}
				if through := levels[grant.Audience().Scope]; grant.Scope() == scope && through >= Read {
					raise(scope, min(through, grant.Level()))
				}
			}
		}
	}
	space := s.n.genesis.Space()
	if levels[space.Public()] = Read; levels[space.Root()] == Admin {
		levels[space.Public()] = Admin
	}
	return levels
}

func (s snapshot) deviceLevels(device identity.DeviceID) map[ScopeID]Level {
	best := map[ScopeID]Level{s.n.genesis.Space().Public(): Read}
	for _, chain := range s.chains {
		if chain.Device() == device {
			for scope, level := range s.levels(chain.Person()) {
				best[scope] = max(best[scope], level)
			}
		}
	}
	return best
}

// has reports whether a device is live and its person has a grant that suits.
func (s snapshot) has(device identity.DeviceID, suits func(*Record) bool) bool {
	return slices.ContainsFunc(s.chains, func(c identity.Chain) bool {
		return c.Device() == device && slices.ContainsFunc(s.grants, func(r *Record) bool { return r.Person() == c.Person() && suits(r) })
	})
}

func (s snapshot) isOwner(device identity.DeviceID) bool {
	return slices.ContainsFunc(s.chains, func(c identity.Chain) bool { return c.Device() == device && slices.Contains(s.owners, c.Person()) })
}

func (s snapshot) member(device identity.DeviceID) bool {
	return s.isOwner(device) || s.has(device, func(*Record) bool { return true })
}

func (n *naive) membership(device identity.DeviceID) Membership {
	if n.now().member(device) {
		return Member
	}
	for _, enrolment := range n.records.ofKind(KindGenesis, KindDevice) {
		if enrolment.Chain().Device() != device {
			continue
		}
		for _, grant := range n.records.ofKind(KindGenesis, KindGrant, KindSuccession) {
			if n.only(enrolment.ID(), grant.ID()).now().member(device) {
				return Former
			}
		}
	}
	return Stranger
}

func (n *naive) entitled(device identity.DeviceID, scope ScopeID, level Level, grants, heads []RecordID) bool {
	then, seating := n.only(heads...).now(), n.genesis
	if len(grants) == 1 && then.n.is(grants[0], KindSuccession) {
		seating, grants = n.records[grants[0]], nil
	}
	then.owners = slices.DeleteFunc(then.owners, func(p identity.PersonID) bool { return !n.seated(p, seating, then.n.records) })
	then.grants = slices.DeleteFunc(then.grants, func(r *Record) bool { return !slices.Contains(grants, r.ID()) })
	for _, id := range grants {
		if !slices.Contains(then.grants, n.records[id]) {
			return false
		}
	}
	// A scope that the heads have not heard of is still open to admins above it.
	then.n = n
	return then.member(device) && then.deviceLevels(device)[scope] >= level
}

func (n *naive) clean(scope ScopeID, heads []RecordID) bool {
	uncut, covered := n.under(nil), n.closure(heads...)
	toScopes := slices.DeleteFunc(slices.Clone(uncut.grants), func(r *Record) bool { return r.Target() == none })
	opens := func(grant *Record) bool {
		if grant.Target() == none {
			return snapshot{n: n, grants: append(slices.Clone(toScopes), grant)}.levels(grant.Person())[scope] >= Read
		}
		reached := map[ScopeID]bool{grant.Scope(): true}
		for range toScopes {
			for _, r := range toScopes {
				reached[r.Scope()] = reached[r.Scope()] || reached[r.Audience().Scope]
			}
		}
		return reached[scope]
	}
	return scope == n.genesis.Space().Public() || !n.records.any(func(cut *Record) bool {
		if !cut.IsCut() || covered[cut.ID()] != nil {
			return false
		}
		if cut.Kind() == KindSuccession {
			return true
		}
		if cut.Kind() != KindRetire {
			return slices.ContainsFunc(uncut.grants, func(grant *Record) bool { return n.touches(cut, grant) && opens(grant) })
		}
		return slices.ContainsFunc(append(slices.Clone(uncut.chains), cut.Chain()), func(c identity.Chain) bool {
			return c.Contains(cut.Chain().Device()) && uncut.levels(c.Person())[scope] >= Read
		})
	})
}
