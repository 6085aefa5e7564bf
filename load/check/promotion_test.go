package check

import (
	"math/rand/v2"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// nextOfPromotions now and then has the founder, as the only trustee, name other owners beside themselves.
func (g *tangle) nextOfPromotions() []byte {
	if len(g.held) < 15 || g.IntN(12) > 0 {
		return g.nextOfNewTerms()
	}
	founder := g.devices[0].Person()
	charter := authority.Charter{Owners: []identity.PersonID{founder}, Trustees: authority.Quorum{People: []identity.PersonID{founder}, Need: 1}}
	for _, device := range g.devices[1:] {
		if g.IntN(3) > 0 {
			charter.Owners = append(charter.Owners, device.Person())
		}
	}
	proposal := must(g.graph.Propose(g.devices[0], charter))
	return authority.Draft{
		Kind: authority.KindSuccession, Space: g.graph.Space(), Seen: proposal.Seen(), Follows: proposal.Follows(), Owners: charter.Owners, Trustees: charter.Trustees,
		Approvals: []authority.Approval{{By: founder}}, Rules: proposal.Rules(),
	}.Encode(g.devices[0])
}

func TestModelAgreesWithTheProductOnPromotionsInAnyOrder(t *testing.T) {
	devices := tangleDevices()
	genesis := must(authority.Genesis(devices[0], nil, [32]byte{1}))
	for seed := range uint64(*tangles) {
		g := &tangle{rand.New(rand.NewPCG(seed, 3)), []*identity.Device{devices[0], devices[2], devices[4], devices[6]}, must(authority.New(genesis)), []*authority.Record{genesis}, false}
		compareWithModel(t, seed, g, g.grow(g.nextOfPromotions))
		for ; len(g.held) > 10; g.held = g.held[:len(g.held)-10] {
			g.shuffle()
			compareWithModel(t, seed, g, g.held)
		}
	}
}
