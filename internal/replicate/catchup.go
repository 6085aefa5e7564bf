package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/protocol"
)

// catchUp decides whether a node's records are recent enough to serve stored content by.
type catchUp struct {
	// done is set once the node has compared records since it started or woke.
	done  bool
	since time.Time
	// reconciled is set once it has compared content too, and the observer has heard of what came.
	reconciled bool
	// newsAt is when a backlog last brought something.
	newsAt time.Time
	// slept is set if it had caught up before, in this process, so its disk is not old.
	slept bool
	// witness is set if the space has caught up in this incarnation of the store.
	witness bool
	// seeding is set while a host that had an empty or restored store fetches content.
	seeding bool
	// refilling is set while any host that has started or woken fetches what it missed. It serves
	// meanwhile, but a device does not take a comparison with it for the last word.
	refilling bool
	// rebuilding is set if it is the only host, began with an empty or restored store, and has several members to hear from.
	rebuilding bool

	// behindHost and behindDevice are set while such a member has announced heads that are not here.
	behindHost, behindDevice bool
	// lostHeads were announced by a host whose connection then ended.
	lostHeads []authority.RecordID
	lostUntil time.Time
	// The pauses that devices cause are charged to spent, which starts afresh each window.
	spent              time.Duration
	charged, windowEnd time.Time
}

// current reports whether stored content may be served.
func (s *space) current() bool {
	u := &s.catchUp
	return u.done && !u.behindHost && (!u.behindDevice || u.spent >= pauseBudget)
}

// fallBehind makes the space catch up again.
func (s *space) fallBehind() {
	u := &s.catchUp
	u.slept, u.done, u.reconciled, u.since = u.slept || u.done, false, false, s.n.now
	s.wakeIn(0)
}

// updatePause follows a change in what members have announced, or in what is held.
func (s *space) updatePause() {
	u, now, was := &s.catchUp, s.n.now, s.current()
	if u.behindDevice {
		u.spent += now.Sub(u.charged)
	}
	if u.charged = now; now.After(u.windowEnd) {
		u.spent, u.windowEnd = 0, now.Add(pauseWindow)
	}
	if u.lostHeads = s.absent(u.lostHeads); s.due(u.lostUntil) {
		u.lostHeads, u.lostUntil = nil, time.Time{}
	}
	u.behindHost, u.behindDevice = len(u.lostHeads) > 0, false
	for _, c := range s.channels {
		if len(c.records.missing) > 0 && c.membership == authority.Member {
			u.behindHost, u.behindDevice = u.behindHost || c.host, u.behindDevice || !c.host
		}
	}
	if u.behindDevice && u.spent < pauseBudget {
		s.wakeIn(pauseBudget - u.spent)
	}
	if !was && s.current() {
		s.stir()
	}
}

// absent filters, in place, the records that are not here.
func (s *space) absent(ids []authority.RecordID) []authority.RecordID {
	if s.graph == nil {
		return ids
	}
	return slices.DeleteFunc(ids, s.graph.Has)
}

func (s *space) tickCatchUp() {
	u := &s.catchUp
	if u.behindDevice || !u.lostUntil.IsZero() {
		s.updatePause()
	}
	if !u.done && s.membership != authority.Stranger && s.heardEnough() {
		seed := s.host && !u.witness
		s.finishCatchUp()
		u.refilling = s.host
		u.rebuilding = seed && len(s.graph.Hosts()) == 1 && len(s.graph.Members()) > 2
		if u.seeding = u.seeding || seed; seed {
			s.compareAll(nil, 0)
		}
	}
	if u.seeding && !s.hostsMayHaveMore() {
		u.seeding = false
		s.stir()
	}
	if u.refilling && (slices.ContainsFunc(s.channels, (*channel).hasRefilled) || !s.hostsMayHaveMore() && !s.expectsPeers()) {
		u.refilling = false
		s.stir()
	}
}

// expectsPeers reports whether a peer that may have more than this host may only be redialling:
// another host, or any member if the only host has lost its store.
func (s *space) expectsPeers() bool {
	u := &s.catchUp
	if u.rebuilding {
		return !s.due(later(u.since, u.newsAt).Add(catchUpWait))
	}
	unmet := func(host identity.DeviceID) bool {
		return host != s.n.self && !slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.peer == host && c.inSync() })
	}
	return slices.ContainsFunc(s.graph.Hosts(), unmet) && !s.due(u.since.Add(catchUpWait))
}

// hasRefilled reports whether this node has all that a host has which missed nothing itself.
func (c *channel) hasRefilled() bool {
	return c.host && whole(c.theirs) && c.inSync()
}

// hostsMayHaveMore reports whether this host has yet to compare content with another.
// One that is slow to answer is passed over only if another has been compared.
func (s *space) hostsMayHaveMore() bool {
	var compared, slow bool
	for _, c := range s.channels {
		switch {
		case !s.host || !c.host || c.mode != protocol.Full || c.theirs&protocol.Ready == 0:
		case c.inSync():
			compared = true
		case c.link.well():
			return true
		default:
			slow = true
		}
	}
	return slow && !compared
}

// heardEnough applies the rule for catching up. Every reachable host that the
// node has asked must have answered, and someone must vouch for the result:
//
//   - for a host, another host or an owner's device, because its own disk may be old;
//   - for a device, a host, or after a wait any member;
//   - failing those, the node itself, if its store was not wiped or restored and it
//     is a device, the only host, or a host that merely slept.
func (s *space) heardEnough() bool {
	u, self := &s.catchUp, s.n.self
	waited := s.due(u.since.Add(catchUpWait))
	var byHost, byOwner, byMember bool
	for _, c := range s.channels {
		if c.answered() && c.membership == authority.Member && c.theirs&protocol.Witness != 0 {
			byHost, byOwner, byMember = byHost || c.host, byOwner || s.graph.IsOwner(c.link.peer), true
		}
	}
	// A device that has one host's word gives the others only a moment, and less if it has nothing to serve.
	moment := grace
	if len(s.items) == 0 {
		moment = s.patience()
	}
	impatient := waited || (byHost && !s.host && s.due(u.since.Add(moment)))
	alone := true
	for _, host := range s.graph.Hosts() {
		if host != self {
			alone = false
			if !impatient && s.awaits(host) {
				return false
			}
		}
	}
	if s.host {
		return byHost || byOwner || (u.witness && (alone || (u.slept && waited)))
	}
	return byHost || ((waited || alone) && (byMember || u.witness))
}

// awaits reports whether a host has been asked, or will be, and may yet answer.
func (s *space) awaits(host identity.DeviceID) bool {
	asked := false
	for _, c := range s.channels {
		if c.link.peer == host {
			if c.answered() {
				return false
			}
			asked = true
		}
	}
	r := s.n.remotes[host]
	if r == nil {
		return asked || s.host
	}
	return asked || (r.failures == 0 && (s.host || slices.Contains(r.waiting, s)))
}

func (s *space) finishCatchUp() {
	u := &s.catchUp
	u.done = true
	if !u.witness {
		u.witness = true
		if len(s.n.disk.unwritten) == 0 { // The mark must not outlive the records that it speaks of.
			s.n.remember(witnessMark(s.id, s.n.cfg.Store.Incarnation()))
			s.n.wantSync()
		}
	}
	s.reroute()
	s.stir()
}

// CatchingUp reports whether a space, or with the zero ID any, has yet to be compared
// since the node started, woke or joined it, and a peer to compare with is in reach.
// What is held may be old meanwhile. It is so for catchUpPatience at most.
func (n *Node) CatchingUp(id authority.SpaceID) bool {
	n.lock()
	defer n.unlock()
	if id == (authority.SpaceID{}) {
		return slices.ContainsFunc(n.order, (*space).catchingUp)
	}
	s := n.spaces[id]
	return s != nil && s.catchingUp()
}

func (s *space) catchingUp() bool {
	u := &s.catchUp
	if u.reconciled || s.n.reached(u.since.Add(catchUpPatience)) || (u.done && s.membership == authority.Former) {
		return false
	}
	return s.routes.inReach || s.n.reached(s.routes.at) || s.lacksRecords() ||
		// A host with an empty or restored store may have its records from a peer that is behind.
		(s.host && !u.witness) ||
		// A host that is past its grace is slow, and not yet out of reach.
		slices.ContainsFunc(s.routes.seeds, s.awaits) || (s.graph != nil && !s.host && slices.ContainsFunc(s.graph.Hosts(), s.awaits))
}

// Release lets a space be served by the records that are here. It is for an
// operator who knows that the space's other hosts and its owners are gone for good.
func (n *Node) Release(id authority.SpaceID) error {
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err == nil {
		s.finishCatchUp()
	}
	return err
}
