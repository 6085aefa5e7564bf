package colleagues

import (
	"slices"
	"testing"
	"time"
)

func eight() []int { return []int{0, 1, 2, 3, 4, 5, 6, 7} }

func TestAWriteIsOfferedToAsManyAsTheUplinkCanSendItTo(t *testing.T) {
	for _, c := range []struct {
		bytes, queued, want int
		uplink              float64
	}{{bytes: 2e3, want: 8}, {bytes: 24e3, want: 3}, {bytes: 24e3, uplink: 1e8, want: 8}, {bytes: 500e3, want: 1}, {bytes: 2e3, queued: 200e3, want: 1}} {
		var o Offers[int]
		o.Sent(start, c.queued)
		if got := o.Add(start, idOf(1), c.bytes, c.uplink, eight()); len(got) != c.want {
			t.Errorf("%+v: %d were told", c, len(got))
		}
	}
}

func TestEveryoneWhoLacksAWriteHearsOfItThoughTheUplinkStaysFull(t *testing.T) {
	var o Offers[int]
	o.Sent(start, 1e6)
	told := o.Add(start, idOf(1), 20e3, 0, eight())
	o.Has(idOf(1), 5)
	now := start
	for ; !o.Next().IsZero() && now.Sub(start) < time.Minute; now = now.Add(10 * time.Millisecond) {
		o.Sent(now, 20e3)
		for _, round := range o.Due(now) {
			told = append(told, round.Peers...)
		}
	}
	if took := now.Sub(start); !slices.Equal(told, []int{0, 1, 2, 3, 4, 6, 7}) || took < lateAfter || took > 8*lateAfter {
		t.Errorf("%v were told in %v", told, took)
	}
	if !o.IsNew(now, idOf(1)) || o.IsNew(now.Add(newFor+longestWait), idOf(1)) {
		t.Error("it should be new for a while after its last offer, and no longer")
	}
}
