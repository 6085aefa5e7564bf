package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/reseal"
)

// Devices do not reconcile envelopes. Each gets its own with the epoch, or as it
// is made, and asks for any that it still lacks. A host answers from its store,
// and has one reader make another once none is on its way, or if a write is waiting.

// wantedKeys are the epochs of a scope that this device cannot open.
type wantedKeys struct {
	epochs []item.ID
	retry  backoff
	// urgedAt is when a waiting write first hurried them, or zero, and urgeAt is when it may again.
	urgedAt, urgeAt time.Time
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
		k.epochs, k.urgedAt, k.urgeAt = slices.Clone(epochs), time.Time{}, time.Time{}
		k.retry.start(s, keyPatience)
	}
}

// HurryKeys says that a write is waiting for one of those. A colleague then seals it without waiting for its maker, which costs far less than another key would.
// It returns for how long they have been hurried.
func (n *Node) HurryKeys(space authority.SpaceID, scope authority.ScopeID) (hurried time.Duration) {
	n.lock()
	defer n.unlock()
	s := n.spaces[space]
	if s == nil || s.byScope[scope] == nil {
		return 0
	}
	k := &s.byScope[scope].keys
	k.urgedAt = earlier(k.urgedAt, n.now)
	if hurried = n.now.Sub(k.urgedAt); len(k.epochs) > 0 && !n.now.Before(k.urgeAt) {
		if k.urgeAt = n.now.Add(2*keyPatience + hurried + n.slack()); k.retry.wait > 0 {
			k.retry.start(s, 0)
		}
	}
	return hurried
}

func (sc *scope) tickKeys() {
	sc.releaseQuestions()
	s, k := sc.s, &sc.keys
	if k.retry.at.IsZero() || !s.due(k.retry.at.Add(s.n.slack())) {
		return
	}
	m := &protocol.WantKeys{Scope: sc.id, Device: s.n.self, Again: k.retry.wait > 0, Epochs: k.epochs}
	// An envelope that is only late must not be made again: in a crowd, that would make all of them later.
	m.Useless = k.retry.wait == maxRetry || m.Again && slices.ContainsFunc(s.entries(k.epochs), func(e *entry) bool { return len(s.envelopes[address{e, s.n.self}]) > 0 })
	m.Useless = m.Useless && !s.progress().swamped() || !k.urgedAt.IsZero() && !m.Again
	k.retry.again(s)
	for _, c := range s.channels {
		// A standby may have an envelope that the primary lacks, so it is asked if the first try failed.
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
		if len(envelopes) == 0 || m.Desperate() {
			unanswered = append(unanswered, epoch.id)
		}
	}
	if !c.progress().crowded() {
		c.delivery().sendStored(stored)
	}
	if s.host && !m.Useless {
		unanswered = slices.DeleteFunc(unanswered, func(epoch item.ID) bool { return k.leavesForLater(sc, epoch, m.Device) })
	}
	if len(unanswered) > 0 {
		sc.haveSealed(&protocol.WantKeys{Scope: sc.id, Device: m.Device, Again: m.Again, Useless: m.Useless, Epochs: unanswered}, c)
	}
}

// leavesForLater reports whether a question is not for this host to pass on now. It is for the device's primary, once the epoch's maker has stopped.
func (k *keyRequests) leavesForLater(sc *scope, epoch item.ID, device identity.DeviceID) bool {
	c, now := k.channel, sc.s.n.now
	switch {
	case c.host:
		return sc.questions.UnderWay(now, epoch)
	case c.mode != protocol.Full:
		return true
	case sc.questions.Hold(now, reseal.Question{Epoch: epoch, Device: device}):
		sc.s.wakeIn(envelopeGap)
		return true
	}
	return false
}

// noteFanOut follows the storing of an item on a host.
func (sc *scope) noteFanOut(it *item.Item) {
	s := sc.s
	if it.Kind == item.Epoch {
		sc.questions.Advance(s.n.now, it.ID, envelopeGap+s.n.slack())
	} else if epoch := s.items[it.Epoch]; it.Kind == item.Envelope && epoch != nil && epoch.signer.device == it.Author && len(s.envelopes[address{epoch, it.To}]) == 1 {
		sc.questions.Advance(s.n.now, it.Epoch, envelopeGap+s.n.slack())
	}
}

func (sc *scope) releaseQuestions() {
	s := sc.s
	due, next := sc.questions.Release(s.n.now, func(q reseal.Question) bool { return len(s.envelopes[address{s.items[q.Epoch], q.Device}]) > 0 })
	s.wakeAt(next)
	for _, q := range due {
		sc.haveSealed(&protocol.WantKeys{Scope: sc.id, Device: q.Device, Epochs: []item.ID{q.Epoch}}, nil)
	}
}

// haveSealed gets a device an envelope that this node does not have. The question came on a channel, or with nil has been held.
// A host asks one of its readers. It asks the other hosts too if none of its own is known to have the key, or if what they sent was of no use.
// A host that is still catching this one up is always asked, since its envelopes wait behind the backlog.
func (sc *scope) haveSealed(m *protocol.WantKeys, from *channel) {
	s := sc.s
	if s.graph.DeviceLevel(s.n.self, sc.id) >= authority.Read {
		s.n.emit(Event{Kind: KeysWanted, Space: s.id, Scope: sc.id, Device: m.Device, Epochs: m.Epochs})
	}
	if !s.host {
		return
	}
	reader, hasKey := sc.sealerFor(m)
	if reader != nil {
		reader.send(storedLane, m)
	}
	if from != nil && from.host {
		return
	}
	for _, c := range s.channels {
		if c.host && c.takesQuestion(sc, m) && (!hasKey || m.Desperate() || c.progress().promised(sc)) {
			c.send(storedLane, m)
		}
	}
}

// sealerFor picks a connected reader at random, or nil. It prefers one that is known to have the first key asked for, unless that has not helped.
func (sc *scope) sealerFor(m *protocol.WantKeys) (reader *channel, hasKey bool) {
	s := sc.s
	if len(s.channels) == 0 {
		return nil, false
	}
	epoch, start := s.items[m.Epochs[0]], s.n.jitter.IntN(len(s.channels))
	for i := range s.channels {
		c := s.channels[(start+i)%len(s.channels)]
		if c.host || c.mode != protocol.Full || !c.takesQuestion(sc, m) {
			continue
		}
		busy := m.Urgent() && epoch != nil && epoch.signer.device == c.link.peer // It is sealing for everyone.
		if m.Desperate() || !busy && (len(s.envelopes[address{epoch, c.link.peer}]) > 0 || s.graph.IsOwner(c.link.peer)) {
			return c, !m.Desperate()
		}
		reader = cmp.Or(reader, c)
	}
	return reader, false
}

func (c *channel) takesQuestion(sc *scope, m *protocol.WantKeys) bool {
	return c.link.peer != m.Device && c.usable() && c.shares(sc.main) && !c.progress().crowded()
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
