package authority

import (
	"slices"

	"harborline/internal/identity"
)

// Being well formed depends only on a record and its past, so every peer reaches
// the same verdict, and none changes it later. Nothing in this file asks
// whether a grant or device is still live.

// checkAlone applies the conditions that need no other record.
func (r *Record) checkAlone() error {
	if r.ByHosts() {
		if err := r.checkMotion(); err != nil {
			return err
		}
	}
	switch r.kind {
	case KindGenesis:
		return r.checkGenesis()
	case KindGrant:
		return r.checkTerms()
	case KindRetire:
		return r.checkRetire()
	case KindRoster:
		return r.checkRoster()
	case KindSetting:
		return r.checkSetting()
	default:
		return nil
	}
}

func (r *Record) checkGenesis() error {
	if r.Rules() == Rules && r.fields&hasTrustees != 0 {
		return malformed("a genesis with trustees needs rule set %d", RulesWithSuccession)
	}
	if r.Signer() != r.Chain().Device() || r.Chain().IsConfined() || !r.list().contains(r.Chain().Person()) {
		return malformed("a genesis must be signed by an owner's device")
	}
	return nil
}

// checkTerms is the part of rule 2 that does not concern the parent.
func (r *Record) checkTerms() error {
	toScope := r.has(fieldTarget)
	switch {
	case toScope == r.has(fieldPerson):
		return malformed("a grant is to one person or one scope")
	case r.level == Hold && (toScope || r.CanShare() || r.has(fieldVia) || r.Scope() != r.Space().Root()):
		return malformed("hold is granted only by an owner, to a person, on the whole space, and cannot be shared")
	case r.level == Hold && r.Until() != 0:
		return malformed("a hold grant has no end date")
	case r.Relay() && r.level != Hold:
		return malformed("only a hold grant makes a relay")
	case r.Learner() && (r.level != Hold || r.Relay()):
		return malformed("only a hold grant that is no relay's makes a learner")
	case toScope && (r.level > Write || r.CanShare()):
		return malformed("a grant to a group is read, comment or write, and cannot be shared")
	}
	return nil
}

// checkRetire says who may retire a device (rule 7).
func (r *Record) checkRetire() error {
	notice := r.Notice()
	switch {
	case r.Chain().IsZero():
		return malformed("a retire names no device")
	case r.relayed():
		if notice == nil || r.list().len() > 0 {
			return malformed("an unsigned retire carries a notice and keeps nothing")
		}
	case !r.Chain().Answers(r.Signer()) && (notice == nil || !notice.Names(r.Signer())):
		return malformed("a retire must be signed by the device, one above it, its person, or an agent that its notice names")
	}
	return nil
}

// relayed reports whether r is a retire that merely passes a notice on.
func (r *Record) relayed() bool { return r.kind == KindRetire && !r.has(fieldSigner) }

// authorityOf resolves the signer's device record and via, and whether the record's past makes them an owner.
func (g *Graph) authorityOf(r *Record, l links) (actor, error) {
	signer := formAt[enrolment](g, l.device)
	if signer == nil || signer.chain.Device() != r.Signer() {
		return actor{}, malformed("the signer is not the device that the record names")
	}
	via := formAt[grant](g, l.via)
	if r.has(fieldVia) && (via == nil || via.to != signer.person) {
		return actor{}, malformed("via is not a grant to the signer")
	}
	return actor{signer, via, g.ownerBefore(signer.person, r)}, nil
}

// namedScope resolves a scope that a record names. The public scope is not
// among them (rule 9).
func (g *Graph) namedScope(at position) (*scope, error) {
	if at == 0 {
		return g.root(), nil
	}
	if s := formAt[scope](g, at); s != nil {
		return s, nil
	}
	return nil, malformed("it names something other than the space or a group as a scope")
}

// resolveDevice returns the device's person.
func (g *Graph) resolveDevice(r *Record, l links) (*person, error) {
	if !g.admits(r.Chain()) {
		return nil, malformed("the device is confined to other spaces")
	}
	id := r.Chain().Person()
	if r.has(fieldTarget) {
		if basis := formAt[grant](g, l.target); basis != nil && basis.to != nil && basis.to.id == id {
			return basis.to, nil
		}
	} else if holder := g.people[id]; holder != nil && g.ownerBefore(holder, r) {
		return holder, nil
	}
	return nil, malformed("a device's person must be an owner, or the audience of the grant that it names")
}

// admits reports whether a device may be enrolled here at all.
func (g *Graph) admits(chain identity.Chain) bool {
	return !chain.IsConfined() || chain.MayEnter(g.At(0).Bytes())
}

func (g *Graph) resolveGroup(r *Record, l links) (*scope, error) {
	by, err := g.authorityOf(r, l)
	if err != nil {
		return nil, err
	}
	parent, err := g.namedScope(l.scope)
	if err != nil {
		return nil, err
	}
	if by.via == nil && !by.owner || by.via != nil && !by.via.administers(parent) {
		return nil, malformed("a group is made by an owner or an admin of its parent")
	}
	if parent.depth >= MaxGroupDepth {
		return nil, malformed("groups nest at most %d deep", MaxGroupDepth)
	}
	return &scope{id: ScopeID(r.id), parent: parent, depth: parent.depth + 1}, nil
}

// resolveGrant returns the grant with all but its audience filled in.
func (g *Graph) resolveGrant(r *Record, l links) (*grant, error) {
	by, err := g.authorityOf(r, l)
	if err != nil {
		return nil, err
	}
	on, err := g.namedScope(l.scope)
	if err != nil {
		return nil, err
	}
	if r.has(fieldTarget) {
		if _, err := g.namedScope(l.target); err != nil {
			return nil, err
		}
	}
	// Rules 2 and 15.
	if r.ByHosts() {
		if !g.moves(r, by.signer) {
			return nil, errNeverHeld
		}
	} else if by.via == nil && !by.owner || by.via != nil && !by.via.canIssue(on, r.level, r.has(fieldTarget)) {
		return nil, malformed("a grant must come from an owner, or narrow a grant that may be passed on")
	}
	if !mayMark(by.via, r.Team()) {
		return nil, malformed("a grant is marked with a team only by an admin, or through a grant of that team")
	}
	for i := range r.list().len() {
		if x := lookup[grant](g, r.list().at(i)); x != nil && r.Heritable() && r.sameAudienceAndScope(x.record) { // Rule 24.
			continue
		}
		if c := lookup[cut](g, r.list().at(i)); c == nil || c.record.kind != KindRemove || c.record.Person() != r.Person() {
			return nil, malformed("a grant overrides only removes of its audience, and changes only their grants on its scope")
		}
	}
	return newGrant(r, by.signer, by.via, on), nil
}

// administers reports whether x is admin on s or above.
func (x *grant) administers(s *scope) bool { return x.level == Admin && s.within(x.scope) }

// canIssue reports whether x may be the parent of a grant on these terms (rule 2).
func (x *grant) canIssue(on *scope, level Level, toScope bool) bool {
	shares := x.canShare && x.scope == on && !toScope
	return (shares || x.administers(on)) && level > Hold && level <= x.level && x.depth < MaxAncestors
}

// givenADate reports whether v has a later grant than x with an end date, to the same audience on the same scope, from someone who may cut x (rule 3).
func (g *Graph) givenADate(x *grant, v view) bool {
	return slices.ContainsFunc(x.tally.grants, func(y *grant) bool {
		return y.record.Until() != 0 && v.has(y.at) && g.pastOf(y.at).has(x.at) && y.issuer().mayCut(x)
	})
}

// resolveCut checks a cut without changing the graph.
func (g *Graph) resolveCut(r *Record, l links) (c *cut, err error) {
	for i := range r.list().len() {
		if lookup[grant](g, r.list().at(i)) == nil {
			return nil, malformed("a cut keeps only grants")
		}
	}
	c = &cut{record: r, at: g.next()}
	if r.kind == KindRetire {
		return c, nil
	}
	if c.actor, err = g.authorityOf(r, l); err != nil {
		return nil, err
	}
	if r.kind == KindRevoke {
		c.target = formAt[grant](g, l.target)
		if r.isTeamsOwn() && (c.target == nil || c.target.record.Team() != r.extras().basis) { // Rule 23.
			return nil, malformed("a marked revoke has the mark of its target")
		} else if err := g.resolveSuccessor(c); err != nil {
			return nil, err
		}
	}
	if r.ByHosts() { // Rule 15.
		if c.target == nil || c.target.level != Hold {
			return nil, malformed("the hosts revoke only hold grants")
		} else if !g.moves(r, c.signer) {
			return nil, errNeverHeld
		}
		c.backers = g.backersOf(r, c.target)
		return c, nil
	}
	if r.kind == KindRevoke {
		known := func() view { return g.knownTo(r) }
		if c.target != nil && g.mayRevoke(c.actor, c.target, known) {
			return c, nil
		}
		// Whether a grant is dead turns on which cuts are void, and whether a record is well formed must not.
		if c.target == nil || c.via == nil || c.via.level != Hold || !g.givenADate(c.target, known()) && !g.replacedIn(c.target, known()) {
			return nil, malformed("the signer may not revoke that grant")
		}
		c.idle = true
		return c, nil
	}
	if c.scope, err = g.namedScope(l.scope); err != nil {
		return nil, err
	}
	if r.Suspension() != nil {
		return c, g.checkSuspension(c)
	}
	if c.via == nil && !c.owner && c.signer.person.id != r.Person() {
		return nil, malformed("a remove needs a via unless an owner or that person signs it")
	}
	return c, nil
}
