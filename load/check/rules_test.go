package check

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/load/check/model"
)

// tangle makes records at random, most of them plausible, many backdated and
// some beyond their signer's rights.
type tangle struct {
	*rand.Rand
	devices     []*identity.Device
	graph       *authority.Graph
	held        []*authority.Record
	successions bool
}

func pick[T any](r *rand.Rand, from []T) (choice T) {
	if len(from) > 0 {
		choice = from[r.IntN(len(from))]
	}
	return choice
}

func (g *tangle) some(matches func(*authority.Record) bool) authority.RecordID {
	var ids []authority.RecordID
	for _, r := range g.held {
		if matches(r) {
			ids = append(ids, r.ID())
		}
	}
	return pick(g.Rand, ids)
}

func (g *tangle) grantTo(d *identity.Device) authority.RecordID {
	return g.some(func(r *authority.Record) bool {
		return r.Kind() == authority.KindGrant && (d == nil || r.Person() == d.Person())
	})
}

func (g *tangle) next() []byte {
	signer, other := pick(g.Rand, g.devices), pick(g.Rand, g.devices)
	if g.IntN(4) == 0 {
		signer = g.devices[0]
	}
	d := authority.Draft{Space: g.graph.Space(), Seen: g.graph.Heads()}
	if g.IntN(3) == 0 {
		d.Seen = []authority.RecordID{pick(g.Rand, g.held).ID()}
	}
	var keep []authority.RecordID
	if id := g.grantTo(nil); id != (authority.RecordID{}) && g.IntN(2) == 0 {
		keep = append(keep, id)
	}
	roll := g.IntN(100)
	switch {
	case g.successions && g.IntN(12) == 0:
		return g.succeed(d)
	case roll < 20:
		d.Kind, d.Chain, d.Target = authority.KindDevice, other.Chain(), g.grantTo(other)
		return d.Encode(nil)
	case roll < 22:
		notice, _ := other.Retire(other.Chain())
		d.Kind, d.Notice = authority.KindRetire, &notice
		return d.Encode(nil)
	case roll < 24:
		d.Kind, d.Chain, d.Keep = authority.KindRetire, other.Chain(), keep
		return d.Encode(other)
	}
	d.DeviceRecord = g.some(func(r *authority.Record) bool {
		return r.Kind() <= authority.KindDevice && r.Chain().Device() == signer.ID()
	})
	if g.IntN(6) > 0 && (!g.graph.EverOwned(signer.Person()) || g.IntN(3) == 0) {
		d.Via = g.grantTo(signer)
	}
	scopes := slices.Delete(slices.Clone(g.graph.Scopes()), 1, 2)
	scope := pick(g.Rand, append(scopes, scopes[0], scopes[0]))
	level := authority.Hold + authority.Level(g.IntN(int(authority.Admin)))
	switch {
	case roll < 25:
		d.Kind, d.Scope = authority.KindHorizon, scope
	case roll < 27:
		d.Kind, d.Lease = authority.KindSetting, pick(g.Rand, []authority.LeaseSeconds{15, 600, authority.NoLease})
	case roll < 31:
		d.Kind, d.Scope = authority.KindGroup, scope
	case roll < 39:
		d.Kind, d.Scope, d.Level, d.Target = authority.KindGrant, scope, level, authority.RecordID(pick(g.Rand, scopes))
	case roll < 82:
		d.Kind, d.Scope, d.Level, d.Person, d.CanShare = authority.KindGrant, scope, level, other.Person(), g.IntN(3) > 0
		if id := g.some(func(r *authority.Record) bool { return r.Kind() == authority.KindRemove && r.Person() == d.Person }); id != (authority.RecordID{}) {
			d.Overrides = append(d.Overrides, id)
		}
	case roll < 92:
		d.Kind, d.Target, d.Keep = authority.KindRevoke, g.grantTo(nil), keep
	default:
		d.Kind, d.Scope, d.Person, d.Keep = authority.KindRemove, scope, other.Person(), keep
	}
	return d.Encode(signer)
}

// nextOfHosts is next for a history that is mostly about hosts.
func (g *tangle) nextOfHosts() []byte {
	signer, other := pick(g.Rand, g.devices), pick(g.Rand, g.devices[2:])
	d := authority.Draft{Space: g.graph.Space(), Seen: g.graph.Heads()}
	if g.IntN(4) == 0 {
		d.Seen = []authority.RecordID{pick(g.Rand, g.held).ID()}
	}
	hold := func(r *authority.Record) bool { return r.Level() == authority.Hold }
	roll := g.IntN(100)
	switch hosts := g.graph.Hosts(); {
	case roll < 10:
		return g.next()
	case roll < 35:
		d.Kind, d.Chain, d.Target = authority.KindDevice, other.Chain(), g.grantTo(other)
		return d.Encode(nil)
	case roll < 55:
		signer = pick(g.Rand, g.devices[:2])
	case roll < 58: // A resignation, if the grant is the signer's.
	default:
		for _, device := range g.devices {
			if device == signer || g.IntN(5) > 0 && slices.Contains(hosts, device.ID()) || g.IntN(5) == 0 {
				d.HostApprovals = append(d.HostApprovals, authority.HostApproval{By: device.ID()})
			}
		}
	}
	d.DeviceRecord = g.some(func(r *authority.Record) bool {
		return r.Kind() <= authority.KindDevice && r.Chain().Device() == signer.ID()
	})
	switch {
	case roll < 42:
		d.Kind, d.Policy.Hosts = authority.KindPolicy, pick(g.Rand, []int{0, 3, 3, 3, 5})
		if id := g.some(hold); id != (authority.RecordID{}) {
			d.Policy.Replaceable = append(d.Policy.Replaceable, id)
		}
	case g.IntN(3) == 0:
		d.Kind, d.Target = authority.KindRevoke, g.some(hold)
	default:
		d.Kind, d.Scope, d.Level, d.Person, d.Learner = authority.KindGrant, d.Space.Root(), authority.Hold, other.Person(), g.IntN(5) == 0
	}
	return d.Encode(signer)
}

// nextOfMembers is next for a history with suspensions and teams. Each proof is for one of the lists, and one of the people.
func (g *tangle) nextOfMembers(lists []memberlist.ID, proofs [][]byte) []byte {
	r, err := authority.ParseTrusted(g.next())
	if err != nil {
		return nil
	}
	signer := slices.IndexFunc(g.devices, func(d *identity.Device) bool { return d.ID() == r.Signer() })
	d := authority.Draft{
		Kind: r.Kind(), Space: r.Space(), Seen: r.Seen(), DeviceRecord: r.DeviceRecord(), Via: r.Via(), Scope: r.Scope(),
		Person: r.Person(), Level: r.Level(), CanShare: r.CanShare(), Overrides: r.Overrides(), Keep: r.Keep(),
	}
	switch {
	case r.Kind() == authority.KindSetting || r.Kind() == authority.KindGroup && len(g.held) < 20:
		d.Kind, d.Via, d.Scope, d.Basis = authority.KindFollow, authority.RecordID{}, authority.ScopeID{}, new(pick(g.Rand, lists))[:]
	case r.Kind() == authority.KindRemove:
		d.Basis, d.Scope = pick(g.Rand, proofs), d.Space.Root()
		d.Person = must(memberlist.ParseTrustedProof(d.Basis)).Person
	case r.Kind() != authority.KindGrant || r.Person() == identity.PersonID{}:
		return r.Bytes()
	case r.Level() == authority.Hold:
		d.CanShare = false
	default:
		d.Lifts, d.OverridesPast = uint64(g.IntN(3)), g.IntN(4) == 0
		d.Basis = pick(g.Rand, [][]byte{nil, lists[0][:], lists[0][:], lists[1][:]})
	}
	return d.Encode(g.devices[signer])
}

func TestModelAgreesWithTheProductOnSuspensionsAndTeams(t *testing.T) {
	devices := tangleDevices()
	var lists []memberlist.ID
	var proofs [][]byte
	for i := range byte(2) {
		first := memberlist.Statement{Kind: memberlist.Charter, Under: memberlist.ID{1, i}, Keepers: []identity.PersonID{devices[0].Person()}}
		list := must(memberlist.New(must(memberlist.Sign(first, devices[0]))))
		for _, d := range devices {
			must(list.Add(must(list.Suspend(d.Person(), devices[0]))))
			proofs = append(proofs, list.Prove(d.Person()))
		}
		lists = append(lists, list.ID())
	}
	genesis := must(authority.Genesis(devices[0], nil, [32]byte{1}))
	var byHosts, byLeads int
	for seed := range 3 * uint64(*tangles) {
		g := &tangle{rand.New(rand.NewPCG(seed, 1)), devices, must(authority.New(genesis)), []*authority.Record{genesis}, seed%4 == 0}
		compareWithModel(t, seed, g, g.grow(func() []byte { return g.nextOfMembers(lists, proofs) }))
		for _, x := range g.graph.Grants() {
			if x.EndedBy == nil || g.graph.Record(x.EndedBy.ID).Via() == (authority.RecordID{}) {
				continue
			}
			if via := g.graph.Record(g.graph.Record(x.EndedBy.ID).Via()); x.EndedBy.Suspended == x.To.Person && via.Level() == authority.Hold {
				byHosts++
			} else if via.Team() == x.Team && x.Team != (authority.TeamID{}) && via.Level() < authority.Admin && x.Via == (authority.RecordID{}) && x.EndedBy.By != x.To.Person {
				byLeads++
			}
		}
	}
	if byHosts == 0 || byLeads == 0 {
		t.Errorf("hosts suspended %d grants, and leads cut %d that did not come through them", byHosts, byLeads)
	}
}

// succeed follows any term, or repeats one with other approvals.
func (g *tangle) succeed(d authority.Draft) []byte {
	term := g.graph.Record(g.some(func(r *authority.Record) bool { return len(r.Owners()) > 0 }))
	d.Kind, d.Follows = authority.KindSuccession, []authority.RecordID{term.ID()}
	for _, device := range g.devices {
		if g.IntN(3) == 0 {
			d.Owners = append(d.Owners, device.Person())
		}
		if g.IntN(2) == 0 {
			d.Approvals = append(d.Approvals, authority.Approval{By: device.Person()})
		}
	}
	if g.IntN(3) == 0 {
		d.Trustees = authority.Quorum{People: []identity.PersonID{g.devices[2].Person(), g.devices[4].Person()}, Need: 1 + g.IntN(2)}
	}
	if term.Kind() == authority.KindSuccession && g.IntN(4) == 0 {
		d.Seen, d.Follows, d.Owners, d.Trustees = term.Seen(), term.Follows(), term.Owners(), term.Charter().Trustees
	}
	return d.Encode(g.devices[0])
}

func tangleDevices() (devices []*identity.Device) {
	for person := range byte(5) {
		recovery := identity.RecoveryFromSeed([32]byte{1, person})
		devices = append(devices, identity.DeviceFromSeed(recovery, [32]byte{2, person}), identity.DeviceFromSeed(recovery, [32]byte{3, person}))
	}
	return devices
}

// grow adds what it can of some new records, and returns all that were offered.
func (g *tangle) grow(next func() []byte) []*authority.Record {
	offered := slices.Clone(g.held)
	for range 150 {
		if r, err := authority.ParseTrusted(next()); err == nil && !g.graph.Has(r.ID()) {
			if offered = append(offered, r); g.graph.Add(r) == nil {
				g.held = append(g.held, r)
			}
		}
	}
	return offered
}

// The model and the product were written apart, from the same text.
func TestModelAgreesWithTheProduct(t *testing.T) {
	devices := tangleDevices()
	genesis := must(authority.Genesis(devices[0], nil, [32]byte{1}))
	appointed := 0
	for seed := range 2 * uint64(*tangles) {
		g := &tangle{rand.New(rand.NewPCG(seed, 0)), devices, must(authority.New(genesis)), []*authority.Record{genesis}, seed%2 == 0}
		next := g.next
		if seed >= uint64(*tangles) {
			next = g.nextOfHosts
		}
		compareWithModel(t, seed, g, g.grow(next))
		for _, r := range g.held {
			if grant, ok := g.graph.Describe(r.ID()); ok && r.ByHosts() && grant.EndedBy == nil {
				appointed++
			}
		}
	}
	if appointed == 0 {
		t.Error("no history had a live grant by the hosts")
	}
}

func compareWithModel(t *testing.T, seed uint64, g *tangle, offered []*authority.Record) {
	var records []*model.Record
	for _, r := range offered {
		m, _, err := decodeRecord(r.Bytes())
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, m)
	}
	rules := model.NewSpace(g.graph.Space(), g.graph.Space().Public(), records)
	view := rules.NewView()
	for _, r := range offered {
		n := rules.Node(r.ID())
		if (n.Flaw == "") != g.graph.Has(r.ID()) {
			t.Fatalf("seed %d: the product holds a %v: %t; the model's flaw: %q", seed, r.Kind(), g.graph.Has(r.ID()), n.Flaw)
		} else if n.Flaw == "" {
			view.Add(n)
			view.Level(pick(g.Rand, g.devices).Person(), g.graph.Space()) // fills a cache that must not go stale
		}
	}
	for _, r := range g.held {
		if r.Kind() == authority.KindGrant && view.Live(rules.Node(r.ID())) != g.graph.Live(r.ID()) {
			t.Fatalf("seed %d: the product says live=%t of a grant", seed, g.graph.Live(r.ID()))
		}
	}
	if got, want := time.Duration(g.graph.Lease())*time.Second, view.Lease(); got != want {
		t.Fatalf("seed %d: the product's lease is %v, and the model's %v", seed, got, want)
	}
	for _, d := range g.devices {
		if member := g.graph.Membership(d.ID()) == authority.Member; member != view.Member(d.ID()) {
			t.Fatalf("seed %d: the product says member=%t", seed, member)
		}
		if host := g.graph.IsHost(d.ID()); host != view.Host(d.ID()) {
			t.Fatalf("seed %d: the product says host=%t", seed, host)
		}
		if stranger := g.graph.Membership(d.ID()) == authority.Stranger; stranger == view.Admitted(d.ID()) {
			t.Fatalf("seed %d: the product says stranger=%t", seed, stranger)
		}
		for _, scope := range g.graph.Scopes() {
			if got, want := g.graph.DeviceLevel(d.ID(), scope), view.DeviceLevel(d.ID(), scope); got.String() != want.String() {
				t.Fatalf("seed %d: the product gives %v, and the model %v", seed, got, want)
			}
		}
	}
}

func TestTheModelKnowsEveryKindOfRecord(t *testing.T) {
	for kind := authority.KindGenesis; !strings.HasPrefix(kind.String(), "unknown"); kind++ {
		if kinds[kind] == 0 {
			t.Fatalf("add the kind %v to the model, and to decode.go", kind)
		}
	}
}

var tangles = flag.Int("tangles", 100, "random record sets on which to compare the model with the product")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
