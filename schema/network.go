package schema

// Network is the community peers that a peer knows of.
type Network struct {
	// MembersOnly is set on a community peer that takes in only those that a member has admitted.
	MembersOnly bool          `json:"members_only"`
	Peers       []NetworkPeer `json:"peers"`
}

// NetworkPeer is one community peer.
type NetworkPeer struct {
	Device  string           `json:"device"`
	Address string           `json:"address"`
	State   NetworkPeerState `json:"state"`
}

// NetworkPeerState says whether a community peer answers.
type NetworkPeerState string

// The states of a community peer.
const (
	PeerUp   NetworkPeerState = "up"
	PeerDown NetworkPeerState = "down"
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
