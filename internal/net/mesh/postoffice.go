package mesh

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
)

// postOffice is a community peer's part as a home peer. It keeps mailboxes, pushes their contents to
// attached devices, and sends them on to each person's other home peers.
type postOffice struct {
	mesh     *Mesh
	dir      string
	quota    int64
	reroute  job // after home peers have changed or restarted
	announce job // after the directory's outline has changed
	checking sync.Mutex
	writing  await.Locks[*stored]

	mu       sync.Mutex
	boxes    map[identity.PersonID]*mailbox
	used     int64
	leaving  bool
	couriers map[identity.DeviceID]*courier
}

// savedParcel is the file of one parcel.
type savedParcel struct {
	_      struct{} `cbor:",toarray"`
	Parcel parcel
	Time   int64 // when the parcel had that age, in Unix seconds
}

func openPostOffice(m *Mesh) (*postOffice, error) {
	o := &postOffice{
		mesh:     m,
		dir:      filepath.Join(m.config.Dir, "mail"),
		quota:    cmp.Or(m.config.MailQuota, defaultMailQuota),
		boxes:    make(map[identity.PersonID]*mailbox),
		couriers: make(map[identity.DeviceID]*courier),
	}
	o.reroute = job{tasks: &m.tasks, work: o.routeAll, rest: m.timing.retry}
	o.announce = job{tasks: &m.tasks, work: o.announceOutline, rest: 2 * m.timing.settle}
	return o, o.load()
}

func (o *postOffice) load() error {
	var found []*stored
	redated := map[tag]bool{}
	err := readAll(o.mesh, o.dir, o.mesh.discard, func(path string, saved savedParcel) {
		s, err := check(saved.Parcel)
		if err != nil {
			o.mesh.discard(path)
			return
		}
		if path != o.path(s) { // its name used to show whose it is
			_ = os.Rename(path, o.path(s)) // it is read again next time
		}
		// Only this peer's clock says how long it was off, so that alone expires no notice. The file is dated afresh instead.
		off, arrived := max(0, time.Since(time.Unix(saved.Time, 0))), s.arrived
		if s.arrived = arrived.Add(-off); s.expired(time.Now()) {
			s.arrived, redated[s.tag] = arrived, true
		}
		found = append(found, s)
	})
	// Cards go last, or their retirements would shut out the lists that were written before them.
	slices.SortFunc(found, func(a, b *stored) int { return cmp.Or(cmp.Compare(b.kind, a.kind), a.arrived.Compare(b.arrived)) })
	for _, s := range found {
		c, _ := o.file(s, nil) // a parcel that no longer fits is discarded below
		if c.added != nil && c.added.tag == s.tag {
			c.added.written = !redated[s.tag]
		} else {
			c.dropped = append(c.dropped, s)
		}
		_ = o.persist(c) // it logs a failure, and the parcel is still served
	}
	return err
}

func (o *postOffice) path(s *stored) string {
	return filepath.Join(o.dir, fmt.Sprintf("%016x", uint64(s.tag)))
}

// allowance returns how much may be in use after a parcel is taken. Strangers' new mailboxes are
// refused first and cards last, so that a flood stops neither the people already here nor a retirement.
func (o *postOffice) allowance(b *mailbox, kind parcelKind) int64 {
	switch {
	case b.card == nil && len(b.residents) == 0:
		return o.quota / 10 * 7
	case kind == noticeParcel:
		return o.quota / 10 * 8
	case kind == listParcel:
		return o.quota / 10 * 9
	}
	return o.quota
}

// put takes parcels in. A nil result means that each is on disk, or says nothing new. from is the
// community peer that sent them, if one did.
func (o *postOffice) put(parcels []parcel, from *listing) (refusal error) {
	if len(parcels) > maxBatchParcels {
		return errProtocol
	}
	for _, p := range parcels {
		if from == nil {
			p.Age = 0 // a sender does not date its own notice
		}
		s := o.held(&p)
		if s == nil {
			var err error
			if s, err = o.check(p); err != nil {
				return err
			}
		}
		c, err := o.file(s, from)
		refusal = cmp.Or(o.persist(c), refusal, err)
	}
	return refusal
}

// check lets costly cards take one core at most.
func (o *postOffice) check(p parcel) (*stored, error) {
	if p.Kind == cardParcel && len(p.Body) > ordinaryCard {
		o.checking.Lock()
		defer o.checking.Unlock()
	}
	return check(p)
}

// held returns the stored form of a parcel that is already here, which needs no second check.
func (o *postOffice) held(p *parcel) *stored {
	t := p.tag()
	o.mu.Lock()
	defer o.mu.Unlock()
	if b := o.boxes[p.Person]; b != nil {
		return b.find(t)
	}
	return nil
}

// file puts a parcel in its mailbox and starts passing it on. It returns what the disk must follow.
func (o *postOffice) file(s *stored, from *listing) (c change, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	b := cmp.Or(o.boxes[s.person], new(mailbox))
	if c.added = b.find(s.tag); c.added == nil {
		if c, err = b.plan(s); err != nil || c.added == nil {
			return change{}, err
		}
		growth := c.growth()
		if growth > 0 && o.used+growth > o.allowance(b, s.kind) {
			return change{}, errFull
		}
		b.apply(c)
		b.touched = time.Now()
		o.boxes[s.person], o.used = b, o.used+growth
		for _, resident := range b.residents {
			resident.flush.kick()
		}
		defer o.route(s.person, b)
	}
	if from != nil && !o.leaving && c.added.tag == s.tag {
		c.added.heldBy(from)
	}
	return c, nil
}

// persist makes the disk follow a change.
func (o *postOffice) persist(c change) error {
	if c.added != nil && !o.written(c.added) {
		if err := o.write(c.added); err != nil {
			return err
		}
	}
	for _, s := range c.dropped {
		o.mesh.discard(o.path(s))
	}
	return nil
}

func (o *postOffice) written(s *stored) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return s.written
}

// write is durable: a sender forgets a notice once it is acknowledged, and the device that published a card or a list may be lost.
func (o *postOffice) write(s *stored) error {
	disk := o.mesh.disk
	if disk.crowded() {
		return errStorage
	}
	disk.enter()
	defer disk.leave()
	// The sender and the other home peers bring their copies at about the same time.
	if err := o.writing.Lock(context.Background(), s); err != nil {
		return err
	}
	defer o.writing.Unlock(s)
	if o.written(s) { // by another copy, during the wait
		return nil
	}
	if err := o.mesh.writeState(o.path(s), savedParcel{Parcel: s.parcel(), Time: time.Now().Unix()}, osfile.Durable); err != nil {
		o.mesh.log.Error("cannot store mail: check the disk", "error", osfile.Cause(err))
		return errStorage
	}
	o.mu.Lock()
	s.written = true
	b := o.boxes[s.person]
	replaced := b == nil || b.find(s.tag) == nil
	o.mu.Unlock()
	if replaced {
		o.mesh.discard(o.path(s))
	}
	return nil
}

func (o *postOffice) card(person identity.PersonID) *reply {
	o.mu.Lock()
	defer o.mu.Unlock()
	if b := o.boxes[person]; b != nil && b.card != nil {
		return &reply{Card: b.card.body}
	}
	return &reply{Refusal: errAbsent}
}

// sweep drops expired notices, and mailboxes that this peer is no home for and has handed on.
func (o *postOffice) sweep(ctx context.Context) {
	for await.Sleep(ctx, jitter(o.mesh.timing.sweep)) == nil {
		_ = o.persist(change{dropped: o.takeStale(time.Now())}) // deleting cannot fail
	}
}

func (o *postOffice) takeStale(now time.Time) (stale []*stored) {
	v, self := o.mesh.directory.view(), o.mesh.config.Device.ID()
	o.mu.Lock()
	defer o.mu.Unlock()
	for person, b := range o.boxes {
		homes := v.homes(person)
		needed := len(b.residents) > 0 || now.Sub(b.touched) < o.mesh.timing.sweep ||
			slices.ContainsFunc(homes, func(l *listing) bool { return l.key() == self || len(b.lacking(l)) > 0 }) || o.owes(v, person, b)
		drop := slices.DeleteFunc(b.parcels(), func(s *stored) bool { return needed && !s.expired(now) })
		if b.apply(change{dropped: drop}); !needed || len(b.parcels())+len(b.residents) == 0 {
			delete(o.boxes, person)
		}
		stale = append(stale, drop...)
	}
	o.used -= totalCost(stale)
	return stale
}
