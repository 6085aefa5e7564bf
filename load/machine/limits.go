package machine

import "time"

const (
	maxMachines = 100_000
	maxPort     = 65535

	// maxPack is the most devices in one process, which keeps it well below 20,000
	// descriptors. Spare cores get a process of their own only for minPack devices.
	maxPack = 150
	minPack = 12
	// workerCores is the most cores that one worker uses, unless GOMAXPROCS is set.
	// Dozens of processes that each spin on every core would starve each other.
	workerCores = 4

	// setUpLimit bounds set-up when there is no start time to do so, and stallLimit a stage that makes no progress.
	setUpLimit = 15 * time.Minute
	stallLimit = 30 * time.Second
	// calmLimit bounds the wait for the peers to fall quiet after set-up.
	calmLimit = 8 * time.Second
	// runUp is the time between set-up and load. Authors come online in it.
	runUp = 2 * time.Second
	// checkLimit bounds everything after the load.
	checkLimit = 15 * time.Minute
	// stopLimit is how long a worker has to stop by itself.
	stopLimit = 10 * time.Second

	pollEvery     = 50 * time.Millisecond
	probeEvery    = 250 * time.Millisecond
	progressEvery = 5 * time.Second

	// drillHosts is how many community peers the checker is told of.
	drillHosts = 8
	// roomyMemory is the free space at which a memory file system takes the records.
	roomyMemory = 16 << 30
	// logTail is how much of a failed worker's log is shown.
	logTail = 3000
)
