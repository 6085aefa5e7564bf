package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
)

const (
	// costPlays is how many seeds a figure is the mean of. Keys decide who connects to whom, so one seed can differ by a sixth.
	costPlays = 4
	// firstCostSeed is used by no other test, so the process has checked none of the chains of its keys.
	firstCostSeed = 1 << 40
)

// costScenarios are small, and write at even intervals, so that chance plays little part.
var costScenarios = []struct {
	name, unit string
	// play starts the meter after its set-up, and returns how many units of work it has done.
	play func(*world, *costMeter) int
}{
	{"quiet", "peer-minute", costOfQuiet},
	{"peak", "delivery", costOfPeak},
	{"hot-document", "delivery", costOfHotDocument},
	{"wide-space", "delivery", costOfWide},
	{"removal", "member", costOfRemoval},
}

// TestCosts fails if any count has risen by over 5% from its figure in testdata/costs.txt.
func TestCosts(t *testing.T) {
	slow.Test(t)
	book := readCostBook(t)
	for i, sc := range costScenarios {
		t.Run(sc.name, func(t *testing.T) {
			row := costRow{scenario: sc.name, unit: sc.unit}
			for play := range costPlays {
				t.Run(fmt.Sprint(play), func(t *testing.T) {
					m := &costMeter{w: newWorld(t, firstCostSeed+uint64(i*costPlays+play))}
					m.w.noArchives = true
					for kind, figure := range m.figures(sc.play(m.w, m)) {
						row.figures[kind] += figure / costPlays
					}
				})
			}
			book.settle(t, row)
		})
	}
	if *updateCosts && !t.Failed() {
		book.write(t)
	}
}

// meteredSpace is a space and its members, of whom the first is the owner.
type meteredSpace struct {
	*space
	members []*peer
}

func (w *world) somePeople(count int) (people []*peer) {
	for i := range count {
		people = append(people, w.person(fmt.Sprint("person", i)))
	}
	return people
}

// newMeteredSpace makes a space in which all the members may write, and have had a first document.
func newMeteredSpace(w *world, hosts, members []*peer) *meteredSpace {
	s := &meteredSpace{w.space(members[0], hosts...), members}
	for _, p := range members[1:] {
		w.must(s.grant(s.owner, p, s.root, authority.Write))
	}
	w.within(30*time.Second, "all have joined", s.write(s.owner, s.root, "first").reaches(members...))
	return s
}

// smallMeteredSpaces makes 24 spaces of 3 to 10 members, which share six hosts and 40 people.
func smallMeteredSpaces(w *world) (spaces []*meteredSpace) {
	hosts, people := w.hostsNamed("host", 6), w.somePeople(40)
	for i := range 24 {
		spaces = append(spaces, newMeteredSpace(w, peersInARow(hosts, i, 3), peersInARow(people, 7*i, 3+i%8)))
	}
	w.run(time.Minute)
	return spaces
}

// peersInARow returns some peers in a row, going round the end of the list.
func peersInARow(peers []*peer, from, count int) (some []*peer) {
	for i := range count {
		some = append(some, peers[(from+i)%len(peers)])
	}
	return some
}

// deliverEvenly makes some writes at even intervals, and waits until each has reached every other member of its space.
// As an app would, each of those then opens the document as it stands. It returns the number of deliveries.
func deliverEvenly(w *world, writes int, interval time.Duration, next func(i int) (s *meteredSpace, by *peer, path string)) (deliveries int) {
	made, opened := map[item.ID]*write{}, 0
	w.onReadable = func(p *peer, version item.ID) {
		if wr := made[version]; wr != nil && wr.author != p {
			w.after(0, func() {
				_, err := p.vault.Open(wr.entry.Scope, wr.entry.Resource, item.ID{})
				w.must(err)
				opened++
			})
		}
	}
	for i := range writes {
		s, by, path := next(i)
		wr := s.write(by, s.root, path)
		made[wr.entry.Version], deliveries = wr, deliveries+len(s.members)-1
		w.run(interval)
	}
	w.within(30*time.Second, "every write is delivered", func() bool { return opened >= deliveries })
	return deliveries
}

func costOfQuiet(w *world, m *costMeter) int {
	const minutes = 5
	smallMeteredSpaces(w)
	m.start()
	w.run(minutes * time.Minute)
	return minutes * len(w.peers)
}

// costOfPeak writes to each small space once in two seconds, as at the peak of workloads/peak.json.
func costOfPeak(w *world, m *costMeter) int {
	spaces := smallMeteredSpaces(w)
	m.start()
	return deliverEvenly(w, 30*len(spaces), 2*time.Second/time.Duration(len(spaces)), func(i int) (*meteredSpace, *peer, string) {
		s, round := spaces[i%len(spaces)], i/len(spaces)
		return s, s.members[round%len(s.members)], fmt.Sprint("story", round%6)
	})
}

// costOfHotDocument has twenty people save one document, each before the last few saves have reached them.
func costOfHotDocument(w *world, m *costMeter) int {
	s := newMeteredSpace(w, w.hostsNamed("host", 3), w.somePeople(20))
	w.run(time.Minute)
	m.start()
	return deliverEvenly(w, 400, 15*time.Millisecond, func(i int) (*meteredSpace, *peer, string) { return s, s.members[i%len(s.members)], "first" })
}

func costOfWide(w *world, m *costMeter) int {
	s := newMeteredSpace(w, w.hostsNamed("host", 5), w.somePeople(100))
	w.run(time.Minute)
	m.start()
	return deliverEvenly(w, 150, 200*time.Millisecond, func(i int) (*meteredSpace, *peer, string) { return s, s.members[i%10], fmt.Sprint("story", i%20) })
}

// costOfRemoval counts each removal, and the next write under its new key, for each member who stays.
func costOfRemoval(w *world, m *costMeter) (told int) {
	s := newMeteredSpace(w, w.hostsNamed("host", 3), w.somePeople(50))
	w.run(time.Minute)
	m.start()
	for i := range 12 {
		last := len(s.members) - 1
		w.must(s.remove(s.owner, s.members[last], s.root))
		s.members = s.members[:last]
		w.run(time.Second)
		deliverEvenly(w, 1, 2*time.Second, func(int) (*meteredSpace, *peer, string) { return s, s.members[1+i], "first" })
		told += len(s.members)
	}
	return told
}
