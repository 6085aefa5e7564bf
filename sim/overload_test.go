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
