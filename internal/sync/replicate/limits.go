package replicate

// What another peer can make this one keep.
const (
	// maxChannels bounds the spaces open on one connection.
	maxChannels = 16384
	// maxControl bounds the unsent small messages of one channel. Past it the connection is closed.
	maxControl = 8192
	// maxComparisons bounds those under way on one channel, so that their messages stay far below that at both ends.
	maxComparisons = maxControl / 4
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
	// maxStampedHeads is the most heads that this node's items cite.
	maxStampedHeads = 256
	// maxOfferedBytes bounds the records of spaces that this peer is not yet known
	// to belong to, over all connections.
	maxOfferedBytes = 128 << 20
	// Past fewParked items, what they need is left to the comparison that is under way.
	fewParked = 32
	// maxExpected bounds the items that a host may have promised, and those that parked ones are remembered to have lacked.
	maxExpected = 8192
	// maxSeeds bounds the peers that a link or notice may name.
	maxSeeds = 64
	// maxUnchecked bounds the groups of hosts that a space keeps calling until one answers.
	maxUnchecked = 4
)

// Sizes of units of work.
const (
	// batchBytes is where a write to a connection stops taking more messages.
	batchBytes = 256 << 10
	// movingBytes is how much must arrive during a wait to suggest that more is queued behind it: 100 kbit/s in the shortest wait.
	movingBytes = 4 << 10
	// recordsPerFrame keeps a long run of records from holding up live writes.
	recordsPerFrame = 64
	// manyRecords is the backlog that a device leaves to the hosts to give a new one.
	manyRecords = 1024
	// confirmsPerRound bounds the IDs that a space asks receipts for at one time.
	confirmsPerRound = 4096
	// proofreadBytes is how much of a scope is read between two turns of a sweep's other work.
	proofreadBytes = 32 << 20
	// syncAtBytes starts an fsync that nobody asked for, and throttleAtBytes holds
	// bulk work back, so that a receipt never waits for much unrelated data.
	syncAtBytes     = 4 << 20
	throttleAtBytes = 16 << 20
	// maxEventBytes holds bulk work back while the observer is behind.
	maxEventBytes = 16 << 20
	// maxSpareEvents is the longest list of events that is kept to be used again.
	maxSpareEvents = 8
	// farBehind is how many landmarks a node must lack to take records from one peer at a time.
	// They double in distance, so that is 16 records.
	farBehind = 5
	// veryFarBehind is as many as make it worth calling another host for them: 1,024 records.
	veryFarBehind = 11
	// maxLapses is how many peers may go first in vain before nobody waits, or they could take turns for ever.
	maxLapses = 2
	// turnBytesPerSecond is the pace at which a peer that goes first must bring news.
	turnBytesPerSecond = 16 << 10
	// uplinkBytesPerSecond is what a device is assumed to be able to send: 25 Mbit/s.
	uplinkBytesPerSecond = 25e6 / 8
	// bulkInFlight is how many runs of bulk frames of one connection are verified at once. A run has one frame, or several within both limits.
	bulkInFlight = 12
	maxRun       = 32
	maxRunBytes  = 64 << 10
)

// Bounds on serving public documents to outsiders.
const (
	// maxPublicReaders bounds the connections that are sent content at a time.
	maxPublicReaders = 128
	// maxPublicHeads bounds the concurrent versions that are looked at.
	maxPublicHeads = 16
)

// Catching up.
const (
	// smallCatchUp is the most bytes of blobs that go with their items. Past it the items go first.
	smallCatchUp = 512 << 10
	// maxGaps bounds the runs of items that comparisons may leave to be scanned for. Past it the connection is closed.
	maxGaps = 65536
	// listingBytes is the most that an item is without its blobs, unless it lists hundreds of them.
	listingBytes = 8 << 10
	// newestDocuments is how many documents a plan of the backlog has looked at, to learn which history they still use.
	newestDocuments = 64
	// maxPushedRepairs is how much of its own backlog a host queues for a reader. The rest is left to a comparison.
	maxPushedRepairs = 1024
	// maxPullHosts is how many hosts a device asks for blobs once they come slowly.
	maxPullHosts = 4
	// maxExpedited bounds the bytes of one document that may leave a backlog at once.
	maxExpedited = 1 << 20
	// longRunBytes is the new records in one frame that suggest many more behind them.
	longRunBytes = 8 << 10
)

// Keeping to a budget.
const (
	// One part in onDemandShare of the room is left for what is read on demand.
	onDemandShare = 4
	// One part in slackShare of the budget is freed beyond what must be.
	slackShare = 10
	// The store reserves at most one part in reservedShare of the budget ahead of what it has written.
	reservedShare = 50
)

// Choosing peers.
const (
	// hostsPerDevice is a primary and a standby.
	hostsPerDevice = 2
	// All devices prefer the same host, unless there are more than fewHosts, or more than crowdedMembers,
	// which is past what one host and its carriers reach sooner than another hop would.
	fewHosts       = 5
	crowdedMembers = 128
	// maxNarrowHosts is how many slow hosts a device tries in search of a quicker primary.
	maxNarrowHosts = 4
	// maxShortcutHosts is the most hosts that a writer sends its writes to itself.
	maxShortcutHosts = 6
	// directPeers is how many members a device keeps in step with when no host is in reach.
	directPeers = 2
	// A space with over mostWithoutSwarm devices forms a swarm instead, in which each calls swarmPeers for each scope.
	mostWithoutSwarm = 1 + directDials
	swarmPeers       = 4
	// A comparison there only names the versions among a scope's last mostNamedRecent items.
	mostNamedRecent = 2048
	// maxKeyless bounds the keys that a device remembers to seal for colleagues, once it has them itself.
	maxKeyless = 256
	// directDials is how many members it tries at once, and directReach how far down the list it goes.
	directDials = 8
	directReach = 128
	// manyLinks is where a device starts to prefer hosts that it is already connected to.
	manyLinks = 32
	// manySpaces is where a device keeps a standby only for the spaces that have had a write since it started.
	manySpaces = 256
)

// Taking turns on the uplink.
const (
	// itemFraming is more than a frame adds to an item, so that an item that fits a turn is not divided.
	itemFraming = 64
	// usualRecordBytes is a guess at a record's size, which the write then corrects.
	usualRecordBytes = 320
	// markedWriteBytes is the size from which an author follows its write with a Ping.
	markedWriteBytes = 8 << 10
	// slowUplinkBytesPerSecond is the least that an uplink is assumed to carry until it has echoed: 1 Mbit/s.
	slowUplinkBytesPerSecond = 1e6 / 8
)

// The feed.
const (
	// A follower that is more than maxFeedEntries behind finds the rest by comparing.
	maxFeedEntries = 16384
	// A host keeps maxHostFeedBytes of a space's feed in memory. A relay has no disk to read the rest from.
	maxHostFeedBytes  = 8 << 20
	maxRelayFeedBytes = 32 << 20
	// It takes maxFedRepairs of a host's own backlog in each fedRepairsEvery. The first fewRepairs may go with their blobs.
	maxFedRepairs = 1024
	fewRepairs    = 8
)

// Carriers and their readers.
const (
	// maxForwarded is how many items may wait at a relay for one reader.
	maxForwarded = 1024
	// maxStreams bounds the versions that a space is passing on in pieces. A channel with fewPieces queued is behind, and gets them whole.
	maxStreams = 64
	fewPieces  = 32
	// maxBooked bounds the copies that a peer is believed to ask for or to send.
	maxBooked = 1 << 16
)

// What the store keeps.
const (
	// maxStateMarks is how many marks of saved writes a space keeps before it replaces them with a summary.
	maxStateMarks = 512
)

// Previews.
const (
	// previewAbove is the most bytes of a backlog's items that go without a preview, and previewPage how many are queued at a time beside one.
	previewAbove = 256 << 10
	previewPage  = 128 << 10
	// maxQuickBytes is the most of a large backlog that goes with its blobs to a device that is near.
	maxQuickBytes = 1 << 30
	// maxPreviewed is the most documents in a scope that is previewed.
	maxPreviewed = 250_000
	// maxAskedHistories bounds the documents whose history is being sent ahead of the others'.
	maxAskedHistories = 1024
	// readAheadItems is how many items of a previewed document a reader asks for at a time.
	readAheadItems = 64
)

// Neighbours.
const (
	// A device calls up to maxNeighbours once it has borrowAbove bytes to fetch.
	maxNeighbours = 4
	borrowAbove   = 1 << 20
	// maxBorrowers is how many callers it lends to in one space.
	maxBorrowers = 8
)
