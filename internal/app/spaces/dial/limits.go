package dial

import (
	"time"
)

const (
	// cardWait is how long a grant waits for a fresh card before it goes ahead
	// with the one at hand. The look-up continues for cardLookupTimeout.
	cardWait          = 750 * time.Millisecond
	cardLookupTimeout = 30 * time.Second
	// AskTimeout bounds a single question to another peer.
	AskTimeout = 10 * time.Second
	// spliceDelay is the head start that direct addresses get over a splice.
	spliceDelay = 250 * time.Millisecond
	// longestRest is the most that a device leaves a host undialled which it can spare.
	longestRest = 4 * time.Second
	// A device redials so many colleagues at once, and then so many a second.
	redialBurst   = 32
	redialsPerSec = 4
	// seedBridges is how many of the community peers in an invitation are bridges, if there are any.
	seedBridges = 2
	// mismatchMemory is how long a peer of another protocol version is reported after the last handshake with it.
	mismatchMemory = 2 * time.Minute
	// maxMismatchesNamed is how many of those peers a report names.
	maxMismatchesNamed = 5
)
