package machine

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/load/check"
	"harborline/load/plan"
	"harborline/load/worker"
	"harborline/load/workload"
)

// check has the checker judge this machine, once every peer is back.
func (m *machine) check(ctx context.Context) error {
	run := check.Run{
		Dir: m.dirs.History(), Machine: m.Index, Machines: len(m.Hosts), Started: m.start, Healed: m.start.Add(m.plan.End),
		Progress: func(text string) { m.say("%s", text) }, BeforeDrill: m.freeLinks,
	}
	control := drillControl{m, m.acquaintances(), m.summary.Outages}
	for _, id := range slices.DeleteFunc(slices.Clone(m.peers), m.plan.Gone) {
		c := client.New(m.dirs.Home(id))
		defer c.Close()
		run.Peers = append(run.Peers, check.Peer{Device: m.plan.Device(id).ID(), Community: m.plan.Community(id), Home: m.dirs.Home(id), Client: c})
	}
	var community []plan.PeerID
	for id := range plan.PeerID(m.Workload.CommunityPeers) {
		if !m.plan.Gone(id) {
			community = append(community, id)
		}
	}
	needed := []int{0} // The first machine, and those that the drill's hosts are on.
	for i := range min(len(community), drillHosts) {
		host := community[(m.Index+i)%len(community)]
		run.Hosts = append(run.Hosts, m.plan.Keys.HostCard(host, m.layout).String())
		needed = append(needed, m.layout.Machine(host))
	}
	addFault := func(kind check.FaultKind, span plan.Span) {
		run.Faults = append(run.Faults, check.Fault{Kind: kind, From: m.start.Add(span.From), To: m.start.Add(span.To)})
	}
	for _, f := range m.plan.Faults {
		if f.Role == workload.Community && f.Kind != workload.Wipe && f.Kind != workload.Upgrade {
			addFault(check.HostDown, f.Span)
		}
	}
	if m.plan.Upgrades != nil {
		addFault(check.Upgrade, plan.Span{From: slices.Min(m.plan.Upgrades), To: m.plan.End + plan.Settle})
		run.Upgrades = map[identity.DeviceID]time.Time{}
		for id, at := range m.plan.Upgrades {
			run.Upgrades[m.plan.Device(plan.PeerID(id)).ID()] = m.start.Add(at)
		}
	}
	for _, part := range m.plan.Partitions {
		addFault(check.Partition, part.Span)
	}
	run.Linked = control.linked
	if len(m.Hosts) == 1 {
		run.Control = control
	}

	returning, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	for _, p := range m.packs {
		if !m.plan.Gone(p.peers[0]) && m.awaitPacks(returning, []*pack{p}, func(s worker.Status) bool { return s.Online == len(p.peers) }) != nil && ctx.Err() == nil {
			m.note("some peers were not running %v after the load", stallLimit) // the checks then fail on them
			break
		}
	}
	m.checkClock(ctx)
	defer keepUp(ctx, m.clocksOf(below(m.Index, len(m.Hosts))), keepUpEvery)()
	release := keepUp(ctx, m.clocksOf(needed), keepUpEvery)
	summary, err := unlessEnded(ctx, func() (check.Summary, error) { return m.finish(ctx, run) })
	release()
	if ctx.Err() != nil {
		return fmt.Errorf("run the checks: %w", ctx.Err())
	}
	if err != nil {
		m.note("the checks could not be completed: %v", err)
	}
	m.mu.Lock()
	m.summary.Check = summary
	m.mu.Unlock()
	if len(m.Hosts) == 1 {
		return nil
	}
	m.say("serving the other machines until they have checked too")
	if err := m.sleepUntil(ctx, m.plan.End+check.Linger); err != nil {
		return err
	}
	return m.clock.awaitUnasked(ctx, unneededAfter)
}

// unlessEnded does not wait for work once ctx has ended. The checker can compute for minutes without looking at it.
func unlessEnded[T any](ctx context.Context, work func() (T, error)) (T, error) {
	var (
		result, none T
		err          error
	)
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = work()
	}()
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// finish runs the checker, under a profile if the options ask for that.
func (m *machine) finish(ctx context.Context, run check.Run) (summary check.Summary, err error) {
	if m.ProfileDir == "" {
		return check.Finish(ctx, run)
	}
	failure := worker.Profile(filepath.Join(m.ProfileDir, "checker.pprof"), func() { summary, err = check.Finish(ctx, run) })
	return summary, errors.Join(err, failure)
}

// acquaintances returns the peers that a local history can mention: the local
// ones, the community peers, and the devices that ever share a space with a local peer.
func (m *machine) acquaintances() map[identity.DeviceID]plan.PeerID {
	p := m.plan
	known := map[identity.DeviceID]plan.PeerID{}
	add := func(ids ...plan.PeerID) {
		for _, id := range ids {
			known[p.Device(id).ID()] = id
		}
	}
	add(m.peers...)
	for id := range plan.PeerID(m.Workload.CommunityPeers) {
		add(id)
	}
	local := func(id plan.PeerID) bool { return m.layout.Machine(id) == m.Index }
	for id, space := range p.Spaces {
		devices := slices.Clone(p.People[space.Owner].Devices)
		for _, scope := range append([]plan.ScopeID{space.Root}, space.Groups...) {
			for _, grant := range p.Scopes[scope].Grants {
				devices = append(devices, p.People[p.Grants[grant].Person].Devices...)
			}
		}
		if slices.ContainsFunc(devices, local) || m.hasHost() && (m.Workload.Repairs() || // A repair can bring any space here.
			slices.ContainsFunc(slices.Concat(p.Hosts(plan.SpaceID(id)), p.Relays(plan.SpaceID(id))), local)) {
			add(devices...)
		}
	}
	return known
}

// drillControl lets the checker cause faults, and answers its questions about the plan.
type drillControl struct {
	*machine
	peers   map[identity.DeviceID]plan.PeerID
	outages []plan.Span
}

func (c drillControl) linked(a, b identity.DeviceID, from, to time.Time) bool {
	first, knownFirst := c.peers[a]
	second, knownSecond := c.peers[b]
	span := plan.Span{From: from.Sub(c.start), To: to.Sub(c.start)}
	if span.From < 0 {
		return false // set-up is not in the plan
	}
	return knownFirst && knownSecond && c.plan.Linked(first, second, span) && !slices.ContainsFunc(c.outages, func(outage plan.Span) bool {
		return span.Overlaps(plan.Span{From: outage.From, To: outage.To + plan.Settle})
	})
}

func (c drillControl) packOf(device identity.DeviceID) (*pack, error) {
	id, known := c.peers[device]
	for _, p := range c.packs {
		if known && p.role == workload.Community && p.peers[0] == id {
			return p, nil
		}
	}
	return nil, fmt.Errorf("%v is not a community peer of this machine", device)
}

func (c drillControl) Kill(device identity.DeviceID) error {
	p, err := c.packOf(device)
	if err != nil {
		return err
	}
	return c.kill(p)
}

func (c drillControl) Restart(ctx context.Context, device identity.DeviceID) error {
	p, err := c.packOf(device)
	if err != nil {
		return err
	}
	if err := c.launch(p); err != nil {
		return err
	}
	return c.awaitPacks(ctx, []*pack{p}, ready)
}

func (c drillControl) Partition(side []identity.DeviceID) error {
	sides := make([]byte, len(c.plan.Peers))
	for _, device := range side {
		if id, known := c.peers[device]; known {
			sides[id] = 1
		}
	}
	c.partition(sides)
	time.Sleep(worker.StatusEvery) // for the workers to read the command
	return nil
}

func (c drillControl) Heal() error {
	c.partition(nil)
	return nil
}
