package sim

import (
	"testing"

	"harborline/tools/slow"
)

// In these schedules the only host saves a write while it is unproven, and restarts or has its clock reset before the removal comes.
func TestALoneHostNeedsNoClockForWhatItHadBeforeARemoval(t *testing.T) {
	slow.Test(t)
	for _, seed := range []uint64{410297, 520407, 631847} {
		runSchedule(t, seed, "", func(t *testing.T) { playWrongClocks(t, seed) })
	}
	for _, seed := range []uint64{630712, 630923} {
		runSchedule(t, seed, "", func(t *testing.T) { playRemovals(t, seed) })
	}
}

func TestSchedulesThatEndedInAWrongVerdict(t *testing.T) {
	slow.Test(t)
	runSchedule(t, 630524, "", func(t *testing.T) { playSchedule(t, 630524, 0, long) })
	runSchedule(t, 631340, "", func(t *testing.T) { playPreviewed(t, 631340, hostUplinks) })
	runSchedule(t, 7430117, "", func(t *testing.T) { playPreviewed(t, 7430117, hostUplinks) })
	runSchedule(t, 631144, "", func(t *testing.T) { playErasing(t, 631144) })
	runSchedule(t, 1201474, "", func(t *testing.T) { playWrongClocks(t, 1201474) })
	runSchedule(t, 7714016, "", func(t *testing.T) { playWrongClocks(t, 7714016) })
	runSchedule(t, 900714, "", func(t *testing.T) { playRelayed(t, 900714) })
	runSchedule(t, 901653, "", func(t *testing.T) { playRepairing(t, 901653) })
	runSchedule(t, 902552, "", func(t *testing.T) { playPreviewed(t, 902552, deviceDownlinks) })
	runSchedule(t, 631683, "", func(t *testing.T) { playLate(t, 631683) })
}

// In these schedules a version of several parts is erased before all its parts have left its author.
func TestSchedulesWithAnErasedVersionThatLacksAPart(t *testing.T) {
	slow.Test(t)
	runSchedule(t, 900730, "", func(t *testing.T) { playErasing(t, 900730) })
	runSchedule(t, 7420150, "", func(t *testing.T) { playErasing(t, 7420150) })
	runSchedule(t, 901986, "", func(t *testing.T) { playPreviewed(t, 901986, hostUplinks) })
}

// In these schedules a removed signer cites a past without hosts, and only the first host that was appointed takes the record in time.
func TestTheFirstOfSeveralHostsDoesNotKeepALateRemovalAlone(t *testing.T) {
	slow.Test(t)
	for _, seed := range []uint64{655, 856, 886, 1018} {
		runSchedule(t, seed, "", func(t *testing.T) { playLate(t, seed) })
	}
}

// A newcomer's grant rests on one that the hosts find void just after it has joined, so they send it no more votes.
func TestADeviceLearnsThatTheGrantUnderItsOwnIsVoid(t *testing.T) {
	slow.Test(t)
	runSchedule(t, 760025, "", func(t *testing.T) { playLate(t, 760025) })
}
