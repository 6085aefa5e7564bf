package sim

import (
	"fmt"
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
	need := time.Duration(2 * writes * size / mbit(20) * float64(time.Second)) // One host sends both copies.
	w.within(need*3/2, "the hosts have every write", storedBy(n.writes[len(n.writes)-writes:], n.hosts...))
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
