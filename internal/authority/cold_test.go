package authority

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"harborline/internal/identity"
)

type asker struct {
	id    identity.DeviceID
	proof [1]RecordID
}

// BenchmarkCold is the worst case among 30,000 people and 100,000 grants. No asker
// is in any of the processor's caches, and the clock is read after each question,
// so that their misses cannot overlap. The first two cases are for comparison:
// the clock alone, which every figure includes, and one read of cold memory.
// Give it a count, such as -benchtime 30x.
func BenchmarkCold(b *testing.B) {
	const people = 30_000
	c := newCrowd(100_000-people, people)
	g, root, heads := c.g, c.groups[0], c.g.Heads()
	var all []asker
	for _, id := range shuffled(c.devices, 1) {
		proof, _ := g.Proof(id, root, Write)
		all = append(all, asker{id, [1]RecordID(proof)})
	}
	lines := new([1 << 16][64]byte)
	for i := range lines {
		lines[i][0] = 1
	}
	level := func(a *asker) bool { return g.DeviceLevel(a.id, root) == Write }
	for _, q := range []struct {
		name string
		ask  func(*asker) bool
	}{
		{"clock", func(*asker) bool { return true }},
		{"one-read", func(a *asker) bool { return lines[binary.BigEndian.Uint16(a.id[:])][0] == 1 }},
		{"DeviceLevel", level},
		{"DeviceLevel-open-to-7-groups", func(a *asker) bool { return g.DeviceLevel(a.id, c.groups[8]) >= Read }},
		{"Membership", func(a *asker) bool { return g.Membership(a.id) == Member }},
		{"IsHost", func(a *asker) bool { return !g.IsHost(a.id) }},
		{"all-that-the-gate-asks", func(a *asker) bool {
			return g.Has(heads[0]) && !g.IsHost(a.id) && g.Membership(a.id) == Member && level(a)
		}},
		{"Entitled", func(a *asker) bool { return g.Entitled(a.id, root, Write, a.proof[:], heads) }},
	} {
		for i := range all {
			q.ask(&all[i])
		}
		b.Run(q.name, func(b *testing.B) { timeCold(b, all, func() {}, q.ask) })
	}
	records := recordsOf(g)
	b.Run("DeviceLevel-first-time", func(b *testing.B) { timeCold(b, all, func() { g = rebuild(records) }, level) })
}

// BenchmarkColdCascade revokes 30,000 grants that are in none of the processor's
// caches, with every device's badge to spoil.
func BenchmarkColdCascade(b *testing.B) {
	for _, people := range []int{90, 30_000} {
		c := newCrowd(30_000, people)
		records, cut := recordsOf(c.g), must(c.g.Revoke(dev("olga"), c.editor, false))
		b.Run(fmt.Sprint("people=", people), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				g := rebuild(records)
				for _, id := range c.devices {
					g.Membership(id)
				}
				emptyCaches()
				b.StartTimer()
				if g.Add(cut) != nil || g.DeviceLevel(c.devices[people-1], c.groups[0]) != None {
					b.Fatal("the cascade fell short")
				}
			}
		})
	}
}

var ballast = sync.OnceValue(func() []byte { return make([]byte, 256<<20) })

func emptyCaches() {
	bytes := ballast()
	runtime.GC() // so that no collection runs alongside
	for i := 0; i < len(bytes); i += 64 {
		bytes[i]++
	}
}

func timeCold(b *testing.B, all []asker, prepare func(), ask func(*asker) bool) {
	batch := make([]asker, 1000)
	var spent time.Duration
	for round := 0; b.Loop(); round++ {
		prepare()
		emptyCaches()
		copy(batch, all[round*len(batch)%len(all):])
		var took time.Duration
		for i, start := 0, time.Now(); i < len(batch); i++ {
			if !ask(&batch[i]) {
				b.Fatal("wrong answer")
			}
			took = time.Since(start)
		}
		spent += took
	}
	b.ReportMetric(float64(spent)/float64(b.N*len(batch)), "ns/op")
}
