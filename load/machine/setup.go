package machine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"harborline/client"
	"harborline/internal/await"
	"harborline/internal/item"
	"harborline/load/check"
	"harborline/load/plan"
	"harborline/load/preload"
	"harborline/load/worker"
	"harborline/load/workload"
)

// loadsInBulk reports whether the stores are filled before the peers start. On one
// machine peers import their records, owners write the documents, and the product spreads them.
func (m *machine) loadsInBulk() bool { return len(m.Hosts) > 1 }

// setUp starts every peer and makes it current.
func (m *machine) setUp(ctx context.Context) error {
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
	for _, role := range []workload.Role{workload.Community, workload.Device} {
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
	m.mu.Lock()
	m.summary.SetUp = time.Since(m.began)
	m.mu.Unlock()
	return m.rest(ctx)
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

// hasHost reports whether the machine runs a community peer. If not, it need not work out where spaces are placed.
func (m *machine) hasHost() bool { return len(m.peers) > 0 && m.plan.Community(m.peers[0]) }

// spacesAtStart returns the spaces of each local peer.
func (m *machine) spacesAtStart(ctx context.Context) (map[plan.PeerID][]plan.SpaceID, error) {
	p := m.plan
	spaces := map[plan.PeerID][]plan.SpaceID{}
	all := make([]plan.SpaceID, len(p.Spaces))
	for i := range all {
		all[i] = plan.SpaceID(i)
	}
	var mu sync.Mutex
	return spaces, inParallel(ctx, all, func(_ context.Context, space plan.SpaceID) error {
		peers := p.Readers(p.Spaces[space].Root, plan.SetUp)
		if m.hasHost() {
			peers = append(peers, p.Hosts(space)...)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, id := range peers {
			if m.layout.Machine(id) == m.Index {
				spaces[id] = append(spaces[id], space)
			}
		}
		return nil
	})
}

func (m *machine) importRecords(ctx context.Context, clients map[plan.PeerID]*client.Client) error {
	spaces, err := m.spacesAtStart(ctx)
	if err != nil {
		return err
	}
	texts := map[plan.SpaceID]*[]byte{}
	for _, ids := range spaces {
		for _, space := range ids {
			texts[space] = new([]byte)
		}
	}
	err = inParallel(ctx, slices.Sorted(maps.Keys(texts)), func(_ context.Context, space plan.SpaceID) error {
		founding, err := m.plan.Found(space)
		if err != nil {
			return err
		}
		records, err := founding.Records()
		for _, record := range records {
			*texts[space] = append(base64.StdEncoding.AppendEncode(*texts[space], record.Bytes()), '\n')
		}
		return err
	})
	if err != nil {
		return err
	}
	// Community peers come first, so that a device's hosts know the space when it calls.
	devices, _ := slices.BinarySearch(m.peers, plan.PeerID(m.Workload.CommunityPeers))
	for _, peers := range [][]plan.PeerID{m.peers[:devices], m.peers[devices:]} {
		err := inParallel(ctx, peers, func(ctx context.Context, id plan.PeerID) error {
			var parts []io.Reader
			for _, space := range spaces[id] {
				parts = append(parts, bytes.NewReader(*texts[space]))
			}
			if len(parts) == 0 {
				return nil
			}
			defer clients[id].Close()
			imported, err := clients[id].ImportRecords(ctx, io.MultiReader(parts...))
			// A host does not serve imported records until another peer vouches for them, and none can yet.
			for i := 0; err == nil && m.plan.Community(id) && i < len(imported.Spaces); i++ {
				err = clients[id].Release(ctx, imported.Spaces[i])
			}
			if err != nil {
				return fmt.Errorf("peer %d: %w", id, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// nameScopes has each local owner name its spaces and groups, as creating them would have.
func (m *machine) nameScopes(ctx context.Context, clients map[plan.PeerID]*client.Client) error {
	p := m.plan
	var spaces []plan.SpaceID
	for id, space := range p.Spaces {
		if clients[p.FirstDevice(space.Owner)] != nil {
			spaces = append(spaces, plan.SpaceID(id))
		}
	}
	return inParallel(ctx, spaces, func(ctx context.Context, id plan.SpaceID) error {
		founding, err := p.Found(id)
		if err != nil {
			return err
		}
		space := p.Spaces[id]
		owner := clients[p.FirstDevice(space.Owner)]
		defer owner.Close()
		for _, scope := range append([]plan.ScopeID{space.Root}, space.Groups...) {
			if _, err := owner.Rename(ctx, founding.Scope(scope), fmt.Sprintf("%s-scope-%d", check.Marker, scope)); err != nil {
				return fmt.Errorf("space %d: %w", id+1, err)
			}
		}
		return nil
	})
}

// fillStores makes the peers' homes, with all their records and documents.
func (m *machine) fillStores(ctx context.Context) (map[plan.WriteID]*item.Item, error) {
	spaces, err := m.spacesAtStart(ctx)
	if err != nil {
		return nil, err
	}
	var peers []preload.Peer
	for _, id := range m.peers {
		if _, err := worker.MakeHome(m.dirs.Home(id), m.plan.Keys, id, m.plan.Peers[id].Person, true); err != nil {
			return nil, err
		}
		peers = append(peers, preload.Peer{ID: id, Home: m.dirs.Home(id), Spaces: spaces[id]})
	}
	defer debug.FreeOSMemory()
	return preload.Load(ctx, m.plan, m.journal, peers)
}

// preload has each local owner write those of its documents that are not yet loaded, and returns all by author.
func (m *machine) preload(ctx context.Context, clients map[plan.PeerID]*client.Client, loaded map[plan.WriteID]*item.Item) (map[plan.PeerID][]*worker.Draft, error) {
	writer := worker.NewWriter(m.plan, m.journal)
	var writes []plan.WriteID
	for id, w := range m.plan.Writes {
		if w.Kind == plan.Preloaded && clients[w.Author] != nil {
			writes = append(writes, plan.WriteID(id))
		}
	}
	drafts := map[plan.PeerID][]*worker.Draft{}
	var mu sync.Mutex
	return drafts, inParallel(ctx, writes, func(ctx context.Context, id plan.WriteID) error {
		author := m.plan.Writes[id].Author
		draft, err := writer.Draft(id)
		if err != nil {
			return err
		}
		defer clients[author].Close()
		if version := loaded[id]; version != nil {
			err = draft.Loaded(version)
		} else {
			err = draft.Commit(ctx, clients[author], client.Local, stallLimit)
		}
		if err != nil {
			return fmt.Errorf("peer %d: %w", author, err)
		}
		mu.Lock()
		defer mu.Unlock()
		drafts[author] = append(drafts[author], draft)
		return nil
	})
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
	return inParallel(ctx, m.peers, func(ctx context.Context, id plan.PeerID) error {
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
