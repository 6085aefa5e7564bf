package replicate

import "time"

// Carriers and their readers.
const (
	// maxPassed bounds the versions that a relay remembers having passed on.
	maxPassed = 256
	// fewQueued is the most versions that may be waiting for a carrier when readers are moved away from it.
	fewQueued = 2

	// steerEvery is how often a crowded host looks at its use of carriers, and gatherAnswers how soon after news.
	steerEvery    = time.Second
	gatherAnswers = 50 * time.Millisecond
	// loadEvery is how often it asks a carrier for its load, and loadLasts how long the answer is good for.
	loadEvery = 2 * time.Second
	loadLasts = 3 * loadEvery
	// carrierPatience is how long a relay may take to get ready, and a reader to reach its carrier.
	carrierPatience = 4 * time.Second
	// readerRest is how long a host itself serves a reader whom a carrier has failed.
	readerRest = 3 * time.Second
	// shunFor is how long a carrier that has failed is left alone, and shunDeclined one whose operator says no.
	shunFor      = 30 * time.Second
	shunDeclined = 10 * time.Minute
	// largeGraphEvery is the least time between the calls of relays to a space with many records.
	largeGraphEvery = 10 * time.Second
	// relayLinger is how long a relay that is not needed is kept at hand.
	relayLinger = 30 * time.Second
	// feedOverlap is how long a reader listens on to a carrier that it has left.
	feedOverlap = 500 * time.Millisecond
	// feedSilence is how long a carrier may bring nothing and still count as busy.
	feedSilence = 700 * time.Millisecond
	// feedQueued is how long a hinted version may be taken to be queued at a busy carrier.
	feedQueued = time.Second
	// feedPatience is hintPatience for a reader with a carrier.
	feedPatience = 400 * time.Millisecond
)
