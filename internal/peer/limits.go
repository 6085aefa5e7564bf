package peer

import "time"

// Sizes and counts.
const (
	// maxName caps the name of a person, space or group, in bytes.
	maxName = 128
	// maxGroupDepth caps how deep groups nest, so that their names fit in a note.
	maxGroupDepth = 24
	// minIDPrefix is the shortest start of an ID that stands for it.
	minIDPrefix = 8
	// maxLinkHosts caps the hosts in a link.
	maxLinkHosts = 16
	// maxAddresses caps the addresses that a device announces.
	maxAddresses = 4
	// maxSeeds caps the remembered bootstrap peers.
	maxSeeds = 64
	// maxPendingNotices and maxNoticesPerSender cap what strangers can make a device store.
	maxPendingNotices   = 256
	maxNoticesPerSender = 16
	// hintSample is about how many of a space's devices announce their
	// address. Every note goes to every reader, so all of them cannot.
	hintSample = 32
	// maxNamedDevices is the largest space in which every member announces their name.
	maxNamedDevices = 500
	// maxQueuedEvents is how far a watcher may fall behind before it misses events.
	maxQueuedEvents = 1 << 16
	// maxEventRecords caps the record IDs in one event.
	maxEventRecords = 64
	// maxBufferedFile is the largest file of an import that is read ahead, to be sealed in parallel.
	maxBufferedFile = 1 << 20
	// maxCommitChunks caps the chunks, new and kept, of one commit.
	maxCommitChunks = 1 << 20
	// maxImportedRecordBytes caps one import of authority records.
	maxImportedRecordBytes = 512 << 20
)

// Waits.
const (
	// cardWait is how long a grant waits for a fresh card before it goes ahead
	// with the one at hand. The look-up continues for cardLookupTimeout.
	cardWait          = 750 * time.Millisecond
	cardLookupTimeout = 30 * time.Second
	// confirmWait is how long a change that takes access away waits to be confirmed by default.
	confirmWait = 10 * time.Second
	// confirmRetry is how often it looks meanwhile whether a host has come in reach.
	confirmRetry = 100 * time.Millisecond
	// joinWait is how long a join waits for the space by default.
	joinWait = 10 * time.Second
	// nameDoubt is how long something that was announced and has not come may be what an unknown name means.
	nameDoubt = 10 * time.Minute
	// placementTimeout bounds one search for hosts.
	placementTimeout = 5 * time.Second
	// askTimeout bounds a single question to another peer.
	askTimeout = 10 * time.Second
	// spliceDelay is the head start that direct addresses get over a splice.
	spliceDelay = 250 * time.Millisecond
	// hostsHeadStart is how long a join asks only the hosts, before it turns to the link's maker as well.
	hostsHeadStart = 2 * time.Second
	// listPatience is how long after a start an unknown name waits for the list of spaces.
	listPatience = 3 * time.Second
	// arrivalPoll is how often a write looks whether its document and key have come.
	arrivalPoll = 5 * time.Millisecond
	// upkeepPause lets changes gather between rounds of upkeep.
	upkeepPause = 100 * time.Millisecond
	// saveSyncTimesEvery bounds what a crash makes a device forget of when it was in sync.
	saveSyncTimesEvery = 10 * time.Minute
	// mismatchMemory is how long a peer of another protocol version is reported after the last dial to it.
	mismatchMemory = 2 * time.Minute
	// defaultReviewEvery is how often owners' devices review their spaces' hosts.
	defaultReviewEvery = 30 * time.Second
	// defaultReplaceAfter is how long a host stays dead before it is replaced: longer than a reboot.
	defaultReplaceAfter = 10 * time.Minute
)

// Invitations and devices.
const (
	// maxTicketSeeds caps the community peers in an invitation, so that its QR code fits a terminal.
	maxTicketSeeds = 3
	// maxInvitations caps those that a device remembers.
	maxInvitations = 4096
	// maxUnixSeconds is an expiry that JSON can still write.
	maxUnixSeconds = 1 << 36
	// defaultInvitationLife and maxInvitationLife end within the time for which home peers keep an acceptance.
	defaultInvitationLife = 7 * 24 * time.Hour
	maxInvitationLife     = 30 * 24 * time.Hour
	// acceptanceRepeat keeps someone who asks again and again from filling the inviter's mailbox.
	acceptanceRepeat = 6 * time.Hour
	// invitationMemory is how long after its expiry an invitation is remembered.
	invitationMemory = 60 * 24 * time.Hour
	// reviewWait is how long a review of a device's grants waits for spaces that are catching up.
	reviewWait = 5 * time.Second
	// recoveryWait is how long a recovery waits for its spaces by default, and keyWait for their keys after that.
	recoveryWait = time.Minute
	keyWait      = 3 * time.Second
)

// Bounds on publishing and following.
const (
	// maxPublicSize is the most that a publisher can make a follower store for one document.
	maxPublicSize = 4 << 30
	maxFollowed   = 1000
	// maxFollowTries bounds the fresh starts when a document changes during its download.
	maxFollowTries = 3
	// A follower asks for news after minFollowPause, and then ever less often.
	minFollowPause = 2 * time.Second
	maxFollowPause = time.Minute
	// slowHostGrace is how long the other hosts get once one has answered.
	slowHostGrace   = 500 * time.Millisecond
	publicProofWait = 10 * time.Second
	publicPieceWait = 30 * time.Second
)
