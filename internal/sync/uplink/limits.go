package uplink

import "time"

// SmallWrite is the largest item that goes first: 64 KiB of content with its padding and manifest.
const SmallWrite = 80 << 10

// The order of sending.
const (
	// lateAfter is how long a small write keeps its right to go first, if its space brings more than the uplink can carry.
	lateAfter = 300 * time.Millisecond
	// Any other keeps it until latest. It waits by chance, and would wait several times as long if later ones passed it.
	latest = 3 * time.Second
	// What does not go first shares the rest of the uplink by these weights. While small writes are behind, that is one part in restShare.
	restShare      = 4
	fellowWeight   = 256
	upstreamWeight = 64
	lateWeight     = 16
	largeWeight    = 8
	// Backlogs get one part in backlogShare of that at least, and share it by these.
	backlogShare  = 8
	stockWeight   = 8
	catchUpWeight = 1
)

// One path.
const (
	// firstWindow takes half a second at 1 Mbit/s.
	firstWindow = 64 << 10
	// tcpFirstWindow is ten packets.
	tcpFirstWindow = 14 << 10
	// A longer path starts at that rate, in bytes a second, up to maxFirstWindow: to grow to it would take several round trips.
	firstRate      = 125e3
	maxFirstWindow = 512 << 10
	minWindow      = 8 << 10
	maxWindow      = 32 << 20
	// smallAllowance is how far small writes may go past the window.
	smallAllowance = 2 * SmallWrite
	// A window aims at a queue of pathQueue and a quarter of the round trip.
	pathQueue = 25 * time.Millisecond
	// For the classes Fellow and Upstream that is upstreamQueue. Its echoes cross the queues of two full uplinks, and its
	// window must not give way to the readers' windows, or its share of the turns would go unused.
	upstreamQueue = 3 * pathQueue
	// yieldFor is how long a path stays at minWindow before it takes the delay for normal.
	yieldFor = 3 * time.Second
	// An echo that takes shortestStall longer than the one before has stalled. For stallMemory, the path then rides out stalls of up to longestStall.
	shortestStall = 100 * time.Millisecond
	longestStall  = 700 * time.Millisecond
	stallMemory   = 10 * time.Second
	// A window is written in partsPerWindow parts or more, of at most partTime and maxPart bytes.
	partTime       = 50 * time.Millisecond
	partsPerWindow = 4
	maxPart        = 512 << 10
	// nearby is the round trip below which a peer is taken to be on this side of the router.
	nearby = time.Millisecond
)

// The pace of the shared uplink. Rates are in bytes a second.
const (
	// unlimited is the pace of a few senders on an uplink that has not been found full.
	unlimited = 5e9
	// A crowd then starts with firstFlight bytes, goes on at firstPace, and speeds up by searchGain in each round trip or two.
	firstFlight = 2 * firstWindow
	firstPace   = firstFlight / 0.1
	searchGain  = 1.4
	// Small writes may run firstBurst ahead of that pace: about what a router at 100 Mbit/s holds.
	firstBurst = 15 * firstWindow
	// Once it has been, small writes go at the capacity and the rest at spareGain times that, so that the router stays empty.
	spareGain = 0.94
	// Small writes may run routerQueue ahead of the pace, and the rest spareQueue. That covers a timer that fires late.
	routerQueue = 8 * time.Millisecond
	spareQueue  = 5 * time.Millisecond
	// tickSlack lets one tick give several turns.
	tickSlack = time.Millisecond
	// latestTick is the most lateness that is made up for.
	latestTick = 50 * time.Millisecond
	// minTurn is the least that is worth a turn, in bytes.
	minTurn = 4 << 10
	// The brake aims to clear a queue in drainTime, and slows the pace to hardestBrake at most.
	drainTime    = 200 * time.Millisecond
	hardestBrake = 0.6
	// A queue that lasts for trimAfter takes mostTrim off the pace, which comes back in releaseAfter.
	mostTrim     = 0.2
	trimAfter    = 2 * time.Second
	releaseAfter = 5 * time.Second
	// swiftRate is 40 Mbit/s.
	swiftRate = 5e6
	// loadMemory is the time over which the load is averaged.
	loadMemory = 2 * time.Second
)

// Measuring its capacity.
const (
	// A burst ends at a pause of burstGap, or after burstLength.
	burstGap    = 5 * time.Millisecond
	burstLength = 64 * time.Millisecond
	// It is measured by minMarks to maxMarks marks, on minPaths paths or more. If too few come by themselves, one is added for each markEvery.
	minMarks  = 5
	maxMarks  = 48
	minPaths  = 4
	markEvery = 5 * time.Millisecond
	// While no queue shows, one burst in each watchEvery is measured.
	watchEvery = 500 * time.Millisecond
	// A reading of less than shortestReading says more about its receivers than about the uplink.
	shortestReading = 30 * time.Millisecond
	// providerBurst is how far a provider's limit may let a burst run ahead.
	providerBurst = 30 * time.Millisecond
	// A queue has grown if it is longer by minGrowth at the end of a burst.
	minGrowth = 4 * time.Millisecond
	// It is an overrun if that is overrunGrowth, and a quarter of the time.
	overrunGrowth = 20 * time.Millisecond

	// A probe goes at probeGain to mostGain times the capacity. The next follows after probeEvery for
	// each sample in a row that differed by no more than the factor agreement, up to mostPatience.
	probeGain    = 1.2
	mostGain     = 2
	agreement    = 1.12
	probeEvery   = 500 * time.Millisecond
	mostPatience = 8 * time.Second
	// If only small writes are going, one that gives no reading is followed by the next after idleProbeEvery.
	idleProbeEvery = 2 * time.Second
	// Each probe in a row that raises the capacity adds boldGain to the next.
	boldGain = 0.3
	// The first after a jam is as fast as after boldest of them, since a passing delay looks like a jam too.
	boldest = 4
	// A capacity that has had no sample for staleAfter is doubtful.
	staleAfter = 2 * mostPatience
	// It is borne out once borneAfter samples in a row have agreed.
	borneAfter = 2
	// The capacity is the median of sampleCount samples. It falls by over farBelow only after fallAfter.
	farBelow    = 1.4
	sampleCount = 5
	fallAfter   = 1500 * time.Millisecond
	// While echoes are uneven, a busy uplink is taken to carry at most plateauGain times what it has lately sent.
	plateauGain = 1.03
	// minCapacity is 64 kbit/s.
	minCapacity = 8e3
)

// Finding that the capacity is too high.
const (
	// Writes are near the capacity from this share of it.
	nearCapacity = 0.75
	// They are judged stretchBytes at a time. An overrun loses overrunLoss of them, beyond unusual times the usual.
	stretchBytes = 512 << 10
	overrunLoss  = 0.02
	unusual      = 3
	// strayBytes before each echo do not count. TCP sends two packets again whenever a machine stops for a moment.
	strayBytes = 3 << 10
	// The capacity then falls by leastCut to mostCut. It may be twice as much again after ceilingDoubles.
	leastCut       = 0.05
	mostCut        = 0.15
	ceilingDoubles = 45 * time.Second
	// harmLasts is how long TCP may go on repairing an overrun.
	harmLasts = 700 * time.Millisecond
)

// Finding that it has become far slower.
const (
	// A mark follows each vouchBytes on all paths together, or an eighth of that after vouchEvery.
	vouchBytes = 256 << 10
	vouchEvery = 250 * time.Millisecond
	// Turns pause for up to longestPause once overdueBytes have had no echo, and the first of those echoes are late by overdueAfter.
	overdueBytes = 3 * vouchBytes
	overdueAfter = 150 * time.Millisecond
	longestPause = time.Second
	// In a jam every echo is late by jamQueue. It counts if that grows by jamGrowth.
	jamQueue  = 50 * time.Millisecond
	jamGrowth = 100 * time.Millisecond
	// Jams that add up to jamAfter show a fall by the factor steepFall. A lesser one takes a longJam.
	jamAfter  = 400 * time.Millisecond
	steepFall = 2.5
	longJam   = 1600 * time.Millisecond
	// No jam counts while mostOvertaken of about the last overtakenEchoes were overtaken.
	mostOvertaken   = 0.15
	overtakenEchoes = 128
	// Turns then wait for the queue to drain, for up to longestHold. If the next trialEchoes are late too, the old capacity is taken back.
	longestHold = 3 * time.Second
	trialEchoes = 4
)
