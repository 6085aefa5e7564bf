package measure

import (
	"math"
	"time"
)

// Gauge is something that a machine notes for each second of a run.
type Gauge string

// The gauges. Times are in milliseconds.
const (
	// These five add up to all the time of all the machine's cores. Withheld is what its host gave to other machines.
	User     Gauge = "user"
	Kernel   Gauge = "kernel"
	Idle     Gauge = "idle"
	OnDisk   Gauge = "on disk"
	Withheld Gauge = "withheld"
	// CoreWait and DiskWait are the time in which some thread waited for a core, or for the disk.
	CoreWait Gauge = "core wait"
	DiskWait Gauge = "disk wait"
	// Segments counts what TCP sent, and Resent what it sent again.
	Segments Gauge = "segments"
	Resent   Gauge = "resent"

	// PeersCPU is the part of User and Kernel that the workers used, and LockWait how long their goroutines waited for locks, added up.
	PeersCPU Gauge = "peers"
	LockWait Gauge = "lock wait"
	// SentKB is what the peers sent, and LateKB the part of it that was backlogs and repairs.
	SentKB     Gauge = "sent"
	LateKB     Gauge = "sent late"
	Deliveries Gauge = "deliveries"
	// UplinkWait is the longest that a community peer's small writes waited for their turn, on average.
	UplinkWait Gauge = "uplink wait"
	// CapacityKB is what the community peers take their uplinks to carry. One that has not found its limit adds nothing.
	CapacityKB Gauge = "capacity"

	// LastDelivery is how long after the second began the machine's devices had every write that was due in it.
	// LastCatchUp is the same for those that began to catch up in it. Neither counts a device that left first.
	LastDelivery Gauge = "last delivery"
	LastCatchUp  Gauge = "last catch-up"
)

// Vitals has each gauge's value for each second from the start of the load. It is never sampled.
type Vitals map[Gauge][]int32

// Raise sets a gauge for the second that has a moment, unless it is higher already.
func (v Vitals) Raise(g Gauge, at time.Duration, value int64) {
	if at < 0 {
		return
	}
	second := int(at / time.Second)
	if lacking := second + 1 - len(v[g]); lacking > 0 {
		v[g] = append(v[g], make([]int32, lacking)...)
	}
	v[g][second] = max(v[g][second], int32(min(value, math.MaxInt32)))
}

// finish notes that something which was due at start took a time. It is rounded up to 10 ms, which packs well.
func (v Vitals) finish(g Gauge, start time.Duration, took Value) {
	if took < Late {
		v.Raise(g, start, 10*int64(math.Ceil((float64((start%time.Second).Milliseconds())+took.Float())/10)))
	}
}
