package authority

import (
	"slices"

	"harborline/internal/identity"
)

// Propose returns a succession without approvals, which no graph takes yet. Others approve it with
// [Record.Approve], and the same signer then calls [Graph.Enact]. Of the grants of an owner whom it
// drops, it spares those that are held now.
func (g *Graph) Propose(signer Signer, charter Charter) (*Record, error) {
	if err := charter.check(); err != nil {
		return nil, err
	}
	d := Draft{Kind: KindSuccession, Space: g.space, Seen: g.seen(), Owners: charter.Owners, Trustees: charter.Trustees, Heritable: true}
	if slices.ContainsFunc(charter.Owners, func(id identity.PersonID) bool { p := g.people[id]; return p != nil && !p.owner() && p.member() }) {
		d.Rules = RulesWithMembers // See ledToASeat.
	}
	for _, t := range g.latestTerms() {
		d.Follows = append(d.Follows, g.node(t.records[0]).record.id)
	}
	return d.Sign(signer)
}

// Enact returns the succession that puts a proposal into force, and then device records for those cards that are its owners'.
func (g *Graph) Enact(signer Signer, proposal *Record, approvals []Approval, cards []identity.Card) ([]*Record, error) {
	switch {
	case proposal.kind != KindSuccession || proposal.Space() != g.space:
		return nil, malformed("it is no proposal for this space")
	case proposal.Signer() != signer.SigningKey():
		return nil, forbidden("only the device that proposed a change of owners can apply it")
	case slices.ContainsFunc(approvals, func(a Approval) bool { return !a.Approves(proposal) }):
		return nil, malformed("an approval is not of this proposal")
	case slices.ContainsFunc(proposal.Past(), func(id RecordID) bool { return !g.Has(id) }):
		return nil, ErrMissingPast
	case g.IsRival(proposal):
		return nil, forbidden("the owners or trustees have changed since it was proposed")
	}
	charter := proposal.Charter()
	r, err := Draft{
		Kind: KindSuccession, Space: g.space, Seen: proposal.Seen(), Follows: proposal.Follows(),
		Owners: charter.Owners, Trustees: charter.Trustees, Approvals: approvals, Heritable: proposal.Heritable(), Rules: proposal.Rules(),
	}.Sign(signer)
	if err == nil {
		_, err = g.resolveSuccession(r)
	}
	b := batch{g, []*Record{r}, err}
	for _, card := range cards {
		if slices.Contains(charter.Owners, card.Person) {
			b.enrol(card, RecordID{})
		}
	}
	return b.result()
}

// CarryOver returns grants by the signer, as far as they may make them, in place of the new terms that a succession ends only for not having seen them.
// Their holders had more when it was proposed, and would otherwise have nothing. enacted are the records of [Graph.Enact], which are not held yet.
func (g *Graph) CarryOver(signer *identity.Device, enacted []*Record) ([]*Record, error) {
	seen := g.knownTo(enacted[0])
	var ids []RecordID
	for _, ended := range g.Unseen(enacted[0]) {
		y := lookup[grant](g, ended.ID)
		if slices.ContainsFunc(y.tally.grants, func(x *grant) bool {
			return seen.has(x.at) && !g.deadIn(x, seen) && x.ownTerms().Covers(y.ownTerms()) && g.heir(x) == y && x != y && !x.live()
		}) {
			ids = append(ids, ended.ID)
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	after, err := g.with(enacted)
	if err != nil || after.Membership(signer.ID()) != Member {
		return nil, err
	}
	records, _, err := after.Reissue(signer, ids)
	return records, err
}

// Undoing is what a succession would undo only because it was proposed earlier.
type Undoing struct {
	// Hosts, Policy and Following are set if the roster (rule 18), the policy (rule 14) or the list (rule 21) in force would be another.
	Hosts, Policy, Following bool
	// Removed are its new owners who have lost access since.
	Removed []identity.PersonID
}

// UndoneBy says what the records of [Graph.Enact] would undo.
func (g *Graph) UndoneBy(enacted []*Record) (Undoing, error) {
	after, err := g.with(enacted)
	if err != nil {
		return Undoing{}, err
	}
	was, will := g.Policy(), after.Policy()
	u := Undoing{
		Hosts:     after.Roster().ID() != g.Roster().ID(),
		Policy:    was.Hosts != will.Hosts || !slices.Equal(was.Among, will.Among) || !slices.Equal(was.Replaceable, will.Replaceable),
		Following: after.Following() != g.Following(),
	}
	for _, r := range enacted {
		for _, person := range r.Owners() {
			if r.kind == KindSuccession && g.Undoes(Offer{Seen: r.Past()}, Terms{To: Audience{Person: person}, Scope: g.Space().Root(), Level: Admin}) {
				u.Removed = append(u.Removed, person)
			}
		}
	}
	return u, nil
}

// with returns a copy of the graph that has some more records.
func (g *Graph) with(records []*Record) (*Graph, error) {
	after, err := g.Revised(g.IsVoid, nil)
	for _, r := range records {
		if err == nil {
			err = after.Add(r)
		}
	}
	return after, err
}

// Enacted returns the held record that put a proposal into force, or nil.
func (g *Graph) Enacted(proposal *Record) *Record {
	if t := g.termByID[proposal.Term()]; t != nil {
		return g.recordOf(t)
	}
	return nil
}

// RelayNotices returns records for a card's retirement notices that are new here. They must be in the past
// of a succession that seats its person, so that a retired device can do nothing with the seat.
func (g *Graph) RelayNotices(card identity.Card) ([]*Record, error) {
	b := batch{g: g}
	b.relay(card)
	return b.result()
}

// Unseen returns the live grants that a proposal would end because it has not seen them.
func (g *Graph) Unseen(proposal *Record) []Grant {
	seen, charter := g.knownTo(proposal), &term{Charter: proposal.Charter()}
	return g.describeAll(slices.DeleteFunc(g.atStake(charter), func(x *grant) bool {
		return !x.live() || x.via != nil || charter.lists(x.signer.person) || seen.has(x.at)
	}))
}

// EndedBy returns the grants that were live until a held cut was added.
func (g *Graph) EndedBy(id RecordID) []Grant {
	if c := lookup[cut](g, id); c != nil {
		return g.describeAll(slices.Collect(c.killed))
	}
	return nil
}
