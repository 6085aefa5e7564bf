package mesh

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"

	"harborline/internal/identity"
)

// ErrListSealed says that only the recovery key opens a list that a lost device wrote.
var ErrListSealed = errors.New("the lost device's list is not sealed to this device")

// Recover reads the person's card, list and notices with the recovery key, for a device that none
// of them is sealed to. It calls OnCard, OnList and OnNotice, and must not be called from them.
func (m *Mesh) Recover(ctx context.Context, recovery *identity.Recovery) error {
	return m.recoverSome(ctx, recovery, func(parcel) bool { return true })
}

// RecoverNotices is Recover without the lists, which a stolen device may have written.
func (m *Mesh) RecoverNotices(ctx context.Context, recovery *identity.Recovery) error {
	return m.recoverSome(ctx, recovery, func(p parcel) bool { return p.Kind == noticeParcel })
}

func (m *Mesh) recoverSome(ctx context.Context, recovery *identity.Recovery, wanted func(parcel) bool) error {
	if recovery.Person() != m.person() {
		return errors.New("the recovery file belongs to another person")
	}
	return m.readMailbox(ctx, homeWindow, 1, func(p parcel) {
		if wanted(p) {
			m.inbox.handle(p, false, recovery)
		}
	})
}

// Salvage takes the wanted entries from the lists of a retired device, and of those that it linked. A thief may have
// written those, so they change and delete nothing that is listed here. The recovery key may be nil.
// It calls OnList, and must not be called from it.
func (m *Mesh) Salvage(ctx context.Context, lost identity.DeviceID, recovery *identity.Recovery, wanted func(key string) bool) error {
	return m.readListsOf(ctx, lost, recovery, func(list map[string]listEntry) {
		maps.DeleteFunc(list, func(key string, e listEntry) bool { return e.Deleted || !wanted(key) || m.Get(key) != nil })
		m.profile.adoptAll(list, m.config.OnList)
		m.profile.republish()
	})
}

// ListedBy returns what those same lists have under one key, and changes nothing.
func (m *Mesh) ListedBy(ctx context.Context, lost identity.DeviceID, recovery *identity.Recovery, key string) ([][]byte, error) {
	var values [][]byte
	err := m.readListsOf(ctx, lost, recovery, func(list map[string]listEntry) {
		if e, listed := list[key]; listed && !e.Deleted {
			values = append(values, e.Value)
		}
	})
	m.inbox.handling.Lock()
	defer m.inbox.handling.Unlock()
	return values, err
}

// readListsOf passes those lists on, while it holds the inbox's handling.
func (m *Mesh) readListsOf(ctx context.Context, lost identity.DeviceID, recovery *identity.Recovery, take func(map[string]listEntry)) error {
	var key opener = m.config.Device
	if recovery != nil {
		key = recovery
	}
	var sealed atomic.Bool
	m.awaitDirectory(ctx)
	most := len(m.Homes(m.person()))/2 + 1                      // One may have been off when the list last changed.
	err := m.readMailbox(ctx, homeCount, most, func(p parcel) { // Any other peer would answer that there is nothing.
		if p.Kind != listParcel {
			return
		}
		header, b, err := verifyList(m.person(), p.Body)
		if err != nil || header.chain.IsConfined() || !header.chain.Contains(lost) {
			return
		}
		list, err := openList(b, key, m.person())
		if err != nil && recovery == nil {
			sealed.Store(true)
		}
		m.inbox.handling.Lock()
		defer m.inbox.handling.Unlock()
		take(list)
	})
	if err == nil && sealed.Load() {
		return ErrListSealed
	}
	return err
}

// readMailbox passes on all that the person's home peers hold. It asks no peer that ranks below depth, and fails unless so many answer.
func (m *Mesh) readMailbox(ctx context.Context, depth, least int, take func(parcel)) error {
	m.awaitDirectory(ctx)
	window := m.directory.view().window(m.person())
	answers, err := canvass[struct{}]{
		peers: window[:min(len(window), depth)],
		width: homeCount,
		try: func(ctx context.Context, home Seed) (struct{}, error) {
			return struct{}{}, m.readMailboxAt(ctx, home, take)
		},
	}.run(ctx, m.attempt()) // slow to hedge: a peer further down has nothing, and says so quickly
	if err == nil && len(answers) < least {
		err = errors.New("too few of them answer")
	}
	if err != nil {
		return fmt.Errorf("read this person's list of spaces from their home peers: %w", err)
	}
	m.resident.wake.Ring()
	return nil
}

func (m *Mesh) readMailboxAt(ctx context.Context, home Seed, take func(parcel)) error {
	l, err := m.attach(ctx, home, nil, false)
	if err != nil {
		return err
	}
	defer l.close()
	for {
		stop := watch(ctx, l.conn, m.attempt())
		r, err := receive[reply](l.conn)
		stop()
		if err != nil {
			return err
		}
		if r.Push == nil {
			return errProtocol
		}
		for _, p := range r.Push.Parcels {
			take(p)
		}
		if r.Push.Drained {
			return nil
		}
	}
}
