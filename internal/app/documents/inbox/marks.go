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

// marks are one device's, for changes or for threads.
type marks struct {
	_    struct{} `cbor:",toarray"`
	List []mark
	// Floor stands for the marks that there was no room for: all that is no later counts as read.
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

func (m *marks) add(more marks, now time.Time) {
	m.List, m.Floor = append(m.List, more.List...), max(m.Floor, more.Floor)
	slices.SortFunc(m.List, func(a, b mark) int { return cmp.Or(cmp.Compare(b.To, a.To), cmp.Compare(a.From, b.From)) })
	reach := map[subject]int64{}
	m.List = slices.DeleteFunc(m.List, func(one mark) bool {
		if from, met := reach[one.Subject]; met && from <= one.From {
			return true
		}
		reach[one.Subject] = one.From
		return false
	})
	if len(m.List) <= maxMarks {
		return
	}
	for _, dropped := range m.List[maxMarks:] {
		if dropped.To <= now.UnixNano() {
			m.Floor = max(m.Floor, dropped.To)
		}
	}
	m.List = m.List[:maxMarks]
}

// coverage is the marks of all of a person's devices.
type coverage struct {
	bySubject map[subject][]mark
	floor     int64
}

func (c *coverage) add(m marks) {
	if c.floor = max(c.floor, m.Floor); c.bySubject == nil {
		c.bySubject = map[subject][]mark{}
	}
	for _, one := range m.List {
		c.bySubject[one.Subject] = append(c.bySubject[one.Subject], one)
	}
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

func (c *coverage) covers(of subject, written time.Time) bool {
	t := written.UnixNano()
	return c.floor != 0 && t <= c.floor || slices.ContainsFunc(c.bySubject[of], func(m mark) bool { return m.From <= t && t <= m.To })
}
