//go:build unix

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

// injectFaults runs rounds of overlapping faults, and returns with every peer running.
// Each round wipes one store, since a saved write is promised to survive the loss of only one.
func (n *newsroom) injectFaults(random *rand.Rand) {
	for end := time.Now().Add(*newsroomFor); time.Now().Before(end) && !n.t.Failed(); {
		wiped := pick(random, pick(random, [][]*peer{n.hosts, n.staff()}))
		victims := []*peer{wiped}
		for _, among := range [][]*peer{n.hosts, n.hosts, n.staff(), n.staff(), n.running(), n.running()} {
			if p := pick(random, among); !slices.Contains(victims, p) {
				victims = append(victims, p)
			}
		}
		var round sync.WaitGroup
		for _, p := range victims {
			fault := pick(random, []func(*peer, time.Duration){n.crash, n.freeze})
			if p == wiped {
				fault = n.wipe
			}
			after, lasting := between(random, 0, 2500*time.Millisecond), between(random, 0, 1500*time.Millisecond)
			if random.IntN(8) == 0 {
				lasting += 4 * time.Second // long enough for connections to be given up
			}
			round.Go(func() {
				time.Sleep(after)
				fault(p, lasting)
			})
		}
		round.Wait()
		n.awaitRepair()
	}
}

func (n *newsroom) crash(p *peer, lasting time.Duration) {
	n.note(exchange{kind: kindOutage, who: p, target: "KILLED"}, func(*exchange) {
		p.Kill()
		n.restartAfter(p, lasting)
	})
}

func (n *newsroom) wipe(p *peer, lasting time.Duration) {
	n.note(exchange{kind: kindWipe, who: p}, func(*exchange) {
		wipe(p)
		n.restartAfter(p, lasting)
	})
}

func (n *newsroom) restartAfter(p *peer, pause time.Duration) {
	time.Sleep(pause)
	if err := p.Start(n.t.Context()); err != nil {
		n.t.Error(err)
	}
}

func (n *newsroom) freeze(p *peer, lasting time.Duration) {
	n.note(exchange{kind: kindOutage, who: p, target: "FROZEN"}, func(*exchange) {
		must(n.t, syscall.Kill(p.PID, syscall.SIGSTOP))
		time.Sleep(lasting)
		must(n.t, syscall.Kill(p.PID, syscall.SIGCONT))
	})
}

// awaitRepair waits, while the work goes on, until the staff and the hosts have each been in sync again.
func (n *newsroom) awaitRepair() {
	for _, p := range append(n.staff(), n.hosts...) {
		want := 1
		if p == n.reporters[0] || slices.Contains(n.hosts, p) {
			want = 2 // the source's space too
		}
		n.within(func() error {
			status, err := p.Client.Status(n.t.Context())
			if err == nil && (len(status.Spaces) != want || slices.ContainsFunc(status.Spaces, func(s client.SpaceStatus) bool { return s.State != client.InSync })) {
				return fmt.Errorf("%s is not in sync: %+v", p.Name, status.Spaces)
			}
			return err
		})
	}
}

// within is [eventually] for a run that must go on after a failure, to end its goroutines.
func (n *newsroom) within(check func() error) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), patience)
	defer cancel()
	if err := cluster.Poll(ctx, func() error {
		err := check()
		if err != nil {
			time.Sleep(50 * time.Millisecond)
		}
		return err
	}); err != nil {
		n.t.Errorf("after %v: %v", patience, err)
	}
}
