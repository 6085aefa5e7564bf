package nearby

import (
	"time"

	"harborline/internal/net/beacon"
)

const (
	// A round comes after roundEvery and up to half as long again, and sends at most beaconsPerRound on each network.
	roundEvery      = 3 * time.Second
	beaconsPerRound = 4
	// maxColleagues is the most devices that are looked for. Four rounds call them all.
	maxColleagues = 4 * beaconsPerRound * beacon.Slots
	// clockTolerance is how far a beacon's time may be from this device's. Past it, the beacon may be a recording.
	clockTolerance = 5 * time.Minute
	// longestGap is how long a device may go without seeing a network, and still be taken to have stayed on it.
	longestGap = 20 * time.Second
	// nearFor is how long a device counts as nearby after its last beacon.
	nearFor = time.Minute
	// triesPerSecond bounds the work that packets cause. Each costs a try, of about a microsecond, for every colleague.
	triesPerSecond = 50_000
	// maxApproved is the most networks that can be approved at once.
	maxApproved = 32
	// moveWait is how long the peer has to listen at a new address before a code is made, and answerWait how long a code's device has to answer.
	moveWait   = 100 * time.Millisecond
	answerWait = 5 * time.Second
	// maxCode is the longest text that is searched for a code.
	maxCode = 4096
)
