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

// A peer that is appointed is a member before it is a host, and the others may see that at other times than it does.
func TestAHostGetsEveryVoteHoweverItsAppointmentReachesIt(t *testing.T) {
	for name, appoint := range map[string]func(bureau) *peer{
		"together with its dismissal": func(n bureau) *peer {
			n.w.net.split(n.hosts[2])
			n.w.must(n.remove(n.owner, n.hosts[2], n.root))
			n.w.run(time.Second)
			n.w.must(n.remove(n.owner, n.ada, n.root))
			n.w.run(time.Second)
			n.w.must(n.grant(n.owner, n.hosts[2], n.root, authority.Hold))
			n.w.run(time.Second)
			n.w.net.heal()
			return n.hosts[2]
		},
		"after its dismissal": func(n bureau) *peer {
			n.w.must(n.remove(n.owner, n.hosts[2], n.root))
			n.w.within(time.Minute, "it is dismissed", func() bool { return !n.hosts[2].graphs[n.id].IsHost(n.hosts[2].id) })
			n.w.must(n.grant(n.owner, n.hosts[2], n.root, authority.Hold))
			return n.hosts[2]
		},
		"for the first time": func(n bureau) *peer {
			n.cut(n.ada)
			n.w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
			return n.spare[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := foundBureau(t, 3)
			var cast votes.Book
			got, told := map[*peer]*votes.Book{}, map[[2]*peer]uint64{}
			for _, p := range w.peers {
				got[p] = &votes.Book{}
			}
			w.net.withhold = func(from *end, frame []byte) bool {
				if m, ok := decoded[*protocol.Votes](frame); ok {
					for _, v := range m.List {
						cast.Add(v, true)
						got[from.other.owner].Add(v, true)
						if v.Voter == from.owner.id {
							told[[2]*peer{from.owner, from.other.owner}] = v.Serial
						}
					}
				}
				return false
			}
			n.create()
			n.staff(n.ada, n.ben)
			w.run(20 * time.Second)
			appointed := appoint(n)
			w.run(5 * time.Second)
			n.cut(n.ben)
			w.run(time.Second)
			for _, voter := range n.hosts[:2] {
				latest := cast.Latest(voter.id).Serial
				if got[appointed].Through(voter.id) != latest {
					t.Errorf("it lacks a vote of %s", voter)
				} else if told[[2]*peer{voter, appointed}] != latest {
					t.Errorf("it has the vote of %s only because another has passed that on", voter)
				}
			}
		})
	}
}
