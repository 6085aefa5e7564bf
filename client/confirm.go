package client

// Waiting says how long a change that takes access away waits for other peers.
type Waiting struct {
	// NoWait returns as soon as the change is on this device's disk, with no error if it is unconfirmed.
	NoWait bool `json:"no_wait,omitempty"`
	// Timeout bounds the wait (default 10 s). The peer keeps trying afterwards.
	Timeout Duration `json:"timeout,omitempty"`
}
