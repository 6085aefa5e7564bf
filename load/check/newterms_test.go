package check

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// nextOfNewTerms is next for a history in which many grants change others, and many revokes are replacements.
func (g *tangle) nextOfNewTerms() []byte {
	r, err := authority.ParseTrusted(g.next())
	if err != nil {
		return nil
	}
	alike := func(to *authority.Record) authority.RecordID {
		return g.some(func(r *authority.Record) bool {
			return r.Kind() == authority.KindGrant && r != to && r.Audience() == to.Audience() && r.Scope() == to.Scope()
		})
	}
	d := authority.Draft{
		Kind: r.Kind(), Space: r.Space(), Seen: r.Seen(), DeviceRecord: r.DeviceRecord(), Via: r.Via(), Scope: r.Scope(), Target: r.Target(),
		Person: r.Person(), Level: r.Level(), CanShare: r.CanShare(), Overrides: r.Overrides(), Keep: r.Keep(),
	}
	if g.IntN(2) == 0 {
		d.Seen = []authority.RecordID{g.held[max(0, len(g.held)-1-g.IntN(12))].ID()}
	}
	switch successor := g.graph.Record(g.grantTo(nil)); {
	case r.Kind() != authority.KindGrant && r.Kind() != authority.KindRevoke:
		return r.Bytes()
	case successor != nil && g.IntN(3) == 0:
		d = authority.Draft{Kind: authority.KindRevoke, Space: d.Space, Seen: append(d.Seen, successor.ID()), DeviceRecord: d.DeviceRecord, Via: d.Via, Keep: d.Keep}
		d.Target, d.Nonce = alike(successor), successor.ID()
	case r.Kind() == authority.KindGrant:
		for range g.IntN(3) {
			if old := alike(r); old != (authority.RecordID{}) {
				d.Overrides, d.Heritable = append(d.Overrides, old), g.IntN(20) > 0
			}
		}
	}
	return d.Encode(g.devices[slices.IndexFunc(g.devices, func(d *identity.Device) bool { return d.ID() == r.Signer() })])
}

// shuffle makes the graph again, from the same records in another order.
func (g *tangle) shuffle() {
	g.graph = must(authority.New(g.held[0]))
	for waiting := slices.Clone(g.held[1:]); len(waiting) > 0; {
		if i := g.IntN(len(waiting)); g.graph.Add(waiting[i]) == nil {
			waiting = slices.Delete(waiting, i, i+1)
		}
	}
}

func TestModelAgreesWithTheProductOnNewTermsInAnyOrder(t *testing.T) {
	devices := tangleDevices()
	genesis := must(authority.Genesis(devices[0], nil, [32]byte{1}))
	carried := 0
	for seed := range 3 * uint64(*tangles) {
		g := &tangle{rand.New(rand.NewPCG(seed, 2)), devices[:6], must(authority.New(genesis)), []*authority.Record{genesis}, seed%4 == 0}
		offered := g.grow(g.nextOfNewTerms)
		compareWithModel(t, seed, g, offered)
		g.shuffle()
		compareWithModel(t, seed, g, offered)
		for _, r := range g.held {
			if g.graph.Live(r.ID()) && slices.ContainsFunc(g.held, func(cut *authority.Record) bool {
				return cut.Successor() != authority.RecordID{} && cut.Target() == r.Via() && !g.graph.Live(r.Via()) && !slices.Contains(cut.Keep(), r.ID())
			}) {
				carried++
			}
		}
	}
	if carried == 0 {
		t.Error("no replacement spared a grant that it had not seen")
	}
}
