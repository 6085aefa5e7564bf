package authority

import (
	"cmp"
	"iter"
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Policy is an owner's leave for a space's hosts to replace each other. The zero value withdraws it.
type Policy struct {
	// Hosts is how many the space should have.
	Hosts int
	// Replaceable are the owners' hold grants that the hosts may revoke, besides those that they made themselves.
	Replaceable []RecordID
	// Among are the devices that honest hosts choose from. With none, they choose from their network.
	Among []identity.DeviceID
}

// InForce reports whether the policy allows anything.
func (p Policy) InForce() bool { return p.Hosts > 0 }

// Policy returns what a policy record says.
func (r *Record) Policy() Policy {
	if r.kind != KindPolicy {
		return Policy{}
	}
	return *r.rare.policy
}

func (r *Record) decodePolicy(rare rawRareFields) (*Policy, error) {
	if !rare.among.valid() || rare.among.len() > MaxCandidates {
		return nil, malformed("a policy names at most %d candidates, in ascending order", MaxCandidates)
	}
	return &Policy{int(rare.need), unpack[RecordID](r.list()), unpack[identity.DeviceID](rare.among)}, nil
}

// policy is a policy record.
type policy struct {
	record *Record
	signer *enrolment
	at     position
}

func (g *Graph) resolvePolicy(r *Record, l links) (*policy, error) {
	by, err := g.authorityOf(r, l)
	switch {
	case err != nil:
		return nil, err
	case !by.owner:
		return nil, malformed("a policy is made by an owner")
	case slices.ContainsFunc(r.Policy().Replaceable, func(id RecordID) bool { x := lookup[grant](g, id); return x == nil || x.level != Hold }):
		return nil, malformed("a policy lists only hold grants")
	}
	return &policy{r, by.signer, g.next()}, nil
}

// allows reports whether there is a policy, and it lets the hosts revoke target, or with nil make a grant.
func (p *policy) allows(target *grant) bool {
	return p != nil && p.record.Policy().InForce() && (target == nil || p.record.Policy().lets(target))
}

// policyIn returns the policy record that prevails among the records in v (rule 14), or nil.
func (g *Graph) policyIn(v view) *policy {
	latest := g.latestOf(g.policies, v)
	if len(latest) == 0 {
		return nil
	}
	return slices.MinFunc(latest, func(a, b *policy) int {
		return cmp.Or(cmp.Compare(a.record.Policy().Hosts, b.record.Policy().Hosts), codec.CompareIDs(a.record.id, b.record.id))
	})
}

// latestOf returns those of some owners' records in v that have not lapsed, and that no other such has in its past.
func (g *Graph) latestOf(records []*policy, v view) (latest []*policy) {
	for _, p := range slices.Backward(records) {
		followed := func(later *policy) bool { return g.pastOf(later.at).has(p.at) }
		if v.has(p.at) && !slices.ContainsFunc(latest, followed) && !v.hasAny(g.lapsesOf(p)) {
			latest = append(latest, p)
		}
	}
	return latest
}

// lapsesOf yields the cuts that end the device or the seat that signed p, without having seen p.
func (g *Graph) lapsesOf(p *policy) iter.Seq[*cut] {
	return func(yield func(*cut) bool) {
		for ender := range g.enders(&cut{record: p.record, actor: actor{signer: p.signer, owner: true}}) {
			if !g.pastOf(ender.at).has(p.at) && !yield(ender) {
				return
			}
		}
	}
}

// everything is the view that has every record.
func (g *Graph) everything() view { return view{{0, g.next()}} }

// Policy returns the policy in force.
func (g *Graph) Policy() Policy {
	if p := g.policyIn(g.everything()); p != nil {
		return p.record.Policy()
	}
	return Policy{}
}

// HadPolicy reports whether an owner has ever set one.
func (g *Graph) HadPolicy() bool { return len(g.policies) > 0 }

// SetPolicy returns an owner's record that replaces the policy.
func (g *Graph) SetPolicy(signer *identity.Device, p Policy) (*Record, error) {
	d, e, err := g.draft(KindPolicy, signer)
	if err != nil {
		return nil, err
	}
	if !e.person.owner() {
		return nil, forbidden("only an owner can let a space's hosts replace each other")
	}
	d.Policy = p
	return d.Sign(signer)
}

// lets reports whether the hosts may revoke x.
func (p Policy) lets(x *grant) bool {
	return p.InForce() && (x.record.ByHosts() || slices.Contains(p.Replaceable, x.record.id))
}

// Replaceable reports whether the hosts may revoke every live grant of a device's person.
func (g *Graph) Replaceable(id identity.DeviceID) bool {
	p := g.Policy()
	return !slices.ContainsFunc(g.enrolmentsOf(id), func(e *enrolment) bool {
		return e.person.owner() || slices.ContainsFunc(e.person.grants, func(x *grant) bool { return x.live() && !x.record.Relay() && !p.lets(x) })
	})
}
