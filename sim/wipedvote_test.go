package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
	"harborline/tools/crashfs"
)

func TestADismissedHostThatLostItsDiskCannotVoidWhatItConfirmed(t *testing.T) {
	w, n := newBureau(t, 3)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	w.run(5 * time.Second)
	wiped, before := n.hosts[2], n.owner.graphs[n.id].Hosts()
	var sent votes.Book // Any peer may come to judge by these.
	w.onSend = func(_, _ *peer, m protocol.Message) {
		if m, ok := m.(*protocol.Votes); ok {
			for _, v := range m.List {
				sent.Add(v, true)
			}
		}
	}
	w.net.split(n.owner, n.hosts[0])
	w.must(n.remove(n.owner, n.ada, n.root))
	w.must(n.remove(n.owner, wiped, n.root))
	g := n.owner.graphs[n.id]
	electorate := votes.Electorate{Hosts: g.Hosts(), Earlier: []votes.Term{{Hosts: before, EndedBy: g.Heads()[0]}}}
	w.run(15 * time.Second)
	w.must(n.remove(n.ada, n.ben, n.root))
	cut := n.ada.graphs[n.id].Heads()[0]
	w.within(30*time.Second, "her cut is confirmed", func() bool { return len(n.status(n.ada).Pending) == 0 })
	w.net.heal()
	w.net.split(n.owner, n.hosts[0], wiped)
	wiped.replaceDisk(crashfs.New(1))
	w.run(20 * time.Second)
	w.net.heal()
	for _, p := range []*peer{n.hosts[1], n.ada, n.ben, n.cam} { // They would give it the cut again.
		w.net.cut[[2]*peer{p, wiped}], w.net.cut[[2]*peer{wiped, p}] = true, true
	}
	w.run(time.Minute)
	if g := n.owner.graphs[n.id]; g.IsVoid(cut) || sent.Judge(g, g.Record(cut), electorate) == votes.Void {
		t.Error("the votes make a confirmed cut void")
	}
}
