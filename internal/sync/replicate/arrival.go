package replicate

// arrival is how an item came. It decides whether this node vouches for the item, should its
// author be cut: an edit that was made after the hosts knew of the cut must never become current.
type arrival uint8

const (
	// withoutLease is set if the author may already have been cut, unknown to this node.
	// It is cleared when the lease comes back, since the cut would have come first.
	withoutLease arrival = 1 << iota
	// direct is set if one device gave it to another, so that no host may have it.
	direct
)

// markArrival stores how the next item came, unless the last one came the same way.
func (s *space) markArrival(from *channel) error {
	var how arrival
	if from != nil && !s.host && !from.host && !from.fromCarrier() {
		how = direct
	}
	if from != nil && (s.host || how == direct) && !s.fresh.Serves(s.n.now) {
		how |= withoutLease
	}
	if how == s.arrival {
		return nil
	}
	_, err := s.n.append(append(meta(tagArrival, s.id, 1), byte(how)))
	if err == nil {
		s.arrival = how
	}
	return err
}

func (s *space) noteArrival(e *entry, how arrival) {
	if how&^e.arrival&withoutLease != 0 {
		s.doubted = append(s.doubted, e)
	}
	e.arrival |= how
}

func (s *space) clearDoubts() {
	for _, e := range s.doubted {
		e.arrival &^= withoutLease
	}
	s.doubted = nil
}
