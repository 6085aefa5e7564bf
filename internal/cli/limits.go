package cli

import "time"

const (
	// maxPastedBytes caps a card or link that is read from a file or from stdin.
	maxPastedBytes = 1 << 20
	// maxListedPeople caps the names that a preview prints. --json has them all.
	maxListedPeople = 20
	// completionTimeout keeps a frozen peer from freezing the shell.
	completionTimeout = time.Second
	// progressDelay is how long a command runs before it shows progress.
	progressDelay = 400 * time.Millisecond
)
