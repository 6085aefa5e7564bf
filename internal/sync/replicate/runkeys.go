package replicate

import (
	"maps"
	"slices"

	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// A host that is cut off goes on saving writes, and the others may replace it before it can speak for those. Its own key is worth nothing
// by then, since its disk may have been seized. So it signs each receipt with a run key too, which is only in its memory.
// A judge believes such a receipt against a cut if:
//
//  1. the judge had that key from the host itself, and has not heard from it as a host since the cut came;
//  2. it was a host at the time of the cut; and
//  3. no person has dismissed it.
//
// That process could have vouched for the write, had it been in reach.

// runKeys are those of one space's hosts.
type runKeys struct {
	own       *identity.RunKey
	others    map[identity.DeviceID]heardKey
	exchanges map[*channel]*runKeyExchange
}

// heardKey is a host's run key. Its entry in the store is after each cut that was here when that host was last heard.
type heardKey struct {
	key identity.DeviceID
	ref store.Ref
}

// runKeyExchange is one channel's part.
type runKeyExchange struct {
	sent   bool
	theirs identity.DeviceID
}

func (c *channel) runKeys() *runKeyExchange {
	keys := &c.space.evidence.runKeys
	if keys.exchanges[c] == nil {
		maps.DeleteFunc(keys.exchanges, func(old *channel, _ *runKeyExchange) bool { return old.closed })
		put(&keys.exchanges, c, &runKeyExchange{})
	}
	return keys.exchanges[c]
}

// runKey returns this node's, or nil if it is no host that the others may replace.
func (s *space) runKey() *identity.RunKey {
	keys := &s.evidence.runKeys
	if keys.own == nil && s.host && s.graph.Policy().InForce() {
		keys.own = identity.NewRunKey()
	}
	return keys.own
}

// withRunKeysCopy returns a receipt of this node's, and the same by its run key if it has one.
func (s *space) withRunKeysCopy(m *protocol.Dated) []*protocol.Dated {
	if key := s.evidence.runKeys.own; key != nil && !m.Date.IsZero() {
		return []*protocol.Dated{m, protocol.SignDated(key, m.Date, m.IDs)}
	}
	return []*protocol.Dated{m}
}

// exchangeRunKeys follows each answer to a renewal.
func (c *channel) exchangeRunKeys() {
	s := c.space
	if !c.host || !s.host {
		return
	}
	x := c.runKeys()
	if key := s.runKey(); key != nil && !x.sent {
		m := &protocol.RunKey{Key: key.SigningKey()}
		if x.sent = c.link.understands(m); x.sent {
			c.send(controlLane, m)
		}
	}
	last, known := s.evidence.runKeys.others[c.link.peer]
	key := last.key
	if x.theirs != (identity.DeviceID{}) && s.fresh.Witness() { // Otherwise this node may have forgotten that host's dismissal.
		key = x.theirs
	}
	if key != last.key || known && last.ref <= s.arrivals.atCut[s.lastCut].had && !s.n.disk.failing() {
		s.n.disk.storeMark(flat.AppendKey(flat.AppendKey(meta(tagRunKey, s.id, 64), c.link.peer), key))
		put(&s.evidence.runKeys.others, c.link.peer, heardKey{key, s.n.disk.last})
	}
}

func (c *channel) onRunKey(m *protocol.RunKey) {
	if x := c.runKeys(); x.theirs == (identity.DeviceID{}) { // A process has one, and each takes room in the store.
		x.theirs = m.Key
		c.exchangeRunKeys()
	}
}

// restore reads one at the start.
func (keys *runKeys) restore(r *flat.Reader, ref store.Ref) {
	put(&keys.others, r.Key(), heardKey{r.Key(), ref})
}

// signed reports whether a receipt is by the run key with which a host was last heard.
func (keys *runKeys) signed(host identity.DeviceID, m *protocol.Dated) bool {
	last, known := keys.others[host]
	return known && m.Verify(last.key)
}

// believesReplaced applies the three rules.
func (s *space) believesReplaced(r *datedReceipt, d deadline) bool {
	g, keys := s.graph, &s.evidence.runKeys
	return keys.others[r.signer].ref <= d.had && keys.signed(r.signer, r.Dated) &&
		slices.Contains(g.HostingAt(d.cut).Hosts, r.signer) && !slices.Contains(g.Unwelcome(), r.signer)
}
