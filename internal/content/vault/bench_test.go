package vault

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// alone returns an owner on a real disk, with no peer to share the processor with.
func alone(b *testing.B) *newsroom {
	r := newNewsroom(b, true)
	r.host.setOffline(true)
	r.owner.observe(func(Event) {})
	b.ReportAllocs()
	return r
}

func (m *member) observe(hook func(Event)) {
	m.room.mu.Lock()
	defer m.room.mu.Unlock()
	m.onEvent = hook
}

// tenChunks replaces four chunks of ten, or writes all ten if round is 0.
func tenChunks(round int, data []byte) []Chunk {
	chunks := make([]Chunk, 10)
	for i := range chunks {
		chunks[i] = Chunk{Data: data, Keep: round > 0 && (i+round)%10 >= 4, Index: i}
	}
	return chunks
}

// BenchmarkCommit is the usual live write: four new chunks of 1.5 KB in a document of ten.
func BenchmarkCommit(b *testing.B) {
	r, data := alone(b), noise(1, 1500)
	e := ok(r.owner.Commit(b.Context(), r.root, Write{Path: "notes/draft.md"}, tenChunks(0, data)))
	for round := 1; b.Loop(); round++ {
		e = ok(r.owner.Commit(b.Context(), r.root, Write{Resource: e.Resource}, tenChunks(round, data)))
	}
	it := ok(r.owner.node.Reader.Item(r.root.Space, e.Version))
	b.ReportMetric(float64(len(it.Raw)+it.PayloadSize()-4*len(data)), "overhead-bytes")
}

// BenchmarkDeliver is the vault's share of receiving that write.
func BenchmarkDeliver(b *testing.B) {
	r := alone(b)
	e := ok(r.owner.Commit(b.Context(), r.root, Write{Path: "a"}, tenChunks(0, noise(1, 1500))))
	var events []replicate.Event
	for round := range maxRecentBytes / 3000 {
		e = ok(r.owner.Commit(b.Context(), r.root, Write{Resource: e.Resource}, tenChunks(round+1, noise(1, 1500))))
		it, payload, err := r.owner.node.Reader.Load(r.root.Space, e.Version)
		r.check(err)
		events = append(events, replicate.Event{Kind: replicate.ItemAdded, Item: it, Blobs: payload})
	}
	for _, read := range []bool{false, true} {
		b.Run(fmt.Sprint("read=", read), func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				event := events[i%len(events)]
				if r.owner.Handle(event); read {
					r.check(r.owner.Chunks(r.root, e.Resource, event.Item.ID, true, func(int, []byte) error { return nil }))
				}
			}
		})
	}
}

func heapMB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// BenchmarkImport writes 20,000 files of 11 KB, and then lists them after a restart.
func BenchmarkImport(b *testing.B) {
	data := noise(1, 11<<10)
	for b.Loop() {
		r, start := alone(b), time.Now()
		r.check(r.owner.Import(b.Context(), r.root, func(yield func(File, error) bool) {
			open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
			for i := range 20_000 {
				if !yield(File{Path: fmt.Sprintf("archive/%d/story-%d.md", i%100, i), Open: open}, nil) {
					return
				}
			}
		}))
		r.check(r.owner.node.Sync(b.Context()))
		b.ReportMetric(20_000/time.Since(start).Seconds(), "files/s")
		r.owner.restart()
		before := heapMB()
		start = time.Now()
		ok(r.owner.Lookup(r.root, "archive/0/story-0.md"))
		b.ReportMetric(time.Since(start).Seconds()*1e3, "index-ms")
		start = time.Now()
		ok(r.owner.List(r.root))
		b.ReportMetric(time.Since(start).Seconds()*1e3, "list-ms")
		b.ReportMetric(heapMB()-before, "vault-MB")
		r.owner.stop()
	}
}

// BenchmarkHugeFile writes and reads 2 GiB.
func BenchmarkHugeFile(b *testing.B) {
	const size = 2 << 30
	for b.Loop() {
		r, start := alone(b), time.Now()
		e := ok(r.owner.Put(b.Context(), r.root, Write{Path: "video"}, io.LimitReader(rand.NewChaCha8([32]byte{}), size)))
		r.check(r.owner.node.Sync(b.Context()))
		b.ReportMetric(size/1e6/time.Since(start).Seconds(), "write-MB/s")
		start = time.Now()
		ok(ok(r.owner.Open(r.root, e.Resource, e.Version)).WriteTo(io.Discard))
		b.ReportMetric(size/1e6/time.Since(start).Seconds(), "read-MB/s")
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(stats.HeapSys)/1e6, "peak-heap-MB")
	}
}

// BenchmarkWriteAfterRevocation times a revocation among 30,000 readers until the
// next write is saved on a host, and until the host has every envelope.
func BenchmarkWriteAfterRevocation(b *testing.B) {
	const readers = 30_000
	r := newNewsroom(b, true)
	o := r.owner
	cards := make([]identity.Card, readers)
	inParallel(readers, 1, func(i int) { cards[i] = identity.NewDevice(identity.NewRecovery()).Card() })
	for _, card := range cards {
		o.grantCard(card, r.root, authority.Read)
	}
	save := func() {
		ok(o.node.Writes.Await(b.Context(), r.root.Space, o.put(r.root, "a", "text").Version, replicate.Saved))
	}
	envelopes := readers
	fanOut := func() {
		for r.host.count(r.root, item.Envelope) < envelopes {
			time.Sleep(50 * time.Millisecond)
		}
	}
	save()
	fanOut()
	var saved, sealed []float64
	for i := 0; b.Loop(); i++ {
		start := time.Now()
		o.cut(cards[i].Person, r.root)
		r.check(o.Rekey(r.root.Space))
		save()
		saved = append(saved, time.Since(start).Seconds()*1e3)
		envelopes += readers - i - 1
		fanOut()
		sealed = append(sealed, time.Since(start).Seconds()*1e3)
	}
	b.ReportMetric(slices.Max(saved), "worst-saved-ms")
	b.ReportMetric(slices.Max(sealed), "worst-all-keys-ms")
}

// BenchmarkHorizon lets someone into a scope whose documents have ten versions each, just after a deletion.
func BenchmarkHorizon(b *testing.B) {
	for _, documents := range []int{700, 20_000} {
		b.Run(fmt.Sprint(documents), func(b *testing.B) {
			r := newNewsroom(b, true)
			for i := range 10 * documents {
				r.owner.put(r.root, fmt.Sprint(i%documents), "text")
			}
			before := r.owner.count(r.root, item.Note)
			for b.Loop() {
				ok(r.owner.Remove(b.Context(), r.root, r.owner.put(r.root, "notes", "").Resource))
				newcomer := r.person()
				newcomer.setOffline(true)
				r.owner.letIn(newcomer, r.toWrite())
			}
			b.ReportMetric(float64(r.owner.count(r.root, item.Note)-before)/float64(b.N), "pages/op")
		})
	}
}

// BenchmarkRekey times a revocation in a small scope until the next write is saved, and sizes its keys.
func BenchmarkRekey(b *testing.B) {
	for _, readers := range []int{5, 30, 95} {
		b.Run(fmt.Sprint(readers), func(b *testing.B) {
			r := newNewsroom(b, true)
			o := r.owner
			admit := func() identity.PersonID {
				card := identity.NewDevice(identity.NewRecovery()).Card()
				o.grantCard(card, r.root, authority.Read)
				return card.Person
			}
			for range readers {
				admit()
			}
			for b.Loop() {
				o.cut(admit(), r.root)
				ok(o.node.Writes.Await(b.Context(), r.root.Space, o.put(r.root, "a", "text").Version, replicate.Saved))
			}
			for kind, unit := range map[item.Kind]string{item.Epoch: "epoch-B/op", item.Envelope: "envelope-B/op"} {
				size := 0
				for _, id := range o.node.Reader.Items(r.root.Space, r.root.ID, kind) {
					size += len(ok(o.node.Reader.Item(r.root.Space, id)).Raw)
				}
				b.ReportMetric(float64(size)/float64(b.N), unit)
			}
		})
	}
}
