package schema

// Waiting says how long a change that takes access away waits for other peers.
type Waiting struct {
	// NoWait returns as soon as the change is on this device's disk, with no error if it is unconfirmed.
	NoWait bool `json:"no_wait,omitempty"`
	// Timeout bounds the wait (default 10 s). The peer keeps trying afterwards.
	Timeout Duration `json:"timeout,omitempty"`
}

// Confirmation says how far a change that takes access away has come.
type Confirmation struct {
	// Confirmed is set once it is on the disks of more than half of the space's
	// hosts; in a space without hosts, once it is on another device.
	Confirmed bool `json:"confirmed"`
	// Hosts is how many hosts the space has, with those whose dismissal is in question.
	Hosts int `json:"hosts"`
	// HeldBy are the other peers that have it.
	HeldBy []Holder `json:"held_by"`
	// LeaseDays is set if the space's lease lasts a day or more. A peer that is disconnected can go on as before for that many days, rounded up.
	LeaseDays int `json:"lease_days,omitempty"`
}

// Holder is a peer that has a change.
type Holder struct {
	Device string `json:"device"`
	// Name is that of the device's person, if it is known.
	Name string `json:"name,omitempty"`
	Host bool   `json:"host,omitempty"`
}

// HeaderPending comes with the status 202: a change was made, and stands, but is not yet
// confirmed. It has the reason, in the form of a query with the keys message and hint.
const HeaderPending = "Harborline-Pending"
