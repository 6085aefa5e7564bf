package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
)

// A dismissed host brings only its latest vote. The earlier ones say when it got a cut, so it owes them once it is a host again.
func TestAHostThatIsAppointedAgainSendsItsEarlierVotes(t *testing.T) {
	w, n := newBureau(t, 2)
	stays, returns := n.hosts[0], n.hosts[1]
	w.run(20 * time.Second)
	var sent votes.Book
	w.net.withhold = func(from *end, frame []byte) bool {
		if m, ok := decoded[*protocol.Votes](frame); ok && from.other.owner == stays {
			for _, v := range m.List {
				sent.Add(v, true)
			}
		}
		return false
	}
	w.net.split(stays)
	secondCut := w.now.Add(20 * time.Second)
	for _, leaver := range []*peer{n.ada, n.ben, returns} {
		w.must(n.remove(n.owner, leaver, n.root))
		w.run(20 * time.Second)
	}
	w.net.heal()
	w.net.split(returns)
	w.run(20 * time.Second)
	w.net.heal()
	w.run(20 * time.Second)
	w.must(n.grant(n.owner, returns, n.root, authority.Hold))
	w.run(time.Minute)
	got := sent.After(votes.Mark{Voter: returns.id})
	if len(got) == 0 || !stays.graphs[n.id].IsHost(returns.id) {
		t.Fatal("it has not voted as a host again")
	}
	if !slices.ContainsFunc(got, func(v *votes.Vote) bool { return v.At.Sub(secondCut).Abs() < 10*time.Second }) {
		t.Error("the other host never gets its vote on the second removal")
	}
}
