package launcher

import "time"

const (
	// answerTimeout keeps a frozen peer or app from freezing whoever asks for it.
	answerTimeout = 5 * time.Second
	// maxAddress caps what is read from the door.
	maxAddress = 1 << 10
	// visitRound is how long a source waits before the page is told why, and the reporter is asked again.
	visitRound = 15 * time.Second
	// visitIdle is how long a source's keys outlive their page, once all is sent. A hidden tab may ask only once a minute.
	visitIdle = 5 * time.Minute
)
