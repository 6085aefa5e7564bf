package mesh

import (
	"context"
	"slices"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// session is a home peer's side of an attached device.
type session struct {
	office  *postOffice
	conn    *wire.Conn
	chain   identity.Chain
	splice  bool // it takes calls
	counted bool // this is a device's first link
	flush   job

	// The post office's lock guards these.
	has     map[tag]bool
	drained bool
	outline digest // the last one that it was told
}

// attach adds a device to its person's mailbox and replies. Pushes follow the reply.
func (o *postOffice) attach(c *wire.Conn, a *attachment, counted bool) (*session, error) {
	chain, err := identity.ParseChain(a.Chain)
	if err != nil || chain.Device() != c.Peer() || len(a.Have) > maxSeenNotices+maxLists+2 {
		return nil, errProtocol
	}
	s := &session{office: o, conn: c, chain: chain, splice: a.Splice, counted: counted, has: make(map[tag]bool, len(a.Have))}
	s.flush = job{tasks: &o.mesh.tasks, work: s.sendPending}
	for _, t := range a.Have {
		s.has[t] = true
	}

	r := &reply{Digest: o.mesh.directory.view().digests[outline], MemberList: o.mesh.members.digestFor(outline)}
	s.outline = r.Digest
	o.mu.Lock()
	if b := o.boxes[chain.Person()]; b != nil {
		for _, held := range b.parcels() {
			if held.kind != noticeParcel {
				r.Holds = append(r.Holds, held.tag)
			}
		}
	}
	o.mu.Unlock()
	if err := send(c, r); err != nil {
		return nil, err
	}
	o.enter(s)
	s.acknowledge(a.Have)
	s.flush.kick()
	return s, nil
}

// acknowledge takes the device's word that it has handled some notices. Having sent one proves nothing: the connection may be dead.
func (s *session) acknowledge(tags []tag) {
	o := s.office
	o.mu.Lock()
	defer o.mu.Unlock()
	if b := o.boxes[s.chain.Person()]; b != nil && len(tags) > 0 && !b.retired(s.chain) {
		for _, held := range b.parcels() {
			held.delivered = held.delivered || slices.Contains(tags, held.tag)
		}
	}
}

// enter makes room by closing the oldest connection, a retired device's first.
func (o *postOffice) enter(s *session) {
	o.mu.Lock()
	defer o.mu.Unlock()
	b := o.boxes[s.chain.Person()]
	if b == nil {
		b = new(mailbox)
		o.boxes[s.chain.Person()] = b
	}
	if b.residents = append(b.residents, s); len(b.residents) > maxResidents {
		i := max(0, slices.IndexFunc(b.residents, func(r *session) bool { return b.retired(r.chain) }))
		b.residents[i].conn.Close()
		b.residents = slices.Delete(b.residents, i, i+1)
	}
}

func (o *postOffice) detach(s *session) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if b := o.boxes[s.chain.Person()]; b != nil {
		b.residents = slices.DeleteFunc(b.residents, func(r *session) bool { return r == s })
		if len(b.residents)+len(b.parcels()) == 0 {
			delete(o.boxes, s.chain.Person())
		}
	}
}

// sendPending has a goroutine of its own, so a device that does not read delays nobody. The
// connection's deadline ends a write that is stuck.
func (s *session) sendPending(context.Context) {
	for p := s.nextPush(); p != nil; p = s.nextPush() {
		if send(s.conn, &reply{Push: p}) != nil {
			s.conn.Close()
			return
		}
	}
}

// nextPush returns nil if the device is up to date. A retired device gets only the card that says so.
func (s *session) nextPush() *push {
	o := s.office
	o.mu.Lock()
	defer o.mu.Unlock()
	b := o.boxes[s.chain.Person()]
	if b == nil {
		return nil
	}
	retired := b.retired(s.chain)
	has := make(map[tag]bool) // rebuilt, so that it forgets what has left the mailbox
	var pending []*stored
	for _, held := range b.parcels() {
		switch {
		case retired && held.kind != cardParcel:
		case s.has[held.tag]:
			has[held.tag] = true
		default:
			pending = append(pending, held)
		}
	}
	batch := batchOf(pending)
	for _, held := range batch {
		has[held.tag] = true
	}
	s.has = has

	p := &push{Parcels: parcelsOf(batch), Drained: !s.drained && len(batch) == len(pending)}
	s.drained = s.drained || p.Drained
	if now := o.mesh.directory.view().digests[outline]; now != s.outline {
		p.Outline, s.outline = now, now
	}
	if len(batch) == 0 && !p.Drained && p.Outline == 0 {
		return nil
	}
	return p
}

// announceOutline tells every attached device that the directory has changed.
func (o *postOffice) announceOutline(context.Context) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, b := range o.boxes {
		for _, s := range b.residents {
			s.flush.kick()
		}
	}
}

// callee returns the newest connection of a live device that takes calls, or nil.
func (o *postOffice) callee(target *spliceTarget) *wire.Conn {
	o.mu.Lock()
	defer o.mu.Unlock()
	if b := o.boxes[target.Person]; b != nil {
		for _, s := range slices.Backward(b.residents) {
			if s.chain.Device() == target.Device && s.splice && !b.retired(s.chain) {
				return s.conn
			}
		}
	}
	return nil
}
