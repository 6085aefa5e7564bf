package replicate

import (
	"maps"
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/layout"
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
	keys := &c.space.runKeys
	if keys.exchanges[c] == nil {
		maps.DeleteFunc(keys.exchanges, func(old *channel, _ *runKeyExchange) bool { return old.closed })
		collect.Put(&keys.exchanges, c, &runKeyExchange{})
	}
	return keys.exchanges[c]
}

// runKey returns this node's, or nil if it is no host that the others may replace.
func (s *space) runKey() *identity.RunKey {
	keys := &s.runKeys
	if keys.own == nil && s.host && s.graph.Policy().InForce() {
		keys.own = identity.NewRunKey()
	}
	return keys.own
}

// withRunKeysCopy returns a receipt of this node's, and the same by its run key if it has one.
func (s *space) withRunKeysCopy(m *protocol.Dated) []*protocol.Dated {
	if key := s.runKeys.own; key != nil && !m.Date.IsZero() {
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
		x.sent = true
		c.send(controlLane, &protocol.RunKey{Key: key.SigningKey()})
	}
	last, known := s.runKeys.others[c.link.peer]
	key := last.key
	if x.theirs != (identity.DeviceID{}) && s.fresh.Witness() { // Otherwise this node may have forgotten that host's dismissal.
		key = x.theirs
	}
	if key != last.key || known && last.ref <= s.Arrivals.AtRevocation[s.lastCut].Had && !s.n.disk.failing() {
		s.n.disk.storeMark(flat.AppendKey(flat.AppendKey(layout.Meta(layout.TagRunKey, s.id, 64), c.link.peer), key))
		collect.Put(&s.runKeys.others, c.link.peer, heardKey{key, s.n.disk.last})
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
	collect.Put(&keys.others, r.Key(), heardKey{r.Key(), ref})
}

// signed reports whether a receipt is by the run key with which a host was last heard.
func (keys *runKeys) signed(host identity.DeviceID, m *protocol.Dated) bool {
	last, known := keys.others[host]
	return known && m.Verify(last.key)
}

// believesReplaced applies the three rules.
func (s *space) believesReplaced(r *history.DatedReceipt, d history.Deadline) bool {
	g, keys := s.graph, &s.runKeys
	return keys.others[r.Signer].ref <= d.Had && keys.signed(r.Signer, r.Dated) &&
		slices.Contains(g.HostingAt(d.Revocation).Hosts, r.Signer) && !slices.Contains(g.Unwelcome(), r.Signer)
}

// neverHeard reports whether a device is a former host whose run key this host never had, as when it came in that one's place.
func (s *space) neverHeard(device identity.DeviceID) bool {
	_, known := s.runKeys.others[device]
	return s.host && !known && s.graph.Policy().InForce() && slices.Contains(s.graph.FormerHosts(), device)
}

// referToFellows passes on such a host's receipt to those that may have its key. Whoever showed it may reach no other judge before it erases its copy.
func (s *space) referToFellows(m *protocol.Evidence) {
	for _, c := range s.channels {
		if c.host && !c.progress().crowded() {
			c.send(storedLane, &protocol.Evidence{Signer: m.Signer, Age: m.Age, Dated: m.Dated})
		}
	}
}
