package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Devices do not reconcile envelopes. Each gets its own with the epoch, or as it
// is made, and asks for any that it still lacks. A host answers from its store,
// and passes the question to readers who can make a new one.

// wantedKeys are the epochs of a scope that this device cannot open.
type wantedKeys struct {
	epochs []item.ID
	retry  backoff
}

// NeedKeys sets the epochs of a scope whose keys are asked of other peers, again
// and again until the list is cleared.
func (n *Node) NeedKeys(space authority.SpaceID, scope authority.ScopeID, epochs []item.ID) {
	n.lock()
	defer n.unlock()
	s := n.spaces[space]
	if s == nil || s.byScope[scope] == nil || !s.byScope[scope].held {
		return
	}
	k := &s.byScope[scope].keys
	epochs = epochs[max(0, len(epochs)-protocol.MaxIDs):]
	switch {
	case len(epochs) == 0:
		*k = wantedKeys{}
	case !slices.Equal(k.epochs, epochs):
		k.epochs = slices.Clone(epochs)
		k.retry.start(s, keyPatience)
	}
}

func (sc *scope) tickKeys() {
	s, k := sc.s, &sc.keys
	if k.retry.at.IsZero() || !s.due(k.retry.at.Add(s.n.slack())) {
		return
	}
	m := &protocol.WantKeys{Scope: sc.id, Device: s.n.self, Again: k.retry.wait > 0, Epochs: k.epochs}
	// An envelope that is only late must not be made again: in a crowd, that would make all of them later.
	m.Useless = k.retry.wait == maxRetry || m.Again && slices.ContainsFunc(s.entries(k.epochs), func(e *entry) bool { return len(s.envelopes[address{e, s.n.self}]) > 0 })
	m.Useless = m.Useless && !s.progress().swamped()
	k.retry.again(s)
	for _, c := range s.channels {
		// A standby has other readers connected, so it is asked if the first try failed.
		if c.usable() && c.shares(sc.main) && (c.mode == protocol.Full || m.Again) {
			c.send(storedLane, m)
		}
	}
}

// keyRequests answers the questions about envelopes that come on a channel.
type keyRequests struct {
	channel *channel
	// notesSent is set once this device's unsaved notes have been queued.
	notesSent bool
}

func (k *keyRequests) onWantKeys(m *protocol.WantKeys) {
	c := k.channel
	s := c.space
	sc := s.byScope[m.Scope]
	if sc == nil || !c.shares(sc.main) || s.graph.DeviceLevel(m.Device, sc.id) < authority.Read || (m.Device != c.link.peer && !c.host) {
		return
	}
	var stored []*entry
	var unanswered []item.ID
	for _, epoch := range s.entries(m.Epochs) {
		if epoch.kind != item.Epoch || epoch.scope != sc {
			continue
		}
		envelopes := s.envelopes[address{epoch, m.Device}]
		stored = append(append(stored, envelopes[max(0, len(envelopes)-4):]...), s.entrusted(epoch, m.Device)...)
		if len(envelopes) == 0 || m.Useless {
			unanswered = append(unanswered, epoch.id)
		}
	}
	if !c.progress().crowded() {
		c.delivery().sendStored(stored)
	}
	if len(unanswered) == 0 {
		return
	}
	if s.graph.DeviceLevel(s.n.self, sc.id) >= authority.Read {
		s.n.emit(Event{Kind: KeysWanted, Space: s.id, Scope: sc.id, Device: m.Device, Epochs: unanswered})
	}
	if s.host {
		k.askReaders(sc, &protocol.WantKeys{Scope: sc.id, Device: m.Device, Again: m.Again, Useless: m.Useless, Epochs: unanswered})
	}
}

// askReaders passes a question to two connected readers, chosen at random. If it
// came from the device itself and has failed before, the other hosts ask theirs too.
// A host that is still catching this one up is asked at once, since its envelopes wait behind the backlog.
func (k *keyRequests) askReaders(sc *scope, m *protocol.WantKeys) {
	c := k.channel
	s := c.space
	readers, start := 0, s.n.jitter.IntN(len(s.channels))
	for i := range s.channels {
		o := s.channels[(start+i)%len(s.channels)]
		if o == c || o.link.peer == m.Device || !o.usable() || !o.shares(sc.main) || o.progress().crowded() {
			continue
		}
		if o.host && !c.host && (m.Again || o.progress().promised(sc)) {
			o.send(storedLane, m)
		} else if !o.host && o.mode == protocol.Full && readers < 2 {
			readers++
			o.send(storedLane, m)
		}
	}
}

// offerOwnEnvelopes makes sure that a host has the keys that this device writes
// with, so that what the host saves can be read again if this device is wiped.
func (k *keyRequests) offerOwnEnvelopes(sc *scope) {
	c := k.channel
	if own := sc.ownEnvelopes; c.host && !c.space.host && len(own) > 0 {
		c.receipts.ask(protocol.Confirm{Scope: sc.id, IDs: ids(own[max(0, len(own)-4):])})
	}
}

// sendUnsavedNotes puts them ahead of the first unsaved version. One may say that a document's deletion follows.
func (k *keyRequests) sendUnsavedNotes() {
	if !k.notesSent {
		k.notesSent = true
		k.channel.delivery().sendStored(k.unsavedNotes())
	}
}

// envelopesAhead is the most envelopes that a backlog waits for. A large scope has too many.
const envelopesAhead = 512

// unsavedNotes returns this device's notes and envelopes that the other end may lack, each after the epoch that it needs.
func (k *keyRequests) unsavedNotes() (list []*entry) {
	c := k.channel
	room := envelopesAhead
	for _, e := range c.space.outbox.list {
		switch {
		case !e.kind.OfKeys() || e.saved() || e.erased || !c.shares(e.scope.main):
		case e.kind == item.Epoch && !c.host:
			list = append(append(list, e), c.space.envelopesFor(e, c.link.peer)...)
		case e.kind != item.Envelope:
			list = append(list, e)
		case c.host && room > 0:
			list, room = append(list, e), room-1
		}
	}
	return list
}
