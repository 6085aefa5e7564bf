// Package ration bounds what a space takes from those who could send without end. Every holder must keep a record or an
// item once one has, so the only place to bound them is where they enter. Bounds are by person, because devices are free.
package ration

import (
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/base/collect"
	"harborline/internal/identity"
)

// Book is what one space has taken. The zero person stands for all who are not members.
type Book struct {
	records  map[identity.PersonID]*rate.Limiter
	handOver map[identity.PersonID]int
}

// SpendRecords takes bytes of records from a person's ration, and reports false if that is used up. The last may overdraw it.
func (b *Book) SpendRecords(person identity.PersonID, size int, now time.Time) bool {
	left := b.records[person]
	if left == nil {
		daily := memberRecordBytes
		if person == (identity.PersonID{}) {
			daily = outsiderRecordBytes
		}
		left = rate.NewLimiter(rate.Limit(float64(daily)/recordRationEvery.Seconds()), daily)
		collect.Put(&b.records, person, left)
	}
	return left.TokensAt(now) > 0 && left.ReserveN(now, min(size, left.Burst())).OK()
}

// SpendHandOver counts an item of a scope that its sender is no longer in, and reports whether it fits.
func (b *Book) SpendHandOver(person identity.PersonID, size int) bool {
	taken, all := &b.handOver, identity.PersonID{}
	if (*taken)[person]+size > maxHandOverBytes || (*taken)[all]+size > maxAllHandOverBytes {
		return false
	}
	collect.Put(taken, person, (*taken)[person]+size)
	collect.Put(taken, all, (*taken)[all]+size)
	return true
}
