package plan

import (
	"fmt"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// Founding is a space as it stands at the start. Signatures are deterministic,
// so every machine builds the same records.
type Founding struct {
	plan   *Plan
	id     SpaceID
	owner  *identity.Device
	graph  *authority.Graph
	scopes map[ScopeID]authority.ScopeID
	err    error
}

// Found builds the records that fix the IDs of a space and its scopes.
func (p *Plan) Found(id SpaceID) (*Founding, error) {
	space := p.Spaces[id]
	f := &Founding{plan: p, id: id, owner: p.Device(p.FirstDevice(space.Owner))}
	genesis, err := authority.Genesis(f.owner, nil, derive(p.Workload.Seed, "space", int(id)))
	if err == nil {
		f.graph, err = authority.New(genesis)
	}
	if err != nil {
		return nil, fmt.Errorf("found space %d: %w", id+1, err)
	}
	f.scopes = map[ScopeID]authority.ScopeID{space.Root: f.Space().Root(), space.Public: f.Space().Public()}
	for _, group := range space.Groups {
		record, err := f.graph.Group(f.owner, f.scopes[p.Scopes[group].Parent], derive(p.Workload.Seed, "group", int(group)))
		if f.add(err, record); f.err != nil {
			return nil, f.err
		}
		f.scopes[group] = authority.ScopeID(record.ID())
	}
	return f, nil
}

// add adds what a builder returned, and keeps the first error.
func (f *Founding) add(err error, records ...*authority.Record) {
	for i := 0; err == nil && i < len(records); i++ {
		err = f.graph.Add(records[i])
	}
	if err != nil && f.err == nil {
		f.err = fmt.Errorf("found space %d: %w", f.id+1, err)
	}
}

// Space returns the space's real ID.
func (f *Founding) Space() authority.SpaceID { return f.graph.Space() }

// Graph returns the records that have been built so far.
func (f *Founding) Graph() *authority.Graph { return f.graph }

// ScopeID returns a scope's real ID.
func (f *Founding) ScopeID(id ScopeID) authority.ScopeID { return f.scopes[id] }

// Scope returns the name by which any peer of the space knows a scope.
func (f *Founding) Scope(id ScopeID) string {
	switch space := f.plan.Spaces[f.id]; id {
	case space.Root:
		return f.Space().String()
	case space.Public:
		return f.Space().String() + "/" + client.PublicScope
	}
	return f.Space().String() + "/" + f.scopes[id].String()
}

// Records adds the hosts, their policy, the relays, members and cascades of the start, and returns all the records. Call it once.
func (f *Founding) Records() ([]*authority.Record, error) {
	p, space := f.plan, f.plan.Spaces[f.id]
	devices, err := f.graph.Admit(p.Card(space.Owner))
	f.add(err, devices...)
	policy := authority.Policy{Hosts: mesh.HostCount(p.Workload.CommunityPeers)}
	for _, host := range p.Hosts(f.id) {
		policy.Replaceable = append(policy.Replaceable, f.grant(f.owner, p.Device(host).Card(), authority.Terms{Scope: f.scopes[space.Root], Level: authority.Hold}))
	}
	granted, err := f.graph.SetPolicy(f.owner, policy)
	f.add(err, granted)
	if p.HasList() {
		follows, err := f.graph.Follow(f.owner, p.Charter().ID())
		f.add(err, follows)
	}
	roster, err := f.graph.FoundRoster(f.owner)
	f.add(err, roster)
	for _, relay := range p.Relays(f.id) {
		f.grant(f.owner, p.Device(relay).Card(), authority.Terms{Scope: f.scopes[space.Root], Level: authority.Hold, Relay: true})
	}
	for _, scope := range append([]ScopeID{space.Root}, space.Groups...) {
		for _, id := range p.Scopes[scope].Grants {
			if g := p.Grants[id]; g.From == SetUp && !g.Cascaded {
				terms := authority.Terms{Scope: f.scopes[scope], Level: authority.Read}
				if g.Write {
					terms.Level = authority.Write
				}
				f.grant(f.owner, p.Card(g.Person), terms)
			}
		}
	}
	for i, c := range p.Cascades {
		if c.Space == f.id {
			f.cascade(c, p.Tree(i))
		}
	}
	records := make([]*authority.Record, f.graph.Len())
	for i := range records {
		records[i] = f.graph.At(i)
	}
	return records, f.err
}

func (f *Founding) grant(signer *identity.Device, card identity.Card, terms authority.Terms) authority.RecordID {
	grant, all, err := f.graph.GrantCard(signer, card, terms)
	if f.add(err, all...); err != nil {
		return authority.RecordID{}
	}
	return grant.ID()
}

func (f *Founding) cascade(c Cascade, tree []Branch) {
	p := f.plan
	terms := authority.Terms{Scope: f.Space().Root(), Level: authority.Write, CanShare: true}
	editor := p.Grants[c.Editor].Person
	top := f.grant(f.owner, p.Card(editor), terms)
	cards := map[PersonID]identity.Card{}
	for _, person := range c.Extras {
		cards[person] = p.Card(person)
	}
	ids := make([]authority.RecordID, len(tree))
	for i, branch := range tree {
		issuer := editor
		if terms.Via = top; branch.Via != None {
			issuer, terms.Via = tree[branch.Via].Audience, ids[branch.Via]
		}
		ids[i] = f.grant(p.Device(p.FirstDevice(issuer)), cards[branch.Audience], terms)
	}
}
