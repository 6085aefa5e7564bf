package replicate

import (
	"fmt"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/agenda"
	"harborline/internal/identity"
	"harborline/internal/sync/brake"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/reseal"
	"harborline/internal/sync/terms"
	"harborline/internal/sync/uplink"
)

// space is everything that a node knows about one space. It holds the graph, and has one part for each job.
type space struct {
	// Space has the items, and says which count and which are erased.
	history.Space

	n  *Node
	id authority.SpaceID
	// graph is nil until the genesis arrives.
	graph *authority.Graph
	// lastCut is the latest cut applied here. A new write must cite it.
	lastCut authority.RecordID
	// problem is why the space cannot be held, if it cannot.
	problem error

	// This node's place in the space, as of the last record.
	membership authority.Membership
	host       bool
	relaying   bool
	// fresh is how far this copy can be trusted.
	fresh freshness.Copy
	// witnessed is set if it has been a witness in this incarnation of the store. Whether it is one now, fresh says.
	witnessed bool
	// cardChecked is set once the retirements on this person's card have been looked for, since the start or since it became a member.
	cardChecked bool

	writes uint64

	channels []*channel
	// work has a part for each scope, in the same order.
	work []*scopeWork
	// flow is what the space has had of the uplink.
	flow uplink.Flow
	// lateUntil is when its small writes go first again, after some have waited too long for the uplink.
	lateUntil time.Time
	brake     brake.Brake
	// next is when tick must run.
	next *agenda.Slot[*space]
	// stirred is set while it is among the node's stirred spaces.
	stirred bool

	// Authority and freshness.
	standing    standing
	council     council
	elections   elections
	unchecked   unchecked
	pending     pendingRecords
	voting      voting
	late        lateRecords
	review      review
	tightenings terms.Tightenings
	expiries    expiries
	recordTurn  recordTurn
	secondHand  secondHand
	freshRun    freshRun
	overtakers  overtakers
	putOff      putOff
	outdated    outdated

	// Whom it talks to.
	routes   routes
	steering steering
	relay    relayer
	streams  streams
	feed     spaceFeed
	swarm    swarm
	pushed   pushedLately

	// Items on their way in.
	loader   loader
	damage   damage
	room     room
	rations  rations
	parked   parker
	asking   asking
	backfill backfill
	previews previews
	runKeys  runKeys
	ages     ages

	// Items on their way to being safe.
	outbox    outbox
	inquiries inquiries
	reporter  reporter
}

func newSpace(n *Node, id authority.SpaceID) *space {
	s := &space{n: n, id: id, fresh: freshness.NewCopy(n.born, n.now, n.disk.wasLost())}
	s.next = n.ticks.NewSlot(s)
	s.standing.space, s.pending.space, s.review.space, s.recordTurn.space = s, s, s, s
	s.unchecked.space, s.putOff.space = s, s
	s.council.space, s.elections.space = s, s
	s.standing.hostedBefore = n.cfg.Hosted != nil && n.cfg.Hosted(id)
	s.expiries.space, s.voting.space, s.late.space = s, s, s
	s.routes.space, s.steering.space, s.relay.space = s, s, s
	s.loader.space, s.room.space, s.rations.space, s.parked.space, s.asking.space = s, s, s, s, s
	s.outbox.space, s.inquiries.space, s.reporter.space = s, s, s
	s.streams.space, s.feed.space, s.swarm.space = s, s, s
	s.previews.space, s.backfill.space = s, s
	s.initHistory()
	return s
}

// space returns a space, which it makes if need be.
func (n *Node) space(id authority.SpaceID) *space {
	s := n.spaces[id]
	if s != nil {
		return s
	}
	s = newSpace(n, id)
	n.spaces[id], n.order = s, append(n.order, s)
	for _, l := range slices.Clone(n.links) {
		switch c := l.unattached[id]; {
		case c == nil:
		case c.admission.stage == introduced && !n.cfg.Community:
			l.detach() // Its records were ignored, and it sends them again only on a new connection.
		default:
			c.attach(s)
		}
	}
	s.reroute()
	return s
}

// known returns a space whose genesis is here.
func (n *Node) known(id authority.SpaceID) (*space, error) {
	s := n.spaces[id]
	switch {
	case s != nil && s.problem != nil:
		return nil, s.problem
	case s != nil && s.loader.lost != nil:
		return nil, errLostRecords
	case s == nil || s.graph == nil:
		return nil, fmt.Errorf("%w: this peer has no records of that space", ErrNotFound)
	}
	return s, nil
}

// Spaces lists the spaces whose records this node has, in the order that it met them. It leaves out those that it only relays.
func (n *Node) Spaces() []authority.SpaceID {
	n.lock()
	defer n.unlock()
	var ids []authority.SpaceID
	for _, s := range n.order {
		if s.graph != nil && !s.relaying {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// Join fetches a space from the given peers, and keeps trying across restarts.
func (n *Node) Join(id authority.SpaceID, peers []identity.DeviceID) error {
	n.lock()
	defer n.unlock()
	s := n.space(id)
	peers = peers[:min(len(peers), maxSeeds)]
	s.unchecked.add(peers)
	s.reroute()
	if s.membership == authority.Member && s.routes.primary.usable() {
		return nil
	}
	// A member keeps them too: the link may be for a grant that follows a cut it has not seen.
	s.routes.seeds = slices.Clone(peers)
	s.routes.lingerUntil = n.now.Add(lingerAfterRemoval)
	_, err := n.disk.append(layout.JoinMark(id, s.routes.seeds))
	n.disk.wantSync()
	return err
}

func (s *space) wakeAt(t time.Time) {
	if !t.IsZero() {
		s.next.Book(t)
		s.n.wakeAt(t)
	}
}

func (s *space) wakeIn(d time.Duration) time.Time {
	t := s.n.now.Add(d)
	s.wakeAt(t)
	return t
}

// due reports whether a deadline has passed, and otherwise keeps a tick booked for it.
func (s *space) due(t time.Time) bool {
	if s.n.reached(t) {
		return true
	}
	s.wakeAt(t)
	return false
}

// wakeChannels follows a change that may let waiting messages out, or start a comparison.
func (s *space) wakeChannels() {
	for _, c := range s.channels {
		c.wake()
	}
	s.wakeIn(0)
}

func (s *space) tick() {
	s.stir()
	if s.due(s.routes.at) {
		s.routes.choose()
	}
	s.recordTurn.tickRun()
	s.secondHand.tick(s)
	for _, c := range s.channels {
		c.records.tickAnnounce()
		c.compare.tickAnswer()
	}
	s.room.tick()
	if s.standing.tick(); s.outdated.parked {
		return
	}
	s.expiries.tick()
	if s.graph == nil {
		return
	}
	for _, c := range s.channels {
		c.admission.tick()
		c.compare.tick()
		c.hints.tick()
		c.publicNews.tick()
		c.follower.tick()
		c.pushBack.tick()
		c.promises.tick()
	}
	s.pushed.tick(s)
	s.tickAges()
	s.steering.tick()
	s.relay.tick()
	s.routes.tickPulse()
	s.backfill.tick()
	s.damage.tick(s)
	s.Blobs.Orphans.Tick(&s.Space)
	s.previews.tick()
	s.overtakers.tick(s)
	s.parked.tick()
	s.asking.tick()
	s.swarm.tick()
	s.Evidence.Tick()
	s.outbox.tick()
	s.late.tick()
	s.voting.cast()
	s.review.tick()
	s.pending.tick()
	s.elections.tick()
	s.inquiries.tick()
	s.Recounts.Tick()
	for _, sc := range s.Scopes {
		tickKeys(sc)
		tickHandOver(sc)
		sc.TickErasures()
		sc.TickEnvelopes()
		sc.TickStubs()
	}
}

// holds reports whether a device may hold one of the space's scopes, and is meant to.
func (s *space) holds(device identity.DeviceID, sc *history.Scope) bool {
	return gate.Holds(s.graph, device, sc.ID) && !s.graph.IsRelay(device) || s.hasSuccessor(device)
}

// scopeWork is what is under way with other peers in one scope.
type scopeWork struct {
	handOver     *handOver
	keys         wantedKeys
	questions    reseal.Queue
	proofreading proofreading
	// turns has the channel that fills each of its two sets.
	turns [2]turn
}

func (s *space) addScopeWork() { s.work = append(s.work, &scopeWork{}) }

func workOf(sc *history.Scope) *scopeWork { return spaceOf(sc.Space).work[sc.Main.Slot/2] }

func turnOf(set *history.ItemSet) *turn { return &workOf(set.In).turns[set.Slot%2] }

func (n *Node) checkKnown(id authority.SpaceID) error {
	_, err := n.known(id)
	return err
}
