package vault

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Supply seals this device's keys to those of the devices that may read them
// and have no envelope yet. Call it after a local grant or enrolment. With no
// devices it checks every reader. A long list is finished by Run.
func (v *Vault) Supply(space authority.SpaceID, devices []identity.DeviceID) error {
	scopes, err := v.privateScopes(space)
	failures := make([]error, len(scopes))
	inParallel(len(scopes), 16, func(i int) {
		s, due := scopes[i], devices
		if len(due) == 0 {
			due = s.readers()
		}
		v.chores.mu.Lock()
		watched := slices.Concat(s.owed.newcomers, devices)
		s.owed.newcomers = watched[max(0, len(watched)-maxNewcomers):]
		v.chores.mu.Unlock()
		if len(due) > envelopeRun {
			s.later(func(o *owed) { o.backlog, o.share = append(o.backlog, due...), true })
		} else if failed := s.supply(due); !errors.Is(failed, ErrForbidden) {
			failures[i] = failed
		}
	})
	return errors.Join(err, errors.Join(failures...))
}

func (s *scope) supply(devices []identity.DeviceID) error {
	if err := cmp.Or(s.cover(devices, s.tips, false), s.bequeathToOwners()); err != nil {
		return err
	}
	if s.isRoot() && slices.ContainsFunc(devices, s.isAdmin) {
		return errors.Join(s.sharePublishing(), s.v.supplyEditions(s.Space))
	}
	return nil
}

func (s *scope) isRoot() bool { return s.ID == s.Space.Root() }

func (s *scope) isAdmin(device identity.DeviceID) bool {
	return s.v.level(s.Scope, device) == authority.Admin
}

func (s *scope) readers() (devices []identity.DeviceID) {
	var chains []identity.Chain
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { chains = g.Readers(s.ID) })
	for _, chain := range chains {
		devices = append(devices, chain.Device())
	}
	return devices
}

func (s *scope) countReaders(limit int) (count int) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) { count = g.CountReaders(s.ID, limit) })
	return count
}

// keysOpened passes new keys on to those whom their maker may not have known:
// the devices that this one admitted, and itself if it used the recovery key.
func (s *scope) keysOpened(toEveryone bool) {
	s.later(func(o *owed) {
		o.everyone, o.bequeath = o.everyone || toEveryone, true
		if len(o.devices) < envelopeRun {
			o.devices = append(o.devices, o.newcomers...)
		}
		if s.v.recovery.Load() != nil {
			o.devices = append(o.devices, s.v.me)
		}
	})
}

// admitted looks in new records for readers whom nobody else may supply: those
// granted without knowledge of an epoch that this device made, and devices that
// come without a grant, whose records may be from a peer that has no keys.
func (s *scope) admitted(records []*authority.Record) {
	mine := s.ownTips()
	var devices []identity.DeviceID
	var everyone, share bool
	root := s.isRoot()
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		if len(records) > envelopeRun {
			everyone, share = len(mine) > 0, root
			return
		}
		for _, r := range records {
			switch r.Kind() {
			case authority.KindDevice:
				chain := r.Chain()
				withGrant := slices.ContainsFunc(records, func(grant *authority.Record) bool { return grant.ID() == r.Target() })
				if !withGrant && (len(mine) > 0 || chain.Person() == s.v.config.Device.Person()) {
					devices = append(devices, chain.Device())
				}
				share = share || (root && g.DeviceLevel(chain.Device(), s.ID) == authority.Admin)
			case authority.KindSuccession:
				everyone, share = everyone || len(mine) > 0, share || root
			case authority.KindGrant:
				share = share || (root && r.Level() == authority.Admin)
				if !slices.ContainsFunc(mine, func(t *tip) bool { return !knew(g, r, t) }) {
					continue
				}
				everyone = everyone || r.Person() == identity.PersonID{}
				for _, chain := range g.Devices(r.Person()) {
					devices = append(devices, chain.Device())
				}
			}
		}
	})
	if slices.ContainsFunc(records, func(r *authority.Record) bool { return r.Kind() == authority.KindSuccession }) {
		s.later(func(o *owed) { o.bequeath = true })
	}
	if share {
		s.v.supplyEditionsSoon(s.Space)
	}
	if everyone || share || len(devices) > 0 {
		s.later(func(o *owed) {
			o.everyone, o.share, o.devices = o.everyone || everyone, o.share || share, append(o.devices, devices...)
		})
	}
}

// knew reports whether a record was made with all that an epoch cites.
func knew(g *authority.Graph, r *authority.Record, t *tip) bool {
	return g.CoversAll(r.Past(), t.heads)
}

// ownTips are those that this device made. No device sees what another has sealed, so if each
// of many makers gave everyone the others' epochs too, the envelopes would grow with their square.
func (s *scope) ownTips() []*tip {
	return slices.DeleteFunc(slices.Clone(s.tips()), func(t *tip) bool { return t.maker != s.v.me })
}

// cover seals some tips to those of the devices that have no envelope for them.
func (s *scope) cover(devices []identity.DeviceID, tips func() []*tip, bulk bool) error {
	devices = slices.DeleteFunc(slices.Clone(devices), func(d identity.DeviceID) bool { return s.v.level(s.Scope, d) < authority.Read })
	if devices = slices.Compact(codec.SortIDs(devices)); len(devices) == 0 {
		return nil
	}
	inUse := func() []*tip { return nil }
	if len(devices) <= fewDevices && !bulk {
		inUse = sync.OnceValue(s.epochsInUse)
	}
	s.making.Lock() // The envelopes of an epoch that is being made are not to be made twice.
	due := tips()
	s.making.Unlock()
	for _, t := range due {
		sealed, err := s.sealedEpoch(t.id)
		if err != nil {
			return err
		}
		inline := sealed.Addresses()
		failures := make([]error, len(devices))
		inParallel(len(devices), 4, func(i int) {
			key, reads := s.readerKey(devices[i], t)
			if reads && !slices.Contains(inline, seal.AddressOf(key)) && len(s.v.node.Reader.Envelopes(s.Space, t.id, devices[i])) == 0 {
				failures[i] = s.sendTip(t, inUse(), devices[i], bulk)
			}
		})
		if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
			return failures[i]
		}
	}
	return nil
}

// answer supplies a device that says it lacks keys. What others sent it may be
// bad, so only this device's own envelopes count, and it sends each once. The
// tips come first, and the other epochs only if those did not help.
func (s *scope) answer(r request) error {
	var tips, others []*tip
	s.withKeys(func(k *keyring) {
		for _, id := range r.epochs {
			if e := s.epoch(id); e == nil || e.secret == nil {
				continue
			} else if t := e.tip(); slices.ContainsFunc(k.tips, func(t *tip) bool { return t.id == id }) {
				tips = append(tips, t)
			} else {
				others = append(others, t)
			}
		}
	})
	if s.hasHorizon() { // It may want versions under epochs that it is not to have.
		s.later(func(o *owed) { o.topUp = true })
	}
	for _, group := range [][]*tip{tips, others} {
		group = slices.DeleteFunc(group, func(t *tip) bool {
			_, may := s.readerKey(r.device, t)
			return !may || s.sentBefore(t.id, r.device)
		})
		for _, t := range group {
			if err := s.sendEnvelope(t, nil, r.device, false); err != nil {
				return err
			}
		}
		if len(group) > 0 {
			break
		}
	}
	return nil
}

func (s *scope) sentBefore(epoch item.ID, to identity.DeviceID) bool {
	return slices.ContainsFunc(s.v.node.Reader.Envelopes(s.Space, epoch, to), func(id item.ID) bool {
		it, err := s.item(item.Envelope, id)
		return err == nil && it.Author == s.v.me
	})
}

// readerKey returns a device's encryption key, if it may have an epoch now. A
// person's devices share all that they have, so a horizon does not come between them.
func (s *scope) readerKey(device identity.DeviceID, t *tip) (key identity.EncryptionKey, reads bool) {
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		if chain, ok := g.ChainOf(device); ok && (g.MayOpen(device, s.ID, t.heads, t.history) ||
			chain.Person() == s.v.config.Device.Person() && g.DeviceLevel(device, s.ID) >= authority.Read) {
			key, reads = chain.EncryptionKey(), true
		}
	})
	return key, reads
}

var errNoEnvelope = errors.New("the device may not read, or its key is unusable")

// sendTip seals a tip to a device, after the earlier epochs that are in use.
func (s *scope) sendTip(t *tip, inUse []*tip, to identity.DeviceID, bulk bool) error {
	var named []item.ID
	for _, earlier := range inUse {
		if named = append(named, earlier.id); len(s.v.node.Reader.Envelopes(s.Space, earlier.id, to)) == 0 {
			if err := s.sendEnvelope(earlier, nil, to, bulk); err != nil {
				return err
			}
		}
	}
	return s.sendEnvelope(t, named, to, bulk)
}

// sendEnvelopes seals an epoch to some devices.
func (s *scope) sendEnvelopes(t *tip, to []identity.DeviceID) error {
	failures := make([]error, len(to))
	inParallel(len(to), 4, func(i int) { failures[i] = s.sendEnvelope(t, nil, to[i], false) })
	return cmp.Or(failures...)
}

// sendEnvelope is the only place where a key goes to one more device.
func (s *scope) sendEnvelope(t *tip, inUse []item.ID, to identity.DeviceID, bulk bool) error {
	_, err := s.publish(item.Envelope, nil, bulk, func(body *item.Body) (err error) {
		key, reads := s.readerKey(to, t)
		if !reads {
			return errNoEnvelope
		}
		body.Epoch, body.To, body.Parents = t.id, to, inUse
		if body.Sealed, err = t.secret.Envelope(key); err != nil {
			return errNoEnvelope
		}
		return nil
	})
	if errors.Is(err, errNoEnvelope) {
		return nil
	}
	return err
}
