package agenda

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAnAgendaAgreesWithAScan(t *testing.T) {
	r, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1000, 0)
	var a Agenda[int]
	slots, deadlines := make([]*Slot[int], 100), map[int]time.Time{}
	for i := range slots {
		slots[i] = a.NewSlot(i)
	}
	for range 20_000 {
		switch i := r.IntN(len(slots)); r.IntN(10) {
		case 0:
			slots[i].Cancel()
			delete(deadlines, i)
		case 1:
			slots[i].Book(time.Time{})
		case 2:
			now = now.Add(time.Duration(r.IntN(20)))
			var got, want []int
			var next time.Time
			a.Run(now, func(i int) { got = append(got, i) })
			for i := range slots {
				if at, booked := deadlines[i]; booked && !at.After(now) {
					want = append(want, i)
					delete(deadlines, i)
				} else if booked && (next.IsZero() || at.Before(next)) {
					next = at
				}
			}
			if !slices.Equal(got, want) || !a.Next().Equal(next) {
				t.Fatalf("ran %v with %v next, want %v with %v", got, a.Next(), want, next)
			}
		default:
			at := now.Add(time.Duration(r.IntN(200)))
			slots[i].Book(at)
			if old, booked := deadlines[i]; !booked || at.Before(old) {
				deadlines[i] = at
			}
		}
	}
}

func TestACallMayBookAndCancel(t *testing.T) {
	now := time.Unix(1000, 0)
	var a Agenda[string]
	first, second := a.NewSlot("first"), a.NewSlot("second")
	first.Book(now)
	second.Book(now)
	var ran []string
	a.Run(now, func(name string) {
		ran = append(ran, name)
		first.Book(now)
		second.Cancel()
	})
	if !slices.Equal(ran, []string{"first"}) || !a.Next().Equal(now) {
		t.Fatalf("ran %v with %v next", ran, a.Next())
	}
}
