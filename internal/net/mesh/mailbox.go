package mesh

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/identity"
)

// mailbox is what a home peer keeps for one person. Its contents merge in any order, so home peers
// need no agreement: cards only gain, the newest list of each writer wins, and notices add up.
type mailbox struct {
	card      *stored // or nil
	lists     []*stored
	notices   []*stored // oldest first
	residents []*session
	touched   time.Time
}

// parcels returns the contents, the card first: a device must know of retirements before the rest.
func (b *mailbox) parcels() []*stored {
	if b.card == nil {
		return slices.Concat(b.lists, b.notices)
	}
	return slices.Concat([]*stored{b.card}, b.lists, b.notices)
}

func (b *mailbox) find(t tag) *stored {
	for _, s := range b.parcels() {
		if s.tag == t {
			return s
		}
	}
	return nil
}

func (b *mailbox) retired(chain identity.Chain) bool {
	return b.card != nil && b.card.card.Retired(chain)
}

// change is the effect that a parcel would have on a mailbox.
type change struct {
	added   *stored // nil if the parcel says nothing new
	dropped []*stored
}

func (c change) growth() int64 {
	if c.added == nil {
		return 0
	}
	return c.added.cost() - totalCost(c.dropped)
}

func totalCost(parcels []*stored) (sum int64) {
	for _, s := range parcels {
		sum += s.cost()
	}
	return sum
}

// plan works out how to take a parcel in, without changing anything.
func (b *mailbox) plan(s *stored) (change, error) {
	switch s.kind {
	case cardParcel:
		return b.planCard(s), nil
	case listParcel:
		return b.planList(s)
	default:
		return b.planNotice(s)
	}
}

func (b *mailbox) planCard(s *stored) (c change) {
	merged := mergeCards(s.person, s.card)
	if b.card != nil {
		merged, c.dropped = mergeCards(s.person, b.card.card, s.card), []*stored{b.card}
	}
	p := parcelOfCard(merged)
	if b.card != nil && b.card.tag == p.tag() {
		return change{}
	}
	c.added = &stored{person: s.person, kind: cardParcel, body: p.Body, tag: p.tag(), arrived: s.arrived, card: merged}
	return c
}

// planList keeps what a device wrote before it was retired, since that may be the only copy, but
// takes nothing more from it.
func (b *mailbox) planList(s *stored) (change, error) {
	if b.retired(s.list.chain) {
		return change{}, errPolicy
	}
	c := change{added: s}
	var siblings, retired []*stored
	for _, old := range b.lists {
		switch {
		case old.list.slot() == s.list.slot() && old.list.version >= s.list.version:
			return change{}, nil
		case old.list.slot() == s.list.slot():
			c.dropped = append(c.dropped, old)
		case old.list.chain.Device() == s.list.chain.Device():
			siblings = append(siblings, old)
		case b.retired(old.list.chain):
			retired = append(retired, old)
		}
	}
	if len(siblings) >= listsPerDevice {
		oldest := slices.MinFunc(siblings, func(a, b *stored) int { return cmp.Compare(a.list.version, b.list.version) })
		if oldest.list.version >= s.list.version {
			return change{}, nil
		}
		c.dropped = append(c.dropped, oldest)
	}
	return c.fit(b.lists, retired, maxLists, maxListBytes)
}

// planNotice makes room only by dropping notices that a device has had. A flood can delay a real
// notice, whose sender keeps trying, but cannot erase one.
func (b *mailbox) planNotice(s *stored) (change, error) {
	if s.expired(time.Now()) {
		return change{}, nil
	}
	delivered := slices.DeleteFunc(slices.Clone(b.notices), func(old *stored) bool { return !old.delivered })
	return change{added: s}.fit(b.notices, delivered, maxNotices, maxNoticeBytes+maxNotices*parcelOverhead)
}

// fit drops expendable parcels, in order, until a shelf would be within its limits.
func (c change) fit(shelf, expendable []*stored, count int, bytes int64) (change, error) {
	for used := totalCost(shelf); len(shelf)+1-len(c.dropped) > count || used+c.growth() > bytes; expendable = expendable[1:] {
		if len(expendable) == 0 {
			return change{}, errFull
		}
		c.dropped = append(c.dropped, expendable[0])
	}
	return c, nil
}

func (b *mailbox) apply(c change) {
	dropped := func(s *stored) bool { return slices.Contains(c.dropped, s) }
	b.lists, b.notices = slices.DeleteFunc(b.lists, dropped), slices.DeleteFunc(b.notices, dropped)
	switch {
	case c.added == nil:
	case c.added.kind == cardParcel:
		b.card = c.added
	case c.added.kind == listParcel:
		b.lists = append(b.lists, c.added)
	default:
		b.notices = append(b.notices, c.added)
	}
}
