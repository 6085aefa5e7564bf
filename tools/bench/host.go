package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/sync/item"
	"harborline/internal/ui/cluster"
)

const (
	// devicesPerSpace spreads a full host's connections, and so its blobs, over spaces.
	devicesPerSpace = 20
	// smallBlob keeps a full host's store small. Its memory follows the count, not the size.
	smallBlob = 64
)

// desk is one space of a full host. Its archive is in the root, and its devices
// read only the lobby, so that they need not download the archive.
type desk struct {
	root, lobby vault.Scope
	greeting    vault.Entry
	devices     []*identity.Device
	// latecomer first connects after the restart.
	latecomer *identity.Device
}

// fullHost fills a host's store while it is stopped, connects devices to it, and kills and restarts it.
func (r run) fullHost(ctx context.Context, part *Part) error {
	host, book, err := r.oneHost(ctx, "host")
	if err != nil {
		return err
	}
	defer host.Kill()
	if err := host.Stop(ctx); err != nil {
		return err
	}
	r.step(fmt.Sprintf("host: writing %d blobs", r.HostBlobs))
	desks, err := r.fillHost(ctx, host, book)
	if err != nil {
		return err
	}
	runtime.GC()
	if err := startReleased(ctx, host, desks); err != nil {
		return err
	}
	if err := r.addResting(ctx, part, "memory with no connection", host); err != nil {
		return err
	}

	r.step(fmt.Sprintf("host: connecting %d devices", r.Connections))
	var all crowd
	defer all.stop()
	join := func(d desk, device *identity.Device) (*member, error) {
		m, err := all.start(ctx, memberConfig{device: device, hosts: book})
		if err != nil {
			return nil, err
		}
		return m, m.node.Join(d.root.Space, slices.Collect(maps.Keys(book)))
	}
	for _, d := range desks {
		for _, device := range d.devices {
			if _, err := join(d, device); err != nil {
				return err
			}
		}
	}
	for i, m := range all.members {
		if err := desks[i/devicesPerSpace].awaitGreeting(ctx, m); err != nil {
			return err
		}
	}
	if err := errors.Join(r.addResting(ctx, part, "memory with all connected", host), part.addPeak("the host", host)); err != nil {
		return err
	}

	r.step("host: restart")
	host.Kill()
	start := time.Now()
	if err := startReleased(ctx, host, desks); err != nil {
		return err
	}
	last := desks[len(desks)-1]
	latecomer, err := join(last, last.latecomer)
	if err != nil {
		return err
	}
	if err := last.awaitGreeting(ctx, latecomer); err != nil {
		return err
	}
	part.add("restart, until a new device has read a document", time.Since(start).Seconds(), "s")
	if err := all.awaitSynced(ctx); err != nil {
		return err
	}
	part.add("restart, until every device is in sync", time.Since(start).Seconds(), "s")
	if err := errors.Join(r.addResting(ctx, part, "memory after the restart", host), part.addPeak("the restarted host", host)); err != nil {
		return err
	}
	held, err := host.Client.Verify(ctx)
	if err == nil && (held.Damaged > 0 || held.Blobs != r.HostBlobs+len(desks)) {
		err = fmt.Errorf("the host holds %d blobs, and %d damaged items", held.Blobs, held.Damaged)
	}
	return errors.Join(err, part.addPeak("the host, verifying it all", host))
}

func (r run) addResting(ctx context.Context, part *Part, name string, p *cluster.Peer) error {
	if err := await.Sleep(ctx, r.Idle); err != nil {
		return err
	}
	mb, err := residentMB(ctx, p.PID)
	part.add(name, mb, "MB")
	return err
}

// startReleased starts the only host of some spaces, and releases them, since their owner is gone.
func startReleased(ctx context.Context, host *cluster.Peer, desks []desk) error {
	if err := host.Start(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, d := range desks {
		group.Go(func() error { return host.Client.Release(ctx, d.root.Space.String()) })
	}
	return group.Wait()
}

// fillHost lets an owner write straight into the host's store, which has the same form as a device's.
func (r run) fillHost(ctx context.Context, host *cluster.Peer, book hostBook) (_ []desk, err error) {
	owner, err := startMember(ctx, memberConfig{storeDir: peer.StoreDir(host.Home)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, owner.stop()) }()
	desks := make([]desk, (r.Connections+devicesPerSpace-1)/devicesPerSpace)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range desks {
		group.Go(func() error {
			if err := desks[i].open(ctx, owner, book, min(devicesPerSpace, r.Connections-i*devicesPerSpace)); err != nil {
				return err
			}
			return r.archive(ctx, owner, desks[i].root, newSource(r.Seed, "host", i), (r.HostBlobs+i)/len(desks))
		})
	}
	return desks, group.Wait()
}

func (d *desk) open(ctx context.Context, owner *member, book hostBook, devices int) (err error) {
	if d.root, err = owner.found(book); err != nil {
		return err
	}
	if d.lobby, err = owner.group(d.root); err != nil {
		return err
	}
	for range devices + 1 {
		device := identity.NewDevice(identity.NewRecovery())
		if err := owner.grant(d.lobby, device.Card(), authority.Read); err != nil {
			return err
		}
		d.devices = append(d.devices, device)
	}
	d.devices, d.latecomer = d.devices[:devices], d.devices[devices]
	d.greeting, err = owner.vault.Put(ctx, d.lobby, vault.Write{Path: "greeting"}, bytes.NewReader(d.lobby.ID[:]))
	return err
}

func (d *desk) awaitGreeting(ctx context.Context, m *member) error {
	return poll(ctx, func() error {
		content, err := m.vault.Open(d.lobby, d.greeting.Resource, item.ID{})
		if err != nil {
			return err
		}
		got, err := io.ReadAll(content)
		if err == nil && !bytes.Equal(got, d.lobby.ID[:]) {
			err = errors.New("a greeting has the wrong content")
		}
		return err
	})
}

// archive writes blobs as versions, and starts a new document once one has its share of them.
func (r run) archive(ctx context.Context, owner *member, in vault.Scope, data source, blobs int) error {
	var w vault.Write
	for left, inDocument := blobs, r.PerDocument; left > 0; left, inDocument = left-r.PerVersion, inDocument+r.PerVersion {
		if inDocument >= r.PerDocument {
			w, inDocument = vault.Write{Path: strconv.Itoa(left), New: true, Bulk: true}, 0
		}
		chunks := make([]vault.Chunk, min(left, r.PerVersion))
		for i := range chunks {
			chunks[i].Data = data.bytes(smallBlob)
		}
		written, err := owner.vault.Commit(ctx, in, w, chunks)
		if err != nil {
			return err
		}
		w = vault.Write{Resource: written.Resource, Parents: []item.ID{written.Version}, Bulk: true}
	}
	return nil
}
