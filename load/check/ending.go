package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/load/check/model"
)

// ending is the state of a machine's connected peers at one moment.
type ending struct {
	run      *Run
	machine  *machine
	peers    []*witness
	byDevice map[identity.DeviceID]*witness
	found    tally
	// converged is when a peer last gained or lost a record or a document's item.
	converged int64

	mu      sync.Mutex
	digests []spaceDigest
	reads   []readBack
	exams   []*exam
	failed  []failedRead
	// saved are the versions that were saved here, and must survive.
	saved map[*content]bool
	// truths are the records by which each space was judged.
	truths map[*space]*model.View
}

// witness is a connected peer, and what it says that it holds.
type witness struct {
	Peer
	blobs []key // sorted

	mu       sync.Mutex
	expected [][]key    // what it must hold, by scope
	optional [][]key    // public blobs of spaces that it has left
	lost     []*content // one item of each scope that it stored and may no longer hold
	erased   []*content // versions whose erasure was confirmed
}

func (w *witness) lists(c *content) bool {
	for _, blob := range c.Blobs {
		if _, ok := slices.BinarySearch(w.blobs, keyOf(blob.ID)); !ok {
			return false
		}
	}
	return true
}

// standing is one connected peer's part in one space, by its current life.
type standing struct {
	*witness
	view *model.View
	held map[*content]bool
	// listed are the items that it has held without their blobs, which only a light device may go on doing.
	listed map[*content]bool
	light  bool
	orders orders
	// latest is the last item with blobs that it stored in each scope, erased or not.
	latest map[model.ID]*content
}

// collect questions every connected peer and compares the answers with the
// histories. Spaces made after the deadline are other machines' drills.
func collect(ctx context.Context, run *Run, m *machine, deadline time.Time) (*ending, error) {
	e := &ending{run: run, machine: m, byDevice: map[identity.DeviceID]*witness{}, saved: map[*content]bool{}, truths: map[*space]*model.View{}}
	for _, p := range run.Peers {
		if p.Client != nil {
			w := &witness{Peer: p}
			e.peers, e.byDevice[p.Device] = append(e.peers, w), w
		}
	}
	workers := 2 * runtime.GOMAXPROCS(0)
	e.found = inParallel(e.peers, workers, func(w *witness, found tally) {
		var err error
		if w.blobs, err = listBlobs(ctx, w.Client); err != nil {
			found.fail(ExactHoldings, "peer %v does not list its blobs: %v", short(w.Device), err)
		}
	})
	if err := m.read(); err != nil {
		return nil, err
	}
	e.found.add(inParallel(m.bySize(), workers, func(s *space, found tally) {
		s.build()
		if s.firstAt <= deadline.UnixNano() {
			e.conclude(s, found)
			return
		}
		for _, p := range s.peers() {
			if w := e.byDevice[p.device]; w != nil {
				w.expect(blobsOf(s.items), false)
			}
		}
	}))
	answers, err := m.examine(e.exams, func(x *exam) { x.put(ctx) })
	e.found.add(answers)
	e.found.add(inParallel(e.peers, workers, e.judgeBlobs))
	e.found.add(inParallel(e.peers, workers, judgeErasure))
	e.found.add(inParallel(e.peers, workers, judgeErasedBytes))
	e.found.add(e.readBack(ctx))
	return e, errors.Join(err, ctx.Err())
}

func listBlobs(ctx context.Context, c *client.Client) ([]key, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	hashes, err := c.Blobs(ctx)
	if err != nil {
		return nil, err
	}
	keys := make([]key, len(hashes))
	for i, hash := range hashes {
		if keys[i], err = strconv.ParseUint(hash[:min(16, len(hash))], 16, 64); err != nil {
			return nil, fmt.Errorf("%q is no hash", hash)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// stand replays a peer's current life in a space, for its records and items only.
func (m *machine) stand(s *space, p *peerHistory) (st standing, changed int64) {
	st = standing{view: s.rules.NewView(), held: map[*content]bool{}, listed: map[*content]bool{}, latest: map[model.ID]*content{}}
	l := p.lives[len(p.lives)-1]
	st.light, st.orders = l.light, newOrders()
	for _, i := range s.trails[l] {
		switch event := l.events[i]; event.Kind {
		case evApplied:
			st.view.Add(m.records[event.A].node)
			changed = event.At
		case evStored:
			c := m.items[event.A]
			st.orders.add(c)
			if st.held[c] = true; c.Kind.OfDocument() && (!st.light || !st.listed[c]) { // What it fetches on demand is no catching up.
				changed = event.At
			}
			if len(c.Blobs) > 0 {
				st.latest[c.Scope] = c
			}
		case evListed, evEvicted:
			c := m.items[event.A]
			delete(st.held, c)
			if st.listed[c] = true; event.Kind == evListed && event.C&flagFetched != 0 {
				changed = event.At
			}
		case evDestroyed, evForgotten:
			delete(st.held, m.items[event.A])
			delete(st.listed, m.items[event.A])
			changed = event.At
		case evErased:
			erase(st.held, event.B)
			erase(st.listed, event.B)
			changed = event.At
		}
	}
	return st, changed
}

func erase[V any](held map[*content]V, scope key) {
	maps.DeleteFunc(held, func(c *content, _ V) bool { return keyOf(c.Scope) == scope })
}

// conclude judges the end state of one space. The truth is the union of the
// records of the connected peers that take themselves for members.
func (e *ending) conclude(s *space, found tally) {
	truth := s.rules.NewView()
	standings := map[identity.DeviceID]standing{}
	var converged int64
	for _, p := range s.peers() {
		if w := e.byDevice[p.device]; w != nil {
			st, changed := e.machine.stand(s, p)
			st.witness = w
			standings[p.device], converged = st, max(converged, changed)
			if st.view.Member(p.device) {
				truth.AddAll(st.view)
			}
		}
	}
	var members, former []standing
	digest := spaceDigest{Space: keyOf(s.id) >> digestShift}
	for _, device := range truth.Devices() {
		if !truth.Member(device) || truth.Relay(device) { // A relay is owed nothing, so any blob that it lists is one too many.
			continue
		}
		if e.run.linked(device, device, e.run.Healed.Add(Patience).UnixNano(), 0) {
			digest.Members++
		}
		if w := e.byDevice[device]; w != nil {
			st, ok := standings[device]
			if !ok {
				st = standing{witness: w, view: s.rules.NewView()}
			}
			members = append(members, st)
			found.expect(st.view.Len() == truth.Len(), ExactHoldings, "member %v holds %d of the %d records of space %v", short(device), st.view.Len(), truth.Len(), short(s.id))
		}
	}
	for device, st := range standings {
		if !truth.Member(device) {
			former = append(former, st)
		}
	}
	for _, st := range standings {
		st.noteLosses(truth)
	}
	e.judgeCuts(s, truth, members, found)
	exams := setExams(s, members, former)
	reads := e.judgeItems(s, truth, members, former, &digest, found)
	if digest.Here = len(members); digest.Here > 0 {
		for n := range truth.All() {
			digest.Records += uint32(keyOf(n.ID))
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.truths[s], e.exams = truth, append(e.exams, exams...)
	e.converged, e.reads = max(e.converged, converged), append(e.reads, reads...)
	if !e.run.alone() {
		e.digests = append(e.digests, digest)
	}
}

// judgeCuts checks that every cut which a peer reported as done has survived,
// unless that peer was wiped or is offline before it could pass the cut on.
func (e *ending) judgeCuts(s *space, truth *model.View, members []standing, found tally) {
	for _, r := range s.records {
		for _, reported := range e.machine.revoked[keyOf(r.ID)] {
			i := slices.IndexFunc(members, func(st standing) bool { return keyOf(st.Device) == reported.A })
			if p := e.machine.peers[reported.A]; i >= 0 && !slices.ContainsFunc(p.lives, func(l *life) bool { return l.wiped && l.start > reported.At }) {
				found.expect(truth.Has(r.node), NothingAfterRevocation, "cut %v was reported as done, and no connected member holds it", short(r.ID))
			}
		}
	}
}
