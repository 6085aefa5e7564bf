package members

import "time"

const (
	// MaxRows is the most people in one file.
	MaxRows = 4000
	// maxQuestionsEach is how many of one sender's notices wait for an answer, and maxOffers how many offers to join do.
	// Further ones stay in the mailbox.
	maxQuestionsEach = 256
	maxOffers        = 8
	// syncWait bounds a comparison with the home peer that no user is waiting for.
	syncWait = 10 * time.Second
	// pollWait is how long a suspension waits for the community peers by default, and pollPause the time between its polls.
	pollWait  = 10 * time.Second
	pollPause = 300 * time.Millisecond
	// turnWait is how long each of a space's hosts leaves a suspension to the one before it, so that it makes one cut and one new key.
	turnWait = 400 * time.Millisecond
	// hostlessTurns is how many such turns the devices of a space without hosts share, after its owners'.
	hostlessTurns = 8
	// lapsePause is the time between tries to tell the keepers of a lapse.
	lapsePause = 30 * time.Second
	// droppedWait is how long a member whose listing has stopped counting waits for one that was signed again. Those spread more slowly than a charter.
	droppedWait = 2 * time.Minute
	// tokensLast is how long a device keeps one stock of tokens, and tokenCheck how often it looks whether their mint is still one.
	// tokenPause is its first pause after a failure to fetch some.
	tokensLast = 7 * 24 * time.Hour
	tokenCheck = time.Hour
	tokenPause = 2 * time.Second
	// healthWait bounds a keeper's question about the network.
	healthWait = time.Minute
	// ownerWait is how long an owner's device leaves a suspension to the hosts.
	ownerWait = 15 * time.Second
	// recordsWait is how long a device that is fetching the records of a space without hosts waits for them before it signs.
	recordsWait = 10 * time.Second
	// listWait is how long a device that has reached another waits for word of the list, and meetingLasts how long that word does for further connections of the two.
	// The other end may give up on a silent connection before the wait is over.
	listWait     = 10 * time.Second
	meetingLasts = 30 * time.Second
	// leaseWait is how long a peer that is cut off from a space's hosts waits before it looks whether it still serves. The default lease is over by then.
	leaseWait = 65 * time.Second
	// atOnce is how many people an import deals with at a time.
	atOnce = 8
)
