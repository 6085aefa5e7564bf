package schema

import (
	"time"
)

// InvitationState says how far an invitation has come.
type InvitationState string

// The states of an invitation. Only the first two can still change.
const (
	InvitationOpen      InvitationState = "open"      // nobody has used it
	InvitationWaiting   InvitationState = "waiting"   // accepted, and the inviter's device has not finished with it
	InvitationAdmitted  InvitationState = "admitted"  // it let one person in
	InvitationUsed      InvitationState = "used"      // someone else accepted it first
	InvitationExpired   InvitationState = "expired"   // nobody accepted it in time
	InvitationWithdrawn InvitationState = "withdrawn" // the inviter took it back
	InvitationFailed    InvitationState = "failed"    // the inviter can no longer grant what it offered
	InvitationBarred    InvitationState = "barred"    // the person who accepted it had lost access since it was made
)

// InviteRequest describes an invitation.
type InviteRequest struct {
	Scope string `json:"scope"`
	// Level defaults to write.
	Level    Level `json:"level,omitempty"`
	CanShare bool  `json:"can_share,omitempty"`
	// NoHistory and Until are as in [GrantRequest].
	NoHistory bool      `json:"no_history,omitempty"`
	Until     time.Time `json:"until,omitzero"`
	// For is the contact name that whoever accepts will get. Default: the name that they give.
	For string `json:"for,omitempty"`
	// Expires is how long it can be accepted: 7 days by default, and 30 at most.
	Expires Duration `json:"expires,omitempty"`
	// QR asks for the link as an image too.
	QR bool `json:"qr,omitempty"`
}

// Invitation is a single-use offer of access that this device made or accepted.
type Invitation struct {
	ID    string          `json:"id"`
	State InvitationState `json:"state"`
	// Link admits whoever uses it first. It is given once, when it is made, and not kept.
	Link string `json:"link"`
	// PhoneLink opens the phone app with the link, if [Settings] name one. Any device takes it in place of the link.
	PhoneLink string `json:"phone_link,omitempty"`
	// QR is a PNG image of that, or else of the link.
	QR      []byte    `json:"qr,omitempty"`
	Expires time.Time `json:"expires"`
	// Paused marks an open one on a device that was put back from a backup. It may have been withdrawn since, so it admits nobody until it is kept.
	Paused bool `json:"paused,omitempty"`
	// Received marks one that this device accepted.
	Received bool `json:"received,omitempty"`
	// Member marks one to the list of members, which has no space.
	Member bool `json:"member,omitempty"`
	// Source marks one between a reporter and an outside source.
	Source bool   `json:"source,omitempty"`
	Space  string `json:"space"`
	// Scope is SPACE/GROUP..., as far as this device knows it.
	Scope string `json:"scope"`
	Level Level  `json:"level,omitempty"`
	// Until is when the access that it gives ends, if it does.
	Until time.Time `json:"until,omitzero"`
	// SharedHosts marks a new source's space that has a host which also holds your other spaces, or has seen your everyday key or may be sent it:
	// you named it, or the network has no other.
	SharedHosts bool `json:"shared_hosts,omitempty"`
	// Person and Name are the other side, once known.
	Person string `json:"person"`
	Name   string `json:"name,omitempty"`
}

// InvitationRequest picks an invitation by its ID or its link.
type InvitationRequest struct {
	ID string `json:"id"`
}

// SourceRequest describes the space to share with an outside source.
type SourceRequest struct {
	// Name is the space's name, which the source sees too. Default: a random one.
	Name string `json:"name,omitempty"`
	// From is a source's space that an earlier release made under your everyday key. Its
	// documents are copied to the new one, and the link is left in it for the source.
	From string `json:"from,omitempty"`
	// Replace is a source's space whose link was lost unused. It gets a new link, and the old one stops working.
	// Whoever uses the new one reads all that the space holds. Name, From and Hosts must then be empty.
	Replace string `json:"replace,omitempty"`
	// Confirmed accepts hosts that hold your other spaces, or whose choice points to those. Without it such a request fails with [CodeHeld].
	Confirmed bool `json:"confirmed,omitempty"`
	// Interactive says that someone is there to be asked. A host that has seen your everyday key, or may be sent it, then needs Confirmed too.
	// Otherwise the space is made, and the invitation has SharedHosts.
	Interactive bool `json:"interactive,omitempty"`
	// Hosts, Expires and QR are as in [SpaceRequest] and [InviteRequest].
	Hosts   []string `json:"hosts,omitempty"`
	Expires Duration `json:"expires,omitempty"`
	QR      bool     `json:"qr,omitempty"`
}

// SafetyCode is what two people compare to be sure of each other's keys.
type SafetyCode struct {
	Person string `json:"person"`
	// Code is six groups of five digits, the same on both sides.
	Code string `json:"code"`
}
