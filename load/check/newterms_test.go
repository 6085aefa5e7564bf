package check

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// nextOfNewTerms is next for a history in which many grants change others, many revokes are replacements, and most records cross some.
func (g *tangle) nextOfNewTerms() []byte {
	signer, other := pick(g.Rand, g.devices), pick(g.Rand, g.devices[1:])
	d := authority.Draft{Space: g.graph.Space(), Seen: g.graph.Heads()}
	if g.IntN(2) == 0 {
		d.Seen = []authority.RecordID{g.held[max(0, len(g.held)-1-g.IntN(20))].ID()}
	}
	roll := g.IntN(100)
	switch {
	case roll < 3 && len(g.held) > 50:
		return g.next()
	case roll < 10 || len(g.held) < 12 && roll < 50:
		d.Kind, d.Chain, d.Target = authority.KindDevice, other.Chain(), g.grantTo(other)
		return d.Encode(nil)
	}
	d.DeviceRecord = g.some(func(r *authority.Record) bool {
		return r.Kind() <= authority.KindDevice && r.Chain().Device() == signer.ID()
	})
	if signer != g.devices[0] {
		d.Via = g.grantTo(signer)
	}
	var keep []authority.RecordID
	for range g.IntN(3) {
		if id := g.grantTo(nil); id != (authority.RecordID{}) {
			keep = append(keep, id)
		}
	}
	switch {
	case roll < 60:
		d.Kind, d.Scope, d.Person, d.OverridesPast = authority.KindGrant, d.Space.Root(), other.Person(), true
		d.Level, d.CanShare = pick(g.Rand, []authority.Level{authority.Read, authority.Write, authority.Admin, authority.Admin}), g.IntN(4) > 0
		for range g.IntN(3) {
			if old := g.grantTo(other); old != (authority.RecordID{}) {
				d.Overrides, d.Heritable = append(d.Overrides, old), g.IntN(20) > 0
			}
		}
	case roll < 90:
		d.Kind, d.Target, d.Nonce, d.Keep = authority.KindRevoke, g.grantTo(other), g.grantTo(other), keep
		if d.Nonce != [32]byte{} {
			d.Seen = append(slices.Clone(d.Seen), d.Nonce)
		}
	case roll < 98:
		d.Kind, d.Target, d.Keep = authority.KindRevoke, g.grantTo(other), keep
	default:
		d.Kind, d.Scope, d.Person, d.Keep = authority.KindRemove, d.Space.Root(), other.Person(), keep
	}
	return d.Encode(signer)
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
	for seed := range uint64(*tangles) {
		g := &tangle{rand.New(rand.NewPCG(seed, 2)), []*identity.Device{devices[0], devices[2], devices[4], devices[6]}, must(authority.New(genesis)), []*authority.Record{genesis}, seed%4 == 0}
		compareWithModel(t, seed, g, g.grow(g.nextOfNewTerms))
		for ; len(g.held) > 10; g.held = g.held[:len(g.held)-5] { // In the end few grants are live.
			g.shuffle()
			compareWithModel(t, seed, g, g.held)
			for _, r := range g.held {
				if g.graph.Live(r.ID()) && slices.ContainsFunc(g.held, func(cut *authority.Record) bool {
					return cut.Successor() != authority.RecordID{} && cut.Target() == r.Via() && !g.graph.Live(r.Via()) && !slices.Contains(cut.Keep(), r.ID())
				}) {
					carried++
				}
			}
		}
	}
	if carried == 0 {
		t.Error("no replacement spared a grant that it had not seen")
	}
}
