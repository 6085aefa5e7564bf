package teams

import "time"

const (
	// cardLife is how long a team's card can be granted to. It names the leads, who may change.
	cardLife = 7 * 24 * time.Hour
	// maxCardLeads is how many leads a card names. They let in the others.
	maxCardLeads = 8
	// maxCardHosts is more than a space has.
	maxCardHosts = 32
	// hostsPatience is how long a team's hosts are asked about a card, every hostsPause. A new team may still be on its way to them.
	hostsPatience = 5 * time.Second
	hostsPause    = 300 * time.Millisecond
	// endPause and addPause are how long a device leaves a change to the one that made it, at most, so that few are made twice.
	endPause = time.Second
	addPause = 3 * time.Second
	// retryPause comes before another try at letting people in.
	retryPause = time.Minute
	// maxLeaversNoted is how many leavers a space's admins are told of at a time, and heedPause comes before they ask again about any that the team's hosts did not confirm.
	maxLeaversNoted = 16
	heedPause       = 10 * time.Minute
	// atOnce is how many people are let into a space at a time.
	atOnce = 8
)
