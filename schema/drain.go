package schema

// DrainRequest starts moving every space off a community peer, or stops that.
type DrainRequest struct {
	Cancel bool `json:"cancel,omitempty"`
	// AllBack is the operator's word, after a restore, that every space which this peer hosted has come back.
	AllBack bool `json:"all_back,omitempty"`
}

// Drain is how far a community peer has got with emptying itself.
type Drain struct {
	// Draining is set while the peer asks to be replaced.
	Draining bool `json:"draining"`
	// Safe is set once no space and no mailbox depends on it, so that it can be switched off.
	Safe bool `json:"safe"`
	// Restored is set from the loss or the restore of its store until [DrainRequest.AllBack]. It may host spaces that it does not know of, so it is not Safe.
	Restored bool `json:"restored,omitempty"`
	// Spaces counts those that still do, and Bytes what it holds of them.
	Spaces int   `json:"spaces"`
	Bytes  int64 `json:"bytes"`
	// Stuck are those that will not move unless someone acts.
	Stuck []StuckSpace `json:"stuck"`
	// Mailboxes counts the people whose mail still depends on it. StuckMailboxes are those for which no other peer has room.
	Mailboxes      int `json:"mailboxes"`
	StuckMailboxes int `json:"stuck_mailboxes"`
}

// StuckSpace is a space that cannot move off a peer, and why.
type StuckSpace struct {
	Space  string   `json:"space"`
	Owners []string `json:"owners"`
	Reason string   `json:"reason"`
}
