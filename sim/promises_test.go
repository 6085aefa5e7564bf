package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// Each space's backlog is so short that every host could send it before hearing that another has.
func TestHostsOfManySpacesSendEachOtherAShortBacklogOnce(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, 1)
	hosts := w.hostsNamed("host", 16)
	var spaces []*space
	for i := range 60 {
		w.rand.Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
		spaces = append(spaces, w.space(w.person(fmt.Sprint("owner", i)), slices.Clone(hosts[:5])...))
	}
	for _, host := range hosts {
		host.uplink.rate = mbit(10)
	}
	for _, s := range spaces {
		s.writeSized(s.owner, "story", 50_000)
		w.run(200 * time.Millisecond)
	}
	w.run(5 * time.Second)
	apart := hosts[:len(hosts)/2]
	w.net.split(apart...)
	w.run(8 * time.Second)
	var backlog []copyOn
	for _, s := range spaces {
		for i := range 3 {
			wr := s.writeSized(s.owner, fmt.Sprint("photo", i), 40_000)
			for _, host := range s.appointed {
				if slices.Contains(apart, host) {
					backlog = append(backlog, copyOn{wr.entry.Version, host})
				}
			}
		}
		w.run(300 * time.Millisecond)
	}
	w.run(5 * time.Second)
	copies := 0
	w.onFrame = func(_, to *peer, m protocol.Message, size int) {
		if _, isItem := m.(*protocol.Item); isItem && size > 40_000 && slices.Contains(apart, to) {
			copies++
		}
	}
	w.net.heal()
	w.within(30*time.Second, "the hosts have it all", func() bool {
		return !slices.ContainsFunc(backlog, func(c copyOn) bool { return c.on.stored[c.id] == 0 })
	})
	if w.run(5 * time.Second); copies > len(backlog)*12/10 {
		t.Errorf("%d copies were sent where %d would do", copies, len(backlog))
	}
}
