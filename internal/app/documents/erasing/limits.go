package erasing

import "time"

const (
	// confirmWait is how long an erasure waits for the hosts, unless the request says otherwise.
	confirmWait = 10 * time.Second
	// reportWait is how much longer it waits, so that the peers which are online are not listed as pending.
	reportWait = time.Second
)
