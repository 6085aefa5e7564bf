package machine

import (
	"context"
	"os"
	"slices"
	"time"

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
		if f.To < began {
			continue
		}
		cause := m.crash
		if f.Kind == workload.Pause {
			cause = m.freeze
		}
		if err := cause(ctx, p, f); err != nil {
			return err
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
