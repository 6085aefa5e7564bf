package replicate

import (
	"encoding/binary"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/layout"
)

// keepLease stores what package freshness wants to find at the next start.
func (sg *standing) keepLease() {
	s := sg.space
	d := &s.n.disk
	if d.failing() { // The mark must not outlive the records that it speaks of.
		return
	}
	if kept, due := s.fresh.Keep(s.n.now); due {
		b := binary.BigEndian.AppendUint64(layout.Meta(layout.TagKeptLease, s.id, 16), uint64(kept.At.UnixNano()))
		d.remember(binary.BigEndian.AppendUint64(b, uint64(kept.Age)))
		d.wantSync()
	}
}

func readKeptLease(r *flat.Reader) freshness.KeptLease {
	return freshness.KeptLease{At: time.Unix(0, int64(r.Uint64())), Age: time.Duration(r.Uint64())}
}

// dropKeptLeases follows a commit that has left a record unstored. A restart would forget it, and it may be a cut.
func (n *Node) dropKeptLeases() {
	for _, s := range n.order {
		if s.fresh.DropKept() {
			n.disk.dropMarks(layout.Meta(layout.TagKeptLease, s.id, 0))
		}
	}
}
