package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/tools/slow"
)

// A host that lacks a write cannot help to send it, and passes it on again when it does come.
func TestOverloadedHostsSupplyEachOtherBeforeTheirReaders(t *testing.T) {
	slow.Test(t)
	w, n, readers := newCappedBureau(t)
	const writes, size = 150, 30_000
	for i := range writes {
		w.after(time.Duration(i)*8*time.Millisecond, func() { n.writeSized(readers[i%4], fmt.Sprint("story", i%10), size) })
	}
	w.run(writes * 8 * time.Millisecond)
	taken := slices.DeleteFunc(slices.Clone(n.writes[len(n.writes)-writes:]), func(wr *write) bool { return !wr.isSaved() }) // The brake holds the rest.
	if len(taken) < 34 { // That is how many the brake lets through with this seed.
		t.Fatalf("the hosts took only %d writes", len(taken))
	}
	need := time.Duration(2 * float64(len(taken)) * size / mbit(20) * float64(time.Second)) // One host sends both copies.
	w.within(need*3/2, "the hosts have every write that one has taken", storedBy(taken, n.hosts...))
	copies := float64(len(readers) + len(n.hosts) - 1) // The brake lets the rest in as fast as the hosts can send all of those.
	whole := time.Duration(copies * writes * size / (float64(len(n.hosts)) * mbit(20)) * float64(time.Second))
	w.within(whole*3/2, "the hosts have the rest", storedBy(n.writes[len(n.writes)-writes:], n.hosts...))
}

func TestAReadersCatchUpInOneSpaceDoesNotHoldUpAnothersWrite(t *testing.T) {
	w, _, big, small := newCappedHost(t)
	both := big.readers[0]
	small.staff(both)
	for _, p := range big.readers {
		p.node.Commit()
		p.crash()
	}
	w.within(5*time.Second, "saved", big.writeSized(big.owner, "photo", 1_500_000).isSaved)
	for _, p := range big.readers {
		p.start()
	}
	w.run(2 * time.Second)
	wr := small.writeSized(small.owner, "scan", 240_000)
	w.within(time.Second, "the others have it", wr.savedAndReaches(small.readers...))
	w.within(50*time.Millisecond, "the one who is catching up has it", wr.reaches(both))
}

func TestASpaceThatOverloadsThreeHostsLeavesAnotherItsSpeed(t *testing.T) {
	slow.Test(t)
	w, n, readers := newCappedBureau(t)
	other := w.space(w.person("editor"), n.hosts...)
	dee := w.person("dee")
	other.staff(dee)
	other.save(other.owner, other.root, "first")
	const writes, size = 400, 40_000 // Ten times what the three can carry.
	for i := range writes {
		w.after(time.Duration(i)*8*time.Millisecond, func() { n.writeSized(readers[i%len(readers)], fmt.Sprint("story", i%10), size) })
	}
	w.run(4 * time.Second) // Two of the hosts have yet to measure their uplinks.
	late := 0
	for range 40 {
		began := w.now
		if w.within(time.Second, "it arrives", other.writeSized(other.owner, "note", 10_000).savedAndReaches(dee)); w.now.Sub(began) > 200*time.Millisecond {
			late++
		}
		w.run(100 * time.Millisecond)
	}
	if late > 1 {
		t.Errorf("%d of 40 writes took over 200 ms", late)
	}
}
