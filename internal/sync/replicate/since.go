package replicate

import (
	"context"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
)

// AwaitCuts waits until a scope's versions are judged by every cut that was confirmed before the call.
// A device that is current may still lack one, if its links have only just fallen silent.
func (n *Node) AwaitCuts(ctx context.Context, space authority.SpaceID, scope authority.ScopeID) error {
	n.lock()
	since := n.now
	n.unlock()
	return askUntilHeard(ctx, func() (bool, error) { return n.askForCuts(space, scope, since) })
}

func askUntilHeard(ctx context.Context, ask func() (heard bool, _ error)) error {
	for wait := time.Millisecond; ; wait = min(2*wait, unhurried) {
		if heard, err := ask(); heard || err != nil {
			return err
		} else if err := await.Sleep(ctx, wait); err != nil {
			return err
		}
	}
}

// askForCuts reports whether most hosts have given their records since some time, directly or through a lease. If not, it asks them.
func (n *Node) askForCuts(space authority.SpaceID, scope authority.ScopeID, since time.Time) (heard bool, _ error) {
	n.lock()
	defer n.unlock()
	s, err := n.known(space)
	if err != nil {
		return false, err
	}
	hosts := len(s.graph.Hosts())
	gave := map[identity.DeviceID]bool{}
	for _, c := range s.channels {
		if c.host && !c.lease.gave.Before(since) {
			gave[c.link.peer] = true
		}
	}
	if began, held := s.LeaseBegan(); hosts == 0 || 2*len(gave) > hosts || held && !began.Before(since) {
		sc := s.ByScope[scope]
		return sc == nil || !sc.StaleSupport, nil
	}
	for _, c := range s.channels {
		if c.host {
			c.link.renewal.askWithin(0)
		}
	}
	return false, nil
}
