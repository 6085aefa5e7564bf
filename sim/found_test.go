package sim

import (
	"testing"

	"harborline/tools/slow"
)

// These schedules each found a fault. A change to the protocol can give a seed another course, so they prove most when they fail.

func TestAnAdminAndTheHostsDoNotTrimAndCopyASalvageWithoutEnd(t *testing.T) { playThinning(t, 731) }

func TestACutThatComesBackToItsSignerIsStillPending(t *testing.T) { playSchedule(t, 9030, 0, long) }

func TestASlowDeviceFillsInASalvageFromAnotherThatItHolds(t *testing.T) {
	slow.Test(t)
	playPreviewed(t, 1492, deviceDownlinks)
}
