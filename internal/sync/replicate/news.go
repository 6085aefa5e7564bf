package replicate

import (
	"context"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/protocol"
)

// AwaitNews waits until most hosts have answered since some time, and a scope has been compared with them since.
// A device that is current may still lack a write, if its links have only just fallen silent. Without hosts it does not wait.
func (n *Node) AwaitNews(ctx context.Context, space authority.SpaceID, scope authority.ScopeID, ago time.Duration) error {
	n.lock()
	since := n.now.Add(-ago)
	n.unlock()
	return askUntilHeard(ctx, func() (bool, error) {
		answered, err := n.askForCuts(space, scope, since)
		return n.askForItems(space, scope, since) && answered, err
	})
}

// askForItems reports whether most hosts have sent all that they had of a scope at some time. If not, it asks for that.
// A device that reaches fewer, as a phone may, needs all of those, and one of them must be in step with most of the others.
func (n *Node) askForItems(space authority.SpaceID, scope authority.ScopeID, since time.Time) bool {
	n.lock()
	defer n.unlock()
	s, err := n.known(space)
	if err != nil {
		return false
	}
	sc := s.ByScope[scope]
	if sc == nil || s.host || len(s.graph.Hosts()) == 0 {
		return true
	}
	gave, inStep, owed := map[identity.DeviceID]bool{}, false, false
	for _, c := range s.channels {
		if !c.host || !c.shares(sc.Main) {
			continue
		}
		if c.compare.provenSince(sc.Main, since) {
			gave[c.link.peer], inStep = true, inStep || c.theirs&protocol.Current != 0
		} else {
			owed = owed || c.serves()
		}
	}
	rt := &s.routes
	if 2*len(gave) > len(s.graph.Hosts()) {
		return true
	} else if rt.consulting.until = n.now.Add(2 * unhurried); !rt.consulting.begun {
		s.reroute()
	}
	return rt.consulting.begun && !rt.hopeful && !owed && inStep
}

// consultation lasts while a request keeps asking for news. It has begun once the routes have been chosen for it.
type consultation struct {
	until time.Time
	begun bool
}

// consults reports whether the routes that are being chosen are for a consultation.
func (rt *routes) consults() bool {
	if rt.consulting.begun = rt.space.n.now.Before(rt.consulting.until); rt.consulting.begun {
		rt.chooseAt(rt.consulting.until)
	}
	return rt.consulting.begun
}

// freshComparison follows a comparison that a request waits for. Unlike a doubt, it leaves the set settled meanwhile.
type freshComparison struct {
	// asked is set while one is awaited, and count is the channel's count of doubts from then on.
	asked time.Time
	count uint32
	// proven is when the latest one that has ended was asked for.
	proven time.Time
}

// provenSince reports whether a comparison has begun and ended since some time. If not, it sees that one is on its way.
func (cs *comparisons) provenSince(set *history.ItemSet, since time.Time) bool {
	v := &cs.sets[set.Slot]
	if v.fresh == nil {
		v.fresh = new(freshComparison)
	}
	if !v.fresh.proven.Before(since) {
		return true
	} else if cs.channel.mode != protocol.Full {
		return false
	}
	if v.fresh.asked.IsZero() {
		cs.doubts++
		v.fresh.asked, v.fresh.count = cs.channel.link.n.now, cs.doubts
	}
	if v.until.IsZero() {
		cs.book(set, 0)
	}
	return false
}

// ended follows a comparison that has kept nothing back, and that began at some count of doubts.
func (f *freshComparison) ended(begunAt uint32) {
	if f != nil && !f.asked.IsZero() && begunAt >= f.count {
		f.proven, f.asked = f.asked, time.Time{}
	}
}
