package sim

import (
	"fmt"
	"testing"
	"time"
)

// Where CPU runs out, every answer comes later and later, and each new connection would make that worse.
func TestDevicesWhoseAnswersAllComeLateKeepTheirLinks(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.run(15 * time.Second)
	dials := func() int { return n.owner.dials + n.ada.dials + n.ben.dials + n.cam.dials }
	before, usual := dials(), w.net.delay
	for i := range 40 {
		w.net.delay = min(usual+time.Duration(i)*150*time.Millisecond, 4*time.Second)
		n.write(n.ada, n.root, fmt.Sprint("story", i))
		w.run(2 * time.Second)
	}
	if more := dials() - before; more > 4 {
		t.Errorf("four devices dialled %d times, though every host went on answering", more)
	}
	w.net.delay = usual
	n.converge(time.Minute)
}
