package mesh

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/identity"
)

// inbox handles what home peers push, away from the link's reader, so that callbacks may take their
// time and may use the link themselves.
type inbox struct {
	mesh     *Mesh
	work     job
	handling sync.Mutex   // callbacks run one at a time
	lists    atomic.Int32 // those that have yet to be handled

	mu       sync.Mutex
	queue    []delivery
	bytes    int
	deferred map[tag]parcel // notices that OnNotice asked to see again
}

type delivery struct {
	from *link // nil for a second try
	push *push
	// fresh is set for what reached the mailbox after the link had emptied it.
	fresh bool
}

func (p *push) size() (bytes int) {
	for _, parcel := range p.Parcels {
		bytes += len(parcel.Body) + parcelOverhead
	}
	return bytes + parcelOverhead
}

// add reports false if too much is waiting. The link then ends, and the next one brings it again.
func (in *inbox) add(d delivery) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes+d.push.size() > maxInboxBytes {
		return false
	}
	in.queue, in.bytes = append(in.queue, d), in.bytes+d.push.size()
	for _, p := range d.push.Parcels {
		if p.Kind == listParcel {
			in.lists.Add(1)
		}
	}
	in.work.kick()
	return true
}

// retry queues the deferred notices again.
func (in *inbox) retry() {
	in.mu.Lock()
	again := new(push)
	for _, p := range in.deferred {
		again.Parcels = append(again.Parcels, p)
	}
	in.deferred = nil
	in.mu.Unlock()
	if len(again.Parcels) > 0 {
		in.add(delivery{push: again})
	}
}

func (in *inbox) drain(ctx context.Context) {
	in.mu.Lock()
	queue := in.queue
	in.queue = nil
	in.mu.Unlock()
	for _, d := range queue {
		for _, p := range d.push.Parcels {
			if ctx.Err() != nil {
				return
			}
			if d.from != nil && p.Kind != noticeParcel {
				d.from.noteHeld(p.tag())
			}
			if in.handle(p, d.fresh, nil); p.Kind == listParcel {
				in.lists.Add(-1)
			}
			if d.from != nil && p.Kind == noticeParcel && in.mesh.profile.sawNotice(p.tag()) {
				d.from.noteHandled(p.tag())
			}
		}
		in.mu.Lock()
		in.bytes -= d.push.size()
		in.mu.Unlock()
		if d.push.Drained {
			d.from.settled.Store(true)
		}
	}
	in.mesh.resident.wake.Ring()
}

// handle applies one parcel. A home peer is not trusted, so what fails its checks is ignored.
func (in *inbox) handle(p parcel, fresh bool, recovery *identity.Recovery) {
	m := in.mesh
	if p.Person != m.person() {
		return
	}
	in.handling.Lock()
	defer in.handling.Unlock()
	switch p.Kind {
	case cardParcel:
		if card, err := identity.UnmarshalCard(p.Body); err == nil && m.profile.mergeCard(card) && m.config.OnCard != nil {
			m.config.OnCard(m.Card())
		}
	case listParcel:
		m.profile.mergeList(p, recovery, m.config.OnList)
	case noticeParcel:
		if in.handleNotice(p, fresh); recovery != nil {
			in.recoverNotice(p, recovery)
		}
	}
}

// recoverNotice handles a notice that the recovery key opens and this device's does not.
func (in *inbox) recoverNotice(p parcel, recovery *identity.Recovery) {
	m := in.mesh
	if _, err := openNotice(m.config.Device, p.Body); err == nil || m.config.OnNotice == nil {
		return
	}
	if notice, err := openNoticeWith(recovery, m.person(), p.Body); err == nil {
		notice.Posted = time.Now().Add(-time.Duration(p.Age) * time.Second)
		if err := m.config.OnNotice(notice); err != nil {
			m.log.Warn("an earlier notice could not be acted on: recover again")
		}
	}
}

func (in *inbox) handleNotice(p parcel, fresh bool) {
	m, t := in.mesh, p.tag()
	if m.profile.sawNotice(t) {
		return
	}
	notice, err := openNotice(m.config.Device, p.Body)
	notice.Posted = time.Now().Add(-time.Duration(p.Age) * time.Second)
	notice.Prompt = fresh && p.Age <= promptSeconds
	notice.Again = m.profile.comesAgain(t)
	if err != nil || m.config.OnNotice == nil || m.config.OnNotice(notice) == nil {
		m.profile.noteNotice(t)
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.deferred == nil {
		in.deferred = make(map[tag]parcel)
	}
	if len(in.deferred) < maxBatchParcels { // the rest come again with the next link
		in.deferred[t] = p
	}
}
