package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
)

// goAway stops some devices, with all that they have on disk.
func goAway(devices ...*peer) {
	for _, p := range devices {
		p.node.Commit()
		p.crash()
	}
}

func TestTheBacklogsOfManySpacesTogetherLeaveANewWriteMostOfTheUplink(t *testing.T) {
	w, host, _, small := newCappedHost(t)
	var away []*peer
	var backlog []*write
	for i := range 16 {
		a := w.audience(fmt.Sprint("desk", i, "-"), host, 1)
		goAway(a.readers...)
		away, backlog = append(away, a.readers...), append(backlog, a.writeSized(a.owner, "photo", 900_000))
	}
	w.run(5 * time.Second)
	for _, p := range away {
		p.start()
	}
	w.run(time.Second)
	const size = 900_000
	need := time.Duration(float64(size*len(small.readers)) / host.uplink.rate * float64(time.Second))
	w.timed(2*need, "a large write arrives", small.writeSized(small.owner, "scan", size).savedAndReaches(small.readers...))
	for i, p := range away {
		w.within(7*time.Second, "the backlog arrives", backlog[i].reaches(p))
	}
}

func TestAWriteMadeAsAPartitionHealsPassesTheBacklog(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.net.split(n.ada, n.primaryOf(n.ada))
	w.run(6 * time.Second)
	var backlog []*write
	for i := range 60 {
		backlog = append(backlog, n.writeSized(n.ben, fmt.Sprint("photo", i), 50_000))
	}
	w.run(5 * time.Second)
	n.ada.downlink.rate = mbit(2)
	var news []*write
	for range 16 { // All but the last are history at once, which a backlog brings last.
		news = append(news, n.writeSized(n.ben, "story", 12_000))
	}
	w.run(time.Second)
	w.net.heal()
	w.timed(5*time.Second, "she has the new writes", storedBy(news, n.ada))
	w.timed(15*time.Second, "she has the backlog", storedBy(backlog, n.ada))
}

// A reader's blobs get their turns seldom, since a crowd has backlogs too.
func TestAWriteThatAComparisonFindsDoesNotWaitForTheReadersBacklog(t *testing.T) {
	w, _, big, small := newCappedHost(t)
	goAway(big.readers...)
	w.run(time.Minute)
	for i := range 12 {
		big.writeSized(big.owner, fmt.Sprint("photo", i), 240_000)
	}
	w.run(5 * time.Second)
	for _, p := range big.readers {
		p.start()
	}
	w.run(2 * time.Second)
	reader := big.readers[0]
	for i := range 20 { // These leave the backlogs little.
		w.after(time.Duration(i)*200*time.Millisecond, func() { small.writeSized(small.owner, "scan", 240_000) })
	}
	w.run(time.Second)
	w.net.withhold = func(from *end, frame []byte) bool {
		m, brings := decoded[*protocol.Item](frame)
		return brings && from.other.owner == reader && m.Flags&protocol.Live != 0
	}
	missed := big.writeSized(big.owner, "note", 2_000)
	w.run(300 * time.Millisecond)
	w.net.withhold = nil
	ended, end := context.WithCancel(t.Context())
	end()
	_ = reader.node.AwaitNews(ended, big.id, big.root, 0) // It compares, as on a change of hosts.
	reader.settle()
	w.timed(time.Second, "the comparison brings it", missed.reaches(reader))
}

func TestASpaceThatIsLateByChanceIsNotPassedByTheOthers(t *testing.T) {
	w := newWorld(t, 1)
	host := w.host("host")
	first, second := w.audience("first", host, 16), w.audience("second", host, 16)
	host.uplink.rate = mbit(100)
	for range 20 {
		first.writeSized(first.owner, "story", 60_000)
		second.writeSized(second.owner, "story", 60_000)
		w.run(time.Second)
	}
	var clump []*write
	for i := range 8 { // These take 0.6 s.
		clump = append(clump, first.writeSized(first.owner, fmt.Sprint("story", i), 60_000))
	}
	for i := range 20 { // And these four fifths of the uplink.
		w.after(time.Duration(i+1)*100*time.Millisecond, func() { second.writeSized(second.owner, "story", 60_000) })
	}
	w.timed(900*time.Millisecond, "the earlier writes arrive", storedBy(clump, first.readers...))
}

// Each space's backlog for its other host is urgent too, since that host's readers wait for it.
func TestSmallWritesThatAreBehindAreNotStarvedByTheHealsOfManySpaces(t *testing.T) {
	w, host, big, _ := newCappedHost(t)
	others, owner := w.hostsNamed("other", 20), w.person("editor")
	var spaces []*space
	for _, other := range others {
		s := w.space(owner, host, other)
		s.save(owner, s.root, "first")
		spaces = append(spaces, s)
	}
	w.run(5 * time.Second)
	w.net.split(others...)
	w.run(10 * time.Second)
	var backlog, clump []*write
	for _, s := range spaces {
		backlog = append(backlog, s.writeSized(owner, "photo", 800_000))
	}
	w.run(20 * time.Second)
	w.net.heal()
	before := host.uplink.carried
	w.within(10*time.Second, "the backlog begins", func() bool { return host.uplink.carried-before > 3_000_000 })
	for i := range 4 { // These take 0.8 s.
		clump = append(clump, big.writeSized(big.owner, fmt.Sprint("story", i), 30_000))
	}
	w.timed(1500*time.Millisecond, "the writes arrive", storedBy(clump, big.readers...))
	for i, other := range others {
		w.within(10*time.Second, "the backlog arrives", storedBy(backlog[i:i+1], other))
	}
}
