package votes

import "testing"

func TestAGapInAVotersVotesMattersUntilItsStoreIsLost(t *testing.T) {
	var b Book
	afterGap := &Vote{Serial: 3, Follows: 2, Disk: 1}
	b.Add(&Vote{Serial: 1, Disk: 1}, true)
	b.Add(afterGap, true)
	if b.HasAllBefore(afterGap) {
		t.Error("the missing vote may yet come")
	}
	anew := &Vote{Serial: 4, Follows: 3, Disk: 2}
	b.Add(anew, true)
	if !b.HasAllBefore(afterGap) || !b.HasAllBefore(anew) {
		t.Error("the missing vote went with the store")
	}
}
