package dial

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/identity"
)

// The node makes one dial at a time to each peer, and backs off. Two rules bound the dials that follow a failure:
//
//  1. A host that the device can spare rests for as long as it has been failing, up to longestRest. All its devices are dialling it.
//  2. Redials of colleagues share one rate. A device may have hundreds, and turns to them all when the hosts are overloaded.

var errResting = errors.New("that host did not answer a moment ago, and others serve its spaces")

// outages has the peers whose latest dial failed.
type outages struct {
	mu sync.Mutex
	of map[identity.DeviceID]outage
}

// outage is a run of failed dials.
type outage struct{ first, latest time.Time }

func (o *outages) note(peer identity.DeviceID, answered bool, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if answered {
		delete(o.of, peer)
		return
	}
	run, failing := o.of[peer]
	if run.latest = now; !failing {
		run.first = now
	}
	if o.of == nil {
		o.of = map[identity.DeviceID]outage{}
	}
	o.of[peer] = run
}

func (o *outages) failed(peer identity.DeviceID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, failing := o.of[peer]
	return failing
}

// rests applies rule 1.
func (o *outages) rests(peer identity.DeviceID, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	run, failing := o.of[peer]
	return failing && now.Sub(run.latest) < min(run.latest.Sub(run.first), longestRest)
}

// redials paces the dials of colleagues.
type redials struct {
	outages
	start sync.Once
	turns *rate.Limiter
}

// awaitTurn applies rule 2. It fails at once if the turn would come after ctx has ended.
func (r *redials) awaitTurn(ctx context.Context, peer identity.DeviceID) error {
	if !r.failed(peer) {
		return nil
	}
	r.start.Do(func() { r.turns = rate.NewLimiter(redialsPerSec, redialBurst) })
	if err := r.turns.Wait(ctx); err != nil {
		return fmt.Errorf("wait to call a colleague again: %w", err)
	}
	return nil
}
