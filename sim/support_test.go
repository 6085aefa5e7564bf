package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/slow"
)

// shown lists each document's heads on a peer, and how many of its versions are set aside.
func (s *space) shown(p *peer) string {
	var lines []string
	for _, scope := range s.owner.graphs[s.id].Scopes() {
		for _, d := range p.node.Reader.Documents(s.id, scope) {
			lines = append(lines, fmt.Sprintf("%.6s: heads %.6s, %d set aside, disputed %.6s", d.Resource, d.Heads, d.SetAside, d.Disputed))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// checkRestartChangesNothing requires that each member shows from its disk alone what it showed from memory.
func (s *space) checkRestartChangesNothing() {
	s.w.t.Helper()
	for _, p := range s.w.peers {
		if p.hostile || !p.running() || s.owner.graphs[s.id].Membership(p.id) != authority.Member {
			continue
		}
		before := s.shown(p)
		p.node.Commit()
		p.restart()
		if after := s.shown(p); after != before {
			s.w.t.Errorf("%s showed\n%s\nand after a restart\n%s", p, before, after)
		}
	}
}

// drain replaces one host, as its operator would have it.
func (d office) drain(host *peer) {
	d.w.t.Helper()
	d.leaving[host] = true
	d.w.within(3*reviewEvery, "the host is replaced", func() bool { return !slices.Contains(d.ben.graphs[d.id].Hosts(), host.id) })
}

func (d office) drainAll() {
	d.w.t.Helper()
	for _, id := range d.ben.graphs[d.id].Hosts() {
		d.drain(d.w.byID[id])
	}
}

// adaLeaves returns what she wrote long before.
func (d office) adaLeaves() *write {
	d.w.t.Helper()
	story := d.save(d.ada, d.root, "story")
	d.w.run(time.Minute)
	d.w.must(d.remove(d.ada, d.ada, d.root))
	d.w.run(10 * time.Second)
	return story
}

func TestAHostThatReportedAnErasureAsALearnerIsBelievedWhenItVouches(t *testing.T) {
	w, d := newOffice(t, 6, 3, 3)
	mistake := d.erase(d.ben, d.save(d.ben, d.root, "mistake"), true)
	w.within(time.Minute, "the erasure is confirmed", mistake.isConfirmed)
	d.drainAll()
	story := d.adaLeaves()
	if w.run(time.Minute); !story.currentOn(d.ben) {
		t.Error("a device that stayed on has set her story aside")
	}
	d.checkRestartChangesNothing()
}

func TestADepartedWritersWorkOutlivesGenerationsOfHosts(t *testing.T) {
	slow.Test(t)
	for _, relays := range []bool{false, true} {
		t.Run(fmt.Sprint("they were relays ", relays), func(t *testing.T) {
			w, d := newOffice(t, 15, 3, 3)
			if relays {
				d.owner.start()
				for _, p := range d.peers[3:] {
					_, err := d.change(d.owner, func(g *authority.Graph) ([]*authority.Record, error) {
						_, all, err := g.GrantCard(d.owner.device, p.device.Card(), authority.Terms{Scope: d.root, Level: authority.Hold, Relay: true})
						return all, err
					})
					w.must(err)
				}
				w.run(20 * time.Second)
				d.owner.crash()
			}
			story := d.adaLeaves()
			for generation := range 3 {
				d.drainAll()
				if !story.currentOn(d.ben) {
					t.Fatalf("it is set aside once generation %d has gone", generation)
				}
			}
			if w.run(time.Minute); !story.currentOn(d.ben) {
				t.Error("it is set aside in the end")
			}
			d.checkRestartChangesNothing()
		})
	}
}

// share gives a person new terms in place of the old, as the command does.
func (s *space) share(to *peer, terms authority.Terms) {
	s.w.t.Helper()
	terms.Scope, terms.To.Person = s.root, to.device.Person()
	_, err := s.change(s.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		grant, err := g.Grant(s.owner.device, terms)
		if err != nil {
			return nil, err
		}
		replacement, err := g.Replace(s.owner.device, grant, grant)
		return slices.Concat([]*authority.Record{grant}, replacement), err
	})
	s.w.must(err)
	s.w.run(5 * time.Second)
}

func TestAWriteCountsIfItsAuthorCouldWriteAllAlong(t *testing.T) {
	const day = 4_000_000_000
	write, dated, read := authority.Terms{Level: authority.Write}, authority.Terms{Level: authority.Write, Until: day}, authority.Terms{Level: authority.Read}
	for name, c := range map[string]struct {
		terms  []authority.Terms
		counts bool
	}{
		"a last day":              {[]authority.Terms{dated}, true},
		"new terms twice":         {[]authority.Terms{write, dated}, true},
		"a reader now":            {[]authority.Terms{write, read}, false},
		"a reader for some while": {[]authority.Terms{read, write}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			w.net.split(n.ada)
			for _, terms := range c.terms {
				n.share(n.ada, terms)
			}
			offline := n.write(n.ada, n.root, "first")
			w.net.heal()
			n.converge(time.Minute)
			if w.run(20 * time.Second); offline.currentOn(n.ben) != c.counts {
				t.Errorf("it counts: %t", !c.counts)
			}
			n.checkRestartChangesNothing()
		})
	}
}

func TestAWriteUnderFormerTermsIsInTimeForALaterRemoval(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada)
	n.share(n.ada, authority.Terms{Level: authority.Write})
	offline := n.write(n.ada, n.root, "first")
	w.net.heal()
	w.run(time.Minute)
	n.owner.crash()
	w.must(n.remove(n.ada, n.ada, n.root))
	if w.run(time.Minute); !offline.currentOn(n.ben) {
		t.Error("it is set aside")
	}
}

func TestALeaversWorkStaysWhereThereAreNoHostsAnyMore(t *testing.T) {
	w, n := newBureau(t, 3)
	story := n.save(n.ada, n.root, "story")
	n.converge(10 * time.Second)
	for _, host := range n.hosts {
		n.cut(host)
		w.run(10 * time.Second)
	}
	w.must(n.remove(n.ada, n.ada, n.root))
	if w.run(time.Minute); !story.currentOn(n.owner) || !story.currentOn(n.ben) {
		t.Error("it is set aside")
	}
}

func TestALeaversWorkStaysInViewWhileTheHostsAreOutOfReach(t *testing.T) {
	w, n := newBureau(t, 3)
	story := n.save(n.ada, n.root, "story")
	n.converge(10 * time.Second)
	w.net.split(n.hosts...)
	w.run(15 * time.Second)
	w.must(n.remove(n.ada, n.ada, n.root))
	w.within(10*time.Second, "he hears of it", func() bool { return n.ben.graphs[n.id].Membership(n.ada.id) == authority.Former })
	if w.until(30*time.Second, func() bool { return !story.currentOn(n.ben) }) {
		t.Error("it is set aside")
	}
}

func TestWithoutHostsAReadersReceiptSavesOnlyAnOwnersWrite(t *testing.T) {
	w, n := newNewsroom(t, 0)
	n.share(n.ben, authority.Terms{Level: authority.Read})
	w.net.split(n.ada, n.ben)
	hers := n.write(n.ada, n.root, "story")
	if w.run(30 * time.Second); !hers.reaches(n.ben)() || hers.isSaved() {
		t.Error("the reader lacks it, or it is called saved though nobody could vouch for it")
	}
	w.net.heal()
	w.within(30*time.Second, "a writer saves it", hers.isSaved)
	w.net.split(n.owner, n.ben)
	w.within(30*time.Second, "the reader saves the owner's", n.write(n.owner, n.root, "other").isSaved)
}

func TestAWriteCountsIfItsAuthorCouldWriteAllAlongByAnotherRoute(t *testing.T) {
	for _, firstByGroup := range []bool{false, true} {
		t.Run(fmt.Sprint("first through a group ", firstByGroup), func(t *testing.T) {
			w, n := newBureau(t, 3)
			desk, story := n.group(n.owner), n.group(n.owner)
			w.must(n.grant(n.owner, n.ada, desk, authority.Write))
			own, byGroup := authority.Audience{Person: n.ada.device.Person()}, authority.Audience{Scope: desk}
			first, second := own, byGroup
			if firstByGroup {
				first, second = byGroup, own
			}
			sign := func(build func(*authority.Graph) (*authority.Record, error)) authority.RecordID {
				records, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return one(build(g)) })
				w.must(err)
				w.run(5 * time.Second)
				return records[0].ID()
			}
			open := func(to authority.Audience) authority.RecordID {
				return sign(func(g *authority.Graph) (*authority.Record, error) {
					return g.Grant(n.owner.device, authority.Terms{To: to, Scope: story, Level: authority.Write})
				})
			}
			old := open(first)
			w.net.split(n.ada)
			open(second)
			sign(func(g *authority.Graph) (*authority.Record, error) { return g.Revoke(n.owner.device, old, false) })
			offline := n.write(n.ada, story, "story")
			w.net.heal()
			if w.run(time.Minute); !offline.currentOn(n.owner) {
				t.Fatal("it is set aside")
			}
			w.must(n.remove(n.ada, n.ada, n.root))
			if w.run(time.Minute); !offline.currentOn(n.owner) {
				t.Error("it is set aside once she has left")
			}
		})
	}
}
