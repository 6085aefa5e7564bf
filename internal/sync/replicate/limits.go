package replicate

import "time"

// What another peer can make this one keep.
const (
	// maxChannels bounds the spaces open on one connection.
	maxChannels = 16384
	// maxControl bounds the unsent small messages of one channel. Past it the connection is closed.
	maxControl = 8192
	// maxQueuedLive and maxQueuedBulk bound the unsent pushes of one channel.
	// Past them the reader falls back to a comparison.
	maxQueuedLive = 2048
	maxQueuedBulk = 65536
	// maxHeldBytes bounds the bodies that one connection's queues keep in memory.
	// Further pushes are read from disk when their turn comes.
	maxHeldBytes = 4 << 20
	// maxParkedBytes bounds the items that wait for one that they need, for each connection.
	maxParkedBytes = 8 << 20
	// maxStrangeChannels bounds the channels that strangers have open over all
	// connections. Past it, each connection may still have fewStrangeChannels.
	maxStrangeChannels = 32768
	fewStrangeChannels = 8
	// maxStrangeHeads bounds the heads and landmarks that are kept for such a channel.
	// maxHeldBack bounds its records, and maxAllHeldBack those of all such channels, in bytes.
	maxStrangeHeads = 32
	maxHeldBack     = 1 << 20
	maxAllHeldBack  = 32 << 20
	// In each recordRationEvery, a space takes memberRecordBytes of new records from a person
	// who is no admin or host, and outsiderRecordBytes from all who are not members together.
	memberRecordBytes   = 16 << 20
	outsiderRecordBytes = 4 << 20
	recordRationEvery   = 24 * time.Hour
	// maxStampedHeads is the most heads that this node's items cite.
	maxStampedHeads = 256
	// maxOfferedBytes bounds the records of spaces that this peer is not yet known
	// to belong to, over all connections.
	maxOfferedBytes = 128 << 20
	// maxHandOverBytes bounds what one person may send of a space's scopes that they are no
	// longer in, and maxAllHandOverBytes what all such people may.
	maxHandOverBytes    = 256 << 20
	maxAllHandOverBytes = 1 << 30
	// maxOverheadBytes bounds each of one author's epochs, notes and vouches in one space. It
	// bounds its envelopes too, or in a large space envelopeBytesPerMember does.
	maxOverheadBytes       = 256 << 20
	envelopeBytesPerMember = 256 << 10
	// maxReviewRecords and maxReviewBytes bound what a space keeps for an admin's review.
	maxReviewRecords = 64
	maxReviewBytes   = 256 << 10
	// maxExpected bounds the hinted items that a space is waiting for.
	maxExpected = 8192
	// maxSeeds bounds the peers that a link or notice may name.
	maxSeeds = 64
)

// Sizes of units of work.
const (
	// batchBytes is where a write to a connection stops taking more messages.
	batchBytes = 256 << 10
	// streamingBytes is how much must arrive during a wait to suggest that more is queued behind it.
	streamingBytes = batchBytes / 4
	// movingBytes is the same for a Pong, which little can be queued ahead of: 100 kbit/s in the shortest wait.
	movingBytes = 4 << 10
	// recordsPerFrame keeps a long run of records from holding up live writes.
	recordsPerFrame = 64
	// manyRecords is the backlog that a device leaves to the hosts to give a new one.
	manyRecords = 1024
	// confirmsPerRound bounds the IDs that a space asks receipts for at one time.
	confirmsPerRound = 4096
	// syncAtBytes starts an fsync that nobody asked for, and throttleAtBytes holds
	// bulk work back, so that a receipt never waits for much unrelated data.
	syncAtBytes     = 4 << 20
	throttleAtBytes = 16 << 20
	// maxEventBytes holds bulk work back while the observer is behind.
	maxEventBytes = 16 << 20
	// farBehind is how many landmarks a node must lack to take records from one peer at a time.
	// They double in distance, so that is 16 records.
	farBehind = 5
	// maxLapses is how many peers may go first in vain before nobody waits, or they could take turns for ever.
	maxLapses = 2
	// turnBytesPerSecond is the pace at which a peer that goes first must bring news.
	turnBytesPerSecond = 16 << 10
	// uplinkBytesPerSecond is what a device is assumed to be able to send: 25 Mbit/s.
	uplinkBytesPerSecond = 25e6 / 8
	// bulkInFlight is how many bulk frames of one connection are verified at once.
	bulkInFlight = 12
)

// Timing.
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

	// A peer that should push is pinged after at most pingAfter of silence, and a standby after beatAfter.
	pingAfter = 2500 * time.Millisecond
	// A peer that does not answer a ping is not relied on: after minPingWait if it was
	// already suspect and otherwise after routinePingWait, or four round trips if that is longer.
	minPingWait     = 300 * time.Millisecond
	routinePingWait = time.Second
	// maxPingWait bounds that on a long path, so that a peer that is cut off still notices within 10 s.
	maxPingWait = 4500 * time.Millisecond
	// deadAfter closes a connection that is still silent so long after a ping, or four round trips if that is longer.
	deadAfter = 4 * time.Second
	// The side that dialled says something every beatAfter, and abandonedAfter closes a connection that does not.
	beatAfter      = 15 * time.Second
	abandonedAfter = 45 * time.Second
	// unhurried is how long a message that nobody waits for may wait for others to go with.
	unhurried = 500 * time.Millisecond
	flushGrid = 100 * time.Millisecond
	// unusedAfter closes a connection that carries no space.
	unusedAfter = 20 * time.Second

	// grace is how long a preferred peer may take to answer before the next is tried too.
	grace = 700 * time.Millisecond
	// Redials back off from minBackoff to hostBackoff for a host, and otherBackoff for others.
	minBackoff   = 100 * time.Millisecond
	hostBackoff  = 2 * time.Second
	otherBackoff = 10 * time.Second
	// returnAfter is how long a preferred host must be well before it is used again.
	returnAfter = 10 * time.Second
	// lingerAfterRemoval is how long a removed device listens for a new grant.
	lingerAfterRemoval = 10 * time.Minute

	// lateLasts is how long one late write makes all its space's count as late.
	lateLasts = 100 * time.Millisecond
	// minHedge is the least wait for a receipt before a second peer is asked.
	minHedge = 100 * time.Millisecond
	// hintDelay gathers hints, and hintPatience is how long a hinted item may
	// still take to come by its usual way.
	hintDelay    = 250 * time.Millisecond
	hintPatience = 150 * time.Millisecond
	// queuedPatience is how long a missing item is taken to be queued behind what keeps arriving.
	// The sender may be busy and not have it at all.
	queuedPatience = parkFor / 2
	// relayedHintDelay is added for an item that came from another host, which is then
	// known to have been alive, so that the hint only guards against a cut link.
	relayedHintDelay = 450 * time.Millisecond
	// confirmAfter is how long a write waits to hear that it is replicated before it asks.
	confirmAfter = 3 * time.Second

	// compareSoon gathers changes before a comparison that one of them calls for.
	compareSoon = 100 * time.Millisecond
	// compareYield is how long the side that did not open a channel leaves it to the other to compare.
	compareYield = time.Second
	// compareTimeout restarts a comparison that has made no progress.
	compareTimeout = 5 * time.Second
	// turnPatience is how long other peers wait for one that goes first and brings nothing.
	turnPatience = 2 * time.Second
	// compareEvery, and up to as long again, repeats the comparison of a scope that has changed.
	// That must leave time to converge within 60 s.
	compareEvery = 20 * time.Second
	// diskRetry paces commits while they fail. With the fsync itself, writing resumes within a second of there being room.
	diskRetry = 500 * time.Millisecond
	// reportEvery is how often a question that is waiting looks again.
	reportEvery = 20 * time.Millisecond
	// retryEvery paces whatever is asked again until it is answered.
	retryEvery = time.Second
	maxRetry   = 8 * time.Second
	// parkFor is how long an item waits for one that it needs.
	parkFor = 10 * time.Second
	// keyPatience is how long an envelope may trail its epoch.
	keyPatience = 100 * time.Millisecond
	// reviewAfter lets the vouches that go with a cut arrive before a device acts on it.
	recountAfter = time.Second
	// lazySync is how long what nobody waits for may stay unsynced.
	lazySync = 10 * time.Second
	// After commitBurst fsyncs in a row they start commitGap apart, so that a busy peer groups its commits.
	commitGap   = 3 * time.Millisecond
	commitBurst = 4
)

// Bounds on serving public documents to outsiders.
const (
	// maxPublicReaders bounds the connections that are sent content at a time.
	maxPublicReaders = 128
	// maxPublicHeads bounds the concurrent versions that are looked at.
	maxPublicHeads = 16
)
