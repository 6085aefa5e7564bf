package cli

import "testing"

func TestMemoryIsReleasedOnceAfterEachBurst(t *testing.T) {
	const mb = 1 << 20
	var pace allocationPace
	for i, look := range []struct {
		allocated, live uint64
		release         bool
	}{
		{200 * mb, 3 * mb, false}, // busy
		{400 * mb, 3 * mb, false},
		{400*mb + 100, 3 * mb, true},
		{400*mb + 200, 3 * mb, false},
		{410 * mb, 500 * mb, false},
		{410 * mb, 500 * mb, false}, // too little for so large a heap
		{410 * mb, 3 * mb, true},
	} {
		if got := pace.rested(look.allocated, look.live); got != look.release {
			t.Errorf("look %d: release = %v", i, got)
		}
	}
}

func TestGarbageIsAFloorOrAShare(t *testing.T) {
	for live, want := range map[uint64]int{0: 600, 12 << 20: 200, 48 << 20: 100, 80 << 20: 80, 2 << 30: 50} {
		if got := gcPercent(live, ampleGarbage); got != want {
			t.Errorf("%d bytes live: %d%%, want %d%%", live, got, want)
		}
	}
}

func TestADeviceAllowsGarbageOnlyAsItAllocates(t *testing.T) {
	for useful, want := range map[uint64]int{0: 60, 15 << 20: 150, 1 << 30: 240} {
		if got := gcPercent(10<<20, useful); got != want {
			t.Errorf("%d bytes useful: %d%%, want %d%%", useful, got, want)
		}
	}
}
