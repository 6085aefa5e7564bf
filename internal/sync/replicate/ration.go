package replicate

import (
	"errors"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/ration"
)

var errOverBudget = errors.New("the peer has sent more of a space than it may")

// rations is what a space has taken from those who could send without end.
type rations struct {
	space *space
	book  ration.Book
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
	return s.graph.Level(person, s.id.Root()) == authority.Admin || rs.book.SpendRecords(person, size, s.n.now)
}

// mayHandOver counts an item of a scope that its sender is no longer in, and reports whether it fits.
func (rs *rations) mayHandOver(c *channel, size int) bool {
	person, _ := c.space.graph.PersonOf(c.link.peer)
	return rs.book.SpendHandOver(person, size)
}
