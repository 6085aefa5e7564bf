package replicate

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/colleagues"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// With no host in reach, the devices of a quiet space all meet at the first few that answer. Those could not pass on
// the writes of a busy one, whose devices therefore form a tree, by package colleagues.

const (
	// parentDials is how many parents a device tries at once.
	parentDials = 3
	// It passes on so many missed versions as live ones, a second and at once.
	hastenedRate  = 16
	hastenedBurst = 256
)

// branch is a device's place in that tree.
type branch struct {
	limit colleagues.Limit
	// order has this device and the other members. Those who hold the most scopes come first, so that one link can serve a group and the scopes around it.
	order []identity.DeviceID
	// parents has one for each scope at most.
	parents []identity.DeviceID
	// choosyUntil is set while it lacks a parent. Until then it waits for the best one, and afterwards it takes any peer.
	choosyUntil time.Time
	hastened    *rate.Limiter
}

// noteLive follows a live version's arrival on a device.
func (b *branch) noteLive(s *space, bytes int) {
	n := s.n
	if b.limit.Add(n.now, bytes, func() float64 { return n.uplink.Load(n.now).Capacity }) && s.routes.amongColleagues {
		s.reroute()
	}
}

// needed reports whether the space has more members than one device could feed.
func (b *branch) needed(s *space) bool {
	return len(s.routes.members) > max(b.limit.Children(), directDials)
}

// climb keeps a channel to a parent for each scope, and returns the scopes that have one or soon may.
func (b *branch) climb(s *space) (served []*scope) {
	was := b.parents
	if b.parents = nil; !b.needed(s) {
		return nil
	}
	if b.order == nil {
		b.sort(s)
	}
	for _, c := range s.channels {
		if c.ours&protocol.Narrow != 0 && !b.turnsAway(c) {
			c.wake()
		}
	}
	earlier := map[*scope][]identity.DeviceID{}
	for _, sc := range s.scopes {
		if sc.held && (sc.id != s.id.Public() || s.graph.DeviceLevel(s.n.self, sc.id) < authority.Write) { // Only another publisher's receipt saves a public write.
			served, earlier[sc] = append(served, sc), b.before(sc)
		}
	}
	slices.SortStableFunc(served, func(x, y *scope) int { return len(earlier[x]) - len(earlier[y]) })
	until, lacking := cmp.Or(b.choosyUntil, s.n.now.Add(grace/2+s.n.slack())), false
	choosy := s.n.now.Before(until)
	served = slices.DeleteFunc(served, func(sc *scope) bool {
		found, waiting := b.findParent(s, earlier[sc], was, choosy)
		lacking = lacking || !found
		return !found && (!waiting || !choosy)
	})
	if b.choosyUntil = (time.Time{}); lacking {
		if b.choosyUntil = until; choosy {
			s.routes.chooseAt(until)
		}
	}
	return served
}

func (b *branch) sort(s *space) {
	b.order = s.routes.ranked(append(slices.Clone(s.routes.members), s.n.self))
	held := map[identity.DeviceID]int{}
	for _, member := range b.order {
		for _, sc := range s.scopes {
			if s.holds(member, sc) {
				held[member]++
			}
		}
	}
	slices.SortStableFunc(b.order, func(x, y identity.DeviceID) int { return held[y] - held[x] })
}

// before lists the holders of a scope that come before this device. Writers are first, since a reader's receipt may not save a write.
func (b *branch) before(sc *scope) (list []identity.DeviceID) {
	s, judged := sc.s, sc.id
	if judged == s.id.Public() { // Few write there, and an order of its own would need links of its own.
		judged = s.id.Root()
	}
	for _, writers := range [...]bool{true, false} {
		for _, member := range b.order {
			switch {
			case writers != (s.graph.DeviceLevel(member, judged) >= authority.Write):
			case member == s.n.self:
				return list
			case s.holds(member, sc):
				list = append(list, member)
			}
		}
	}
	return nil
}

// findParent keeps the parent that it has, or takes the first with room. Until there is one, a full one will do. It also reports whether a call is under way.
func (b *branch) findParent(s *space, earlier, was []identity.DeviceID, choosy bool) (found, calling bool) {
	rt := &s.routes
	if slices.ContainsFunc(b.parents, func(peer identity.DeviceID) bool { return slices.Contains(earlier, peer) }) {
		return true, false
	}
	candidates := slices.DeleteFunc(slices.Clone(was), func(peer identity.DeviceID) bool { return !slices.Contains(earlier, peer) })
	for _, place := range colleagues.Parents(len(earlier), b.limit.Children()) {
		if !slices.Contains(was, earlier[place]) {
			candidates = append(candidates, earlier[place])
		}
	}
	var roomy, full *channel
	waiting := 0
	for _, peer := range candidates {
		if roomy != nil || waiting >= parentDials {
			break
		}
		switch c, h := rt.reach(peer, protocol.Quiet, otherBackoff); {
		case h == hopeful:
			waiting++
		case h == down || c.theirs&protocol.Ready == 0: // With no lease it passes nothing on.
		case c.narrow():
			full = cmp.Or(full, c)
		default:
			roomy = c
		}
	}
	if waiting > 0 && choosy { // A better one may yet answer, and each move costs a comparison.
		if roomy = nil; full != nil && full.mode != protocol.Full {
			full = nil
		}
	}
	parent := cmp.Or(roomy, full)
	if parent != nil {
		parent.setMode(protocol.Full)
		b.parents = append(b.parents, parent.link.peer)
	}
	return parent != nil, waiting > 0
}

// feedsColleague reports whether this device pushes every write to another on a channel.
func (c *channel) feedsColleague() bool { return !c.host && c.mode == protocol.Full && c.link.well() }

// turnsAway reports whether this device has all the children that it can feed, without the other end of a channel. A second parent takes the place of one.
// Those who came first stay, since each move costs a comparison.
func (b *branch) turnsAway(c *channel) bool {
	s := c.space
	if s.host || c.opener || c.host || len(s.channels) <= b.limit.Children() || !b.needed(s) {
		return false
	}
	parents, children, passed := 0, 0, false
	for _, other := range s.channels {
		switch {
		case !other.feedsColleague():
		case other.opener:
			parents++
		case other == c:
			passed = true
		case !passed:
			children++
		}
	}
	return children >= max(1, b.limit.Children()-max(0, parents-1))
}

// hastens reports whether a version that was missed should go on as a live one. Each hop would otherwise cost it a comparison.
// That is for the few writes that fall into a change of parents, and not for a backlog.
func (b *branch) hastens(m *protocol.Item, from *channel) bool {
	if from == nil || from.host || !from.space.routes.amongColleagues || !b.needed(from.space) ||
		!m.Item.Kind.Carried() || m.Flags&(protocol.Live|protocol.Bare) != 0 || sizeOf(m) > uplink.SmallWrite {
		return false
	}
	if b.hastened == nil {
		b.hastened = rate.NewLimiter(hastenedRate, hastenedBurst)
	}
	return b.hastened.AllowN(from.link.n.now, 1)
}
