// Package cluster runs a network of real peer processes on one machine's
// loopback interface, for trying Harborline out, for tests and for benchmarks.
// It drives the peers through the binary and the API only, so the binary may be of another version.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/client"
	"harborline/internal/base/await"
)

// Options describes a cluster.
type Options struct {
	// Binary is the harborline executable.
	Binary string
	// Dir holds the homes: community-0..., device-0...
	Dir                string
	Community, Devices int
	// Bridge makes the first community peer a bridge.
	Bridge bool
	// Detach lets the peers outlive this process.
	Detach bool
}

// Cluster is a set of peers that were started together.
type Cluster struct {
	Community, Devices []*Peer
}

// Peers lists the community peers, then the devices.
func (c *Cluster) Peers() []*Peer { return slices.Concat(c.Community, c.Devices) }

// Up starts a cluster, and returns once every peer knows all the community
// peers and every device can be granted to. Each device is a person of its own,
// who follows anyone's grant. Homes that exist are used again, and peers that
// already run are left as they are. On failure, Up stops what it started.
func Up(ctx context.Context, opts Options) (_ *Cluster, err error) {
	if opts.Dir, err = filepath.Abs(opts.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(opts.Dir, 0o700); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()

	c := new(Cluster)
	for i := range opts.Community {
		c.Community = append(c.Community, newPeer(opts, "community", i))
	}
	for i := range opts.Devices {
		c.Devices = append(c.Devices, newPeer(opts, "device", i))
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()

	// One community peer starts alone, and the devices last, so that no first dial fails and has to back off.
	join := func(ctx context.Context, p *Peer) error { return p.join(ctx, c.bootstrap(p)) }
	first := min(1, opts.Community)
	for _, step := range []struct {
		peers []*Peer
		do    func(context.Context, *Peer) error
	}{
		{c.Peers(), func(ctx context.Context, p *Peer) error { return p.prepare(ctx) }},
		{c.Community[:first], join},
		{c.Community[first:], c.admit},
		{c.Community[first:], join},
		{c.Community, c.awaitNetwork},
		{c.Devices, join},
		{c.Devices, c.awaitNetwork},
	} {
		if err := await.Each(ctx, step.peers, maxStarting, step.do); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// bootstrap returns the cards of the first few community peers other than p.
func (c *Cluster) bootstrap(p *Peer) []string {
	var cards []string
	for _, other := range c.Community {
		if other != p && len(cards) < bootstrapPeers {
			cards = append(cards, other.seed)
		}
	}
	return cards
}

// admit has the first community peer admit another.
func (c *Cluster) admit(ctx context.Context, p *Peer) error {
	_, err := c.Community[0].Client.AdmitPeer(ctx, p.seed)
	return err
}

// awaitNetwork waits until p has found its place among the community peers.
func (c *Cluster) awaitNetwork(ctx context.Context, p *Peer) error {
	return p.await(ctx, "find the community peers", func(s client.Status) bool {
		return s.Ready && s.Directory >= len(c.Community) && (s.Community || s.Attached || len(c.Community) == 0)
	})
}

// Close kills the processes that were started through c. Use [Down] for a clean stop.
func (c *Cluster) Close() {
	for _, p := range c.Peers() {
		p.Kill()
	}
}

// Down stops every peer that runs in a home under dir, whoever started it, and returns how many there were.
func Down(ctx context.Context, dir string) (int, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return 0, client.Errorf(client.CodeNotFound, "there is no cluster in %s: %v", dir, errors.Unwrap(err)).
			WithHint("pass the --dir that was given to `harborline cluster up`")
	}
	var stopped atomic.Int64
	var group errgroup.Group
	for _, entry := range entries {
		community, _ := filepath.Match("community-*", entry.Name())
		device, _ := filepath.Match("device-*", entry.Name())
		if entry.IsDir() && (community || device) {
			group.Go(func() error {
				ran, err := stop(ctx, filepath.Join(dir, entry.Name()))
				if ran {
					stopped.Add(1)
				}
				return err
			})
		}
	}
	err = group.Wait()
	return int(stopped.Load()), err
}

// Build compiles harborline into dir and returns its path. It works from anywhere in the source tree.
func Build(ctx context.Context, dir string) (string, error) {
	binary := filepath.Join(dir, "harborline")
	if runtime.GOOS == "windows" {
		binary += ".exe"
	}
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "harborline/cmd/harborline").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building harborline: %w: %s", err, out)
	}
	return binary, nil
}

// Poll calls check until it returns nil. If ctx ends first, it returns the last reason why not.
func Poll(ctx context.Context, check func() error) error {
	var reason error
	for pause := time.Millisecond; ; pause = min(2*pause, 25*time.Millisecond) {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || reason == nil {
			reason = err
		}
		if await.Sleep(ctx, pause) != nil {
			return reason
		}
	}
}
