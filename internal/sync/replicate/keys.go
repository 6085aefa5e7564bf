package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/reseal"
)

// Devices do not reconcile envelopes. Each gets its own with the epoch, or as it
// is made, and asks for any that it still lacks. A host answers from its store,
// and has one reader make another once none is on its way, or if a write is waiting.

// wantedKeys are the epochs of a scope that this device cannot open.
type wantedKeys struct {
	epochs []item.ID
	retry  pace.Backoff
	// urgedAt is when a waiting write first hurried them, or zero, and urgeAt is when it may again.
	urgedAt, urgeAt time.Time
}

// NeedKeys sets the epochs of a scope whose keys are asked of other peers, again
// and again until the list is cleared.
func (n *Node) NeedKeys(space authority.SpaceID, scope authority.ScopeID, epochs []item.ID) {
	n.lock()
	defer n.unlock()
	s := n.spaces[space]
	if s == nil || s.ByScope[scope] == nil || !s.ByScope[scope].Held {
		return
	}
	k := &workOf(s.ByScope[scope]).keys
	epochs = epochs[max(0, len(epochs)-protocol.MaxIDs):]
	switch {
	case len(epochs) == 0:
		*k = wantedKeys{}
	case !slices.Equal(k.epochs, epochs):
		k.epochs, k.urgedAt, k.urgeAt = slices.Clone(epochs), time.Time{}, time.Time{}
		k.retry.Start(s.wakeIn(keyPatience))
	}
}

// HurryKeys says that a write is waiting for one of those. A colleague then seals it without waiting for its maker, which costs far less than another key would.
// It returns for how long they have been hurried.
func (n *Node) HurryKeys(space authority.SpaceID, scope authority.ScopeID) (hurried time.Duration) {
	n.lock()
	defer n.unlock()
	s := n.spaces[space]
	if s == nil || s.ByScope[scope] == nil {
		return 0
	}
	k := &workOf(s.ByScope[scope]).keys
	k.urgedAt = pace.Earlier(k.urgedAt, n.now)
	if hurried = n.now.Sub(k.urgedAt); len(k.epochs) > 0 && !n.now.Before(k.urgeAt) {
		if k.urgeAt = n.now.Add(2*keyPatience + hurried + n.slack()); k.retry.Wait > 0 {
			k.retry.Start(s.wakeIn(0))
		}
	}
	return hurried
}

func tickKeys(sc *history.Scope) {
	releaseQuestions(sc)
	s, k := spaceOf(sc.Space), &workOf(sc).keys
	if k.retry.At.IsZero() || !s.due(k.retry.At.Add(s.n.slack())) {
		return
	}
	m := &protocol.WantKeys{Scope: sc.ID, Device: s.n.self, Again: k.retry.Wait > 0, Epochs: k.epochs}
	// An envelope that is only late must not be made again: in a crowd, that would make all of them later.
	m.Useless = k.retry.Wait == pace.MaxRetry || m.Again && slices.ContainsFunc(s.Entries(k.epochs), func(e *history.Entry) bool { return len(s.Envelopes[history.Address{Epoch: e, To: s.n.self}]) > 0 })
	m.Useless = m.Useless && !s.progress().swamped() || !k.urgedAt.IsZero() && !m.Again
	k.retry.Again(s.wakeIn)
	for _, c := range s.channels {
		// A standby may have an envelope that the primary lacks, so it is asked if the first try failed.
		if c.usable() && c.shares(sc.Main) && (c.mode == protocol.Full || m.Again) {
			c.send(storedLane, m)
		}
	}
}

// keyRequests answers the questions about envelopes that come on a channel.
type keyRequests struct {
	channel *channel
	// notesSent is set once this device's unsaved notes have been queued.
	notesSent bool
	// lastResort is the latest question that this host has put to the other end after all else had failed, or nil.
	lastResort *reseal.Question
}

func (k *keyRequests) onWantKeys(m *protocol.WantKeys) {
	c := k.channel
	s := c.space
	sc := s.ByScope[m.Scope]
	if sc == nil || !c.shares(sc.Main) || s.graph.DeviceLevel(m.Device, sc.ID) < authority.Read || (m.Device != c.link.peer && !c.host) {
		return
	}
	var stored []*history.Entry
	var unanswered []item.ID
	for _, epoch := range s.Entries(m.Epochs) {
		if epoch.Kind != item.Epoch || epoch.Scope != sc {
			continue
		}
		envelopes := s.Envelopes[history.Address{Epoch: epoch, To: m.Device}]
		stored = append(append(stored, envelopes[max(0, len(envelopes)-4):]...), s.Entrusted(epoch, m.Device)...)
		if len(envelopes) == 0 || m.Desperate() {
			unanswered = append(unanswered, epoch.ID)
		}
	}
	if !c.progress().crowded() {
		c.delivery().sendStored(stored)
	}
	if s.host && !m.Useless {
		unanswered = slices.DeleteFunc(unanswered, func(epoch item.ID) bool { return k.leavesForLater(sc, epoch, m.Device) })
	}
	if len(unanswered) > 0 {
		haveSealed(sc, &protocol.WantKeys{Scope: sc.ID, Device: m.Device, Again: m.Again, Useless: m.Useless, Epochs: unanswered}, c)
	}
}

// leavesForLater reports whether a question is not for this host to pass on now. It is for the device's primary, once the epoch's maker has stopped.
func (k *keyRequests) leavesForLater(sc *history.Scope, epoch item.ID, device identity.DeviceID) bool {
	c, now := k.channel, spaceOf(sc.Space).n.now
	switch {
	case c.host:
		return workOf(sc).questions.UnderWay(now, epoch)
	case c.mode != protocol.Full:
		return true
	case workOf(sc).questions.Hold(now, reseal.Question{Epoch: epoch, Device: device}):
		spaceOf(sc.Space).wakeIn(envelopeGap)
		return true
	}
	return false
}

// noteFanOut follows the storing of an item on a host.
func noteFanOut(sc *history.Scope, it *item.Item) {
	s := spaceOf(sc.Space)
	if it.Kind == item.Epoch {
		workOf(sc).questions.Advance(s.n.now, it.ID, envelopeGap+s.n.slack())
	} else if epoch := s.Items[it.Epoch]; it.Kind == item.Envelope && epoch != nil && epoch.Signer.Device == it.Author && len(s.Envelopes[history.Address{Epoch: epoch, To: it.To}]) == 1 {
		workOf(sc).questions.Advance(s.n.now, it.Epoch, envelopeGap+s.n.slack())
	}
}

func releaseQuestions(sc *history.Scope) {
	s := spaceOf(sc.Space)
	due, next := workOf(sc).questions.Release(s.n.now, func(q reseal.Question) bool {
		return len(s.Envelopes[history.Address{Epoch: s.Items[q.Epoch], To: q.Device}]) > 0
	})
	s.wakeAt(next)
	for _, q := range due {
		haveSealed(sc, &protocol.WantKeys{Scope: sc.ID, Device: q.Device, Epochs: []item.ID{q.Epoch}}, nil)
	}
}

// haveSealed gets a device an envelope that this node does not have. The question came on a channel, or with nil has been held.
// A host asks one of its readers. It asks the other hosts too if none of its own is known to have the key, or if what they sent was of no use.
// A host that is still catching this one up is always asked, since its envelopes wait behind the backlog.
func haveSealed(sc *history.Scope, m *protocol.WantKeys, from *channel) {
	s := spaceOf(sc.Space)
	if s.graph.DeviceLevel(s.n.self, sc.ID) >= authority.Read {
		s.n.emit(observe.Event{Kind: observe.KeysWanted, Space: s.id, Scope: sc.ID, Device: m.Device, Epochs: m.Epochs})
	}
	if !s.host {
		return
	}
	reader, hasKey := sealerFor(sc, m)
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
// It then prefers one that it has not tried, or chance could keep asking a reader that cannot answer.
func sealerFor(sc *history.Scope, m *protocol.WantKeys) (reader *channel, hasKey bool) {
	s := spaceOf(sc.Space)
	if len(s.channels) == 0 {
		return nil, false
	}
	epoch, start := s.Items[m.Epochs[0]], s.n.jitter.IntN(len(s.channels))
	for i := range s.channels {
		c := s.channels[(start+i)%len(s.channels)]
		if c.host || c.mode != protocol.Full || !c.takesQuestion(sc, m) {
			continue
		}
		if m.Desperate() {
			if question := (reseal.Question{Epoch: m.Epochs[0], Device: m.Device}); c.keys.lastResort == nil || *c.keys.lastResort != question {
				c.keys.lastResort = &question
				return c, false
			}
		}
		busy := m.Urgent() && epoch != nil && epoch.Signer.Device == c.link.peer // It is sealing for everyone.
		if !m.Desperate() && !busy && (len(s.Envelopes[history.Address{Epoch: epoch, To: c.link.peer}]) > 0 || s.graph.IsOwner(c.link.peer)) {
			return c, true
		}
		reader = cmp.Or(reader, c)
	}
	return reader, false
}

func (c *channel) takesQuestion(sc *history.Scope, m *protocol.WantKeys) bool {
	return c.link.peer != m.Device && c.usable() && c.shares(sc.Main) && !c.progress().crowded()
}

// offerOwnEnvelopes makes sure that a host has the keys that this device writes
// with, so that what the host saves can be read again if this device is wiped.
func (k *keyRequests) offerOwnEnvelopes(sc *history.Scope) {
	c := k.channel
	if own := sc.OwnEnvelopes; c.host && !c.space.host && len(own) > 0 {
		c.receipts.ask(protocol.Confirm{Scope: sc.ID, IDs: history.IDs(own[max(0, len(own)-4):])})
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
func (k *keyRequests) unsavedNotes() (list []*history.Entry) {
	c := k.channel
	room := envelopesAhead
	for _, e := range c.space.outbox.list {
		switch {
		case !e.Kind.OfKeys() || e.Saved() || e.Erased || !c.shares(e.Scope.Main):
		case e.Kind == item.Epoch && !c.host:
			list = append(append(list, e), c.space.EnvelopesFor(e, c.link.peer)...)
		case e.Kind != item.Envelope:
			list = append(list, e)
		case c.host && room > 0:
			list, room = append(list, e), room-1
		}
	}
	return list
}
