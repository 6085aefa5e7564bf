package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
)

// expiries revokes the grants whose end dates have come. The hosts do that, so the granter
// need not be online. In a space without hosts, any device does that has the right.
type expiries struct {
	space *space
	// dated are the grants with an end date that this node has yet to see to, the earliest first.
	dated []*authority.Record
	// renewed are past their dates, and last as long as the grants that renew them.
	renewed []*authority.Record
}

func (x *expiries) note(r *authority.Record) {
	if r.IsCut() {
		x.renewed = slices.DeleteFunc(x.renewed, func(grant *authority.Record) bool {
			due := !x.space.graph.Renewed(grant.ID())
			if due {
				x.note(grant)
			}
			return due
		})
	}
	if r.Until() != 0 {
		at, _ := slices.BinarySearchFunc(x.dated, r, func(a, b *authority.Record) int { return cmp.Compare(a.Until(), b.Until()) })
		x.dated = slices.Insert(x.dated, at, r)
		x.space.wakeIn(0)
	}
}

// pending reports whether there is a date to wait for. A copy that is still being fetched may lack the revocation.
func (x *expiries) pending() bool {
	s := x.space
	return len(x.dated) > 0 && s.witnessed && (s.host || len(s.graph.Hosts()) == 0)
}

func (x *expiries) next() time.Time { return time.Unix(int64(x.dated[0].Until()), 0) }

// overdue reports whether a date has passed since the last tick, as it may have while the node was off.
func (x *expiries) overdue() bool { return x.pending() && x.space.n.reached(x.next()) }

func (x *expiries) tick() {
	s := x.space
	for x.pending() && s.due(x.next()) {
		grant := x.dated[0]
		x.dated = x.dated[1:]
		if s.graph.Renewed(grant.ID()) {
			x.renewed = append(x.renewed, grant)
			s.wakeChannels()
			continue
		}
		cut, err := s.graph.Expire(s.n.cfg.Device, grant.ID())
		if cut != nil {
			err = s.apply([]*authority.Record{cut}, nil)
		}
		if err != nil {
			s.n.cfg.Log.Debug("a grant's end is left to other peers", "error", err)
		}
		s.wakeChannels()
	}
}
