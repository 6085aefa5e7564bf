package vault

import (
	"slices"
	"sync"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// epoch is one key of a scope. Its id and maker never change, nor does its
// secret once set. The keyring's lock guards the rest.
type epoch struct {
	id         item.ID
	maker      identity.DeviceID
	commitment seal.Commitment
	secret     *seal.Secret
	heads      []authority.RecordID
	rank       uint64
	history    bool
	// closed is set if this device is not to have it. It is then not among the locked ones.
	closed bool
	// tried counts the envelopes for this device that have been tried.
	tried int
	// waiting are items that arrived while the epoch was locked. If forgotten
	// is set there may be others.
	waiting   []arrival
	forgotten bool
	// lockedAt is when it was found to be locked.
	lockedAt time.Time
}

// tip is an open epoch that no other open epoch is known to seal. The tips lead
// to every key that the device has, so only they are written under or passed on.
type tip struct {
	id     item.ID
	maker  identity.DeviceID
	secret *seal.Secret
	heads  []authority.RecordID
	// history marks an epoch that only inventories of earlier versions use.
	history bool
}

func (e *epoch) tip() *tip { return &tip{e.id, e.maker, e.secret, e.heads, e.history} }

// keyring is the epochs of one scope.
type keyring struct {
	mu     sync.Mutex
	epochs map[item.ID]*epoch
	// tips is in order of opening. It is replaced, never modified.
	tips []*tip
	// locked are the epochs that are asked for, and closed those that this device is not to have.
	locked, closed []*epoch
	// bequests are all that have come, and unread the items of keys whose reading failed and is to be tried again.
	bequests map[item.ID]*bequest
	unread   map[item.ID]bool
	// sealing has, for an epoch that has yet to come, the open ones that seal it.
	sealing map[item.ID][]*epoch
	// unlisted are the epochs of what the inventory lacks, and closedAt is when that or the closed ones last grew.
	closedAt time.Time
	unlisted []item.ID
	// waiting counts the arrivals in all locked epochs.
	waiting int
	// clean was found to be clean under the authority heads cleanAt.
	clean   *tip
	cleanAt []authority.RecordID

	// released and rescan are what has become readable and is yet to be
	// announced: known arrivals, and the epochs that have forgotten ones.
	released []arrival
	rescan   map[item.ID]bool

	// What changed while the lock was held.
	opened        bool
	lockedChanged bool
}

// withKeys runs fn with the keyring loaded and locked, then acts on what it opened.
func (s *scope) withKeys(fn func(*keyring)) {
	k := &s.keys
	k.mu.Lock()
	first := k.epochs == nil
	if first {
		s.loadKeys()
	} else if len(k.unread) > 0 {
		s.rereadKeys()
	}
	fn(k)
	if !k.opened && !k.lockedChanged {
		k.mu.Unlock()
		return
	}
	if k.lockedChanged {
		s.askForKeys()
	}
	opened, tips := k.opened, k.tips
	k.opened, k.lockedChanged = false, false
	k.mu.Unlock()

	if opened {
		// A fan-out may have been cut short when the device last stopped.
		s.keysOpened(first && slices.ContainsFunc(tips, func(t *tip) bool { return t.maker == s.v.me }))
	}
}

// loadKeys opens the newest epochs first, because each opens those before it.
func (s *scope) loadKeys() {
	k := &s.keys
	k.epochs, k.sealing, k.bequests = map[item.ID]*epoch{}, map[item.ID][]*epoch{}, map[item.ID]*bequest{}
	var all []*epoch
	for _, id := range s.v.node.Reader.Items(s.Space, s.ID, item.Epoch) {
		if it, err := s.keyItem(item.Epoch, id, id); err == nil {
			if e := s.register(it); e != nil {
				all = append(all, e)
			}
		}
	}
	for _, e := range slices.Backward(all) {
		s.tryAll(e, nil)
	}
	s.openBequests()
	for _, e := range all {
		if e.secret == nil {
			e.forgotten = true
			s.lock(e)
		}
	}
}

// keyItem reads an epoch or an envelope for the locked keyring. If the store fails, the epoch is tried again at the keyring's next use.
func (s *scope) keyItem(kind item.Kind, id, epoch item.ID) (*item.Item, error) {
	it, err := s.item(kind, id)
	if k := &s.keys; isUnread(err) {
		if k.unread == nil {
			k.unread = map[item.ID]bool{}
		}
		k.unread[epoch] = true
	}
	return it, err
}

// rereadKeys takes up what failed reads have left undone.
func (s *scope) rereadKeys() {
	k := &s.keys
	unread := k.unread
	k.unread = nil
	for id := range unread {
		it, err := s.keyItem(item.Epoch, id, id)
		if err != nil {
			continue
		}
		if e := k.epochs[id]; e == nil {
			s.admit(it)
			if k.rescan == nil {
				k.rescan = map[item.ID]bool{}
			}
			k.rescan[id] = true
		} else if e.secret == nil {
			e.tried = 0
			s.tryAll(e, it)
		} else {
			s.followLinks(e, it)
		}
	}
	if len(k.unread) < len(unread) {
		s.later(func(o *owed) { o.announce = true })
	}
}

// lock notes that an epoch's key must be asked for, unless the epoch is closed to this device.
func (s *scope) lock(e *epoch) {
	k := &s.keys
	if e.closed = s.mayNotOpen(e); e.closed {
		e.forgotten, k.closed, k.closedAt = true, append(k.closed, e), s.v.config.Now()
	} else {
		e.lockedAt, k.locked, k.lockedChanged = s.v.config.Now(), append(k.locked, e), true
	}
	s.later(func(o *owed) { o.unlisted = true })
}

func (s *scope) mayNotOpen(e *epoch) (closed bool) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		closed = g.DeviceLevel(s.v.me, s.ID) >= authority.Read && !g.MayOpen(s.v.me, s.ID, e.heads, e.history)
	})
	return closed
}

// accessChanged follows new records: it asks for the epochs that are no longer closed, and stops asking for those that now are.
func (s *scope) accessChanged() {
	changed := false
	s.withKeys(func(k *keyring) {
		if s.openBequests(); k.opened {
			s.later(func(o *owed) { o.announce = true })
		}
		for _, e := range slices.Concat(k.locked, k.closed) {
			if e.secret == nil && s.mayNotOpen(e) != e.closed {
				same := func(other *epoch) bool { return other == e }
				k.locked, k.closed = slices.DeleteFunc(k.locked, same), slices.DeleteFunc(k.closed, same)
				s.lock(e)
				if s.tryOwnersEnvelopes(e); k.opened { // A device that is also a host has them already.
					s.later(func(o *owed) { o.announce = true })
				}
				changed, k.lockedChanged = true, true
			}
		}
	})
	if changed {
		s.gaps.forget()
	}
	s.lookForGaps()
}

// AwaitsKey reports whether something in a scope cannot be read for want of a key
// that may come at any moment. Each epoch makes it so for a few seconds at most.
func (v *Vault) AwaitsKey(in Scope) (awaits bool) {
	if s, err := v.scope(in); err == nil && !s.public {
		justClosed := false
		s.withKeys(func(k *keyring) {
			justClosed = v.config.Now().Sub(k.closedAt) < keyExpectedFor
			awaits = slices.ContainsFunc(k.locked, func(e *epoch) bool {
				return (e.forgotten || len(e.waiting) > 0) && v.config.Now().Sub(e.lockedAt) < keyExpectedFor
			})
		})
		awaits = awaits || justClosed && len(s.lockedDocuments()) > 0
	}
	return awaits
}

func (s *scope) isClosed(id item.ID) (closed bool) {
	s.withKeys(func(*keyring) {
		e := s.epoch(id)
		closed = e != nil && e.closed && e.secret == nil
	})
	return closed
}

// lacksEpochs reports whether there is an epoch that this device cannot open.
func (s *scope) lacksEpochs() (some bool) {
	s.withKeys(func(k *keyring) { some = len(k.locked)+len(k.closed)+len(k.unread) > 0 })
	return some
}

func (s *scope) hasSecret(id item.ID) bool {
	_, err := s.secret(id)
	return err == nil
}

// isForHistory reports whether an epoch is one that only readers with history have.
func (s *scope) isForHistory(id item.ID) (history bool) {
	s.withKeys(func(*keyring) {
		e := s.epoch(id)
		history = e == nil || e.history
	})
	return history
}

// register returns nil for an epoch that is known already, for a bequest, and for one that nobody could open.
func (s *scope) register(it *item.Item) *epoch {
	k := &s.keys
	sealed, err := seal.ParseEpoch(it.Sealed, len(it.Parents))
	if err != nil {
		s.registerBequest(it)
		return nil
	} else if k.epochs[it.ID] != nil {
		return nil
	}
	e := &epoch{id: it.ID, maker: it.Author, commitment: sealed.Commitment, heads: it.Heads, rank: it.Rank, history: sealed.History}
	k.epochs[it.ID] = e
	return e
}

// admit adds an epoch to the locked keyring, and opens it if it can.
func (s *scope) admit(it *item.Item) {
	e := s.register(it)
	if e != nil {
		s.openByLater(e, it)
		s.tryAll(e, it)
	} else if known := s.keys.epochs[it.ID]; known != nil { // It may have been a stub.
		s.tryAll(known, it)
	}
	if s.openBequests(); e != nil && e.secret == nil {
		s.lock(e)
	}
}

// openByLater opens an epoch that has come after one that seals it.
func (s *scope) openByLater(e *epoch, it *item.Item) {
	k := &s.keys
	for _, later := range k.sealing[e.id] {
		laterItem, sealed, err := s.keptEpoch(later.id, nil)
		if err != nil || e.secret != nil {
			continue
		}
		link := sealed.Links[slices.Index(laterItem.Parents, e.id)]
		if secret, err := s.domain(seal.ForEpoch).OpenLink(e.commitment, link, later.secret); err == nil {
			s.open(e, secret, it)
			k.tips = slices.DeleteFunc(k.tips, func(t *tip) bool { return t.id == e.id }) // The list is a new one.
		}
	}
	delete(k.sealing, e.id)
}

// epoch returns an epoch of the locked keyring, open if it can be, or nil. The
// Node may hold epochs and envelopes that Handle has not heard of yet.
func (s *scope) epoch(id item.ID) *epoch {
	if e := s.keys.epochs[id]; e != nil {
		s.tryEnvelopes(e)
	} else if it, err := s.keyItem(item.Epoch, id, id); err == nil {
		s.admit(it)
	}
	return s.keys.epochs[id]
}

// sealedEpoch reads an epoch's item.
func (s *scope) sealedEpoch(id item.ID) (seal.Epoch, error) {
	it, err := s.item(item.Epoch, id)
	if err != nil {
		return seal.Epoch{}, err
	}
	return seal.ParseEpoch(it.Sealed, len(it.Parents))
}

// keptEpoch reads an epoch's item for the locked keyring, unless it is given.
func (s *scope) keptEpoch(id item.ID, it *item.Item) (*item.Item, seal.Epoch, error) {
	if it == nil {
		var err error
		if it, err = s.keyItem(item.Epoch, id, id); err != nil {
			return nil, seal.Epoch{}, err
		}
	}
	sealed, err := seal.ParseEpoch(it.Sealed, len(it.Parents))
	return it, sealed, err
}

// openBundle tries the device's key, and then the recovery key if there is one.
func (v *Vault) openBundle(domain seal.Domain, bundle seal.Bundle) (*seal.Secret, error) {
	secret, err := bundle.Open(domain, v.config.Device)
	if recovery := v.recovery.Load(); err != nil && recovery != nil {
		return bundle.Open(domain, recovery)
	}
	return secret, err
}

func (s *scope) tryAll(e *epoch, it *item.Item) {
	if e.secret != nil {
		return
	}
	if it, sealed, err := s.keptEpoch(e.id, it); err == nil {
		if secret, err := s.v.openBundle(s.domain(seal.ForEpoch), sealed.Bundle); err == nil {
			s.open(e, secret, it)
		}
	}
	s.tryEnvelopes(e)
	s.tryOwnersEnvelopes(e)
}

func (s *scope) tryOwnersEnvelopes(e *epoch) {
	for _, id := range s.v.node.Reader.Envelopes(s.Space, e.id, item.Owners(s.Space)) {
		if envelope, err := s.keyItem(item.Envelope, id, e.id); err == nil {
			s.tryEnvelope(e, envelope)
		}
	}
}

// tryEnvelopes tries each new envelope, so that a bad one hides no good one.
func (s *scope) tryEnvelopes(e *epoch) {
	if e.secret != nil {
		return
	}
	ids := s.v.node.Reader.Envelopes(s.Space, e.id, s.v.me)
	for _, id := range ids[min(e.tried, len(ids)):] {
		e.tried++
		if envelope, err := s.keyItem(item.Envelope, id, e.id); err == nil {
			s.tryEnvelope(e, envelope)
		}
	}
}

func (s *scope) tryEnvelope(e *epoch, envelope *item.Item) {
	if e == nil || e.secret != nil {
		return
	}
	if envelope.ForOwners() {
		s.tryEntrusted(e, envelope)
	} else if secret, err := s.domain(seal.ForEpoch).OpenEnvelope(e.commitment, envelope.Sealed, s.v.config.Device); err == nil {
		s.open(e, secret, nil)
	}
}

// open records an epoch's secret, and those that it leads to.
func (s *scope) open(e *epoch, secret *seal.Secret, it *item.Item) {
	k := &s.keys
	e.secret = secret
	k.tips = append(slices.Clone(k.tips), e.tip())
	s.followLinks(e, it)
}

// followLinks opens the epochs before an open one. A parent whose link is bad stays a tip, or stays locked and asked for.
func (s *scope) followLinks(first *epoch, it *item.Item) {
	k := &s.keys
	tips := slices.Clone(k.tips)
	for queue := []*epoch{first}; len(queue) > 0; queue, it = queue[1:], nil {
		e := queue[0]
		k.release(e)
		later, sealed, err := s.keptEpoch(e.id, it)
		if err != nil {
			continue
		}
		for i, link := range sealed.Links {
			parent := k.epochs[later.Parents[i]]
			if parent == nil {
				k.sealing[later.Parents[i]] = append(k.sealing[later.Parents[i]], e)
				continue
			}
			old, err := s.domain(seal.ForEpoch).OpenLink(parent.commitment, link, e.secret)
			if err != nil {
				continue
			}
			tips = slices.DeleteFunc(tips, func(t *tip) bool { return t.id == parent.id })
			if parent.secret == nil {
				parent.secret, queue = old, append(queue, parent)
			}
		}
	}
	before := len(k.locked)
	isOpen := func(e *epoch) bool { return e.secret != nil }
	k.locked, k.closed = slices.DeleteFunc(k.locked, isOpen), slices.DeleteFunc(k.closed, isOpen)
	k.tips, k.clean, k.lockedChanged = tips, nil, k.lockedChanged || len(k.locked) != before
}

func (k *keyring) release(e *epoch) {
	k.opened, k.waiting, k.released = true, k.waiting-len(e.waiting), append(k.released, e.waiting...)
	if e.forgotten {
		if k.rescan == nil {
			k.rescan = map[item.ID]bool{}
		}
		k.rescan[e.id] = true
	}
	e.waiting = nil
}

// askForKeys asks first for the epochs that hold up content, then for the newest.
func (s *scope) askForKeys() {
	var others []item.ID
	wanted := slices.Clone(s.keys.unlisted)
	for _, e := range slices.Backward(s.keys.locked) {
		if slices.Contains(s.keys.unlisted, e.id) {
			continue
		}
		if len(e.waiting) > 0 {
			wanted = append(wanted, e.id)
		} else if len(others) < maxWantedEpochs {
			others = append(others, e.id)
		}
	}
	wanted = append(wanted, others...)
	s.v.node.NeedKeys(s.Space, s.ID, wanted[:min(len(wanted), maxWantedEpochs)])
}

// secret returns the secret of an epoch.
func (s *scope) secret(id item.ID) (secret *seal.Secret, err error) {
	s.withKeys(func(*keyring) {
		if e := s.epoch(id); e != nil {
			secret = e.secret
		}
	})
	if secret == nil {
		return nil, ErrNoKey
	}
	return secret, nil
}

// waitForKey reports whether the epoch is locked. If so, the arrival is
// announced when it opens.
func (s *scope) waitForKey(id item.ID, a arrival) (locked bool) {
	s.withKeys(func(k *keyring) {
		e := s.epoch(id)
		switch locked = e == nil || e.secret == nil; {
		case !locked || e == nil || e.closed:
		case k.waiting < maxWaiting:
			k.lockedChanged = k.lockedChanged || len(e.waiting) == 0
			e.waiting, k.waiting = append(e.waiting, a), k.waiting+1
		default:
			e.forgotten = true
		}
	})
	return locked
}

func (s *scope) tips() (tips []*tip) {
	s.withKeys(func(k *keyring) { tips = k.tips })
	return tips
}

// Recover opens epochs with the person's recovery key from now on, and seals
// what it opens to this device, so that the key is needed only once. It stays in
// memory until Recover(nil), which first finishes that sealing.
func (v *Vault) Recover(recovery *identity.Recovery) {
	if recovery != nil {
		v.recovery.Store(recovery)
	}
	for _, space := range v.node.Spaces() {
		scopes, _ := v.privateScopes(space)
		for _, s := range scopes {
			s.withKeys(func(k *keyring) {
				for _, e := range slices.Backward(slices.Concat(k.locked, k.closed)) {
					s.tryAll(e, nil)
				}
				s.openBequests()
			})
			s.announceUnlocked()
			v.report("seal recovered keys", s.supply([]identity.DeviceID{v.me}))
		}
	}
	v.recovery.Store(recovery)
}
