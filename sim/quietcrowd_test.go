package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/replicate"
)

func TestAQuietCrowdSpreadsOverItsHostsAtOnce(t *testing.T) {
	w, n := newBureau(t, 6)
	var readers []*peer
	for i := range 30 {
		readers = append(readers, w.person(fmt.Sprint("reader", i)))
	}
	n.staff(readers...)
	w.run(time.Minute)
	readersOf := func(host *peer) int {
		return len(slices.DeleteFunc(slices.Clone(readers), func(p *peer) bool {
			return !slices.ContainsFunc(n.status(p).Peers, func(st replicate.PeerStatus) bool { return st.Device == host.id && st.InSync })
		}))
	}
	host := slices.MaxFunc(n.hosts, func(a, b *peer) int { return readersOf(a) - readersOf(b) })
	share := readersOf(host)
	host.stop()
	w.run(time.Minute)
	host.start()
	w.within(20*time.Second, "its readers are back", func() bool { return readersOf(host) == share })
}
