package replacehosts

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// Network is what a [Keeper] needs of the mesh.
type Network interface {
	Directory() []mesh.Entry
	// Willing returns the cards of the first n of some peers that would host a space of these owners.
	Willing(ctx context.Context, peers []mesh.Entry, owners []identity.PersonID, n int) []identity.Card
}

// Keeper is one community peer's part in repairing its spaces. It is not safe for concurrent use.
type Keeper struct {
	Device  *identity.Device
	Log     *slog.Logger
	Network Network
	Node    *replicate.Node
	Now     func() time.Time
	Waits   Waits
	// Every is how often it reviews a space that needs nothing.
	Every time.Duration

	reviewed time.Time
	spaces   map[authority.SpaceID]*memory
}

// memory is what a keeper has seen of one space.
type memory struct {
	space      Space
	conditions map[identity.DeviceID]condition
	misplaced  lasting[bool]
	// next is the first step that was due at the last look, which is zero if none was.
	next lasting[Step]
	// proposeAt is the earliest time for another proposal, and recruited when a learner was last seen.
	proposeAt, recruited time.Time
	// busy is set while the space is looked at often, and idle if the last step found nobody to recruit.
	busy, idle bool
}

// condition is how a host has been.
type condition struct {
	lasting[Condition]
	// withManyUntil outlasts the return of the many, since they do not all come back in the same moment.
	withManyUntil time.Time
}

// lasting is a value, and since when it has been so.
type lasting[T comparable] struct {
	value T
	since time.Time
}

// note takes the present value, and returns how long it has lasted.
func (l *lasting[T]) note(value T, now time.Time) time.Duration {
	if l.value != value || l.since.IsZero() {
		*l = lasting[T]{value, now}
	}
	return now.Sub(l.since)
}

// Run repairs until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for await.Sleep(ctx, k.Pace()) == nil {
		k.Look(ctx)
	}
}

// Pace is how often to call Look.
func (k *Keeper) Pace() time.Duration { return k.Every / looksPerReview }

// Look deals with the spaces that are new or are changing their hosts, and now and then with all.
func (k *Keeper) Look(ctx context.Context) {
	now := k.Now()
	all := now.Sub(k.reviewed) >= k.Every
	councils := k.Node.Councils(func(id authority.SpaceID) bool { return all || k.spaces[id] == nil || k.spaces[id].busy })
	if len(councils) == 0 && !all {
		return
	}
	known, directory := k.spaces, k.Network.Directory()
	if all {
		k.reviewed, k.spaces = now, make(map[authority.SpaceID]*memory, len(councils))
	}
	looks := make([]*look, len(councils))
	for i, c := range councils {
		m := known[c.Space]
		if m == nil {
			m = &memory{busy: known != nil} // It has just become a host, and the next step may be its to propose.
		}
		k.spaces[c.Space] = m
		looks[i] = &look{Keeper: k, council: c, memory: m, now: now, directory: directory, ranked: Ranking(directory, c.Space, c.Owners, c.Policy)}
		m.space = looks[i].describe()
	}
	slices.SortStableFunc(looks, func(a, b *look) int { return a.memory.space.copies() - b.memory.space.copies() })
	for _, l := range looks {
		if l.now = k.Now(); ctx.Err() == nil {
			l.act(ctx)
		}
	}
}

// filling returns the copies of each space that is getting another. One that takes long no longer holds the rest up.
func (k *Keeper) filling(now time.Time) (copies []int) {
	for _, m := range k.spaces {
		asking := m.next.value.Action == Recruit && !m.idle && now.Before(m.proposeAt)
		if asking || slices.ContainsFunc(m.space.Hosts, func(h Host) bool { return h.Learner && h.Condition == Filling && h.For < k.Waits.Urgent }) {
			copies = append(copies, m.space.copies())
		}
	}
	return copies
}

// look is one look at one space.
type look struct {
	*Keeper
	council   replicate.Council
	memory    *memory
	now       time.Time
	directory []mesh.Entry
	// ranked are the peers that the space would choose today, best first.
	ranked []mesh.Entry
}

func (l *look) act(ctx context.Context) {
	m := l.memory
	space := m.space
	steps := space.Steps(l.Waits)
	learning := slices.ContainsFunc(space.Hosts, func(h Host) bool { return h.Learner })
	if learning {
		m.recruited = l.now
	}
	dueSoon := len(steps) == 0 && len(space.Steps(Waits{l.Waits.Usual - l.Every, l.Waits.Urgent - l.Every})) > 0
	if m.busy = learning || dueSoon || !l.council.Settled && m.busy; len(steps) == 0 || !l.council.Settled {
		m.next.note(Step{}, l.now)
		return
	}
	for _, motion := range l.council.Heard {
		if slices.ContainsFunc(steps, func(step Step) bool { return l.asksFor(ctx, motion, step) }) {
			l.Node.Approve(motion)
			m.busy = true
		}
	}
	// The hosts take turns, so that one proposes and a silent one holds nothing up for long.
	waited, turn := m.next.note(steps[0], l.now), turnOf(l.Device.ID(), space.Hosts)
	if waited >= time.Duration(turn)*l.Every && (waited == 0 || !l.now.Before(m.proposeAt)) {
		if steps[0].Action == Recruit && space.yields(l.filling(l.now)) {
			m.proposeAt = l.now
		} else if m.proposeAt, m.idle = l.now.Add(l.Every/proposalsPerReview), !l.propose(ctx, steps[0]); m.idle {
			m.proposeAt = l.now.Add(l.Every)
		}
	}
	m.busy = m.busy || turn == 0 && !m.idle
}

// turnOf returns how many hosts may propose before one. Those that are staying go first.
func turnOf(self identity.DeviceID, hosts []Host) int {
	staying := func(h Host) bool { return !h.Learner && h.filled() && !h.Leaving && !h.Expelled }
	i := slices.IndexFunc(hosts, func(h Host) bool { return h.ID == self })
	if staying(hosts[i]) {
		hosts = hosts[:i]
	}
	return count(hosts, staying)
}

// Ranking returns the peers that a space's policy lets its hosts choose, best first.
func Ranking(directory []mesh.Entry, space authority.SpaceID, owners []identity.PersonID, policy authority.Policy) []mesh.Entry {
	if len(owners) == 0 {
		return nil
	}
	return slices.DeleteFunc(mesh.RankHosts(directory, owners[0], space), func(e mesh.Entry) bool {
		return len(policy.Among) > 0 && !slices.Contains(policy.Among, e.Key)
	})
}

// Spares returns the peers that a space's hosts would recruit without a wait.
func Spares(directory []mesh.Entry, g *authority.Graph) []mesh.Entry {
	unwelcome, failures := g.Unwelcome(), g.FailedLearners()
	return slices.DeleteFunc(Ranking(directory, g.Space(), g.Owners(), g.Policy()), func(e mesh.Entry) bool {
		return slices.Contains(unwelcome, e.Key) || failures[e.Key] >= eagerTries
	})
}

func (l *look) describe() Space {
	c, m := l.council, l.memory
	var downFor []time.Duration
	for _, e := range l.directory {
		if e.Down {
			downFor = append(downFor, e.DownFor)
		}
	}
	space, conditions := Space{Want: c.Policy.Hosts}, map[identity.DeviceID]condition{}
	for _, seat := range c.Seats {
		h := Host{ID: seat.Device, Learner: seat.Learner, Named: !seat.Replaceable, Condition: conditionOf(seat), Rank: Unranked}
		seen := m.conditions[h.ID]
		h.For = seen.note(h.Condition, l.now)
		if e, listed := find(l.directory, h.ID); listed {
			h.Leaving, h.Expelled, h.Provider = e.Hosting == mesh.HostNobody, e.Expelled, e.Provider
			if e.Down && h.Condition == Silent { // This host may have been watching for less long.
				h.Down, h.WrittenOff = true, e.WrittenOff
				if h.For = max(h.For, e.DownFor); WentDownWithMany(e.DownFor, downFor, len(l.directory), l.Waits) {
					seen.withManyUntil = l.now.Add(l.Waits.Urgent)
				}
			}
			if e.Hosting == mesh.HostAnyone {
				h.Rank = slices.Index(l.ranked, e)
			}
		}
		h.WithMany, conditions[h.ID] = l.now.Before(seen.withManyUntil), seen
		h.Misplaced = h.Rank >= mesh.OwnerPool && len(c.Policy.Among) == 0
		space.Hosts = append(space.Hosts, h)
	}
	m.conditions = conditions
	misplaced := space.misplaced() || space.crowded() && len(c.Policy.Among) == 0
	share := float64(binary.BigEndian.Uint16(c.Space[:])) / (1 << 16)
	if m.misplaced.note(misplaced, l.now) >= time.Duration(float64(l.Waits.Urgent)*(1+share*(balanceSpread-1))) && misplaced {
		uplink := l.Node.Uplink()
		space.MayBalance = uplink.Capacity == 0 || uplink.Sending < spareUplink*uplink.Capacity
	}
	return space
}

func conditionOf(seat replicate.Seat) Condition {
	caughtUp := protocol.Ready
	if seat.Learner {
		caughtUp = protocol.Current
	}
	switch st := seat.Standing; {
	case st == 0, st&(protocol.Declined|protocol.Removed) != 0:
		return Silent
	case st&protocol.NoRoom != 0:
		return Full
	case st&caughtUp == 0, st&protocol.CatchingUp != 0:
		return Filling
	}
	return Filled
}

func find(entries []mesh.Entry, key identity.DeviceID) (mesh.Entry, bool) {
	if i := slices.IndexFunc(entries, func(e mesh.Entry) bool { return e.Key == key }); i >= 0 {
		return entries[i], true
	}
	return mesh.Entry{}, false
}

// candidates returns the best n peers that are willing to be recruited. Those that have failed as learners come last.
// One failure may only mean that it was no longer wanted. After each further one, it waits longer.
func (l *look) candidates(ctx context.Context, action Action, n int) []identity.Card {
	var (
		unwelcome []identity.DeviceID
		failures  map[identity.DeviceID]int
	)
	_ = l.Node.Graph(l.council.Space, func(g *authority.Graph) { unwelcome, failures = g.Unwelcome(), g.FailedLearners() }) // a node never drops a graph
	since := l.now.Sub(l.memory.recruited)
	if since < l.Waits.afterFailures(len(failures)-eagerFailures) {
		return nil
	}
	ranked := l.ranked
	if action == Rebalance {
		ranked = ranked[:min(len(ranked), mesh.OwnerPool)]
	}
	ranked = slices.DeleteFunc(slices.Clone(ranked), func(e mesh.Entry) bool {
		failed := failures[e.Key]
		return slices.Contains(unwelcome, e.Key) || action == Rebalance && failed > 0 || since < l.Waits.afterFailures(failed-eagerTries)
	})
	ranked = l.memory.space.Prefer(ranked, action, l.Waits)
	slices.SortStableFunc(ranked, func(a, b mesh.Entry) int { return failures[a.Key] - failures[b.Key] })
	return l.Network.Willing(ctx, ranked, l.council.Owners, n)
}

// afterFailures is how long to recruit nobody, once so many more have failed than are tried at once.
func (w Waits) afterFailures(excess int) time.Duration {
	if excess < 0 {
		return 0
	}
	return min(w.Urgent<<min(excess, 10), w.Usual)
}

// propose reports whether it asked the other hosts to approve a step.
func (l *look) propose(ctx context.Context, step Step) bool {
	var recruit identity.Card
	if step.Action <= Rebalance {
		cards := l.candidates(ctx, step.Action, 1)
		if len(cards) == 0 {
			return false
		}
		recruit = cards[0]
	}
	var motion authority.Motion
	var err error
	_ = l.Node.Graph(l.council.Space, func(g *authority.Graph) {
		switch person, _ := g.PersonOf(step.Peer); step.Action {
		case Promote:
			motion, err = g.MoveGrant(l.Device, person, false)
		case Dismiss:
			motion, err = g.MoveRevoke(l.Device, step.Peer)
		default:
			motion, err = g.MoveGrant(l.Device, recruit.Person, true)
		}
	})
	if err != nil {
		l.Log.Warn("cannot propose a change of hosts", "error", err)
		return false
	}
	l.Node.Move(motion, recruit)
	return true
}

// asksFor reports whether a motion is for a step, and nothing more.
func (l *look) asksFor(ctx context.Context, motion authority.Motion, step Step) (asks bool) {
	grants := motion.Kind() == authority.KindGrant && motion.Level() == authority.Hold && !motion.Relay() && len(motion.Overrides()) == 0 && !motion.OverridesPast()
	if step.Action <= Rebalance {
		return grants && motion.Learner() &&
			slices.ContainsFunc(l.candidates(ctx, step.Action, choices), func(card identity.Card) bool { return card.Person == motion.Person() })
	}
	_ = l.Node.Graph(l.council.Space, func(g *authority.Graph) {
		person, _ := g.PersonOf(step.Peer)
		target, _ := g.Describe(motion.Target())
		asks = step.Action == Promote && grants && !motion.Learner() && motion.Person() == person ||
			step.Action == Dismiss && motion.Kind() == authority.KindRevoke && target.To.Person == person
	})
	return asks
}
