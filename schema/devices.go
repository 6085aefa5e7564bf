package schema

import (
	"time"
)

// Device is one of this person's devices.
type Device struct {
	Device string `json:"device"`
	// Name is known only to the person's own devices.
	Name string `json:"name"`
	// This marks the device that answers.
	This bool `json:"this"`
	// LinkedBy is the device that certified it, or empty if the recovery key did.
	LinkedBy string `json:"linked_by,omitempty"`
	Retired  bool   `json:"retired"`
	// Confined marks one that has only the spaces that were chosen for it, as a linked phone does.
	Confined bool `json:"confined,omitempty"`
	// New marks a device that the user has not confirmed on this one. See [Client.ConfirmDevice].
	New bool `json:"new"`
	// Unreviewed counts the spaces in which a retired device's grants still await review.
	Unreviewed int `json:"unreviewed,omitempty"`
}

// EventNewDevice is a device that has begun to act as this person, and that this one did not link.
const EventNewDevice EventKind = "new_device"

// ConfirmDeviceRequest names a device, as in [RenameDeviceRequest].
type ConfirmDeviceRequest struct {
	Device string `json:"device"`
}

// PassphraseRequest sets, changes or removes the passphrase of the home. Empty means none.
type PassphraseRequest struct {
	Old string `json:"old,omitempty"`
	New string `json:"new,omitempty"`
}

// LinkDeviceRequest asks to make another device one of this person's.
type LinkDeviceRequest struct {
	// Request is what `harborline device link` printed on the new device.
	Request string `json:"request"`
	Name    string `json:"name,omitempty"`
	// Recovery is the text of the recovery file. With it the new device stands
	// beside this one; without, below it.
	Recovery string `json:"recovery,omitempty"`
	// Spaces, if there are any, are all that the new device can ever enter. It can then link no other. A phone needs some.
	Spaces []string `json:"spaces,omitempty"`
	// DryRun only reads the request.
	DryRun bool `json:"dry_run,omitempty"`
}

// LinkedDevice is the answer to a new device.
type LinkedDevice struct {
	Device string `json:"device"`
	// Answer goes back to the new device, and is of no use to any other.
	Answer string `json:"answer,omitempty"`
	// PhoneLink opens the phone app with the answer, if [Settings] name one. QR is a PNG image for a phone, if the answer fits one.
	PhoneLink string `json:"phone_link,omitempty"`
	QR        []byte `json:"qr,omitempty"`
}

// RenameDeviceRequest names a device. Device is its name, its ID or the start of that, or "this".
type RenameDeviceRequest struct {
	Device string `json:"device"`
	Name   string `json:"name"`
}

// RetireRequest retires a device. Ask with DryRun first, and show what it granted.
type RetireRequest struct {
	Device string `json:"device"`
	// Recovery is the text of the recovery file. It is needed unless this device
	// linked the other.
	Recovery string `json:"recovery,omitempty"`
	DryRun   bool   `json:"dry_run,omitempty"`
	// Reviewed are the IDs of the spaces whose grants the user has seen. There,
	// every grant of the device that is not in Keep ends. Elsewhere the device
	// is locked out too, but its grants stand until they are reviewed.
	Reviewed []string `json:"reviewed,omitempty"`
	Keep     []string `json:"keep,omitempty"`
	// KeepLeases are the IDs of the spaces where a long lease that the device set is to stay.
	KeepLeases []string `json:"keep_leases,omitempty"`
	// EndUnseenHosts goes ahead though the device may have given a space its first hosts, unknown to this one. Those end with it.
	EndUnseenHosts bool `json:"end_unseen_hosts,omitempty"`
	Waiting
}

// KeepOffRequest takes one space from one of this person's devices.
type KeepOffRequest struct {
	Device string `json:"device"`
	Space  string `json:"space"`
	// Recovery is the text of the recovery file. It is needed unless the device is this one, or this one linked it.
	Recovery string `json:"recovery,omitempty"`
	DryRun   bool   `json:"dry_run,omitempty"`
	Waiting
}

// KeptOff says which devices lose a space.
type KeptOff struct {
	Space  string `json:"space"`
	Device string `json:"device"`
	// Devices are that one, and those whose keys depend on its key.
	Devices []Device `json:"devices"`
	// Confirmation is set unless it was a dry run.
	Confirmation *Confirmation `json:"confirmation,omitempty"`
}

// Retirement says what retiring a device did, or would do.
type Retirement struct {
	Device string `json:"device"`
	// Also are the devices that it linked, which go with it.
	Also []Device `json:"also"`
	// NewKey is set if this device is among them. Call [Client.TakeOwnKey] first.
	NewKey bool `json:"new_key,omitempty"`
	// Spaces are those where the retirement was not yet final.
	Spaces []SpaceRetirement `json:"spaces"`
	// Pending names the spaces in which most hosts do not have it yet.
	Pending []string `json:"pending"`
	// Recovery says whether the device had the recovery file, which no retirement
	// locks out. RecoveryUntil is when it reported that the file had been moved.
	Recovery      RecoveryCustody `json:"recovery"`
	RecoveryUntil time.Time       `json:"recovery_until,omitzero"`
}

// RecoveryCustody is what a device last said about the recovery file.
type RecoveryCustody string

// The answers.
const (
	RecoveryHeld    RecoveryCustody = "held" // it was in the home, or where `init` wrote it
	RecoveryMoved   RecoveryCustody = "moved"
	RecoveryAbsent  RecoveryCustody = "absent"
	RecoveryUnknown RecoveryCustody = "unknown" // it never said, and may have been made by `init`
)

// SpaceRetirement is a retirement in one space.
type SpaceRetirement struct {
	Space string `json:"space"`
	Name  string `json:"name,omitempty"`
	// Grants are those that the device signed, and whether each is still live.
	Grants []Grant `json:"grants"`
	Names  Names   `json:"names"`
	// Lease is a long one that the device set. It ends with the device. Outside a dry run, one that was kept is left out.
	Lease *Lease `json:"lease,omitempty"`
	// Stale is set if this device is not in sync, and so may not know of them all.
	Stale bool `json:"stale,omitempty"`
	// Record made the retirement final here. It is empty while a review is owed.
	Record string `json:"record,omitempty"`
	// Confirmation is missing in a dry run.
	Confirmation *Confirmation `json:"confirmation,omitempty"`
}

// RecoveryRequest carries the text of the recovery file. The peer does not keep it.
type RecoveryRequest struct {
	Recovery string `json:"recovery"`
	// Peers are more ways to find the network, which a recovery remembers: invitations, or community peers' cards or addresses.
	Peers []string `json:"peers,omitempty"`
	// Timeout bounds the wait for other peers (default 1 minute).
	Timeout Duration `json:"timeout,omitempty"`
}

// Recovered says what a recovery found.
type Recovered struct {
	Identity
	Contacts int              `json:"contacts"`
	Spaces   []RecoveredSpace `json:"spaces"`
	// Others are the person's other devices that are not retired.
	Others []Device `json:"others"`
}

// RecoveredSpace is one space of a recovery.
type RecoveredSpace struct {
	Space string `json:"space"`
	Name  string `json:"name,omitempty"`
	// Arrived is set once this device is a member and in sync.
	Arrived bool `json:"arrived"`
	// NeedsProxy is set for a source's space that was not fetched, since it has been used with a proxy and this device has none.
	NeedsProxy bool `json:"needs_proxy,omitempty"`
	// Locked is set while some keys await another reader's device.
	Locked bool `json:"locked,omitempty"`
}
