package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAPassageIsCalledGoneOnlyIfItWasSought(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		host := testnet.Community(t, 1)[0]
		ana, doc := testnet.Device(t, "Ana", host), testnet.Doc("news:a.md")
		newSpace(t, ana, "news", host)
		const start = "Ottoline Varga met us at the pier.\n"
		ana.Write("news:a.md", start, client.Local)
		must(ana.Comment(t.Context(), client.CommentRequest{Doc: doc, Text: "No name", Passage: &client.Passage{Quote: "Ottoline Varga"}}))(t)
		for _, c := range []struct {
			text               string
			detached, unsought bool
		}{
			{start + strings.Repeat("Filler.\n", 1<<17), true, true},
			{start + "Two kinds\r\nof line end.\n", true, true},
			{start + "Latin-1: \xe9\n", true, true},
			{start + "More.\n", false, false},
			{"All is new.\n", true, false},
			{"", true, false},
		} {
			ana.Write("news:a.md", c.text, client.Local)
			if got := must(ana.Comments(t.Context(), doc))(t).Threads[0]; got.Detached != c.detached || got.Unsought != c.unsought {
				t.Errorf("in %.50q the thread is %+v", c.text, got)
			}
		}
	})
}
