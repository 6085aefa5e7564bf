package authority

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
)

// A space can follow a cooperative's list of members. A suspension on that list then comes into the space as a remove
// that a host signs, with the keepers' signatures inside it. So the space's answers still depend only on its own records.

// Followed returns the list that a follow record names, or zero if it names none.
func (r *Record) Followed() memberlist.ID {
	if r.kind != KindFollow {
		return memberlist.ID{}
	}
	return r.extras().basis
}

// Suspension returns what a remove shows of the keepers' decision, or nil if it is no suspension.
func (r *Record) Suspension() *memberlist.Proof { return r.extras().suspension }

// Lifts returns the number of the last suspension of its person that a grant was made in spite of.
func (r *Record) Lifts() uint64 { return r.extras().lifts }

// decodeBasis reads the fields of rule set 5.
func (r *Record) decodeBasis(raw rawRareFields, parse proofParsers) error {
	if raw.basis == nil && (r.kind != KindGrant || raw.number == 0) {
		return nil
	}
	if r.rare == nil {
		r.rare = &rareFields{}
	}
	if r.kind == KindRemove {
		proof, err := parse.suspension(raw.basis)
		if err != nil {
			return malformed("%w", err)
		} else if proof.Person != r.Person() || r.Scope() != r.Space().Root() {
			return malformed("a suspension removes the person whom it names from the whole space")
		}
		r.rare.suspension = &proof
		return nil
	}
	if r.kind == KindGrant && (r.level == Hold || !r.has(fieldPerson)) {
		return malformed("a host's grant, or a group's, is of no team and lifts no suspension")
	} else if raw.basis != nil && (len(raw.basis) != idSize || [idSize]byte(raw.basis) == [idSize]byte{}) {
		return malformed("the basis of a %s record is an ID", r.kind)
	}
	copy(r.rare.basis[:], raw.basis)
	r.rare.lifts = raw.number
	return nil
}

// resolveFollow returns a follow record in the form of a policy, since it lapses like one (rule 21).
func (g *Graph) resolveFollow(r *Record, l links) (*policy, error) {
	by, err := g.authorityOf(r, l)
	if err == nil && !by.owner {
		err = malformed("only an owner says which list a space follows")
	}
	return &policy{r, by.signer, g.next()}, err
}

// checkSuspension is the first half of rule 22.
func (g *Graph) checkSuspension(c *cut) error {
	known := g.knownTo(c.record)
	switch {
	case c.via == nil && !c.owner, c.via != nil && c.via.level != Hold && !g.wasWithoutHosts(known):
		return malformed("a suspension is brought in by a host or an owner, or without hosts by any member")
	case !slices.ContainsFunc(g.following, func(f *policy) bool { return known.has(f.at) && f.record.Followed() == c.record.Suspension().List }):
		return malformed("the space has never followed the list of that suspension")
	}
	return nil
}

// wasWithoutHosts reports whether v has no hold grant, or has a roster without hosts (rule 22).
func (g *Graph) wasWithoutHosts(v view) bool {
	held := false
	for at := range g.next() {
		switch r := g.At(int(at)); {
		case !v.has(at):
		case r.kind == KindRoster && len(r.Roster().Hosts) == 0:
			return true
		case r.kind == KindGrant && r.level == Hold:
			held = true
		}
	}
	return !held
}

// yieldsTo reports whether a suspension with some number ends x (rule 22).
func (x *grant) yieldsTo(number uint64) bool { return x.level != Hold && x.record.Lifts() < number }

// Following returns the list that the space follows, or zero (rule 21).
func (g *Graph) Following() (list memberlist.ID) {
	for _, f := range g.latestOf(g.following, g.everything()) {
		if id := f.record.Followed(); codec.CompareIDs(id, list) > 0 {
			list = id
		}
	}
	return list
}

// HasChosenList reports whether an owner has said which list to follow, or that it is none, by a record that has not lapsed.
func (g *Graph) HasChosenList() bool { return len(g.latestOf(g.following, g.everything())) > 0 }

// Follow returns an owner's record by which the space follows a list, or with the zero ID none.
func (g *Graph) Follow(signer *identity.Device, list memberlist.ID) (*Record, error) {
	d, e, err := g.draft(KindFollow, signer)
	if err != nil {
		return nil, err
	} else if !e.person.owner() {
		return nil, forbidden("only an owner says whether a space follows the list of members")
	}
	d.Basis = optional(list)
	return d.Sign(signer)
}

// Suspensions returns the highest number of a person's suspensions that have come into this space, or 0.
func (g *Graph) Suspensions(id identity.PersonID) (last uint64) {
	if p := g.people[id]; p != nil {
		for _, c := range p.removes {
			if s := c.record.Suspension(); s != nil {
				last = max(last, s.Number)
			}
		}
	}
	return last
}

// Owes reports whether a person has a live grant that their suspension with some number would end.
func (g *Graph) Owes(id identity.PersonID, number uint64) bool {
	p := g.people[id]
	return p != nil && slices.ContainsFunc(p.grants, func(x *grant) bool { return x.live() && x.yieldsTo(number) })
}

// Suspend returns the remove that brings in a suspension, of which [memberlist.List.Prove] has made a proof.
// The teams that the person leads stay, if they have another lead here.
func (g *Graph) Suspend(signer *identity.Device, id identity.PersonID, proof []byte) (*Record, error) {
	d, e, err := g.draft(KindRemove, signer)
	if err != nil {
		return nil, err
	}
	via, ok := chooseVia(e.person, func(x *grant) bool { return x.level == Hold || len(g.Hosts()) == 0 })
	if !ok {
		return nil, forbidden("a suspension is brought in by a host or an owner, or without hosts by any member")
	}
	d.Person, d.Scope, d.Via, d.Basis, d.Heritable = id, g.space.Root(), via.id(), proof, true
	for _, x := range g.grantsTo(Audience{Person: id}) {
		d.Keep = append(d.Keep, g.teamBelow(x)...)
	}
	r, err := d.Sign(signer)
	if err != nil {
		return nil, err
	}
	// A caller that signs for as long as the space owes it must not be given a record that changes nothing.
	if effect, err := g.Preview([]*Record{r}); err != nil || effect.Grants == 0 {
		return nil, forbidden("a suspension by this device would end nothing")
	}
	return r, nil
}

// Fallout is what the suspensions of one person have cost others, and nobody has made good.
type Fallout struct {
	// Cut is the earliest record of the person's last suspension.
	Cut    RecordID
	Person identity.PersonID
	// Lost are the grants that ended because they came through that person.
	Lost []Grant
}

// Fallout lists that for each person whose suspension still costs someone else access.
func (g *Graph) Fallout() (all []Fallout) {
	first := map[identity.PersonID]*cut{}
	for _, c := range g.cuts {
		if s, had := c.record.Suspension(), first[c.record.Person()]; s != nil &&
			(had == nil || s.Number > had.record.Suspension().Number || s.Number == had.record.Suspension().Number && g.compareCuts(c, had) < 0) {
			first[s.Person] = c
		}
	}
	for id, c := range first {
		if lost := g.lostThrough(g.people[id], c); len(lost) > 0 {
			all = append(all, Fallout{c.record.id, id, g.describeAll(lost)})
		}
	}
	slices.SortFunc(all, func(a, b Fallout) int { return codec.CompareIDs(a.Cut, b.Cut) })
	return all
}

// lostThrough returns the grants to others, below p's, that nothing but p's suspension ends, and that no later grant has replaced.
func (g *Graph) lostThrough(p *person, suspension *cut) (lost []*grant) {
	other := func(c *cut) bool {
		return c.record.Suspension() == nil || *c.record.Suspension() != *suspension.record.Suspension()
	}
	replaced := func(x *grant) bool {
		return slices.ContainsFunc(x.tally.grants, func(y *grant) bool {
			return y.live() && y.terms().includes(x.terms()) || g.pastOf(y.at).has(suspension.at)
		})
	}
	seen := map[*grant]bool{}
	for todo := slices.Clone(p.grants); len(todo) > 0; todo = todo[1:] {
		x := todo[0]
		if seen[x] {
			continue
		}
		if seen[x] = true; !x.live() && x.to != p && !slices.ContainsFunc(slices.Collect(g.killers(x)), other) && !replaced(x) {
			lost = append(lost, x)
		}
		for child := x.child; child != nil; child = child.sibling {
			todo = append(todo, child)
		}
	}
	return lost
}
