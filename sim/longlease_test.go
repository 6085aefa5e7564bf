package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/slow"
)

const longLease = time.Hour

// newShutdown has a space with a long lease lose its hosts and its owner, as far as the rest can tell.
func newShutdown(t *testing.T, withAHost bool) (*world, bureau) {
	t.Helper()
	w, n := newBureau(t, 3)
	n.setLease(n.owner, authority.LeaseSeconds(longLease/time.Second))
	w.run(30 * time.Second)
	inside := []*peer{n.ada, n.ben, n.cam}
	if withAHost {
		n.ada.hidden, n.ben.hidden, n.cam.hidden = true, true, true
		inside = append(inside, n.hosts[0])
	}
	w.net.split(inside...)
	w.run(pastLease)
	return w, n
}

func TestALongLeaseOutlastsARestartAndEndsOnTime(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		withAHost bool
		stop      func(bureau)
	}{
		"the writer restarts": {stop: func(n bureau) { n.ben.restart() }},
		"all restart":         {stop: func(n bureau) { n.ada.restart(); n.ben.restart(); n.cam.restart() }},
		"the writer sleeps":   {stop: func(n bureau) { n.ben.sleep(time.Minute) }},
		"their host restarts": {withAHost: true, stop: func(n bureau) { n.hosts[0].restart() }},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newShutdown(t, c.withAHost)
			for range 2 {
				w.run(20 * time.Minute)
				c.stop(n)
				w.run(pastLease)
				n.delivers(n.ben, n.ada)
			}
			w.run(longLease - 46*time.Minute)
			n.withholds(n.ben, n.ada)
		})
	}
}

func TestAClockThatIsSetBackDoesNotLengthenALease(t *testing.T) {
	slow.Test(t)
	for name, mishap := range map[string]func(*peer){
		"while it lasts": func(p *peer) {
			p.w.run(50 * time.Minute)
			p.resetClock(-40 * time.Minute)
			p.w.run(10 * time.Minute)
		},
		"once it has ended": func(p *peer) {
			p.w.run(longLease)
			p.resetClock(-5 * time.Minute)
		},
		"until it has caught up": func(p *peer) {
			p.resetClock(-longLease)
			p.w.run(longLease + time.Minute)
			p.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newShutdown(t, false)
			mishap(n.ben)
			if w.run(10 * time.Second); n.status(n.ben).Serving {
				t.Error("it serves")
			}
		})
	}
	t.Run("by no more than it was off", func(t *testing.T) {
		w, n := newShutdown(t, false)
		n.cut(n.ada)
		n.ben.crash()
		w.run(2 * longLease)
		n.ada.restart()
		n.ben.setClock(-2 * longLease)
		w.run(time.Minute)
		n.withholds(n.ben, n.ada)
	})
}

func TestALongLeaseDoesNotOutlastACutThatTheDiskHadNoRoomFor(t *testing.T) {
	w, n := newShutdown(t, false)
	n.ada.crash()
	n.cam.crash()
	w.net.heal()
	w.run(5 * time.Minute)
	n.ben.disk.SetCapacity(0)
	n.ben.filled = true
	n.cut(n.ada)
	w.run(5 * time.Second)
	w.net.split(n.ada, n.ben)
	n.ben.restart()
	n.ada.start()
	w.run(time.Minute)
	n.withholds(n.ben, n.ada)
}
