package api_test

import (
	"crypto/rand"
	"fmt"
	"sync"
	"testing"

	"harborline/client"
	"harborline/internal/testnet"
)

// BenchmarkCommit times an 11 KB commit through the socket, without the wait
// for the disk, until it has been read from each of some event streams.
func BenchmarkCommit(b *testing.B) {
	for _, watchers := range []int{0, 1, 16} {
		b.Run(fmt.Sprint("watchers=", watchers), func(b *testing.B) {
			ctx, ana := b.Context(), testnet.Device(b, "Ana")
			space, err := ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk"})
			if err != nil {
				b.Fatal(err)
			}
			var read sync.WaitGroup
			for range watchers {
				events, err := ana.Watch(ctx, client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}, Chunks: true})
				if err != nil {
					b.Fatal(err)
				}
				defer events.Close()
				go func() {
					for _, buffer, err := events.NextInto(nil); err == nil; _, buffer, err = events.NextInto(buffer) {
						read.Done()
					}
				}()
			}
			chunk := make([]byte, 11<<10)
			rand.Read(chunk)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				read.Add(watchers)
				doc := client.Doc{Scope: space.Space, Path: fmt.Sprint(i % 100)}
				if _, err := ana.Commit(ctx, doc, []client.Piece{client.NewChunk(chunk)}, client.WriteOptions{Wait: client.Pending}); err != nil {
					b.Fatal(err)
				}
				read.Wait()
			}
		})
	}
}
