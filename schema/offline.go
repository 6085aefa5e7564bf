package schema

import "time"

// The lengths, in days, of the lease of a space that is prepared for a shutdown.
const (
	DefaultOfflineDays = 14
	MaxOfflineDays     = 30
)

// OfflineCost says what an owner gives up by preparing a space.
const OfflineCost = "Someone whom you remove can go on getting documents for that long, from any colleague or host that has not heard of it. " +
	"That includes a seized laptop, and a removal that is made abroad does not reach a room with no internet."

// PrepareRequest gives a space a lease that outlasts a shutdown, or with Off the default one again. It takes an owner.
type PrepareRequest struct {
	Space string `json:"space"`
	// Days is how long colleagues go on syncing without the hosts. Zero means [DefaultOfflineDays].
	Days int  `json:"days,omitempty"`
	Off  bool `json:"off,omitempty"`
	// AcceptCost must be set unless Off is: the owner has read [OfflineCost].
	AcceptCost bool `json:"accept_cost,omitempty"`
	Waiting
}

// Readiness says how a space would fare if its hosts were out of reach from now on.
type Readiness struct {
	// Prepared is set if its lease is a day or longer, or if it needs none.
	Prepared bool `json:"prepared"`
	// LeaseSeconds is 0 if there is no lease, or no host.
	LeaseSeconds int `json:"lease_seconds"`
	// Devices are the members' devices, those that lack something first. It is empty unless a space with hosts is prepared.
	Devices []DeviceReadiness `json:"devices"`
	// TooLarge is set if the space has too many devices for each to report. Devices then has this one alone.
	TooLarge bool `json:"too_large,omitempty"`
	// Confirmation is set in the answer to a change.
	Confirmation *Confirmation `json:"confirmation,omitempty"`
}

// DeviceReadiness is what one device has last said of itself.
type DeviceReadiness struct {
	Device string `json:"device"`
	Name   string `json:"name,omitempty"`
	This   bool   `json:"this,omitempty"`
	// Lacks is empty if the device is ready.
	Lacks []Lack `json:"lacks"`
	// Until is the earliest that its lease ends, by its own clock, if it never reaches the hosts again.
	Until time.Time `json:"until,omitzero"`
}

// Lack is something that a device needs in a shutdown.
type Lack string

// What a device can lack.
const (
	LacksLease   Lack = "lease"   // it has not said that it has the present lease, or said so too long ago
	LacksKeys    Lack = "keys"    // it cannot open some documents
	LacksContent Lack = "content" // some documents are online only
)

// Obstacle is why a space's changes do not travel through its hosts.
type Obstacle string

// The obstacles.
const (
	NoInternet      Obstacle = "no internet" // no community peer at all is in reach
	HostsOutOfReach Obstacle = "hosts are out of reach"
	HostsFull       Obstacle = "hosts are full"
	UpgradeNeeded   Obstacle = "upgrade needed" // by this device or by the hosts
)
