package memberlist

import (
	"slices"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Lapse is a decision that counted in one copy and has stopped counting: a suspension whose signers were dropped before it had spread,
// or what was signed in a line of charters that gave way to another. Former keepers could sign the same at any time,
// so it is only a reason to ask the present ones. The decision comes last, after any charters of the lost line that lead to it.
type Lapse []*Entry

// Decision returns the suspension or the charter.
func (p Lapse) Decision() *Entry { return p[len(p)-1] }

// Bytes returns the encoding that ParseLapse reads.
func (p Lapse) Bytes() []byte {
	var raws [][]byte
	for _, e := range p {
		raws = append(raws, e.Bare().raw)
	}
	return codec.Marshal(raws)
}

// ParseLapse decodes a lapse and checks its signatures. Whose they have to be is for [List.Lacks] to say.
func ParseLapse(raw []byte) (p Lapse, _ error) {
	var raws [][]byte
	if err := codec.Unmarshal(raw, &raws); err != nil || len(raws) == 0 || len(raws) > MaxCharters {
		return nil, malformed("a lapse is some charters and a decision")
	}
	for i, one := range raws {
		e, err := Parse(one)
		if err != nil {
			return nil, err
		} else if e.Kind == Listing || e.Kind == Suspension && i < len(raws)-1 {
			return nil, malformed("a lapse is some charters and a decision")
		}
		p = append(p, e)
	}
	return p, nil
}

// TakeLapses returns those of this copy since the last call.
func (l *List) TakeLapses() (lapses []Lapse) {
	lapses, l.lapses = l.lapses, nil
	return lapses
}

// Lacks reports whether keepers of this list once signed a lapse, and the list has nothing in its place.
func (l *List) Lacks(p Lapse) bool {
	at := l.indexOf(p[0].Under)
	if at < 0 {
		return false
	}
	before := l.charters[at]
	for _, e := range p {
		if checkFollows(e, before) != nil {
			return false
		}
		before = e
	}
	lost, now := p.Decision(), l.Charter()
	if lost.Kind == Suspension {
		return lost.Number > l.Suspensions(lost.Person)
	}
	unbarred := func(device identity.DeviceID) bool { return !slices.Contains(now.Barred, device) }
	return l.indexOf(lost.id) < 0 && (!slices.Equal(lost.Keepers, now.Keepers) || slices.ContainsFunc(lost.Barred, unbarred))
}

// Line returns the IDs of the charters, in order.
func (l *List) Line() (ids []ID) {
	for _, e := range l.charters {
		ids = append(ids, e.id)
	}
	return ids
}

// Fork returns the number of the first charter in which two lines differ, or 0 if one only goes on from the other.
func Fork(a, b []ID) int {
	for at := range min(len(a), len(b)) {
		if a[at] != b[at] {
			return at
		}
	}
	return 0
}

// GiveWay puts a charter in the place of its rival and of all that follow that one.
// Former keepers can sign a rival at any time, so the caller has to know that most community peers hold this one.
func (l *List) GiveWay(to *Entry) error {
	if to.Kind != Charter || to.Number == 0 || to.Number >= uint64(len(l.charters)) || l.indexOf(to.id) >= 0 {
		return ErrOutOfStep
	}
	return l.putCharter(to)
}

// putCharter makes a charter the last, and keeps the entries that count under it.
func (l *List) putCharter(e *Entry) error {
	if err := checkFollows(e, l.charters[e.Number-1]); err != nil {
		return err
	} else if hashOfKept(e.kept) != e.Keeps {
		return malformed("it lacks the suspensions that it keeps")
	}
	old, lost := *l, l.charters[e.Number:]
	*l = *start(append(slices.Clone(l.charters[:e.Number]), e))
	for _, entry := range slices.Concat(old.Entries(Suspension), old.Entries(Listing)) {
		if l.Check(entry) == nil {
			l.file(entry)
		}
	}
	if l.lapses = old.lapses; len(lost) > 0 {
		l.lapses = append(l.lapses, lost)
	}
	for person, last := range old.suspended {
		if last.Number > l.Suspensions(person) {
			under := slices.IndexFunc(lost, func(c *Entry) bool { return c.id == last.Under })
			l.lapses = append(l.lapses, append(slices.Clone(lost[:under+1]), last))
		}
	}
	return nil
}
