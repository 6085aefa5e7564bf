package schema

import (
	"fmt"
	"time"
)

// HeaderFreshness carries a [Freshness], as JSON, on an answer that is not current.
const HeaderFreshness = "Harborline-Freshness"

// Freshness says whether an answer may lack something that other peers have.
type Freshness struct {
	// Current is set if it has every write that most of the space's hosts had a few seconds ago.
	Current bool `json:"current"`
	// AsOf is when this peer's copy was last current. It is left out if that is not known.
	AsOf time.Time `json:"as_of,omitzero"`
	// Reason says why it is not current now.
	Reason string `json:"reason,omitempty"`
}

// Notice returns a sentence to show beside the answer, or "" if the answer is current.
func (f Freshness) Notice() string {
	switch {
	case f.Current:
		return ""
	case f.AsOf.IsZero():
		return fmt.Sprintf("This may be out of date or incomplete: %s.", f.Reason)
	}
	return fmt.Sprintf("This is as of %s: %s.", f.AsOf.Local().Format("2 Jan 15:04:05"), f.Reason)
}

// PendingChange is a change that is in force on this device, and not yet on most of the space's hosts.
// Until it is, peers that have not heard of it go on as before.
type PendingChange struct {
	// Record is the ID of the record, or of the public document.
	Record string      `json:"record"`
	Kind   PendingKind `json:"kind"`
}

// PendingKind says what a [PendingChange] does.
type PendingKind string

// The kinds of pending change.
const (
	PendingRevocation  PendingKind = "revocation"
	PendingRetirement  PendingKind = "retirement"
	PendingHostRemoval PendingKind = "removal of a host"
	PendingOwners      PendingKind = "change of owners"
	PendingLease       PendingKind = "change of the lease"
	PendingPublication PendingKind = "change to a public copy"
)
