package schema

// Lease is how long a peer that is cut off from most of a space's hosts goes on serving its
// content. So it is also how long after a confirmed revocation any honest peer may still serve.
type Lease struct {
	// Seconds is 0 if there is no lease: a peer that is cut off then serves until it hears better.
	Seconds int `json:"seconds"`
	// Confirmation is set in the answer to a change.
	Confirmation *Confirmation `json:"confirmation,omitempty"`
}

// LeaseRequest sets a space's lease. Set either Length or None.
type LeaseRequest struct {
	Space  string   `json:"space"`
	Length Duration `json:"length,omitempty"`
	None   bool     `json:"none,omitempty"`
	Waiting
}

// AbandonCost says what an owner gives up by abandoning hosts.
const AbandonCost = "A revocation that only those hosts had is forgotten. " +
	"If they are in fact running where you cannot reach them, they can go on serving the people whom you remove from now on."

// ReplaceHostsRequest gives up all of a space's hosts that do not answer, and has new ones picked. Its fields are as in [AbandonRequest].
type ReplaceHostsRequest struct {
	Space      string `json:"space"`
	AcceptCost bool   `json:"accept_cost"`
	Recovery   string `json:"recovery,omitempty"`
}

// AbandonRequest gives up hosts that are gone for good, when too few are left to confirm their removal.
type AbandonRequest struct {
	Space string `json:"space"`
	// Hosts are named as for [Client.RemoveHost]. It is empty if they have been removed already.
	Hosts []string `json:"hosts,omitempty"`
	// AcceptCost must be set: the owner has read [AbandonCost].
	AcceptCost bool `json:"accept_cost"`
	// Recovery is the owner's recovery secret, or the text of its file. The peer does not keep it.
	Recovery string `json:"recovery,omitempty"`
}
