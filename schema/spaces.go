package schema

import (
	"time"
)

// PublicScope is the last part of the name of a space's public scope: SPACE/@public.
const PublicScope = "@public"

// Space is a space that this peer holds or is joining.
type Space struct {
	Space string `json:"space"`
	// Name is empty while it is unknown, and always on a host.
	Name   string   `json:"name"`
	Link   string   `json:"link"`
	Owners []string `json:"owners"`
	// Hosts are device IDs. A space with none syncs only between devices that are online together.
	Hosts []string `json:"hosts"`
	// Level is this device's level on the space itself.
	Level Level `json:"level"`
}

// SpaceRequest describes a new space.
type SpaceRequest struct {
	Name string `json:"name"`
	// Hosts are the cards of community peers. Without any, the owner's device
	// picks hosts from the directory and replaces those that die.
	Hosts []string `json:"hosts,omitempty"`
	// NoHosts makes a space that lives only on its members' devices.
	NoHosts bool `json:"no_hosts,omitempty"`
	// Owners are further owners.
	Owners []string `json:"owners,omitempty"`
	// Trustees are as in [OwnersRequest].
	Trustees Quorum `json:"trustees,omitzero"`
}

// Scope is a space itself, one of its groups, or its public scope.
type Scope struct {
	Scope string `json:"scope"`
	Space string `json:"space"`
	// Parent is the nearest scope above that is not a closed group.
	Parent string `json:"parent,omitempty"`
	// Name is the scope's own name; empty if this device cannot read it.
	Name string `json:"name,omitempty"`
	// Path is SPACE/GROUP..., without closed groups, and with an ID in place of each unknown name.
	Path   string `json:"path"`
	Public bool   `json:"public,omitempty"`
	// Level is this device's level on the scope.
	Level Level `json:"level"`
	// HeldBack counts its documents that this device is not given until a writer has reviewed them. It is set only when one scope is looked up.
	HeldBack int `json:"held_back,omitempty"`
	// ForGuest marks a group that holds only a guest's copy of one document. It takes no other document.
	ForGuest bool `json:"for_guest,omitempty"`
	// GuestTitle is the name of that document, once it is here.
	GuestTitle string `json:"guest_title,omitempty"`
	// GuestCopies are such groups directly inside the scope. Its admins are given them here, and not as scopes.
	GuestCopies []GuestCopy `json:"guest_copies,omitempty"`
}

// GuestCopy is where a guest has, or had, a document.
type GuestCopy struct {
	// Group and Resource name the copy.
	Group    string `json:"group"`
	Resource string `json:"resource"`
	// Original and Path are the team's document, unless that has been erased.
	Original string `json:"original,omitempty"`
	Path     string `json:"path,omitempty"`
}

// ScopeRequest picks a scope.
type ScopeRequest struct {
	Scope string `json:"scope"`
}

// RenameRequest gives a space or group a new name.
type RenameRequest struct {
	Scope string `json:"scope"`
	Name  string `json:"name"`
}

// JoinRequest follows a link.
type JoinRequest struct {
	Link string `json:"link"`
	// Timeout bounds the wait for the space to arrive (default 10 s). The peer
	// keeps trying afterwards.
	Timeout Duration `json:"timeout,omitempty"`
	// NoWait returns as soon as the link is remembered.
	NoWait bool `json:"no_wait,omitempty"`
}

// Joined is the answer to following a link.
type Joined struct {
	// Waiting marks an accepted invitation that completes when the inviter's
	// device is next online. Until then the space is unknown.
	Waiting bool `json:"waiting,omitempty"`
	// Cooperative is the name of the list of members, for an invitation to that. It has no space.
	Cooperative string `json:"cooperative,omitempty"`
	Space       string `json:"space"`
	Name        string `json:"name,omitempty"`
}

// CancelJoinRequest picks a space that has not arrived.
type CancelJoinRequest struct {
	// Space is its link, its ID, or the first 8 or more digits of that.
	Space string `json:"space"`
}

// Host is a peer that stores and relays a space's ciphertext.
type Host struct {
	Person    string `json:"person"`
	Device    string `json:"device"`
	Address   string `json:"address"`
	Connected bool   `json:"connected"`
	// Joining is set from when it is added, and Leaving from when it is removed, until most of the hosts have signed that.
	Joining bool `json:"joining,omitempty"`
	Leaving bool `json:"leaving,omitempty"`
	// Provider is empty if it is not known. Crowded is set if it has several of the hosts, and its loss would pause the space.
	Provider string `json:"provider,omitempty"`
	Crowded  bool   `json:"crowded,omitempty"`
	// LastSync is when this peer and the host last agreed about the space.
	LastSync time.Time `json:"last_sync,omitzero"`
}

// HostRequest picks a host of a space: by card to add one; by card, person ID
// or device ID to remove one.
type HostRequest struct {
	Space string `json:"space"`
	Host  string `json:"host"`
	// Waiting applies to a removal.
	Waiting
}

// ReleaseRequest picks a space.
type ReleaseRequest struct {
	Space string `json:"space"`
	// Recovery is an owner's recovery code. A host's operator needs none.
	Recovery string `json:"recovery,omitempty"`
}
