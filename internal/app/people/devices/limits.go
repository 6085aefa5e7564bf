package devices

import (
	"time"
)

const (
	// reviewWait is how long a review of a device's grants waits for spaces that are catching up.
	reviewWait = 5 * time.Second
	// onlineEvery is how often a device looks whether it is online, to finish a retirement.
	onlineEvery = 2 * time.Second
	// putOffEvery is how often it looks whether it has one to finish.
	putOffEvery = 5 * time.Second
	// recoveryWait is how long a recovery waits for its spaces by default, and keyWait for their keys after that.
	recoveryWait = time.Minute
	keyWait      = 3 * time.Second
)

// lostAtOnce is how many spaces a recovery asks about at a time, to learn whether the person has lost them.
const lostAtOnce = 4
