package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// report names an item and gives a wrong sum, and returns the frames of the next seconds that are not about the link alone.
func (p *puppet) report(scope authority.ScopeID, id item.ID) (answers [][]byte) {
	w, set := p.as.w, protocol.Set{Scope: scope}
	p.heard = nil
	w.must(p.say(0, &protocol.Progress{Notes: []protocol.Note{{Channel: 1, Set: set, IDs: []item.ID{id}}, {Channel: 1, Set: set, Sum: [32]byte{1}}}}))
	w.must(p.say(1, &protocol.Reached{Scope: scope, IDs: []item.ID{id}, Readers: []protocol.ReaderTag{protocol.TagOf(p.as.id)}}))
	for range 4 {
		w.run(time.Second)
		w.must(p.say(0, &protocol.Beat{}))
	}
	return slices.DeleteFunc(p.heard, func(frame []byte) bool {
		_, ping := decoded[*protocol.Ping](frame)
		return ping
	})
}

func TestTheProgressOfSomeoneWithNoAccessIsIgnored(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.must(n.remove(n.owner, n.ben, n.root))
	later := n.save(n.owner, n.root, "later").entry.Version
	n.converge(5 * time.Second)
	host, stranger := n.hosts[0], w.person("stranger")
	for _, c := range []struct {
		as    *peer
		space authority.SpaceID
	}{{stranger, n.id}, {stranger, authority.SpaceID{1}}, {n.ben, n.id}} {
		for _, id := range []item.ID{later, {1}} {
			p := impersonate(c.as, host, c.space)
			if got := p.report(c.space.Root(), id); len(got) > 0 {
				t.Errorf("%s was answered with %x", c.as, bytes.Join(got, nil))
			}
			if got := n.status(host).State; got != replicate.Synced || !host.node.Freshness(n.id, n.root).State.Current() {
				t.Errorf("on the word of %s, the host is %v", c.as, got)
			}
			p.link.Close()
		}
	}
	isSum := func(frame []byte) bool {
		m, is := decoded[*protocol.Progress](frame)
		return is && len(m.Notes) > 0
	}
	if !slices.ContainsFunc(impersonate(n.ada, host, n.id).report(n.root, later), isSum) {
		t.Error("a member got no sum either, so the test shows nothing")
	}
}

func TestOnlyAHostCanSayThatAReaderNeedsNoHint(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.must(n.remove(n.owner, n.cam, n.root))
	w.run(time.Minute)
	var liars []*puppet
	for _, as := range []*peer{w.person("stranger"), n.cam, n.owner} {
		for _, host := range n.hosts {
			liars = append(liars, impersonate(as, host, n.id))
		}
	}
	hinted := false
	w.onSend = func(_, to *peer, m protocol.Message) {
		_, is := m.(*protocol.Hint)
		hinted = hinted || is && to == n.ben
	}
	w.net.cut[[2]*peer{n.primaryOf(n.ben), n.ben}] = true
	wr := n.write(n.ada, n.root, "story")
	w.run(200 * time.Millisecond)
	if hinted {
		t.Fatal("the hint has gone already, so the test shows nothing")
	}
	for _, p := range liars {
		w.must(p.say(1, &protocol.Reached{Scope: n.root, IDs: []item.ID{wr.entry.Version}, Readers: []protocol.ReaderTag{protocol.TagOf(n.ben.id)}}))
	}
	w.within(time.Second, "the reader gets its hint", func() bool { return hinted })
}
