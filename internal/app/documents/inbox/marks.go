package inbox

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

// subject is what a mark is about: a remark, one device's versions of a document, or one device's files in a scope.
type subject uint64

func subjectOf(ids ...[32]byte) subject {
	b := make([]byte, 0, 64)
	for _, id := range ids {
		b = append(b, id[:]...)
	}
	sum := sha256.Sum256(b)
	return subject(binary.BigEndian.Uint64(sum[:]))
}

// mark says that a subject has been read from one time to another, in Unix nanoseconds. Both are by the clock of the
// device that wrote it. So no two clocks are compared, and work that was done offline is news when it arrives.
type mark struct {
	_        struct{} `cbor:",toarray"`
	Subject  subject
	From, To int64
}

// hole returns the mark that keeps the same times from counting as read by the floor. It runs backwards, so it covers nothing.
func (m mark) hole() mark { return mark{Subject: m.Subject, From: m.To + 1, To: m.From} }

func (m mark) isHole() bool { return m.From > m.To }

// spares reports whether it is a hole over a time.
func (m mark) spares(t int64) bool { return m.To <= t && t < m.From }

// marks are one device's, for changes or for threads.
type marks struct {
	_    struct{} `cbor:",toarray"`
	List []mark
	// Floor stands for the marks that an earlier release had no room for: all that is no later counts as read, but for the holes in List.
	// It never rises, since it would cover what has yet to arrive.
	Floor int64
}

// readState is what one device tells its person's others.
type readState struct {
	_                struct{} `cbor:",toarray"`
	Changes, Threads marks
}

// marksOver returns the marks that cover some times. One that is yet to come gets its own, or it would hide all that is written until then.
func marksOver(times map[subject][]time.Time, now time.Time) (list []mark) {
	for of, all := range times {
		var past []int64
		for _, t := range all {
			if isAhead(t, now) {
				list = append(list, mark{Subject: of, From: t.UnixNano(), To: t.UnixNano()})
			} else {
				past = append(past, t.UnixNano())
			}
		}
		if len(past) > 0 {
			list = append(list, mark{Subject: of, From: slices.Min(past), To: slices.Max(past)})
		}
	}
	return list
}

// add takes in more marks, which must have a hole for all that is still unread. The floor stays over nothing whose hole is not kept.
func (m *marks) add(more marks) {
	holes := slices.DeleteFunc(slices.Clone(more.List), func(one mark) bool { return !one.isHole() })
	slices.SortFunc(holes, func(a, b mark) int {
		return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.From, b.From))
	})
	holes = slices.Compact(holes)
	m.List = latestFirst(slices.DeleteFunc(append(m.List, more.List...), mark.isHole))
	if m.List = m.List[:min(len(m.List), maxRuns)]; len(holes) > maxHoles {
		m.Floor = min(m.Floor, holes[maxHoles].To-1)
	}
	for _, hole := range holes {
		if hole.To <= m.Floor {
			m.List = append(m.List, hole)
		}
	}
}

// takeOver comes before [marks.add], which trims them and renews the holes.
func (m *marks) takeOver(other marks) {
	m.List, m.Floor = append(m.List, other.List...), max(m.Floor, other.Floor)
}

// makeRoom folds these marks and more, if they are too many. What it returns is to be added in the place of more.
func (m *marks) makeRoom(more marks, of func() stock, now time.Time) marks {
	all := latestFirst(slices.DeleteFunc(slices.Concat(m.List, more.List), mark.isHole))
	if len(all) > maxMarks {
		m.List, more.List = of().fold(all, now), slices.DeleteFunc(slices.Clone(more.List), func(one mark) bool { return !one.isHole() })
	}
	return more
}

// latestFirst sorts some marks, and drops those that others cover.
func latestFirst(list []mark) []mark {
	slices.SortFunc(list, func(a, b mark) int { return cmp.Or(cmp.Compare(b.To, a.To), cmp.Compare(a.From, b.From)) })
	reach := map[subject]int64{}
	return slices.DeleteFunc(list, func(one mark) bool {
		if from, met := reach[one.Subject]; met && from <= one.From {
			return true
		}
		reach[one.Subject] = one.From
		return false
	})
}

// coverage is the marks of all of a person's devices.
type coverage struct {
	bySubject map[subject][]mark
	floors    []floor
}

// floor is one device's, with its holes.
type floor struct {
	height int64
	holes  map[subject][]mark
}

func (c *coverage) add(m marks) {
	if c.bySubject == nil {
		c.bySubject = map[subject][]mark{}
	}
	own := floor{m.Floor, map[subject][]mark{}}
	for _, one := range m.List {
		into := c.bySubject
		if one.isHole() {
			into = own.holes
		}
		into[one.Subject] = append(into[one.Subject], one)
	}
	if m.Floor != 0 {
		c.floors = append(c.floors, own)
	}
}

// holesBeside returns the holes for what is still unread once some more has been read.
func (c *coverage) holesBeside(read marks) (holes []mark) {
	var fresh coverage
	fresh.add(read)
	for _, f := range c.floors {
		for of, all := range f.holes {
			for _, hole := range all {
				if last := time.Unix(0, hole.From-1); !c.covers(of, last) && !fresh.covers(of, last) {
					holes = append(holes, hole)
				}
			}
		}
	}
	return holes
}

// joined stretches a mark over the earlier ones of its subject, so that watching a colleague type takes one mark.
func (c *coverage) joined(m mark) mark {
	for _, earlier := range c.bySubject[m.Subject] {
		if !isAhead(time.Unix(0, m.To), time.Now()) {
			m.From = min(m.From, earlier.From)
		}
	}
	return m
}

func isAhead(t, now time.Time) bool { return t.After(now.Add(time.Hour)) }

// covers reports whether something has been read. A mark or a hole may have it under any of its subjects.
func (c *coverage) covers(of subject, written time.Time, alsoOf ...subject) bool {
	t := written.UnixNano()
	has := func(among map[subject][]mark, is func(mark) bool) bool {
		return slices.ContainsFunc(among[of], is) || slices.ContainsFunc(alsoOf, func(other subject) bool { return slices.ContainsFunc(among[other], is) })
	}
	return has(c.bySubject, func(m mark) bool { return m.From <= t && t <= m.To }) ||
		slices.ContainsFunc(c.floors, func(f floor) bool { return t <= f.height && !has(f.holes, func(m mark) bool { return m.spares(t) }) })
}
