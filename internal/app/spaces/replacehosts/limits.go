package replacehosts

import "time"

// DefaultWaits are those that journal/repair.md chose.
var DefaultWaits = Waits{Usual: usualWait, Urgent: urgentWait}

const (
	usualWait  = 24 * time.Hour
	urgentWait = 10 * time.Minute
	// However short the waits are set, a learner that is up has this long to answer, and to be filled.
	leastToAnswer = time.Minute
	leastToFill   = usualWait
	// manyOneIn is the share of a large network that counts as many. By chance, under one in 200 go down within the urgent wait.
	manyOneIn = 20
	// choices is how many of the best-ranked willing peers a host accepts as a recruit, since directories may differ a little.
	choices = 3
	// balanceSpread is over how many urgent waits the spaces' moves to a new peer are spread.
	balanceSpread = 6
	// spareUplink is the share of its uplink that a host may be using, and still agree to a move that only balances.
	spareUplink = 0.5
	// eagerFailures is how many learners may fail before each further one waits, since each is shown who belongs to the space.
	eagerFailures = 3
	// eagerTries is how often one peer may fail as a learner before each further try waits.
	eagerTries = 2
	// maxFilling is how many of one host's spaces are copied at a time after a write-off.
	maxFilling = 8
	// looksPerReview is how much more often a space is looked at while a step is due.
	looksPerReview = 60
	// proposalsPerReview is how often a step is proposed again.
	proposalsPerReview = 10
)

// WaitsOf returns the waits of a peer whose operator has chosen the usual one, or with zero has not.
func WaitsOf(usual time.Duration) Waits {
	if usual == 0 {
		return DefaultWaits
	}
	return Waits{Usual: usual, Urgent: min(usual, DefaultWaits.Urgent)}
}
