package machine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/internal/sync/item"
	"harborline/load/check"
	"harborline/load/plan"
	"harborline/load/worker"
	"harborline/load/workload"
)

// loadsInBulk reports whether the stores are filled before the peers start. On one
// machine peers import their records, owners write the documents, and the product spreads them.
func (m *machine) loadsInBulk() bool { return len(m.Hosts) > 1 && !m.Control }

// setUp starts every peer and makes it current.
func (m *machine) setUp(ctx context.Context) error {
	if m.loadsInBulk() && m.Workload.Preload.MissedOffline {
		return errors.New("preload.missed_offline works only on one machine")
	}
	deadline := time.Now().Add(setUpLimit)
	if !m.Start.IsZero() {
		deadline = m.clock.local(m.Start).Add(-2 * runUp)
	}
	limited, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for _, p := range m.packs {
		usage := m.summary.Roles[p.role]
		usage.Peers += len(p.peers)
		usage.Processes++
	}
	m.say("%s, seed %d: starting %d of %d peers in %d processes", m.Workload.Name, m.Workload.Seed, len(m.peers), len(m.plan.Peers), len(m.packs))
	var versions map[plan.WriteID]*item.Item
	if m.loadsInBulk() {
		var err error
		if versions, err = m.fillStores(limited); err != nil {
			return fmt.Errorf("fill the stores in time (allow more before --start): %w", err)
		}
		m.say("the stores are filled")
	}
	for _, role := range workload.Roles() {
		if role == workload.Device {
			if err := await.Sleep(limited, time.Until(m.devicesDue(deadline))); err != nil {
				return err
			}
		}
		packs := slices.DeleteFunc(slices.Clone(m.packs), func(p *pack) bool { return p.role != role })
		for _, p := range packs {
			if err := m.launch(p); err != nil {
				return err
			}
		}
		if err := m.awaitPacks(limited, packs, ready); err != nil {
			return fmt.Errorf("start the peers in time (allow more before --start): %w", err)
		}
	}
	if m.Control {
		return m.rest(ctx)
	}

	clients := map[plan.PeerID]*client.Client{}
	for _, id := range m.peers {
		clients[id] = client.New(m.dirs.Home(id))
		defer clients[id].Close()
	}
	if !m.loadsInBulk() {
		m.say("importing authority records")
		if err := m.importRecords(limited, clients); err != nil {
			return fmt.Errorf("set up the spaces: %w", err)
		}
	}
	m.say("naming scopes and writing the preloaded documents")
	if err := m.nameScopes(limited, clients); err != nil {
		return fmt.Errorf("name the spaces: %w", err)
	}
	if err := m.sendAway(limited); err != nil {
		return fmt.Errorf("stop the devices that miss the documents: %w", err)
	}
	drafts, err := m.preload(limited, clients, versions)
	if err != nil {
		return fmt.Errorf("preload the documents: %w", err)
	}
	m.say("waiting until every peer is current")
	if err := m.awaitCurrent(limited, clients, drafts); err != nil {
		if m.Start.IsZero() || ctx.Err() != nil {
			return fmt.Errorf("set-up: %w", err)
		}
		m.note("not every peer was current at the start: %v", err) // the other machines will not wait
	}
	if len(m.peers) > maxPack {
		// Thousands of new homes would otherwise reach the disk in the middle of the load.
		// The flush takes in other programs' writes too, so it is not waited out.
		flushing, flushed := context.WithTimeout(limited, calmLimit)
		go func() { flushDisks(); flushed() }()
		<-flushing.Done()
	}
	return m.rest(ctx)
}

// sendAway stops the devices that start with a long absence behind them.
func (m *machine) sendAway(ctx context.Context) error {
	if !m.Workload.Preload.MissedOffline {
		return nil
	}
	m.mu.Lock()
	m.broadcast(worker.Command{Leave: true})
	m.mu.Unlock()
	return m.awaitPacks(ctx, m.packs, func(s worker.Status) bool { return s.Left })
}

// devicesDue returns when this machine starts its devices. Several machines take turns in the
// second fifth of set-up, so that the community peers are up, and are not all called at once.
func (m *machine) devicesDue(deadline time.Time) time.Time {
	if len(m.Hosts) == 1 {
		return m.began
	}
	fifth := deadline.Sub(m.began) / 5
	return m.began.Add(fifth + fifth*time.Duration(m.Index)/time.Duration(len(m.Hosts)))
}

// rest stops the devices that start offline, and starts the clock. With a start
// time they stay until just before it, because other machines may still be writing.
func (m *machine) rest(ctx context.Context) error {
	m.mu.Lock()
	m.summary.SetUp = time.Since(m.began)
	m.mu.Unlock()
	m.say("set-up is done")
	if !m.Start.IsZero() {
		start := m.clock.local(m.Start)
		if err := poll(ctx, func() bool { return time.Until(start) < 2*runUp }); err != nil {
			return err
		}
	}
	m.mu.Lock()
	m.broadcast(worker.Command{Rest: true})
	m.mu.Unlock()
	if !m.Start.IsZero() {
		m.begin(m.clock.local(m.Start))
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	if err := m.awaitPacks(limited, m.packs, func(s worker.Status) bool { return s.Rested }); err != nil {
		return fmt.Errorf("stop the devices that start offline: %w", err)
	}
	m.awaitCalm(ctx)
	m.begin(time.Now().Add(runUp))
	return nil
}

// awaitCalm waits while the workers' use of the CPU is still falling, so that
// the work that set-up left behind is not measured as load.
func (m *machine) awaitCalm(ctx context.Context) {
	used := func() time.Duration {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.live(workload.Community).CPU + m.live(workload.Device).CPU
	}
	ctx, cancel := context.WithTimeout(ctx, calmLimit)
	defer cancel()
	for total, previous := used(), plan.Forever; await.Sleep(ctx, time.Second) == nil; {
		latest := used() - total
		if latest < time.Second/2 || latest > previous/4*3 {
			return
		}
		total, previous = total+latest, latest
	}
}

// inParallel calls do for each item, enough at a time to keep cores and disk busy.
func inParallel[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	return await.Each(ctx, items, 4*runtime.GOMAXPROCS(0), do)
}

// awaitCurrent waits until the preloaded documents are on all local devices and
// on their hosts, and until every device can be sent notices.
func (m *machine) awaitCurrent(ctx context.Context, clients map[plan.PeerID]*client.Client, drafts map[plan.PeerID][]*worker.Draft) error {
	patience := stallLimit
	if !m.Start.IsZero() {
		patience = time.Until(m.clock.local(m.Start)) // other machines may come up much later
	}
	var devices worker.Status
	lacking, changed := int64(-1), time.Now()
	err := poll(ctx, func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		if devices = m.live(workload.Device); devices.Unloaded != lacking {
			lacking, changed = devices.Unloaded, time.Now()
		}
		return lacking == 0 || time.Since(changed) > patience
	})
	if lacking != 0 {
		return errors.Join(fmt.Errorf("%d copies of preloaded documents did not reach their devices%s", lacking, m.explain(ctx, clients, devices.Waiting)), err)
	}
	return inParallel(ctx, slices.DeleteFunc(slices.Clone(m.peers), m.plan.Absent), func(ctx context.Context, id plan.PeerID) error {
		c := clients[id]
		defer c.Close()
		for _, draft := range drafts[id] {
			if err := draft.Await(ctx, c, patience); err != nil {
				return fmt.Errorf("a document of peer %d did not reach its hosts: %w", id, err)
			}
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := poll(ctx, func() bool {
			status, err := c.Status(ctx)
			return err == nil && status.Ready && (status.Attached || status.Community)
		}); err != nil {
			return fmt.Errorf("peer %d did not attach to a home peer: %w", id, err)
		}
		// A peer that is current has it on disk, whatever crash comes early in the run.
		return c.Sync(ctx)
	})
}

// explain describes a device that waits for a document, in the device's own words.
func (m *machine) explain(ctx context.Context, clients map[plan.PeerID]*client.Client, w *worker.Waiting) string {
	if w == nil {
		return ""
	}
	scope, c := m.plan.ScopeOf(w.Write), clients[w.Peer]
	founding, err := m.plan.Found(m.plan.Scopes[scope].Space)
	if err != nil {
		return ""
	}
	_, err = c.Stat(ctx, client.Doc{Scope: founding.Scope(scope), Path: plan.NewContent(m.plan, check.Marker).Path(m.plan.Writes[w.Write].Doc)})
	text := fmt.Sprintf("; for one, peer %d says of a document in %s: %v", w.Peer, founding.Scope(scope), cmp.Or(err, errors.New("it is here, but had no event")))
	status, _ := c.Status(ctx) // without one there is just less to tell
	for _, space := range status.Spaces {
		if space.Space == founding.Space().String() {
			text += fmt.Sprintf("; the space is %s, with the peers %+v", space.State, space.Peers)
		}
	}
	return text
}
