package peer_test

import (
	"maps"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAMirrorFollowsTheNamesOfDocumentsThatShareAPath(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	listed := func() map[string]string {
		paths := map[string]string{}
		for _, doc := range must(c.ana.List(ctx, "news", client.ListOptions{}))(t) {
			paths[doc.Resource] = doc.Path
		}
		return paths
	}
	begin := func(p *testnet.Peer) {
		for _, path := range []string{"deleted", "renamed", "erased"} {
			must(p.Put(ctx, testnet.Doc("news:"+path), strings.NewReader(p.Self.Name+path), client.WriteOptions{Create: true, Wait: client.Local}))(t)
		}
	}
	for _, p := range []*testnet.Peer{c.host, c.ana, c.cat} {
		p.Stop()
	}
	begin(c.ben)
	c.ben.Stop()
	events := c.ana.Start().Events(client.WatchOptions{Scope: "news"})
	mirror := listed()
	catchUp := func(count int) {
		t.Helper()
		until(t, "the documents to be listed", func() bool { return len(listed()) == count })
		for !maps.Equal(mirror, listed()) {
			e, err := events.Next()
			if err != nil {
				t.Fatalf("the mirror has %q, and the list %q: %v", mirror, listed(), err)
			}
			if e.Deleted {
				delete(mirror, e.Resource)
			} else if e.Kind == client.EventVersion || e.Kind == client.EventDocument {
				mirror[e.Resource] = e.Path
			}
		}
	}
	begin(c.ana)
	c.host.Start()
	c.ben.Start()
	catchUp(7)
	must(c.ana.Remove(ctx, testnet.Doc("news:deleted"), client.WriteOptions{}))(t)
	catchUp(6)
	must(c.ana.Move(ctx, testnet.Doc("news:renamed"), testnet.Doc("news:other"), agreed))(t)
	catchUp(6)
	must(c.ana.Erase(ctx, eraseOf("news:erased", "")))(t)
	catchUp(5)
}

func TestEachVersionThatBecomesSavedHasItsEvent(t *testing.T) {
	c := newColleagues(t)
	for _, p := range []*testnet.Peer{c.host, c.ben, c.cat} {
		p.Stop()
	}
	events, untold := c.ana.Events(client.WatchOptions{Kinds: []client.EventKind{client.EventState}}), map[string]bool{}
	for _, text := range []string{"One.", "Two.", "Three."} {
		untold[c.ana.Write("news:story.md", text, client.Local).Version] = true
	}
	for c.host.Start(); len(untold) > 0; {
		if e := must(events.Next())(t); e.State == client.Saved || e.State == client.Replicated {
			delete(untold, e.Version)
		}
	}
}
