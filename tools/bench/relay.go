package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/sync/replicate"
	"harborline/internal/ui/cluster"
)

// relayRun is writers and readers around one host. Write i is due at start + i*gap, and its path is i.
type relayRun struct {
	run
	pool  []byte
	start time.Time
	gap   time.Duration

	mu        sync.Mutex
	delivered []time.Duration
	last      time.Time
	err       error
}

// oneHost starts a network of a single community peer.
func (r run) oneHost(ctx context.Context, name string) (*cluster.Peer, hostBook, error) {
	c, err := cluster.Up(ctx, cluster.Options{Binary: r.Binary, Dir: filepath.Join(r.Dir, name), Community: 1})
	if err != nil {
		return nil, nil, err
	}
	book, err := bookOf(c.Community...)
	if err != nil {
		c.Close()
	}
	return c.Community[0], book, err
}

// relay offers a host with one core a steady rate of writes, each of which it
// verifies, stores, confirms and passes to every reader of its space.
func (r run) relay(ctx context.Context, part *Part) error {
	host, book, err := r.oneHost(ctx, "relay")
	if err != nil {
		return err
	}
	defer host.Kill()
	host.Env = []string{"GOMAXPROCS=1"}
	if err := errors.Join(host.Stop(ctx), host.Start(ctx)); err != nil {
		return err
	}
	if r.HostCPU != "" {
		if err := command(ctx, "taskset", "-acp", r.HostCPU, strconv.Itoa(host.PID)); err != nil {
			return err
		}
	}
	x := &relayRun{run: r, pool: newSource(r.Seed, "relay", 0).bytes(1<<20 + editSize),
		gap: time.Duration(float64(r.PerVersion*r.FanOut) / r.Deliveries * float64(time.Second))}
	var all crowd
	defer all.stop()
	writers, scopes := make([]*member, r.Spaces), make([]vault.Scope, r.Spaces)
	for i := range writers {
		if writers[i], scopes[i], err = x.populate(ctx, &all, book); err != nil {
			return err
		}
	}
	if err := all.awaitSynced(ctx); err != nil {
		return err
	}

	writes := max(1, int(r.Duration/max(x.gap, 1)))
	r.step(fmt.Sprintf("relay: %d writes", writes))
	before, err := cpuTime(host.PID)
	if err != nil {
		return err
	}
	x.mu.Lock()
	x.start = time.Now()
	x.mu.Unlock()
	group, running := errgroup.WithContext(ctx)
	for w, writer := range writers {
		group.Go(func() error { return x.write(running, writer, scopes[w], w, writes) })
	}
	if err := errors.Join(group.Wait(), x.await(ctx, writes*r.FanOut)); err != nil {
		return err
	}
	after, err := cpuTime(host.PID)
	blobs := float64(writes * r.FanOut * r.PerVersion)
	part.add("blob deliveries", blobs/x.last.Sub(x.start).Seconds(), "a second")
	part.add("blob deliveries by the host's CPU time", blobs/max(after-before, time.Millisecond).Seconds(), "a CPU second")
	part.addLatency("write to delivery", summarise(x.delivered))
	return errors.Join(err, part.addPeak("the host", host))
}

func (x *relayRun) populate(ctx context.Context, all *crowd, book hostBook) (writer *member, in vault.Scope, err error) {
	if writer, err = all.start(ctx, memberConfig{hosts: book}); err != nil {
		return nil, in, err
	}
	if in, err = writer.found(book); err != nil {
		return nil, in, err
	}
	for range x.FanOut {
		reader, err := all.start(ctx, memberConfig{hosts: book, readable: x.read})
		if err != nil {
			return nil, in, err
		}
		if err := errors.Join(writer.grant(in, reader.device.Card(), authority.Read), reader.node.Join(in.Space, slices.Collect(maps.Keys(book)))); err != nil {
			return nil, in, err
		}
	}
	return writer, in, nil
}

func (x *relayRun) blob(write, index int) []byte {
	return x.pool[(write*x.PerVersion+index)*4099%(len(x.pool)-editSize):][:editSize]
}

func (x *relayRun) due(write int) time.Time { return x.start.Add(time.Duration(write) * x.gap) }

// write makes one writer's share of the writes, and waits until the last is saved.
func (x *relayRun) write(ctx context.Context, writer *member, in vault.Scope, first, end int) (err error) {
	var last vault.Entry
	for i := first; i < end; i += x.Spaces {
		chunks := make([]vault.Chunk, x.PerVersion)
		for j := range chunks {
			chunks[j].Data = x.blob(i, j)
		}
		if err := await.Sleep(ctx, time.Until(x.due(i))); err != nil {
			return err
		}
		if last, err = writer.vault.Commit(ctx, in, vault.Write{Path: strconv.Itoa(i), New: true}, chunks); err != nil {
			return err
		}
	}
	if first < end {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_, err = writer.node.Writes.Await(ctx, in.Space, last.Version, replicate.Saved)
	}
	return err
}

// read decrypts and checks one delivery.
func (x *relayRun) read(reader *member, e vault.Event) {
	entry, err := reader.vault.Stat(e.Scope, e.Resource, e.Version)
	write, _ := strconv.Atoi(entry.Path) // another path fails the comparison
	matched := 0
	if err == nil {
		err = reader.vault.Chunks(e.Scope, e.Resource, e.Version, false, func(index int, data []byte) error {
			if bytes.Equal(data, x.blob(write, index)) {
				matched++
			}
			return nil
		})
	}
	if err == nil && matched != x.PerVersion {
		err = fmt.Errorf("write %d arrived with the wrong content", write)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.last = time.Now(); err != nil {
		x.err = err
	}
	x.delivered = append(x.delivered, x.last.Sub(x.due(write)))
}

func (x *relayRun) await(ctx context.Context, deliveries int) (wrong error) {
	err := poll(ctx, func() error {
		x.mu.Lock()
		defer x.mu.Unlock()
		if wrong = x.err; wrong == nil && len(x.delivered) != deliveries {
			return fmt.Errorf("%d deliveries of %d", len(x.delivered), deliveries)
		}
		return nil
	})
	return errors.Join(err, wrong)
}
