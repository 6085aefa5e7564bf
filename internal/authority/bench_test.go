package authority

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"harborline/internal/identity"
)

// crowd is a space in which an editor's grant has many others below it.
type crowd struct {
	g       *Graph
	editor  RecordID
	devices []identity.DeviceID
	groups  []ScopeID
}

// newCrowd issues grants in chains up to 8 deep, among so many people. Beside the
// editor's tree, each person is in one of 8 nested groups, and the deepest group
// is open to all the others.
func newCrowd(grants, people int) *crowd {
	s := &story{ids: map[string]RecordID{}, people: map[string]bool{}, devices: map[string]bool{}}
	s.start([]string{"olga"})
	c := &crowd{g: s.g, groups: []ScopeID{s.g.Space().Root()}}
	add := func(d Draft, signer Signer) RecordID {
		d.Space, d.Seen = c.g.Space(), c.g.Heads()
		r := must(d.Sign(signer))
		return must(r.ID(), c.g.Add(r))
	}
	type holder struct {
		grant, record RecordID
		key           unsigned
		depth         int
	}
	owner := holder{record: c.g.At(0).ID(), key: unsigned(dev("olga").ID())}
	for i := range 8 {
		c.groups = append(c.groups, ScopeID(add(Draft{Kind: KindGroup, DeviceRecord: owner.record, Scope: c.groups[i]}, owner.key)))
	}
	for _, group := range c.groups[1:8] {
		add(Draft{Kind: KindGrant, DeviceRecord: owner.record, Scope: c.groups[8], Target: RecordID(group), Level: Read}, owner.key)
	}
	random, holders, enrolled := rand.New(rand.NewPCG(1, 2)), []holder{owner}, map[int]RecordID{}
	for i := range grants + 1 {
		from := holders[min(i, 1)+random.IntN(max(1, len(holders)-1))]
		chain := madeUpChain(i % people)
		id := add(Draft{
			Kind: KindGrant, DeviceRecord: from.record, Via: from.grant,
			Scope: c.groups[0], Person: chain.Person(), Level: Write, CanShare: true,
		}, from.key)
		if i < people {
			enrolled[i], c.devices = add(Draft{Kind: KindDevice, Chain: chain, Target: id}, nil), append(c.devices, chain.Device())
			add(Draft{Kind: KindGrant, DeviceRecord: owner.record, Scope: c.groups[1+i%8], Person: chain.Person(), Level: Write}, owner.key)
		}
		if from.depth < 8 {
			holders = append(holders, holder{id, enrolled[i%people], unsigned(chain.Device()), from.depth + 1})
		}
	}
	c.editor = holders[1].grant
	return c
}

// madeUpChain has no valid signature, which a graph does not check.
func madeUpChain(i int) identity.Chain {
	raw := make([]byte, 256)
	person, device := seed(fmt.Sprint("person", i)), seed(fmt.Sprint("device", i))
	copy(raw, person[:])
	copy(raw[64:], device[:])
	return must(identity.ParseTrustedChain(raw))
}

func rebuild(records []*Record) *Graph {
	g := must(New(records[0]))
	for _, r := range records[1:] {
		must(0, g.Add(r))
	}
	return g
}

func TestChecksDoNotAllocate(t *testing.T) {
	c := newCrowd(500, 20)
	proof, _ := c.g.Proof(c.devices[1], c.groups[8], Read)
	equal(t, "allocations", testing.AllocsPerRun(10, func() {
		for _, id := range c.devices {
			if c.g.DeviceLevel(id, c.groups[8]) < Read || c.g.Membership(id) != Member || len(c.g.Hosts()) > 0 {
				t.Fatal("wrong answer")
			}
		}
		if !c.g.Entitled(c.devices[1], c.groups[8], Read, proof, c.g.Heads()) || !c.g.Covers(c.g.Heads(), c.editor) {
			t.Fatal("wrong answer")
		}
	}), 0)
}

// BenchmarkCheck asks about a different random device each time. How many of them
// stay in the processor's caches depends on the machine's other work.
func BenchmarkCheck(b *testing.B) {
	for _, people := range []int{200, 3000, 30_000} {
		c := newCrowd(100_000-people, people)
		devices := shuffled(c.devices, 1)
		for _, q := range []struct {
			name  string
			scope ScopeID
		}{{"root", c.groups[0]}, {"group", c.groups[7]}, {"group-open-to-7-groups", c.groups[8]}} {
			b.Run(fmt.Sprintf("people=%d/%s", people, q.name), func(b *testing.B) {
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					c.g.DeviceLevel(devices[i%people], q.scope)
				}
			})
		}
	}
}

func BenchmarkWritePath(b *testing.B) {
	c := newCrowd(100_000, 200)
	g, id, root := c.g, c.devices[100], c.groups[0]
	proof, _ := g.Proof(id, root, Write)
	heads, fork := g.Heads(), []RecordID{g.At(500).ID(), g.At(600).ID()}
	for _, q := range []struct {
		name string
		ask  func()
	}{
		{"Membership", func() { g.Membership(id) }},
		{"Proof", func() { g.Proof(id, root, Write) }},
		{"Entitled", func() { g.Entitled(id, root, Write, proof, heads) }},
		{"Covers", func() { g.Covers(heads, c.editor) }},
		{"Covers-in-turn-with-two-heads", func() { g.Covers(heads, c.editor); g.Covers(fork, c.editor) }},
		{"Clean", func() { g.Clean(root, heads) }},
		{"Missing", func() { g.Missing(heads) }},
	} {
		b.Run(q.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				q.ask()
			}
		})
	}
}

func BenchmarkCascade(b *testing.B) {
	for _, people := range []int{90, 30_000} {
		c := newCrowd(30_000, people)
		records, cut := recordsOf(c.g), must(c.g.Revoke(dev("olga"), c.editor, false))
		b.Run(fmt.Sprintf("people=%d/apply", people), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				g := rebuild(records)
				b.StartTimer()
				if g.Add(cut) != nil || g.DeviceLevel(c.devices[people-1], c.groups[0]) != None {
					b.Fatal("the cascade fell short")
				}
			}
		})
		b.Run(fmt.Sprintf("people=%d/preview", people), func(b *testing.B) {
			for b.Loop() {
				equal(b, "grants cut", must(c.g.Preview([]*Record{cut})).Grants, 30_001)
			}
		})
	}
}

func BenchmarkRemovalAfterCascade(b *testing.B) {
	c := newCrowd(30_000, 90)
	must(0, c.g.Add(must(c.g.Revoke(dev("olga"), c.editor, false))))
	must(0, c.g.Add(must(c.g.Remove(dev("olga"), Audience{Person: madeUpChain(5).Person()}, c.groups[0], true))[0]))
	for b.Loop() {
		equal(b, "cuts", len(c.g.Removal(c.devices[5])), 1)
	}
}

// BenchmarkLoad reads a graph as from disk, and reports the memory that it keeps.
func BenchmarkLoad(b *testing.B) {
	for name, records := range map[string][]*Record{
		"30000-grants": recordsOf(newCrowd(30_000, 90).g),
		"10000-people": recordsOf(newCrowd(10_000, 10_000).g),
		"3-hosts-3-people": recordsOf(tell(b, `owners olga
			1: olga grant h1 hold /
			2: olga grant h2 hold /
			3: olga grant h3 hold /
			4: olga grant ann write /
			5: olga grant bob read /`).g),
	} {
		load := func() *Graph {
			parsed := make([]*Record, len(records))
			for i, r := range records {
				parsed[i] = must(ParseTrusted(r.Bytes()))
			}
			return rebuild(parsed)
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				load()
			}
			graphs := make([]*Graph, 1+20_000/len(records))
			before := heapInUse()
			for i := range graphs {
				graphs[i] = load()
			}
			kept := (heapInUse() - before) / float64(len(graphs))
			runtime.KeepAlive(graphs)
			b.ReportMetric(kept, "B/graph")
			b.ReportMetric(kept/float64(len(records)), "B/record")
		})
	}
}

// BenchmarkJoin verifies and adds about 30,000 records on one core, as a new member
// does. Half of them are device records.
func BenchmarkJoin(b *testing.B) {
	g := tell(b, "owners olga").g
	for i := range 15_000 {
		card := identity.DeviceFromSeed(identity.RecoveryFromSeed(seed(fmt.Sprint(i))), seed(fmt.Sprint(i))).Card()
		_, records, err := g.GrantCard(dev("olga"), card, Terms{Scope: g.Space().Root(), Level: Read})
		equal(b, "Add", deliver(g, must(records, err), nil), nil)
	}
	for b.Loop() {
		parsed := make([]*Record, g.Len())
		for i := range parsed {
			parsed[i] = must(Parse(g.At(i).Bytes()))
		}
		rebuild(parsed)
	}
}

func heapInUse() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkHostile adds 10,000 records in the costliest shapes that are known.
func BenchmarkHostile(b *testing.B) {
	const n = 10_000
	s := tell(b, "owners olga\n m: olga grant mal write+ /\n r: olga revoke m")
	base := Draft{Space: s.g.Space(), DeviceRecord: s.enrol("mal"), Via: s.id("m"), Scope: s.scope("/")}
	asGrant := func(d *Draft, to identity.PersonID) { d.Kind, d.Person, d.Level = KindGrant, to, Read }
	for name, shape := range map[string]func(d *Draft, i int, last []*Record){
		"heads": func(d *Draft, i int, _ []*Record) { asGrant(d, seed(fmt.Sprint(i))) },
		"interleaved-branches": func(d *Draft, i int, last []*Record) {
			asGrant(d, seed(fmt.Sprint(i)))
			d.Seen = []RecordID{last[len(last)-2].ID()}
		},
		"grants-and-removes-of-one-person": func(d *Draft, i int, last []*Record) {
			if asGrant(d, who("bob")); i%2 == 0 {
				d.Kind, d.Level = KindRemove, None
			}
			d.Seen = []RecordID{last[len(last)-1].ID()}
		},
		"grants-and-removes-in-interleaved-branches": func(d *Draft, i int, last []*Record) {
			if asGrant(d, who("bob")); i%4 < 2 {
				d.Kind, d.Level = KindRemove, None
			}
			d.Seen = []RecordID{last[len(last)-2].ID()}
		},
	} {
		records := recordsOf(s.g)
		for i := range n {
			d := base
			shape(&d, i, records)
			records = append(records, must(d.Sign(unsigned(dev("mal").ID()))))
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				rebuild(records)
			}
		})
	}
}
