package api_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"testing"

	"harborline/client"
)

// BenchmarkCommit times an 11 KB commit through the socket, without the wait
// for the disk, until it has been read from each of some event streams.
func BenchmarkCommit(b *testing.B) {
	for _, watchers := range []int{0, 1, 16} {
		b.Run(fmt.Sprint("watchers=", watchers), func(b *testing.B) {
			ctx := b.Context()
			ana, doc := desk(b)
			b.ReportAllocs()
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
			chunk := noise(11 << 10)
			for i := 0; b.Loop(); i++ {
				read.Add(watchers)
				doc.Path = fmt.Sprint(i % 100)
				if _, err := ana.Commit(ctx, doc, []client.Piece{client.NewChunk(chunk)}, client.WriteOptions{Wait: client.Pending}); err != nil {
					b.Fatal(err)
				}
				read.Wait()
			}
		})
	}
}

// BenchmarkPut replaces a document with other bytes, without the wait for the disk.
func BenchmarkPut(b *testing.B) {
	for _, size := range []int{11_000, 200_000_000} {
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			ana, doc := desk(b)
			b.ReportAllocs()
			data := noise(size)
			b.SetBytes(int64(size))
			for b.Loop() {
				for i := 0; i < size; i += 1000 {
					binary.LittleEndian.PutUint32(data[i:], binary.LittleEndian.Uint32(data[i:])+1)
				}
				put(b, ana, doc, bytes.NewReader(data))
			}
		})
	}
}

func BenchmarkGet(b *testing.B) {
	for _, size := range []int{11_000, 200_000_000} {
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			ana, doc := desk(b)
			b.ReportAllocs()
			put(b, ana, doc, bytes.NewReader(noise(size)))
			b.SetBytes(int64(size))
			for b.Loop() {
				content, err := ana.Get(b.Context(), doc, "")
				if err != nil {
					b.Fatal(err)
				}
				if n, err := io.Copy(io.Discard, content); n != int64(size) || content.Close() != nil {
					b.Fatal(n, err)
				}
			}
		})
	}
}

func BenchmarkList(b *testing.B) {
	const documents = 20_000
	ana, doc := desk(b)
	b.ReportAllocs()
	data := noise(1000)
	if _, err := ana.Import(b.Context(), doc.Scope, func(yield func(client.File, error) bool) {
		for i := 0; i < documents && yield(client.File{Path: fmt.Sprintf("d%d/%d", i/30, i), Size: 1000, Content: bytes.NewReader(data)}, nil); i++ {
		}
	}, client.WriteOptions{Wait: client.Local}); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if docs, err := ana.List(b.Context(), doc.Scope, client.ListOptions{}); len(docs) != documents {
			b.Fatal(len(docs), err)
		}
	}
}

func BenchmarkLog(b *testing.B) {
	const versions = 10_000
	ana, doc := desk(b)
	b.ReportAllocs()
	for range versions {
		put(b, ana, doc, bytes.NewReader(noise(1000)))
	}
	for b.Loop() {
		if log, err := ana.Log(b.Context(), doc); len(log) != versions {
			b.Fatal(len(log), err)
		}
	}
}
