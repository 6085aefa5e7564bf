package machine

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/client"
	"harborline/load/plan"
)

// catchUpLimit is how soon after its upgrade a peer must be in sync in the spaces that it had parked.
const catchUpLimit = time.Minute

// program returns the command that runs a pack's worker.
func (m *machine) program(p *pack) []string {
	if m.UpgradeFrom != nil && !p.upgraded.Load() {
		return m.UpgradeFrom
	}
	return m.Worker
}

// upgrade stops a peer in good order, and starts it again as this program.
func (m *machine) upgrade(ctx context.Context, p *pack, f plan.Fault) error {
	if err := m.sleepUntil(ctx, f.From-spawnAhead); err != nil {
		return err
	}
	p.upgraded.Store(true)
	next, err := m.spawn(p)
	if err != nil {
		return err
	}
	if err := m.sleepUntil(ctx, f.From); err != nil {
		return err
	}
	c := client.New(m.dirs.Home(p.peers[0]))
	defer c.Close()
	before, err := c.Status(ctx)
	if err != nil {
		return fmt.Errorf("ask %s before its upgrade: %w", p.name, err)
	}
	var parked []string
	for _, s := range before.Spaces {
		if s.Parked && (s.State == client.InSync || s.Serving || len(before.Outdated) == 0) {
			return fmt.Errorf("%s is parked, and says %+v", p.name, s)
		} else if s.Parked {
			parked = append(parked, s.Space)
		}
	}
	m.mu.Lock()
	old := p.process
	p.process = nil
	m.mu.Unlock()
	m.stopWorker(old)
	m.say("upgrade %s", p.name)
	if err := m.sleepUntil(ctx, f.To); err != nil {
		return err
	}
	m.activate(p, next, 0)
	if len(parked) == 0 {
		return nil
	}
	return m.awaitCatchUp(ctx, p, c, parked)
}

func (m *machine) awaitCatchUp(ctx context.Context, p *pack, c *client.Client, parked []string) error {
	began, count := time.Now(), len(parked)
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	if err := poll(ctx, func() bool {
		status, err := c.Status(ctx)
		parked = slices.DeleteFunc(parked, func(id string) bool {
			return err == nil && !slices.ContainsFunc(status.Spaces, func(s client.SpaceStatus) bool { return s.Space == id && s.State != client.InSync })
		})
		return len(parked) == 0
	}); err != nil {
		return fmt.Errorf("%s is not in sync in %.12s, which it had parked: %w", p.name, parked, err)
	}
	m.note("%s had parked %d spaces, and was in sync %v after its upgrade", p.name, count, time.Since(began).Round(100*time.Millisecond))
	return nil
}
