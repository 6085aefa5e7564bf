package peer_test

import (
	"fmt"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// BenchmarkInbox times the question that an open web app repeats, with an unread import of 10,000 documents and after it is read.
func BenchmarkInbox(b *testing.B) {
	const documents = 10000
	host := testnet.Community(b, 1)[0]
	ana, ben := testnet.Device(b, "Ana", host), testnet.Device(b, "Ben", host)
	check := func(_ any, err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	check(ana.CreateSpace(b.Context(), client.SpaceRequest{Name: "news"}))
	ana.Share(ben, "news", client.Read)
	for i := range documents {
		ana.Write(fmt.Sprint("news:", i), "Page", client.Pending)
	}
	ben.AwaitText(fmt.Sprint("news:", documents-1), "Page")
	ask := func() { check(ben.Inbox(b.Context(), client.InboxOptions{Limit: 100, OnlyEntries: true})) }
	began := time.Now()
	ask()
	first := time.Since(began)
	for _, name := range []string{"unread", "read"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				ask()
			}
			b.ReportMetric(float64(first.Milliseconds()), "first-ms")
		})
		check(ben.MarkRead(b.Context(), client.MarkReadRequest{All: true}))
	}
}
