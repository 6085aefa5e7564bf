package replicate

import "time"

// The clock and the lease.
const (
	// tickEvery is the longest gap between ticks, and sleepGap the gap that means
	// that this process was suspended.
	tickEvery = time.Second
	sleepGap  = 4 * time.Second
	// clockGap is how far the wall clock must get ahead of the monotonic one to mean a sleep.
	clockGap = 500 * time.Millisecond
	// A host renews its leases hostRenewals times in a lease's length, and a device deviceRenewals times.
	// So a host that is cut off has about 53 s of the usual 60 left, and a device about 40.
	hostRenewals   = 12
	deviceRenewals = 6
)

// Telling a slow link from a dead one.
const (
	// A peer that should push is pinged after at most pingAfter of silence, and a standby after beatAfter.
	// One that sends heartbeats is pinged only when a beat is overdue.
	pingAfter = 2500 * time.Millisecond
	// A peer that does not answer a ping is not relied on: after minPingWait if it was
	// already suspect and otherwise after routinePingWait, or four round trips if that is longer.
	minPingWait     = 300 * time.Millisecond
	routinePingWait = time.Second
	// maxPingWait bounds that on a long path, so that a peer that is cut off still notices within 10 s.
	maxPingWait = 4500 * time.Millisecond
	// deadAfter closes a connection that is still silent so long after a ping, or four round trips if that is longer.
	deadAfter = 4 * time.Second
	// Answers that are later than usualLateness make a node more patient with all its peers. That fades by half in slownessHalfLife.
	usualLateness    = 250 * time.Millisecond
	slownessHalfLife = 10 * time.Second
	// The side that dialled says something every beatAfter, and abandonedAfter closes a connection that does not.
	beatAfter      = 15 * time.Second
	abandonedAfter = 45 * time.Second
	// unhurried is how long a message that nobody waits for may wait for others to go with.
	unhurried = 500 * time.Millisecond
	flushGrid = 100 * time.Millisecond
	// unusedAfter closes a connection that carries no space.
	unusedAfter = 20 * time.Second
)

// Dialling.
const (
	// grace is how long a preferred peer may take to answer before the next is tried too.
	grace = 700 * time.Millisecond
	// Redials back off from minBackoff to hostBackoff for a host, and otherBackoff for others.
	minBackoff   = 100 * time.Millisecond
	hostBackoff  = 2 * time.Second
	otherBackoff = 10 * time.Second
	// abandonedBackoff is so short that a host which was given up, and returns, is reached within its freshness.StartWait.
	abandonedBackoff = 700 * time.Millisecond
	// Of the peers that have backed off so far, one is tried every probeEvery. None waits more than awayBackoffs
	// times its backoff, which is also how long one may wait that has failed awayAfter times.
	probeEvery   = time.Second
	awayBackoffs = 3
	awayAfter    = 64
	// returnAfter is how long a preferred host must be well before it is used again.
	returnAfter = 10 * time.Second
	// returnSpread is the time over which a crowd goes back.
	returnSpread = 30 * time.Second
	// lingerAfterRemoval is how long a removed device listens for a new grant.
	lingerAfterRemoval = 10 * time.Minute
)

// Live writes.
const (
	// lateLasts is how long one late write makes all its space's count as late.
	lateLasts = 100 * time.Millisecond
	// lateAfterBrake is how long they do after its writers were held back.
	lateAfterBrake = 5 * time.Second
	// minHedge is the least wait for a receipt before a second peer is asked.
	minHedge = 100 * time.Millisecond
	// hintDelay gathers hints, and hintPatience is how long a hinted item may
	// still take to come by its usual way.
	hintDelay    = 250 * time.Millisecond
	hintPatience = 150 * time.Millisecond
	// While versions keep arriving, one that is missing is taken to be queued behind them for queuedPatience,
	// or for lackingPatience if the source may not have it at all.
	queuedPatience  = 2 * time.Minute
	lackingPatience = parkFor / 2
	// markEvery gathers the versions that a host names to a reader with a carrier.
	markEvery = 250 * time.Millisecond
	// skipEvery gathers the items that a host which is behind need not send.
	skipEvery = 250 * time.Millisecond
	// followerLate is the age from which the feed yields to the items that a follower has asked for.
	followerLate = time.Second
	// fedRepairsEvery is the time over which the repairs in a feed are counted.
	fedRepairsEvery = 5 * time.Second
	// relayedHintDelay is hintDelay for an item that came from another host, which is then
	// known to have been alive, so that the hint only guards against a cut link.
	relayedHintDelay = 700 * time.Millisecond
	// A reader's machine acknowledges a push within acknowledgedWithin, and word of that may wait reachedDelay for other traffic. It still comes before the hint is due.
	acknowledgedWithin = 350 * time.Millisecond
	reachedDelay       = 150 * time.Millisecond
	// confirmAfter is how long a write waits to hear that it is replicated before it asks.
	confirmAfter = 3 * time.Second
)

// Comparing, retrying and committing.
const (
	// compareYield is how long the side that did not open a channel leaves it to the other to compare.
	compareYield = time.Second
	// compareTimeout restarts a comparison that has made no progress.
	compareTimeout = 5 * time.Second
	// copyPatience is how long a device waits for one host to show that it has a grant which another has sent.
	copyPatience = 200 * time.Millisecond
	// turnPatience is how long other peers wait for one that goes first and brings nothing.
	turnPatience = 2 * time.Second
	// compareEvery is the longest pause before a scope whose items could not be taken is compared again.
	compareEvery = 20 * time.Second
	// diskRetry paces commits while they fail. With the fsync itself, writing resumes within a second of there being room.
	diskRetry = 500 * time.Millisecond
	// parkFor is how long an item waits for one that it needs.
	parkFor = 10 * time.Second
	// Grants that come less than runPause apart are one run. A long one is taken to reach everyone within runSpreadsWithin of its end.
	runPause         = time.Second
	runSpreadsWithin = 30 * time.Second
	// keyPatience is how long an envelope may trail its epoch.
	keyPatience = 100 * time.Millisecond
	// envelopeGap is the longest pause between an epoch's envelopes, after which a host takes their maker to have stopped.
	envelopeGap = 400 * time.Millisecond
	// lazySync is how long what nobody waits for may stay unsynced.
	lazySync = 10 * time.Second
	// After commitBurst fsyncs in a row they start commitGap apart, so that a busy peer groups its commits.
	commitGap   = 3 * time.Millisecond
	commitBurst = 4
)

// Catching up.
const (
	// quickFor is how long a large backlog goes with its blobs to a device that is near.
	quickFor = time.Second
	// previewPatience is how long a preview waits for another host, and aheadPatience how long a reader waits for an item from it.
	previewPatience = 10 * time.Second
	aheadPatience   = 30 * time.Second
)

// Keeping to a budget.
const (
	// planGap is the least time between two choices of what to hold.
	planGap = 250 * time.Millisecond
)

// Carriers and their readers.
const (
	// gatherAnswers is how soon after news a host looks at its tree. With no news it looks every reviewTreeEvery, to see whether that is still needed.
	gatherAnswers   = 50 * time.Millisecond
	reviewTreeEvery = 5 * time.Second
	// While writes flow, a carrier's load is read and a silent carrier is tested every sampleEvery.
	sampleEvery = 150 * time.Millisecond
	// loadEvery is how often a carrier that has said it is busy sees whether it still is.
	loadEvery = 500 * time.Millisecond
	// coverFor is how long a host pushes to the readers of a carrier that has stalled, before it gives them another.
	coverFor = 400 * time.Millisecond
	// Readers that are between relays are a crowd if one write to them all takes crowdTakes, as long as a move. They then get only listings, for up to spareFor.
	crowdTakes = 250 * time.Millisecond
	spareFor   = 1500 * time.Millisecond
	// doubtFor is how long a carrier that answers may go on sending nothing, once a version is missed.
	doubtFor = 500 * time.Millisecond
	// callPatience is how long a relay may take to get ready, before another is called too.
	callPatience = time.Second
	// commitmentsLast is how long a sum of all spaces' loads is good for.
	commitmentsLast = 250 * time.Millisecond
	// carrierPatience is how long a reader may take to reach its carrier.
	carrierPatience = 4 * time.Second
	// shunFor is how long a carrier that has failed is left alone, and shunDeclined one whose operator says no.
	shunFor      = 30 * time.Second
	shunDeclined = 10 * time.Minute
	// relayLinger is how long a relay that is not needed is kept at hand.
	relayLinger = 30 * time.Second
	// feedOverlap is how long a reader listens on to a carrier that it has left.
	feedOverlap = 500 * time.Millisecond
	// feedPatience is hintPatience for a reader with a carrier.
	feedPatience = 400 * time.Millisecond
)

// What the store keeps.
const (
	// anchorEvery paces the marking of the store against restores.
	anchorEvery = 10 * time.Second
)

// Neighbours.
const (
	// A device calls them once it has had much to fetch for borrowAfter, and hangs up once it has fetched nothing for as long.
	borrowAfter = time.Second
	// Meanwhile it asks for the candidates every askForNeighboursEvery, and tries each once in retryNeighbourAfter.
	askForNeighboursEvery = 2 * time.Second
	retryNeighbourAfter   = 30 * time.Second
	// restAfterWriting is how long it lends nothing after its user has written, who may be about to again.
	restAfterWriting = 3 * time.Second
	// lendingTurn is the longest that one borrower keeps the others waiting.
	lendingTurn = 500 * time.Millisecond
)
