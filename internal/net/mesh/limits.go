package mesh

import (
	"time"

	"harborline/internal/identity"
)

// MaxNotice is the size of the largest payload of a notice, in bytes.
const MaxNotice = 32 << 10

// The directory.
const (
	maxListings        = 4096
	maxPerAddress      = 4    // listings that name one host and port
	newcomerBurst      = 1024 // unknown keys that a community peer takes at once
	newcomersPerSec    = 2    // and after that
	maxSeeds           = 256
	maxPrefixes        = 512                // of public documents, in one request
	prefixesPerRequest = 8                  // count as one towards requestsPerSecond
	maxInquiries       = 16                 // about spaces, in one request
	maxMembers         = 4 * maxListings    // that a community peer remembers, those that have left included
	maxGuests          = 1024               // hosts of other networks whose addresses it keeps
	forgetAfter        = 7 * 24 * time.Hour // a peer that stays down leaves the directory
	minRoom            = 256 << 10          // with less free, a host says that it is full
)

// What one person can have kept.
const (
	maxKindLength   = 64
	maxKeyLength    = 256
	maxListSize     = 1 << 20 // the plaintext of a list
	maxParcel       = maxListSize + 64<<10
	maxNoticeParcel = MaxNotice + 16<<10
	maxNotices      = 1024    // in a mailbox
	maxNoticeBytes  = 2 << 20 // in a mailbox
	maxListBytes    = 8 << 20 // in a mailbox
	listsPerDevice  = 3       // a device starts a new one each time it is wiped
	maxLists        = 96      // in a mailbox
	maxResidents    = 64      // connections attached to a mailbox
	noticeLifetime  = 30 * 24 * time.Hour
	maxSeenNotices  = 2 * maxNotices
	maxOutbox       = 16384
	maxInboxBytes   = 16 << 20 // pushed to a device and not yet handled
)

// What strangers can cost a community peer.
const (
	defaultMailQuota  = 256 << 20
	parcelOverhead    = 1 << 10 // charged for each parcel on top of its body
	maxBatchParcels   = 256
	maxBatchBytes     = 1 << 20 // a batch ends with the parcel that passes this
	ordinaryCard      = 4 << 10 // larger ones, with many signatures, are checked one at a time
	maxWriters        = 4       // files being written at once; each holds a thread while the disk stalls
	maxWaitingWrites  = 512     // beyond this, parcels are refused
	maxOwners         = 256
	requestsPerSecond = 100 // on one connection
	maxSplices        = 512
	splicesPerDevice  = 32
	spliceBytesPerSec = 64 << 20 // over all splices
	spliceIdle        = 5 * time.Minute
	serverIdle        = time.Minute
)

// What one peer asks of a network that is slow, and perhaps overloaded.
const (
	maxHedges = 2 // attempts beyond those that a search needs
	// A splice costs home peers up to four handshakes, so a device starts a few at once, and then one a second.
	spliceBurst   = 4
	splicesPerSec = 1
)

// Calls under cover.
const (
	carriersOfAKind = 3                // that are tried for one call, of those that know the device and of those that do not
	uncarriedMemory = 30 * time.Second // for which the status tells of one that found none
)

// How a community peer finds out whether it can be dialled.
const (
	callersPerCheck = 3  // so that one peer's own trouble is not taken for this one's
	missedChecks    = 2  // in a row, before it calls itself unreachable
	roundsPerCheck  = 12 // idle rounds of gossip between checks, while all is well
	callbackBurst   = 32 // calls that it makes for others at once
	callbacksPerSec = 2  // and after that
)

// timing holds the intervals that shape the protocol, so that tests can shorten them.
type timing struct {
	attempt    time.Duration // a dial, or a request and its reply
	hedge      time.Duration // before trying the next peer as well
	retry      time.Duration // the longest backoff while a failure is recent
	hotGossip  time.Duration // between rounds while there is news
	idleGossip time.Duration // between rounds otherwise
	ping       time.Duration // from a device to its home peer
	settle     time.Duration // gathers changes before a save or a broadcast
	goneAfter  time.Duration // a peer that is down this long is no longer anyone's home
	sweep      time.Duration // between searches for expired mail
}

var defaultTiming = timing{
	attempt:    3 * time.Second,
	hedge:      400 * time.Millisecond,
	retry:      2 * time.Second,
	hotGossip:  100 * time.Millisecond,
	idleGossip: 5 * time.Second,
	ping:       5 * time.Second,
	settle:     250 * time.Millisecond,
	goneAfter:  2 * time.Minute,
	sweep:      10 * time.Minute,
}

// proxyPatience stretches timeouts behind a proxy, which may be an onion network.
const proxyPatience = 4

const (
	// maxBoxKeys is how many recipients a box has: a card's devices and the recovery key.
	maxBoxKeys = identity.MaxCardDevices + identity.CardSlack + 1
	// lookoutPings is how many pings of a device's first link go to one of its second.
	lookoutPings = 8
	// promptSeconds is how long community peers may take to pass on a notice that still counts as prompt.
	promptSeconds = 2
	// maxSending bounds the notices that are on the network at once.
	maxSending = 32
	// maxHosts bounds the hosts of another network that are introduced at once.
	maxHosts = 32
)

// The most bytes of an operator's name and contact.
const (
	MaxOperatorName    = 64
	MaxOperatorContact = 96
)
