package store_test

import (
	"testing"

	"harborline/internal/sync/store"
)

func benchRig(b *testing.B) *rig {
	b.ReportAllocs()
	return &rig{t: b, Store: openReal(b, b.TempDir())}
}

func (r *rig) put(e entry) store.Ref {
	ref, err := r.Append(e.meta, e.body)
	if err != nil {
		r.t.Fatal(err)
	}
	return ref
}

func BenchmarkAppendFlush(b *testing.B) {
	r, e := benchRig(b), newEntry(0, 6000)
	for b.Loop() {
		r.put(e)
		r.must(r.Flush())
	}
}

func BenchmarkAppendSync(b *testing.B) {
	r, e := benchRig(b), newEntry(0, 6000)
	for b.Loop() {
		r.put(e)
		r.sync()
	}
}

// BenchmarkBulk makes 220 MB durable.
func BenchmarkBulk(b *testing.B) {
	r, e := benchRig(b), newEntry(0, 256<<10)
	const entries = 840
	b.SetBytes(entries * int64(len(e.body)))
	for b.Loop() {
		for range entries {
			r.put(e)
			r.must(r.Flush())
		}
		r.sync()
	}
}

func filledRig(b *testing.B, entries int) *rig {
	r, e := benchRig(b), newEntry(0, 6000)
	for range entries {
		r.put(e)
	}
	r.sync()
	return r
}

func BenchmarkRead(b *testing.B) {
	r := filledRig(b, 10_000)
	for i := 0; b.Loop(); i++ {
		if _, err := r.Read(store.Ref(1 + i*7919%10_000)); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkErase removes five scattered entries at a time. Use -benchtime 50x.
func BenchmarkErase(b *testing.B) {
	for _, c := range []struct {
		name    string
		entries int
	}{{"one segment", 2000}, {"four segments", 20_000}} {
		b.Run(c.name, func(b *testing.B) {
			r := filledRig(b, c.entries)
			for i := 1; b.Loop(); i++ {
				var refs []store.Ref
				for ref := i; ref <= c.entries; ref += c.entries / 5 {
					refs = append(refs, store.Ref(ref))
				}
				r.must(r.Erase(refs))
			}
		})
	}
}
