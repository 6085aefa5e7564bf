package replicate

import (
	"errors"

	"golang.org/x/time/rate"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Every holder must keep a record or an item once one has, so the only place to
// bound them is where they enter. Bounds are by person, because devices are free.

var errOverBudget = errors.New("the peer has sent more of a space than it may")

// rations is what a space has taken from those who could send without end. The
// zero person stands for all who are not members.
type rations struct {
	space    *space
	records  map[identity.PersonID]*rate.Limiter
	handOver map[identity.PersonID]int
}

func sizeOfRecords(records []*authority.Record) (size int) {
	for _, r := range records {
		size += len(r.Bytes())
	}
	return size
}

// mayBring counts new records against their sender's ration, and reports whether they fit.
// There is none for those who run the space, or where this node may be far behind.
func (rs *rations) mayBring(c *channel, records []*authority.Record) bool {
	s := c.space
	if !s.witnessed || s.graph == nil || (c.opener && c.membership != authority.Former) {
		return true
	}
	person, _ := s.graph.PersonOf(c.link.peer)
	if c.membership != authority.Member && !c.opener {
		person = identity.PersonID{}
	}
	size := 0
	for _, r := range records {
		if !s.graph.Has(r.ID()) { // Another peer may have brought it while it was being verified.
			size += len(r.Bytes())
		}
	}
	return c.host || size == 0 || rs.spend(person, size)
}

// spend takes bytes of records from a person's ration, unless that is used up.
func (rs *rations) spend(person identity.PersonID, size int) bool {
	s := rs.space
	if s.graph.Level(person, s.id.Root()) == authority.Admin {
		return true
	}
	left := rs.records[person]
	if left == nil {
		daily := memberRecordBytes
		if person == (identity.PersonID{}) {
			daily = outsiderRecordBytes
		}
		left = rate.NewLimiter(rate.Limit(float64(daily)/recordRationEvery.Seconds()), daily)
		put(&rs.records, person, left)
	}
	return left.TokensAt(s.n.now) > 0 && left.ReserveN(s.n.now, min(size, left.Burst())).OK()
}

// mayHandOver counts an item of a scope that its sender is no longer in, and reports whether it fits.
func (rs *rations) mayHandOver(c *channel, size int) bool {
	person, _ := c.space.graph.PersonOf(c.link.peer)
	taken, all := &rs.handOver, identity.PersonID{}
	if (*taken)[person]+size > maxHandOverBytes || (*taken)[all]+size > maxAllHandOverBytes {
		return false
	}
	put(taken, person, (*taken)[person]+size)
	put(taken, all, (*taken)[all]+size)
	return true
}
