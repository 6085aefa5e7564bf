package accesslog

import (
	"cmp"
	"math"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// never is later than any time.
const never = math.MaxInt64

// moment is a record, and the Unix times between which it was made. They are equal if its time is known.
type moment struct {
	*authority.Record
	earliest, latest int64
	// void is set if it has had no effect.
	void bool
	// expiry is set for a revoke that a peer signed by itself, because an end date had come.
	expiry bool
	// pendingUntil is when most hosts first had a cut, if that took a while. Until then the others went on as before.
	pendingUntil int64
}

// addTo replays a moment.
func (m *moment) addTo(g *authority.Graph) error {
	if m.void {
		return g.AddVoid(m.Record)
	}
	return g.Add(m.Record)
}

// timeline is a space's records in order of time, each after its past.
type timeline []*moment

// newTimeline takes records that each follow their past, and what is claimed of their times. A record
// was made after its past, whatever its signer's clock said. One with no time lies between its neighbours.
func newTimeline(records []*authority.Record, claimed func(*authority.Record) (int64, bool)) timeline {
	line, byID := make(timeline, len(records)), make(map[authority.RecordID]*moment, len(records))
	for i, r := range records {
		m := &moment{Record: r, latest: never}
		for _, id := range r.Past() {
			if before := byID[id]; before != nil {
				m.earliest = max(m.earliest, before.earliest)
			}
		}
		if at, known := claimed(r); known {
			m.earliest = max(m.earliest, at)
			m.latest = m.earliest
		}
		line[i], byID[r.ID()] = m, m
	}
	for _, m := range slices.Backward(line) {
		for _, id := range m.Past() {
			if before := byID[id]; before != nil {
				before.latest = min(before.latest, m.latest)
			}
		}
	}
	slices.SortStableFunc(line, func(a, b *moment) int { return cmp.Compare(a.earliest, b.earliest) })
	return line
}

// readers returns everyone who may have been able to read one of some scopes at some time from one moment until
// another, each with their best access. It is certain unless a change in that period has no known time.
func (line timeline) readers(scopes []authority.ScopeID, from, until int64) (who []authority.Access, certain bool, _ error) {
	g, err := authority.New(line[0].Record)
	if err != nil {
		return nil, false, err
	}
	best := map[identity.PersonID]authority.Access{}
	now := func() (readers []authority.Access) {
		g.On(authority.EndDate(max(from, 0)), func() {
			for _, scope := range scopes {
				readers = append(readers, g.Who(scope)...)
			}
		})
		return readers
	}
	count := func(readers []authority.Access) {
		for _, access := range readers {
			if access.Level >= authority.Read && access.Level > best[access.Person].Level {
				best[access.Person] = access
			}
		}
	}
	certain = true
	for _, m := range line[1:] {
		if m.earliest >= until {
			break
		}
		within := m.latest >= from
		if addsHost := m.Kind() == authority.KindGrant && m.Level() == authority.Hold; within && isLogged(m.Record) && !addsHost && !m.void && m.earliest != m.latest {
			certain = false
		}
		var before []authority.Access
		if m.IsCut() && (within || m.pendingUntil >= from) { // Only a cut takes access away.
			before = now()
		}
		if err := m.addTo(g); err != nil {
			return nil, false, err
		}
		if !within && len(before) > 0 { // It was made earlier, so it speaks only for those whom it cut.
			losses := g.Outcome([]*authority.Record{m.Record}).Losses
			before = slices.DeleteFunc(before, func(a authority.Access) bool {
				return !slices.ContainsFunc(losses, func(loss authority.Loss) bool { return loss.Person == a.Person })
			})
		}
		count(before)
	}
	count(now())
	for _, access := range best {
		who = append(who, access)
	}
	slices.SortFunc(who, func(a, b authority.Access) int {
		return cmp.Or(cmp.Compare(b.Level, a.Level), slices.Compare(a.Person[:], b.Person[:]))
	})
	return who, certain, nil
}
