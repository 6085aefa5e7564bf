package sim

import (
	"testing"
	"time"

	"harborline/tools/crashfs"
)

// A host that has just started compares with one peer at a time, and leaves a device's
// start unanswered meanwhile. The device must then take up the host's own start.
func TestADeviceIsAnsweredWheneverItMeetsAStartingHost(t *testing.T) {
	for delay := time.Second; delay < 2*time.Second; delay += 60 * time.Millisecond {
		w, n := newNewsroom(t, 3)
		w.run(15 * time.Second)
		missed := n.writeMissedBy(n.ada, n.cam, n.owner)
		n.ben.crash()
		holder := n.hosts[0]
		holder.node.Commit()
		holder.crash()
		for _, host := range n.hosts[1:] {
			host.replaceDisk(crashfs.New(1))
		}
		n.owner.start()
		n.ada.start()
		w.run(delay)
		holder.start()
		w.within(3*time.Second, "the device has the write, with the host back after "+delay.String(), missed.reaches(n.ada))
	}
}
