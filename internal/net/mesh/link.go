package mesh

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/net/wire"
)

// link is a device's connection to one of its home peers.
type link struct {
	mesh    *Mesh
	home    Seed
	conn    *wire.Conn
	covered bool          // the home peer does not see this device's address
	replies chan *reply   // closed when the connection ends
	calling await.Mutex   // one request at a time
	outline atomic.Uint64 // the digest that the home peer last gave
	members atomic.Uint64 // likewise, of its list of members
	settled atomic.Bool   // the mailbox as it was at first has been handled
	drained atomic.Bool   // all of that has reached the inbox
	broken  atomic.Bool
	unkept  atomic.Uint64 // the tag of the last list that the home peer did not take
	// noticesOnly marks a second link, whose other parcels come by the first.
	noticesOnly bool
	doubted     atomic.Bool               // a ping is wanted now
	pinged      atomic.Pointer[time.Time] // when the last one that was answered was sent

	following sync.Mutex
	followed  digest // the home peer's outline when it was last copied

	mu    sync.Mutex
	holds []tag // cards and lists that the home peer is known to have, or to have refused
	had   []tag // notices that were handled, and that it has yet to be told of
}

// attach connects to a home peer. The caller then reads the link or closes it.
func (m *Mesh) attach(ctx context.Context, home Seed, have []tag, splice bool) (*link, error) {
	return m.attachWith(ctx, home, &request{Attach: &attachment{Chain: m.config.Device.Chain().Marshal(), Have: have, Splice: splice}})
}

func (m *Mesh) attachWith(ctx context.Context, home Seed, q *request) (*link, error) {
	if err := m.passOverShunned(ctx, home); err != nil {
		return nil, err
	}
	c, covered, err := m.dialAsDevice(ctx, home, wire.Mesh)
	if err != nil {
		return nil, err
	}
	r, err := m.over(c)(ctx, q)
	if err != nil {
		c.Close()
		return nil, err
	}
	l := &link{mesh: m, home: home, conn: c, covered: covered, replies: make(chan *reply, 1)}
	l.outline.Store(uint64(r.Digest))
	l.members.Store(r.MemberList)
	l.noteHeld(r.Holds...)
	return l, nil
}

// hasOutlivedCover reports whether a link is under a cover that the device no longer needs.
func (l *link) hasOutlivedCover() bool { return l.covered && l.mesh.caution(l.home.Key) == Openly }

// dialBeside makes another connection to the home peer, with a throwaway key. It shows no more of the address than the link does.
func (l *link) dialBeside(ctx context.Context) (*wire.Conn, error) {
	if m := l.mesh; l.covered {
		return m.config.Endpoint.DialCoveredAnonymously(ctx, l.home.target(), m.coverFor(l.home.Key))
	}
	return l.mesh.dialAnonymous(ctx, l.home)
}

func (l *link) close() { l.conn.Close() }

// read hands replies to call and pushes to whoever they concern, until the connection ends.
func (l *link) read(ctx context.Context) {
	m := l.mesh
	defer m.resident.wake.Ring()
	defer l.broken.Store(true)
	defer close(l.replies)
	defer l.close()
	defer context.AfterFunc(ctx, l.close)()
	for drained := false; ; {
		r, err := receive[reply](l.conn)
		if err != nil {
			return
		}
		p := r.Push
		if p == nil {
			select {
			case l.replies <- r:
				continue
			default:
				return // nothing was asked
			}
		}
		fresh := drained
		if drained = drained || p.Drained; l.noticesOnly {
			p = &push{Parcels: slices.DeleteFunc(p.Parcels, func(p parcel) bool { return p.Kind != noticeParcel })}
		}
		if p.Outline != 0 {
			l.outline.Store(uint64(p.Outline))
			m.resident.wake.Ring()
		}
		if p.Call != nil && m.takesCalls() {
			m.tasks.start(func(ctx context.Context) { m.takeCall(ctx, l, *p.Call) })
		}
		if (len(p.Parcels) > 0 || p.Drained) && !m.inbox.add(delivery{l, p, fresh}) {
			return
		}
		l.drained.Store(drained)
	}
}

// call is a caller. Any failure but a refusal ends the link.
func (l *link) call(ctx context.Context, q *request) (*reply, error) {
	l.calling.Lock()
	defer l.calling.Unlock()
	frame := codec.Marshal(q)
	defer watch(ctx, l.conn, l.mesh.patience(len(frame)))()
	if err := l.conn.WriteFrame(frame); err != nil {
		l.close()
		return nil, err
	}
	select {
	case r, ok := <-l.replies:
		if !ok {
			return nil, net.ErrClosed
		}
		return r, r.err()
	case <-ctx.Done(): // A link that was made as the Mesh stopped has no reader to end the wait.
		l.close()
		return nil, ctx.Err()
	}
}

func (l *link) ping(ctx context.Context) error {
	sent := time.Now()
	l.mu.Lock()
	had := l.had
	l.had = nil
	l.mu.Unlock()
	r, err := l.call(ctx, &request{Ping: new(outline), Had: had})
	if err == nil {
		l.mesh.members.heard(l, r.MemberList)
		l.pinged.Store(&sent)
		l.outline.Store(uint64(r.Digest))
	}
	return err
}

// followDirectory copies what has changed in the home peer's directory. A community peer gossips instead.
func (l *link) followDirectory(ctx context.Context) (err error) {
	l.following.Lock()
	defer l.following.Unlock()
	theirs := digest(l.outline.Load())
	if l.mesh.gossiper != nil || theirs == l.followed || theirs == l.mesh.directory.view().digests[outline] {
		return nil
	}
	if l.followed, err = l.mesh.copyDirectory(ctx, l.call); err == nil {
		l.outline.CompareAndSwap(uint64(theirs), uint64(l.followed))
	}
	return err
}

func (l *link) noteHeld(tags ...tag) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holds = append(l.holds, tags...)
	if extra := len(l.holds) - 2*maxLists; extra > 0 {
		l.holds = slices.Delete(l.holds, 0, extra)
	}
}

func (l *link) noteHandled(notice tag) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.had = append(l.had[max(0, len(l.had)+1-maxNotices):], notice)
}

func (l *link) holding(t tag) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Contains(l.holds, t)
}
