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

// SuspensionRecords returns the records that have brought them in.
func (g *Graph) SuspensionRecords(id identity.PersonID) (ids []RecordID) {
	if p := g.people[id]; p != nil {
		for _, c := range p.removes {
			if c.record.Suspension() != nil {
				ids = append(ids, c.record.id)
			}
		}
	}
	return ids
}

// Owes reports whether a person has a live grant that their suspension with some number would end.
// An owner has none: cutting their grants would take nothing from them, and put out only those below.
func (g *Graph) Owes(id identity.PersonID, number uint64) bool {
	p := g.people[id]
	return p != nil && !p.owner() && slices.ContainsFunc(p.grants, func(x *grant) bool { return x.live() && x.yieldsTo(number) })
}

// OwesFromBeforeFollowing reports whether all those grants were made before the space last began to follow its list.
// Such a grant has no number even if its person had been listed again by then.
func (g *Graph) OwesFromBeforeFollowing(id identity.PersonID, number uint64) bool {
	follows := g.latestOf(g.following, g.everything())
	return !slices.ContainsFunc(g.grantsTo(Audience{Person: id}), func(x *grant) bool {
		return x.live() && x.yieldsTo(number) && slices.ContainsFunc(follows, func(f *policy) bool { return g.pastOf(x.at).has(f.at) })
	})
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
