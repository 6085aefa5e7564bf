package machine

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/base/await"
	"harborline/load/plan"
	"harborline/load/worker"
	"harborline/load/workload"
)

// spawnAhead is how long before a crash the next worker is made ready, so that
// the tool's own start-up is not timed as the product's recovery.
const spawnAhead = 5 * time.Second

// partition replaces the partition in force.
func (m *machine) partition(sides []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sides = sides
	m.broadcast(worker.Command{Partition: &worker.Partition{Sides: sides}})
}

// freeLinks lifts the limits of the workload's links.
func (m *machine) freeLinks() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.linksFree = true
	m.broadcast(worker.Command{FreeLinks: true})
}

func (m *machine) followPartitions(ctx context.Context) error {
	var moments []time.Duration
	for _, part := range m.plan.Partitions {
		moments = append(moments, part.From, part.To)
	}
	slices.Sort(moments)
	for _, t := range moments {
		sides := m.plan.Sides(t)
		if err := m.sleepUntil(ctx, t); err != nil {
			return err
		}
		if m.partition(sides); sides == nil {
			m.say("the partition heals")
		} else {
			m.say("a partition is in force")
		}
	}
	return nil
}

// followFaults causes the faults of one pack. They never overlap.
func (m *machine) followFaults(ctx context.Context, p *pack) error {
	began := m.now()
	for _, i := range m.plan.Peers[p.peers[0]].Faults {
		f := m.plan.Faults[i]
		if f.To < began && !f.Kind.IsFinal() {
			continue
		}
		cause := m.crash
		switch {
		case f.Kind == workload.Pause:
			cause = m.freeze
		case f.Kind == workload.Upgrade:
			cause = m.upgrade
		case f.Kind.IsFinal():
			cause = m.retire
		}
		if err := cause(ctx, p, f); err != nil {
			return err
		}
	}
	return nil
}

// retire takes a community peer away for good, with its home: at once, or when it has had its time to drain.
func (m *machine) retire(ctx context.Context, p *pack, f plan.Fault) error {
	if err := m.sleepUntil(ctx, f.From); err != nil {
		return err
	}
	m.say("%s %s", f.Kind, p.name)
	if f.Kind == workload.Drain {
		if err := m.drain(ctx, p, f); err != nil {
			return fmt.Errorf("drain %s: %w", p.name, err)
		}
	}
	if err := m.kill(p); err != nil {
		return err
	}
	return os.RemoveAll(m.dirs.Home(p.peers[0]))
}

func (m *machine) drain(ctx context.Context, p *pack, f plan.Fault) error {
	c := client.New(m.dirs.Home(p.peers[0]))
	defer c.Close()
	progress, err := c.SetDrain(ctx, client.DrainRequest{})
	for spaces := progress.Spaces; err == nil; progress, err = c.Drain(ctx) {
		if progress.Safe {
			m.note("%s moved its %d spaces in %v", p.name, spaces, (m.now() - f.From).Round(time.Second))
			return m.sleepUntil(ctx, f.To)
		} else if m.now() > f.To {
			return fmt.Errorf("%d spaces still need it after %v; stuck: %v", progress.Spaces, f.To-f.From, progress.Stuck)
		} else if err := await.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	return err
}

// followSpares has each of the machine's spare peers begin to host when its turn comes.
func (m *machine) followSpares(ctx context.Context) error {
	for _, f := range m.plan.Faults {
		for _, id := range f.Spares {
			if m.layout.Machine(id) != m.Index {
				continue
			}
			if err := m.sleepUntil(ctx, f.From); err != nil {
				return err
			}
			c := client.New(m.dirs.Home(id))
			_, err := c.SetDrain(ctx, client.DrainRequest{Cancel: true})
			if c.Close(); err != nil {
				return fmt.Errorf("start to host on peer %d: %w", id, err)
			}
		}
	}
	return nil
}

func (m *machine) freeze(ctx context.Context, p *pack, f plan.Fault) error {
	if err := m.sleepUntil(ctx, f.From); err != nil {
		return err
	}
	m.mu.Lock()
	process := p.process.cmd.Process
	m.mu.Unlock()
	if err := pause(process); err != nil {
		return err
	}
	m.say("pause %s (%d peers)", p.name, len(p.peers))
	if err := m.sleepUntil(ctx, f.To); err != nil {
		return err
	}
	m.say("resume %s", p.name)
	return resume(process)
}

func (m *machine) crash(ctx context.Context, p *pack, f plan.Fault) error {
	if err := m.sleepUntil(ctx, f.From-spawnAhead); err != nil {
		return err
	}
	next, err := m.spawn(p)
	if err != nil {
		return err
	}
	if err := m.sleepUntil(ctx, f.From); err != nil {
		return err
	}
	if err := m.kill(p); err != nil {
		return err
	}
	m.say("%s %s (%d peers)", f.Kind, p.name, len(p.peers))
	if f.Kind == workload.Wipe {
		// The worker makes the home again from the identity and the bootstrap addresses.
		for _, id := range p.peers {
			if err := os.RemoveAll(m.dirs.Home(id)); err != nil {
				return err
			}
		}
	}
	if err := m.sleepUntil(ctx, f.To); err != nil {
		return err
	}
	m.say("restart %s", p.name)
	m.activate(p, next, 0)
	return nil
}
