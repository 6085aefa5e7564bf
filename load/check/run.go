package check

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// Peer is one of the peers on this machine.
type Peer struct {
	Device    identity.DeviceID
	Community bool
	Home      string
	// Client is nil if the peer is offline at the end.
	Client *client.Client
}

// FaultKind says what went wrong on purpose.
type FaultKind uint8

// The faults during which the network must carry on.
const (
	// HostDown is a community peer that was killed or frozen.
	HostDown FaultKind = iota + 1
	// Partition is a split of the network.
	Partition
	// Upgrade is the time in which peers of two releases run together.
	Upgrade
)

// Fault is one interval of trouble.
type Fault struct {
	Kind     FaultKind
	From, To time.Time
}

// Control lets the drill cause faults of its own.
type Control interface {
	// Kill crashes a community peer.
	Kill(identity.DeviceID) error
	// Restart starts it again, and returns when its Client works.
	Restart(context.Context, identity.DeviceID) error
	// Partition cuts these peers off from all others, until Heal.
	Partition(side []identity.DeviceID) error
	Heal() error
}

// Run describes one machine's share of a run whose load has ended.
type Run struct {
	// Dir is where the machine's journals are.
	Dir               string
	Machine, Machines int
	// Started is when the load began, and Healed when the last write, change and fault ended.
	Started, Healed time.Time
	Peers           []Peer
	// Hosts are cards of some community peers, on any machine.
	Hosts []string
	// Network carries the drill's own connections. The default is TCP.
	Network wire.Network
	Faults  []Fault
	// Upgrades has when each peer stopped to be upgraded, if they were.
	Upgrades map[identity.DeviceID]time.Time
	// Linked reports whether two peers, on any machines, were running, caught up
	// and on the same side for a whole interval. It is false for a device that
	// has no peer, and may be asked about a peer and itself.
	Linked func(a, b identity.DeviceID, from, to time.Time) bool
	// Control is nil in a run on several machines.
	Control  Control
	Progress func(string)
	// BeforeDrill, if set, is called once the end state has been judged. The drill's time limits assume fast links.
	BeforeDrill func()
}

func (r *Run) alone() bool { return r.Machines <= 1 }

func (r *Run) say(text string) {
	if r.Progress != nil {
		r.Progress(text)
	}
}

func (r *Run) linked(a, b identity.DeviceID, from int64, span time.Duration) bool {
	start := time.Unix(0, from)
	return r.Linked != nil && r.Linked(a, b, start, start.Add(span))
}

// partitioned reports whether a partition overlaps an interval, or the time that peers need to meet again before it.
func (r *Run) partitioned(from int64, span time.Duration) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool {
		return f.Kind == Partition && f.From.UnixNano() < from+int64(span) && from < f.To.Add(stall).UnixNano()
	})
}

// sinceHealed converts a time to one that all machines share.
func (r *Run) sinceHealed(at int64) int64 {
	if at == never {
		return never
	}
	return at - r.Healed.UnixNano()
}

// moment names a time as the workload does.
func (r *Run) moment(at int64) string {
	return fmt.Sprintf("at %.1f s", time.Unix(0, at).Sub(r.Started).Seconds())
}
