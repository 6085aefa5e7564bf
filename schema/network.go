package schema

// Network is the community peers that a peer knows of.
type Network struct {
	// MembersOnly is set on a community peer that takes in only those that a member has admitted.
	MembersOnly bool          `json:"members_only"`
	Peers       []NetworkPeer `json:"peers"`
	// Providers comes with the peers' health. The one whose loss would pause most spaces is first.
	Providers []Provider `json:"providers,omitempty"`
	// Releases comes with their health too, the latest first.
	Releases []ReleaseCount `json:"releases,omitempty"`
}

// ReleaseCount says how many community peers that are up, and how many devices that are online, run one version.
type ReleaseCount struct {
	// Version is empty for those that did not say.
	Version string `json:"version"`
	Peers   int    `json:"peers"`
	Devices int    `json:"devices"`
}

// Provider says what the loss of all one provider's community peers would do. It counts only spaces with a host that has answered.
type Provider struct {
	Name  string `json:"name"`
	Peers int    `json:"peers"`
	// Spaces have a host there. WouldPause are those of them that would lose their majority, and WouldLoseAll those that have no other.
	Spaces       int `json:"spaces"`
	WouldPause   int `json:"would_pause"`
	WouldLoseAll int `json:"would_lose_all"`
}

// NetworkPeer is one community peer.
type NetworkPeer struct {
	Device  string           `json:"device"`
	Address string           `json:"address"`
	State   NetworkPeerState `json:"state"`
	// Provider is the one that its operator has named, or else its address's network. It is empty if neither is known.
	Provider string `json:"provider,omitempty"`
	// Name and Contact are what its operator says of themselves.
	Name    string `json:"name,omitempty"`
	Contact string `json:"contact,omitempty"`
	// Free is its room in bytes, to within a fifth. A device is told it only with Health. Full is set if it takes no more spaces.
	Free int64 `json:"free,omitempty"`
	Full bool  `json:"full,omitempty"`
	// Against counts the members that have signed for expelling it.
	Against int `json:"against,omitempty"`
	// GivenUpBy counts those that have signed that it is gone for good, with its provider.
	GivenUpBy int `json:"given_up_by,omitempty"`
	// Health is what the peer says of itself, if it was asked and answered.
	Health *PeerHealth `json:"health,omitempty"`
}

// PeerHealth is how a community peer stands. It names no person and no space.
type PeerHealth struct {
	Version string `json:"version"`
	// Unreachable is set while other community peers try to dial it, and cannot.
	Unreachable bool `json:"unreachable"`
	// BadCertificate is set on a bridge whose certificate has expired, or is for another name.
	BadCertificate bool `json:"bad_certificate"`
	// Spaces counts those that it hosts.
	Spaces int `json:"spaces"`
	// ShortOfCopies counts those with a host that is down, full or catching up.
	ShortOfCopies int `json:"short_of_copies"`
	// WithoutMajority counts those with too few hosts in its reach, and Released those that it serves all the same.
	WithoutMajority int `json:"without_majority"`
	Released        int `json:"released"`
	// Full counts those for which it has no room.
	Full int `json:"full"`
	// Parked counts those for which its release is too old.
	Parked int `json:"parked"`
	// HandingOver counts the spaces that have dismissed it and still need it.
	HandingOver int `json:"handing_over"`
	// UplinkUse is the share of its uplink in use, or zero if that has never been found full.
	UplinkUse float64 `json:"uplink_use"`
	// SlowUplink is set while new writes wait long to leave, and SlowReceipts while receipts wait long for its disk.
	SlowUplink   bool `json:"slow_uplink"`
	SlowReceipts bool `json:"slow_receipts"`
}

// NetworkPeerState says whether a community peer answers.
type NetworkPeerState string

// The states of a community peer.
const (
	PeerUp   NetworkPeerState = "up"
	PeerDown NetworkPeerState = "down"
	// PeerExpelled has been put out of the network, for good.
	PeerExpelled NetworkPeerState = "expelled"
	// PeerWrittenOff is down, and its spaces do not wait for it.
	PeerWrittenOff NetworkPeerState = "written off"
	// PeerAdmitted was admitted here, and has not been heard from yet.
	PeerAdmitted NetworkPeerState = "admitted"
)

// AdmitRequest makes a community peer a member of the network.
type AdmitRequest struct {
	Card string `json:"card"`
}

// NetworkPolicy says whom a community peer takes into its directory.
type NetworkPolicy struct {
	// Open takes in any community peer, with no admission.
	Open bool `json:"open"`
}

// WriteOffRequest names a provider that is gone for good.
type WriteOffRequest struct {
	Provider string `json:"provider"`
}

// ExpelRequest names a member to put out of the network.
type ExpelRequest struct {
	// Peer is its card, its address, or the start of its ID.
	Peer string `json:"peer"`
}

// Hosted is what a community peer stores for others.
type Hosted struct {
	// Spaces come largest first.
	Spaces []HostedSpace `json:"spaces"`
	// Dropped has the IDs of the spaces and the public pages that its operator has dropped.
	Dropped []string `json:"dropped"`
}

// HostedSpace is one of those spaces. A host knows no names.
type HostedSpace struct {
	Space  string   `json:"space"`
	Bytes  int64    `json:"bytes"`
	Owners []string `json:"owners"`
	// Dropped is set on one that is still here only until it has been handed over.
	Dropped bool `json:"dropped"`
}

// DropRequest has a community peer stop hosting a space, or serving one public page.
type DropRequest struct {
	// What is a hosted space's ID, which may be cut to its first 8 digits, or a page's ID or link.
	What string `json:"what"`
	// Undo serves the page again, or lets the space come back.
	Undo bool `json:"undo,omitempty"`
	Waiting
}

// Dropped says what was dropped, or taken back.
type Dropped struct {
	ID string `json:"id"`
	// Space is set if it is a space that is hosted here.
	Space bool `json:"space"`
}
