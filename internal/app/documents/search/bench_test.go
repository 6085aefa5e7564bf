package search_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/prose"
	"harborline/tools/testnet"
)

var documents = flag.Int("documents", 100_000, "how many documents BenchmarkSearch looks through")

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// BenchmarkSearch goes through the API of a peer with many stories of 500 words. It also times a
// colleague's edits on their way to that peer, before it has searched and while it reads everything.
func BenchmarkSearch(b *testing.B) {
	ctx, host := b.Context(), testnet.Community(b, 1)[0]
	p, colleague := testnet.Device(b, "Editor", host), testnet.Device(b, "Reporter", host)
	must(p.CreateSpace(ctx, client.SpaceRequest{Name: "archive", NoHosts: true}))(b)
	must(p.Import(ctx, "archive", func(yield func(client.File, error) bool) {
		for i := range *documents {
			if text := prose.Story(i, 500); !yield(client.File{Path: fmt.Sprintf("%d/story %d.md", i%100, i), Size: int64(len(text)), Content: strings.NewReader(text)}, nil) {
				return
			}
		}
	}, local))(b)
	must(colleague.CreateSpace(ctx, client.SpaceRequest{Name: "desk"}))(b)
	colleague.Write("desk:live.md", "", client.Saved)
	colleague.Share(p, "desk", client.Read)
	p.AwaitText("desk:live.md", "")
	events := must(p.Watch(ctx, client.WatchOptions{Scope: "desk", Kinds: []client.EventKind{client.EventVersion}}))(b)
	defer events.Close()
	edit := func(when string, more func(edits int) bool) {
		var took []time.Duration
		for ; len(took) == 0 || more(len(took)); time.Sleep(10 * time.Millisecond) {
			began := time.Now()
			for written := colleague.Write("desk:live.md", began.String(), client.Local); must(events.Next())(b).Version != written.Version; {
			}
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		b.Logf("%d edits %s: median %v, p99 %v", len(took), when, took[len(took)/2], took[len(took)*99/100])
	}
	edit("before", func(edits int) bool { return edits < 500 })

	before, began, done := heap(), time.Now(), make(chan time.Duration, 1)
	go func() {
		_, _ = p.Search(ctx, client.SearchRequest{Query: "story", Wait: client.Duration(time.Hour)}) // A failure shows below.
		done <- time.Since(began)
	}()
	edit("during the first search", func(int) bool { return len(done) == 0 })
	b.Logf("the first search took %v", <-done)

	defer func() {
		b.Logf("search holds %.0f MB, on top of %.0f MB", heap()-before, before)
		p.Stop()
		size := 0
		for _, file := range filesOf(b, p) {
			size += len(file)
		}
		b.Logf("its files take %d MB", size/1e6)
		began = time.Now()
		p.Start()
		started := time.Now()
		ask(b, p, client.SearchRequest{Query: prose.Queries[0].Text})
		b.Logf("starting again took %v, and the first search %v", started.Sub(began), time.Since(started))
		stored := must(indexOf(b, p).Names())(b)
		must(p.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("archive:1/story 1.md")}))(b)
		began = time.Now()
		for slices.Equal(slices.DeleteFunc(must(indexOf(b, p).Names())(b), func(name string) bool { return !slices.Contains(stored, name) }), stored) {
			time.Sleep(10 * time.Millisecond)
		}
		b.Logf("an erasure reached one of %d files after %v", len(stored), time.Since(began))
	}()
	for _, q := range prose.Queries {
		b.Run(q.Name, func(b *testing.B) {
			var found client.SearchResult
			var took []time.Duration
			for b.Loop() {
				began := time.Now()
				found = ask(b, p, client.SearchRequest{Query: q.Text})
				took = append(took, time.Since(began))
			}
			b.ReportMetric(float64(found.Total), "hits")
			slices.Sort(took)
			b.ReportMetric(float64(took[(len(took)-1)*99/100].Milliseconds()), "ms-p99")
			b.ReportMetric(float64(took[len(took)-1].Milliseconds()), "ms-slowest")
		})
	}
}
