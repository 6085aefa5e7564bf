package hosting

import (
	"time"
)

const (
	// placementTimeout bounds one search for hosts.
	placementTimeout = 5 * time.Second
	// namedWait is how long a host that an owner names has to say whether it takes the space.
	namedWait = 2 * time.Second
	// sparePeers is how many the policy of a source's space names besides its hosts.
	sparePeers = 3
	// handOverWait is how long the dismissal of a host waits by default for its hand-over, and handOverPoll how often it looks.
	handOverWait = 10 * time.Second
	handOverPoll = 100 * time.Millisecond
)

// seatWait is how long the adding of a host waits for the others to seat it.
const seatWait = 5 * time.Second
