package check

import (
	"runtime"
	"time"

	"harborline/load/check/model"
)

const (
	// Patience is how long after healing the peers have to converge.
	Patience = 60 * time.Second
	// Linger is the least time after healing that a machine keeps its peers up in a run
	// on several machines, so that the others can finish their drills.
	Linger = Patience + time.Minute

	// overtime is how long after healing a run that has failed goes on looking for late versions.
	overtime = 5 * time.Minute
	// stall is how long a save or a delivery between two linked peers may take
	// before the network counts as stopped. Latency has its own targets.
	stall = 10 * time.Second
	// drillLease is the shortest lease that an owner can set.
	drillLease = 15 * time.Second
	// leaseKept is how long after it last had a majority of the hosts in reach a peer must
	// still hold a lease. How early it renews is its own choice, and cannot be seen from outside.
	leaseKept = model.DefaultLease / 2
	// staleAfter is how long after a majority of the hosts had a write a current answer must have it.
	staleAfter = 10 * time.Second
	// moment is how long the drill listens for an answer that should not come.
	moment = 200 * time.Millisecond
	// nextBeat is how long it listens for one that would wait for a heartbeat.
	nextBeat = time.Second + moment
	// quiet is how long histories must stand still before peers are questioned.
	quiet = time.Second
	// callTimeout bounds one call to a peer's API.
	callTimeout = 30 * time.Second
	// readBudget bounds the time spent reading saved writes back.
	readBudget = 20 * time.Second

	// maxDrills bounds the machines that play the drill.
	maxDrills   = 32
	maxNotes    = 3
	maxNoteSize = 200
	// maxDoubtful bounds the unconfirmed writes of a scope whose every subset a merge tries.
	maxDoubtful = 16
	// A word of a sketch is made for keysPerWord candidates, and tells apart maxCandidates. The 16 bits to spare show if it has another key.
	keysPerWord   = 12
	maxCandidates = 48
	// maxExposures bounds the exposures that one machine lists.
	maxExposures = 512
)

// maxErasedSought is how many erased versions are looked for on each peer's disk.
const maxErasedSought = 8

// askers is how many peers are questioned at once. It is more than the cores, since a peer that is behind waits for seconds before it answers.
func askers() int { return max(16, 2*runtime.GOMAXPROCS(0)) }
