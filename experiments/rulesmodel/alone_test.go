package rulesmodel

import (
	"math/rand/v2"
	"testing"

	"harborline/internal/authority"
)

// outsider is someone whom the histories of this test never let in.
const outsider = people - 1

// One person, who is a host or has been anything at all, signs what they like with any past and any number of devices.
func TestNobodyWithoutTheRightLetsAnOutsiderInAlone(t *testing.T) {
	for seed := *first; seed < *first+*histories; seed++ {
		a := author{newModel(nil, 0), rand.New(rand.NewPCG(seed, 1))}
		g := a.start()
		offer := func(r *record) {
			if r.encoded, _ = a.encode(r); r.encoded != nil && g.Add(r.encoded) == nil {
				a.add(r)
			}
		}
		for range 8 + a.rand.IntN(30) {
			if r := a.next(); r.person != outsider {
				offer(r)
			}
		}
		live := a.live(a.everything())
		rogue := a.pick(peopleOf(a.devices(a.everything())).where(func(p int) bool {
			return !a.owners(a.everything()).has(p) && !live.any(func(i int) bool { return a.records[i].person == p && a.records[i].level != authority.Hold })
		}))
		for i := 0; i < 16 && rogue != none; i++ {
			if r := a.forgery(rogue); r != nil {
				offer(r)
			}
		}
		if g.Level(personID(outsider), g.Space().Root()) != authority.None {
			t.Fatalf("seed %d: p%d lets p%d in\n%s", seed, rogue, outsider, a.model)
		}
	}
}

// forgery enrols a device of the rogue's, or lets the outsider in by some right that the rogue once had.
func (a author) forgery(rogue int) *record {
	past := a.withPast(one(a.pick(a.everything())) | one(len(a.records)-1)&a.some(a.everything(), 60))
	own := a.grants(past).where(func(g int) bool { return a.records[g].person == rogue })
	r := a.hold(a.signed(authority.KindGrant, past, one(rogue)))
	switch n := a.rand.IntN(10); {
	case personOf(r.signer) != rogue:
		return nil
	case n < 3:
		r = blank(authority.KindDevice)
		r.target, r.chain = a.pick(own), rogue*devicesOf+a.rand.IntN(devicesOf)
	case n < 8:
		r.person, r.approvals = outsider, allDevices.where(func(d int) bool { return personOf(d) == rogue })
	default:
		r.person, r.via, r.level, r.learner, r.relay = outsider, a.pick(a.some(own, 70)), authority.Read, false, false
	}
	return a.after(past, r)
}
