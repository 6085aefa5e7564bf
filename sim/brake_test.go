package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

func (s *space) holdsBack(p *peer) bool {
	st, _ := p.node.SpaceStatus(s.id)
	return slices.ContainsFunc(st.Peers, func(p replicate.PeerStatus) bool { return p.Overloaded })
}

func TestTheBrakeComesEarlyAndHoldsOnlyTheWriterWhoFloods(t *testing.T) {
	slow.Test(t)
	w, _, big, _ := newCappedHost(t)
	flooder, typist := big.readers[0], big.readers[1]
	for i := range 250 { // Four times what the host can carry.
		w.after(time.Duration(i)*50*time.Millisecond, func() { big.writeSized(flooder, fmt.Sprint("photo", i), 30_000) })
	}
	w.timed(750*time.Millisecond, "the flooder is held", func() bool { return big.holdsBack(flooder) })
	for i := range 30 {
		w.within(200*time.Millisecond, fmt.Sprint("save ", i), big.write(typist, big.root, "story").isSaved)
		w.run(250 * time.Millisecond)
	}
}

// The tree is half full before the flood. The busiest of the other writers may be held too, once it has had its share.
func TestAFloodInATreeIsHeldEarlyAndMostOthersStillSave(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, 1)
	tr := newTrial(w, scenario{hosts: 3, relays: 6, readers: 60, community: 25, deviceUp: 50, deviceDown: 50, rate: 4, blobs: 4, blobBytes: 6700})
	tr.phase("steady", 10*time.Second)
	flooder := tr.devices[1].peer
	for i := range 400 {
		w.after(time.Duration(i)*50*time.Millisecond, func() { tr.writeSized(flooder, fmt.Sprint("photo", i), 30_000) })
	}
	w.timed(2*time.Second, "the flooder is held", func() bool { return tr.holdsBack(flooder) })
	from := len(tr.edits)
	tr.phase("flood", 15*time.Second)
	w.run(2 * time.Second)
	others := slices.DeleteFunc(tr.edits[from:], func(e *timedEdit) bool { return e.author == flooder })
	all := len(others)
	if late := len(slices.DeleteFunc(others, func(e *timedEdit) bool { return e.timeToSave() <= time.Second })); 4*late > all {
		t.Errorf("%d of the others' %d writes took over a second to save", late, all)
	}
}
