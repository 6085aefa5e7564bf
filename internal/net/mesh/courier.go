package mesh

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/base/await"
	"harborline/internal/identity"
)

// Whoever holds a parcel sees to it that each of the person's home peers has it, and remembers which
// run of each peer does. That one rule covers a sender with another view of the directory, a home
// peer that was unreachable or wiped, and a directory that has grown.

// courier is the mail that waits for one other home peer. It exists only while there is some.
type courier struct {
	people map[identity.PersonID]struct{}
	// unwritable is set while the peer's last answer was that it cannot write to its disk.
	unwritable bool
}

func (s *stored) heldBy(peer *listing) {
	s.holders = append(slices.DeleteFunc(s.holders, func(h holder) bool { return h.key == peer.key() }), peer.holder())
	if len(s.holders) > homeWindow {
		s.holders = slices.Delete(s.holders, 0, 1)
	}
	s.unkept = slices.DeleteFunc(s.unkept, func(h holder) bool { return h.key == peer.key() || !slices.Contains(s.holders, h) })
}

// keptBy reports whether a peer is known to have taken the parcel.
func (s *stored) keptBy(peer *listing) bool {
	return slices.Contains(s.holders, peer.holder()) && !slices.Contains(s.unkept, peer.holder())
}

// lacking returns the parcels that a peer is not known to have. Lists come before the card,
// since a peer that has it takes no list of a device that it retires.
func (b *mailbox) lacking(peer *listing) []*stored {
	parcels := b.parcels()
	if b.card != nil {
		parcels = slices.Concat(b.lists, []*stored{b.card}, b.notices)
	}
	return slices.DeleteFunc(parcels, func(s *stored) bool { return slices.Contains(s.holders, peer.holder()) })
}

// route gives a mailbox to the courier of each home peer that lacks some of it. The lock is held.
func (o *postOffice) route(person identity.PersonID, b *mailbox) {
	for _, home := range o.receivers(o.mesh.directory.view(), person) {
		key := home.key()
		if key == o.mesh.config.Device.ID() || len(b.lacking(home)) == 0 {
			continue
		}
		c := o.couriers[key]
		if c == nil {
			c = &courier{people: make(map[identity.PersonID]struct{})}
			o.couriers[key] = c
			o.mesh.tasks.start(func(ctx context.Context) { o.carry(ctx, key) })
		}
		c.people[person] = struct{}{}
	}
}

func (o *postOffice) routeAll(context.Context) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.noteLeaving(o.mesh.directory.view())
	for person, b := range o.boxes {
		o.route(person, b)
	}
}

// carry sends batches to one peer until it lacks nothing or is no longer a home for any of it.
func (o *postOffice) carry(ctx context.Context, key identity.DeviceID) {
	pause := backoff{ceiling: o.mesh.timing.retry}
	for {
		peer, batch, leaving := o.nextBatch(key)
		if len(batch) == 0 {
			return
		}
		err := o.deliver(ctx, peer, batch, leaving)
		o.mu.Lock()
		o.couriers[key].unwritable = errors.Is(err, errStorage)
		o.mu.Unlock()
		if err == nil {
			pause.reset()
		} else if await.Sleep(ctx, pause.next()) != nil {
			return
		}
	}
}

// deliver sends one batch, and notes what the peer has kept. A peer that refuses some of it is not pressed until it restarts.
func (o *postOffice) deliver(ctx context.Context, peer *listing, batch []*stored, leaving bool) error {
	r, err := o.mesh.pool.to(peer.seed())(ctx, &request{Put: parcelsOf(batch)})
	if errors.Is(err, errPolicy) && len(batch) > 1 { // The answer does not say which it was, or what became of the rest.
		if err := o.deliver(ctx, peer, batch[:len(batch)/2], leaving); err != nil {
			return err
		}
		return o.deliver(ctx, peer, batch[len(batch)/2:], leaving)
	}
	if err != nil && !errors.Is(err, errFull) && !errors.Is(err, errPolicy) {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.leaving && !leaving { // The answer is from before.
		return nil
	}
	for _, s := range batch {
		if s.heldBy(peer); err != nil || r.Leaving {
			s.unkept = append(s.unkept, peer.holder())
		}
	}
	return nil
}

// nextBatch returns what to send next, and whether this peer is leaving. If there is nothing, it ends the courier.
func (o *postOffice) nextBatch(key identity.DeviceID) (peer *listing, batch []*stored, leaving bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	v, c := o.mesh.directory.view(), o.couriers[key]
	peer = v.find(key)
	for person := range c.people {
		var lacking []*stored
		if b := o.boxes[person]; b != nil && slices.Contains(o.receivers(v, person), peer) {
			lacking = b.lacking(peer)
		}
		if len(lacking) == 0 {
			delete(c.people, person)
		}
		if batch = append(batch, lacking...); len(batch) >= maxBatchParcels {
			break
		}
	}
	if len(batch) == 0 {
		delete(o.couriers, key)
	}
	return peer, batchOf(batch), o.leaving
}
