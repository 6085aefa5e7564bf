package heartbeat

import "time"

const (
	// A beat goes with other traffic from ridesAfter on, and by itself at the first tick from dueAfter on.
	ridesAfter = 1500 * time.Millisecond
	dueAfter   = 2100 * time.Millisecond
	// Every is then the time between beats on an idle link.
	Every = 3 * time.Second
	// Overdue is the gap after which a listener tests the link.
	Overdue = 3250 * time.Millisecond
	// TrustedFor is how long a host's word stays current. A device rests on a host's, and that on its fellows', so two must fit in the promised 10 s.
	TrustedFor = 4900 * time.Millisecond
	// tickEvery is how often the types of this package are asked what is due.
	tickEvery = time.Second
	// lasts is how long beats follow a renewal. A device renews the usual lease every 12 s at most.
	lasts = 15 * time.Second
	// slowAnswer is the lateness from which an answer dates no beats.
	slowAnswer = time.Second
	// Two clocks differ in their pace by one part in driftShare at most.
	driftShare = 15

	// A set that has changed has its sum sent with other traffic from sumAfter on, and by itself from sumBy on.
	// With the reply and a comparison, that must leave time to converge within 60 s.
	sumAfter = 20 * time.Second
	sumBy    = 35 * time.Second

	// MaxNames bounds the items that one beat names.
	MaxNames = 512
	// MaxSums bounds its sums.
	MaxSums = 512
)
