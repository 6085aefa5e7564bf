package redacting

import "time"

const (
	// maxPhrases and maxPhrase bound the words of one request, the second in bytes.
	maxPhrases = 32
	maxPhrase  = 1000
	// leastPiece is the fewest letters that count as a piece of a word.
	leastPiece = 3
	// longWord is the fewest bytes of a word that is looked for inside others.
	longWord = 5
	// typingTime is how long before and after a save with the words other saves may have them half typed.
	typingTime = 2 * time.Minute
	// inARow is how many versions one core reads in a row, each where it differs from the one before.
	inARow = 128

	// maxExcerpts, maxSimilar, maxWho and maxOthers bound what a preview shows of each. Its counts are whole.
	maxExcerpts = 20
	maxSimilar  = 20
	maxWho      = 5
	maxOthers   = 50
	// excerptSide is how many characters an excerpt has on either side.
	excerptSide = 32

	// searchWait is how long a preview waits for the search of other documents.
	searchWait = 2 * time.Second
	// saveWait is how long the erasures wait for the hosts to save the clean texts.
	saveWait = 5 * time.Second
	// confirmWait is how long a request waits for the hosts, unless it says otherwise.
	confirmWait = 10 * time.Second
	// While a colleague writes, a request looks for late work every lateWorkLook, until none has come for lateWorkQuiet, and for lateWorkWait at most.
	lateWorkLook  = 500 * time.Millisecond
	lateWorkQuiet = 3 * time.Second
	lateWorkWait  = 20 * time.Second
	// watchFor is how long this device clears work that had not seen its redaction, and lateLook how long it lets such work settle first.
	watchFor = 30 * 24 * time.Hour
	lateLook = 5 * time.Second
	// A device keeps the texts of the last maxCommented documents that it has commented on, if they have at most maxCommentedText bytes.
	maxCommented     = 64
	maxCommentedText = 256 << 10
	// commentedEvery is how often it stores that, and commenterWait how long it leaves its comments to the redactor's device.
	commentedEvery = 24 * time.Hour
	commenterWait  = 15 * time.Second
	// catchUpWait is how long a redaction that was broken off waits to hear what colleagues have written since.
	catchUpWait = 30 * time.Second
	// firstRetry and lastRetry bound the growing pause before one is tried again.
	firstRetry = time.Second
	lastRetry  = 10 * time.Minute
)
