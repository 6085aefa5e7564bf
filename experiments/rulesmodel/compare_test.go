package rulesmodel

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline/internal/authority"
)

var (
	histories = flag.Uint64("histories", 1500, "how many histories to generate")
	first     = flag.Uint64("first", 1, "the seed of the first")
)

func TestTheProductFollowsTheWrittenRules(t *testing.T) {
	failures := 0
	for seed := *first; seed < *first+*histories && failures < 3; seed++ {
		a := author{newModel(nil, 0), rand.New(rand.NewPCG(seed, 0))}
		if err := a.play(); err != nil {
			t.Errorf("seed %d, %d records: %v\n%s", seed, len(a.records), err, a.model)
			failures++
		}
	}
}

// play grows a history, and compares the answers in the order of writing and in others, with and without void records.
func (a *author) play() error {
	g := a.start()
	for range 10 + a.rand.IntN(36) {
		r := a.next()
		var err error
		if r.encoded, err = a.encode(r); err == nil {
			err = g.Add(r.encoded)
		}
		switch {
		case errors.Is(err, authority.ErrDuplicate):
		case a.wellFormed(r) != (err == nil):
			return fmt.Errorf("the model and the product (%s) differ on whether this is well formed: %s", fmt.Sprint(err), a.describe(r))
		case err == nil:
			for t := range a.terms(a.everything()).all() {
				if r.kind == authority.KindSuccession && t != root && a.records[t].encoded.Term() == r.encoded.Term() {
					r.term = a.records[t].term
				}
			}
			a.add(r)
		}
	}
	if err := errors.Join(a.compare(g, a.everything()), a.replay()); err != nil {
		return err
	}
	a.model = newModel(a.records, a.chooseVoid())
	revised, err := g.Revised(func(id authority.RecordID) bool { return a.void.any(func(i int) bool { return a.id(i) == id }) }, nil)
	if err != nil {
		return fmt.Errorf("revising: %w", err)
	}
	return errors.Join(a.compare(revised, a.everything()), a.replay())
}

// chooseVoid takes any records of the kinds that can be late. A succession is void with all its term, and only beside a rival that is not.
func (a author) chooseVoid() (void set) {
	for i, r := range a.records {
		if r.encoded.Voidable() && r.kind != authority.KindSuccession && a.chance(25) {
			void |= one(i)
		}
	}
	terms := a.terms(a.everything())
	if t := a.pick(terms.where(func(t int) bool { return terms.any(func(u int) bool { return a.rivals(t, u) }) })); t != none {
		void |= terms.where(func(u int) bool { return a.records[u].term == a.records[t].term })
	}
	return void
}

// replay adds the records in a random order, and compares at some point on the way and at the end.
func (a author) replay() error {
	g, held, stop := must(authority.New(a.records[root].encoded)), one(root), a.rand.IntN(len(a.records))
	for held != a.everything() {
		i := a.pick((a.everything() &^ held).where(func(i int) bool { return a.records[i].past&^held == 0 }))
		add := g.Add
		if a.void.has(i) {
			add = g.AddVoid
		}
		if err := add(a.records[i].encoded); err != nil {
			return fmt.Errorf("adding in another order: %d: %w", i, err)
		}
		if held |= one(i); held.len() == stop {
			if err := a.compare(g, held); err != nil {
				return fmt.Errorf("%w, with only %v", err, slices.Collect(held.all()))
			}
		}
	}
	return a.compare(g, held)
}

func (m *model) compare(g *authority.Graph, in set) error {
	live, devices, members, hosts := m.live(in), m.devices(in), m.members(in), m.holders(in, isHosts)
	if want := m.owners(in); !slices.Equal(g.Owners(), sorted(want, personID)) {
		return fmt.Errorf("owners: the model has %v, the product %v", slices.Collect(want.all()), slices.Collect(everyone.where(func(p int) bool { return slices.Contains(g.Owners(), personID(p)) }).all()))
	}
	for i := range m.grants(in).all() {
		if g.Live(m.id(i)) != live.has(i) {
			return fmt.Errorf("live: the model says %t of %d", live.has(i), i)
		}
	}
	var policy authority.Policy
	if p := m.policy(in); p != nil {
		policy = p.encoded.Policy()
	}
	if got := g.Policy(); got.Hosts != policy.Hosts || !slices.Equal(got.Replaceable, policy.Replaceable) {
		return fmt.Errorf("policy: the model needs %d hosts, the product %d", policy.Hosts, got.Hosts)
	}
	learners := m.holders(in, func(r *record) bool { return r.learner }) &^ hosts
	relays := m.holders(in, func(r *record) bool { return r.relay }) &^ m.holders(in, func(r *record) bool { return !r.relay })
	relays = relays.where(func(d int) bool { return m.seats(in, personOf(d)) == 0 })
	if !slices.Equal(g.Hosts(), sorted(hosts, deviceID)) || !slices.Equal(g.Learners(), sorted(learners, deviceID)) || !slices.Equal(g.Relays(), sorted(relays, deviceID)) {
		return fmt.Errorf("hosts: the model has %d hosts, %d learners and %d relays, the product %d, %d and %d", hosts.len(), learners.len(), relays.len(), len(g.Hosts()), len(g.Learners()), len(g.Relays()))
	}
	for p := range everyone.all() {
		levels := m.levels(in, live, p)
		for s := range m.of(in, authority.KindGenesis, authority.KindGroup).all() {
			scope := authority.ScopeID(m.id(s))
			if got := g.Level(personID(p), scope); got != levels[s] {
				return fmt.Errorf("level: p%d has %v on %d in the model, %v in the product", p, levels[s], s, got)
			}
			for d := p * devicesOf; d < (p+1)*devicesOf; d++ {
				if got := g.DeviceLevel(deviceID(d), scope); devices.has(d) && got != levels[s] || !devices.has(d) && got != authority.None {
					return fmt.Errorf("device: %d has %v on %d in the product", d, got, s)
				}
			}
		}
	}
	for d := range allDevices.all() {
		if want, got := m.membership(in, members, d), g.Membership(deviceID(d)); want != got {
			return fmt.Errorf("membership: p%d.%d is a %v in the model, a %v in the product", personOf(d), d%devicesOf, want, got)
		}
	}
	return nil
}
