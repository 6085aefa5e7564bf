package plan

import (
	"math/rand/v2"
	"slices"

	"harborline/load/workload"
)

// The fixed proportions of every workload.
const (
	popularity      = 0.5 // person i joins spaces with weight 1/i^popularity
	readerShare     = 0.2
	groupDocShare   = 0.3
	independentStep = 10 // one in so many of a cascade's people also has a grant from the owner
)

func (p *Plan) populate() {
	w := p.Workload
	r := p.random("population", 0)
	for range w.CommunityPeers {
		p.Peers = append(p.Peers, Peer{Person: None, Sessions: []Span{{SetUp, Forever}}})
	}
	for range w.People {
		p.addPerson()
	}
	for range w.Devices - w.People {
		p.addDevice(PersonID(r.IntN(w.People)))
	}
	people, traffic := &zipf{s: popularity}, &zipf{s: w.Writes.SpaceZipf}
	for s := range w.Spaces {
		members := drawMembers(r, people, w.People, min(w.SpaceSize.Of(s+1), w.People))
		p.addSpace(r, members, w.Writes.PerSecond()*traffic.weight(s)/traffic.total(w.Spaces))
	}
}

func (p *Plan) addPerson() PersonID {
	id := PersonID(len(p.People))
	p.People = append(p.People, Person{})
	p.addDevice(id)
	return id
}

func (p *Plan) addDevice(person PersonID) {
	p.People[person].Devices = append(p.People[person].Devices, PeerID(len(p.Peers)))
	p.Peers = append(p.Peers, Peer{Person: person})
}

func drawMembers(r *rand.Rand, weights *zipf, people, size int) []PersonID {
	members := make([]PersonID, 0, size)
	drawn := make(map[int]bool, size)
	for len(members) < size {
		if i := weights.draw(r, people); !drawn[i] {
			drawn[i] = true
			members = append(members, PersonID(i))
		}
	}
	return members
}

func (p *Plan) addSpace(r *rand.Rand, members []PersonID, writesPerSecond float64) {
	id := SpaceID(len(p.Spaces))
	owner := members[0]
	space := Space{Owner: owner, Size: len(members), WritesPerSecond: writesPerSecond}
	space.Root = p.addScope(Scope{Space: id, Parent: None})
	space.Public = p.addScope(Scope{Space: id, Parent: None, Public: true})
	p.People[owner].Owns = append(p.People[owner].Owns, id)

	writes := make(map[PersonID]bool, len(members))
	readers := int(readerShare*float64(len(members)-1) + r.Float64()) // rounded at random, so that small spaces have readers too
	for i, person := range members[1:] {
		writes[person] = i >= readers
		p.addGrant(Grant{Person: person, Scope: space.Root, Write: writes[person], Span: Span{SetUp, Forever}})
	}

	type node struct {
		scope   ScopeID
		members []PersonID
		depth   int
	}
	parents := []node{{space.Root, members, 0}}
	for range poisson(r, p.Workload.Groups.Mean) {
		parent := pick(r, parents)
		half := shuffle(r, slices.Clone(parent.members))[:min(max(len(parent.members)/2, 2), len(parent.members))]
		group := node{p.addScope(Scope{Space: id, Parent: parent.scope}), half, parent.depth + 1}
		space.Groups = append(space.Groups, group.scope)
		for _, person := range half {
			if person != owner {
				p.addGrant(Grant{Person: person, Scope: group.scope, Write: writes[person], Span: Span{SetUp, Forever}})
			}
		}
		if group.depth < p.Workload.Groups.MaxDepth {
			parents = append(parents, group)
		}
	}
	p.Spaces = append(p.Spaces, space)
}

func (p *Plan) addScope(s Scope) ScopeID {
	p.Scopes = append(p.Scopes, s)
	return ScopeID(len(p.Scopes) - 1)
}

func (p *Plan) addGrant(g Grant) GrantID {
	id := GrantID(len(p.Grants))
	p.Grants = append(p.Grants, g)
	p.Scopes[g.Scope].Grants = append(p.Scopes[g.Scope].Grants, id)
	p.People[g.Person].Grants = append(p.People[g.Person].Grants, id)
	return id
}

// addCascades adds each cascade's editor and extra people to the population.
func (p *Plan) addCascades() {
	for _, e := range p.events(workload.Cascade) {
		c := Cascade{At: e.At.Duration(), Space: SpaceID(e.SpaceRank - 1), Size: e.Grants, Levels: e.MaxDepth}
		if c.Levels == 0 {
			c.Levels = max(p.Workload.Groups.MaxDepth, 1)
		}
		space := p.Spaces[c.Space]
		cascaded := func(person PersonID) GrantID {
			return p.addGrant(Grant{Person: person, Scope: space.Root, Write: true, Cascaded: true, Span: Span{SetUp, c.At}})
		}
		c.Editor = cascaded(p.addPerson())
		for i := range min(e.Grants, space.Size) {
			person := p.addPerson()
			c.Extras = append(c.Extras, person)
			cascaded(person)
			if i%independentStep == 0 {
				p.addGrant(Grant{Person: person, Scope: space.Root, Span: Span{SetUp, Forever}})
			}
		}
		p.Cascades = append(p.Cascades, c)
	}
}

// Branch is one grant in a cascade's tree.
type Branch struct {
	// Via indexes an earlier branch, or is None for the editor's grant.
	Via      int
	Audience PersonID
}

// Tree returns the grants below the editor of the cascade with that index.
// Every one of its extra people gets at least one.
func (p *Plan) Tree(cascade int) []Branch {
	c := p.Cascades[cascade]
	r := p.random("tree", cascade)
	tree := make([]Branch, c.Size)
	type parent struct{ index, depth int }
	parents := []parent{{None, 0}}
	for i := range tree {
		via := pick(r, parents)
		tree[i] = Branch{Via: via.index, Audience: c.Extras[i%len(c.Extras)]}
		if via.depth+1 < c.Levels {
			parents = append(parents, parent{i, via.depth + 1})
		}
	}
	return tree
}

// addPartitions draws the sides, and puts a cascade's owner and editor on opposite ones.
func (p *Plan) addPartitions() {
	for i, e := range p.events(workload.Partition) {
		part := Partition{Span: p.spanOf(e), CutOff: make([]bool, len(p.Peers))}
		for _, peer := range p.random("partition", i).Perm(len(p.Peers))[:share(e.Fraction, len(p.Peers))] {
			part.CutOff[peer] = true
		}
		for _, c := range p.Cascades {
			if part.Contains(c.At) {
				owner, editor := p.FirstDevice(p.Spaces[c.Space].Owner), p.FirstDevice(p.Grants[c.Editor].Person)
				part.CutOff[editor] = !part.CutOff[owner]
			}
		}
		p.Partitions = append(p.Partitions, part)
	}
}

func (p *Plan) events(kind workload.Kind) []workload.Event {
	return slices.DeleteFunc(slices.Clone(p.Workload.Events), func(e workload.Event) bool { return e.Kind != kind })
}

// spanOf returns when an event is in force.
func (p *Plan) spanOf(e workload.Event) Span {
	return Span{e.At.Duration(), min((e.At + e.For).Duration(), p.End)}
}
