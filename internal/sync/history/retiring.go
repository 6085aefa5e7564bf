package history

import (
	"encoding/binary"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/store"
)

// notice is when this device made a notice of retirement, for the spaces that had yet to arrive then.
type notice struct {
	clocks.Sample
	ref store.Ref
}

// NoteRetiring comes before a new notice, with this hash, leaves the device. In a space without hosts, any record that relays it dates from now.
func (n *Node) NoteRetiring(key [32]byte) {
	for _, s := range n.order {
		if _, known := s.Moments.Made[key]; !known && s.auth.Graph() != nil && s.Hostless() {
			s.MarkMoment(MadeAt, key[:])
		}
	}
	if _, known := n.notices[key]; known {
		return
	}
	now := n.sample()
	b := flat.AppendKey([]byte{byte(layout.TagNotice)}, key)
	for _, field := range []uint64{now.Boot, uint64(now.Uptime), uint64(now.Wall)} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	if ref, err := n.disk.Append(b); err == nil { // On a full disk it is lost, which can only leave a version disputed.
		collect.Put(&n.notices, key, notice{now, ref})
	}
}

// RestoreNotice reads a [layout.TagNotice] at the start.
func (n *Node) RestoreNotice(r *flat.Reader, ref store.Ref) {
	collect.Put(&n.notices, r.Key(), notice{clocks.Sample{Boot: r.Uint64(), Uptime: time.Duration(r.Uint64()), Wall: int64(r.Uint64())}, ref})
}

// noticeMade returns when this device made what has a key of [Moments.Made].
func (s *Space) noticeMade(key [32]byte) (StoredMoment, bool) {
	made, known := s.Moments.Made[key]
	if early, noted := s.n.notices[key]; !known && noted && s.Hostless() {
		s.Moment()
		made.ref = early.ref
		made.Moment, known = s.Moments.watch.Before(early.Sample)
	}
	return made, known
}
