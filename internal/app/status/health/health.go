// Package health tells an operator what is wrong with a community peer and its network. It names no person and no space.
package health

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"harborline/internal/app/local/metrics"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

const (
	// busyUplink is the share of an uplink's capacity beyond which writes queue.
	busyUplink = 0.9
	// slowShare is the share of slow cases at which a step counts as slow.
	slowShare = 0.1
)

// Monitor watches a community peer.
type Monitor struct {
	Counters *metrics.Counters
	Log      *slog.Logger
	Mesh     *mesh.Mesh
	Node     *replicate.Node
	Version  string
	// Every is how often it looks.
	Every time.Duration

	slowReceipts, slowUplink atomic.Bool
}

// Own describes this peer.
func (m *Monitor) Own() schema.PeerHealth {
	copies, uplink, network := m.Node.Copies(), m.Node.Uplink(), m.Mesh.Status()
	h := schema.PeerHealth{
		Version: m.Version, Spaces: copies.Hosted, ShortOfCopies: copies.Short, WithoutMajority: copies.WithoutMajority,
		Released: copies.Released, Full: copies.Full, Parked: copies.Parked, HandingOver: copies.HandingOver,
		SlowReceipts: m.slowReceipts.Load(), SlowUplink: m.slowUplink.Load(), Unreachable: network.Unreachable, BadCertificate: network.BadCertificate != nil,
	}
	if uplink.Capacity > 0 {
		h.UplinkUse = math.Round(100*min(uplink.Sending/uplink.Capacity, 1)) / 100
	}
	return h
}

// Queue returns how long what this peer has written waits beyond it, as in its router. The peer's own waits do not show that.
func (m *Monitor) Queue() time.Duration { return sharedQueue(m.Node.Queues()) }

// sharedQueue returns the delay that most of the peers see. One that only some see is theirs, and so may a single peer's be.
func sharedQueue(queues map[identity.DeviceID]time.Duration) time.Duration {
	if len(queues) < 2 {
		return 0
	}
	return slices.Sorted(maps.Values(queues))[(len(queues)-1)/2]
}

// condition is something that is logged when it begins and when it ends.
type condition struct {
	began, ended string
	// measure returns what the log says of its size, or nil if all is well.
	measure func(schema.PeerHealth) []any
}

func spaces(count func(schema.PeerHealth) int) func(schema.PeerHealth) []any {
	return func(h schema.PeerHealth) []any { return when(count(h) > 0, "spaces", count(h)) }
}

func when(wrong bool, attributes ...any) []any {
	if !wrong {
		return nil
	}
	return attributes
}

var conditions = [...]condition{
	{"other community peers cannot dial this one", "other community peers can dial this one",
		func(h schema.PeerHealth) []any {
			return when(h.Unreachable, "check", "the firewall, --listen and --advertise")
		}},
	{"no device can use the bridge: its certificate has expired, or is for another name", "the bridge's certificate is valid",
		func(h schema.PeerHealth) []any { return when(h.BadCertificate, "check", "--bridge and --bridge-cert") }},
	{"spaces are short of a copy: one of their hosts is down, full or catching up", "every space has all its copies",
		spaces(func(h schema.PeerHealth) int { return h.ShortOfCopies })},
	{"spaces have too few hosts in reach for a majority, so their delivery pauses", "every space has a majority of its hosts",
		spaces(func(h schema.PeerHealth) int { return h.WithoutMajority })},
	{"spaces are served without a majority, because the operator released them", "no space is released any more",
		spaces(func(h schema.PeerHealth) int { return h.Released })},
	{"spaces take no more writes here: the disk or a quota is full", "every space has room",
		spaces(func(h schema.PeerHealth) int { return h.Full })},
	{"spaces have started later rules, and are paused here: upgrade this peer", "no space is parked any more",
		spaces(func(h schema.PeerHealth) int { return h.Parked })},
	{"spaces have dismissed this peer and still need it: keep it on", "every space that dismissed this peer has been handed over",
		spaces(func(h schema.PeerHealth) int { return h.HandingOver })},
	{"the uplink is full", "the uplink has room",
		func(h schema.PeerHealth) []any { return when(h.UplinkUse >= busyUplink, "use", h.UplinkUse) }},
	{"new writes wait long for the uplink", "new writes leave promptly",
		func(h schema.PeerHealth) []any { return when(h.SlowUplink, "over", metrics.Slow) }},
	{"receipts wait long for the disk", "receipts are prompt",
		func(h schema.PeerHealth) []any { return when(h.SlowReceipts, "over", metrics.Slow) }},
}

// Run logs each condition that two looks in a row have found, and its end, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var looks [len(conditions)]int
	for await.Sleep(ctx, m.Every) == nil {
		m.slowReceipts.Store(m.Counters.Receipts.TakeSlowShare() >= slowShare)
		m.slowUplink.Store(m.Counters.UplinkWaits.TakeSlowShare() >= slowShare || m.Queue() > metrics.Slow)
		own := m.Own()
		for i, c := range conditions {
			size := c.measure(own)
			if size == nil {
				if looks[i] >= 2 {
					m.Log.Info(c.ended)
				}
				looks[i] = 0
			} else if looks[i]++; looks[i] == 2 {
				m.Log.Warn(c.began, size...)
			}
		}
	}
}
