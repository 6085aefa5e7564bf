package schema

import (
	"time"
)

// SyncState says how a space stands with other peers.
type SyncState string

// The sync states.
const (
	InSync    SyncState = "in sync"
	Comparing SyncState = "comparing"
	Behind    SyncState = "behind"
	Offline   SyncState = "offline"
	// Standby is a host that is not needed now and not known to be down, or a device that uses another host.
	Standby SyncState = "standby"
)

// Status describes a running peer.
type Status struct {
	// Version is that of the running program, and Outdated has the reasons why it must be upgraded, if it must.
	Version  string   `json:"version"`
	Outdated []string `json:"outdated,omitempty"`
	// Available is a later release that the user could install.
	Available     string        `json:"available,omitempty"`
	Ready         bool          `json:"ready"`
	BytesSent     uint64        `json:"bytes_sent"`
	BytesReceived uint64        `json:"bytes_received"`
	Spaces        []SpaceStatus `json:"spaces"`
	Community     bool          `json:"community"`
	// Address is where the peer can be reached; empty if it does not listen.
	Address string `json:"address,omitempty"`
	// Directory counts the community peers that it knows of.
	Directory int `json:"directory"`
	// Attached is set while a home peer holds this person's card and pushes notices.
	Attached bool `json:"attached"`
	// Bridged is set if the latest connection to a community peer had to go through a bridge.
	Bridged bool `json:"bridged,omitempty"`
	// Outbox counts the notices that no home peer has acknowledged yet.
	Outbox     int   `json:"outbox"`
	PID        int   `json:"pid"`
	StoreBytes int64 `json:"store_bytes"`
	// Light is set if this device holds only some of its documents.
	Light *Light `json:"light,omitempty"`
	// Neighbours is set if this device exchanges backlogs with colleagues' devices.
	Neighbours *Neighbours `json:"neighbours,omitempty"`
	// Notices counts the grants that wait for consent.
	Notices int `json:"notices"`
	// LacksBBR is set on a community peer whose Linux does not offer it the congestion control BBR.
	LacksBBR bool `json:"lacks_bbr,omitempty"`
	// Problems are conditions that need a person's attention, in words.
	Problems []string `json:"problems,omitempty"`
}

// Neighbours is what a device has exchanged with colleagues' devices since it started, to help with catching up.
type Neighbours struct {
	BytesServed  uint64 `json:"bytes_served"`
	BytesFetched uint64 `json:"bytes_fetched"`
	// Rate is the most bytes a second that it serves now. It is 0 on a Metered connection.
	Rate    int64 `json:"rate"`
	Metered bool  `json:"metered,omitempty"`
}

// SpaceStatus describes one space.
type SpaceStatus struct {
	Space string    `json:"space"`
	Name  string    `json:"name,omitempty"`
	State SyncState `json:"state"`
	// Peers are those that it syncs with.
	Peers []PeerStatus `json:"peers"`
	// Reason says why it is not in sync.
	Reason string `json:"reason,omitempty"`
	// Obstacle is set on a member's device while its changes do not travel through the hosts, if the cause is known.
	Obstacle Obstacle `json:"obstacle,omitempty"`
	// LastSync is when it was last in sync.
	LastSync time.Time `json:"last_sync,omitzero"`
	// LeaseSeconds is how long a peer goes on serving without word from most of the hosts. Zero is for ever.
	LeaseSeconds int `json:"lease_seconds"`
	// Serving is set while this peer may send the space's content to devices.
	Serving bool `json:"serving"`
	// Pending are the changes made here that are not confirmed yet.
	Pending []PendingChange `json:"pending,omitempty"`
	// ToReview counts, for an admin, the records that someone handed over after their removal.
	ToReview int `json:"to_review,omitempty"`
	// Unsaved counts this device's writes that no other peer has confirmed.
	Unsaved int `json:"unsaved"`
	// UnsavedDocuments counts the documents that they are in. A document's comments count as one more.
	UnsavedDocuments int `json:"unsaved_documents,omitempty"`
	// Checking counts the writes that it has fetched back after losing them, and for which it awaits a new confirmation. They are not among the unsaved.
	Checking int `json:"checking,omitempty"`
	// AbsentBytes is the content that is listed and not on this device, and BytesToCome the part of it that is being fetched.
	AbsentBytes int64 `json:"absent_bytes,omitempty"`
	BytesToCome int64 `json:"bytes_to_come,omitempty"`
	// Heads identify the set of authority records.
	Heads []string `json:"heads"`
	// Parked is set if the space has started rules that this release does not know. Requests about it fail with [CodeUpgrade].
	Parked bool `json:"parked,omitempty"`
	// Removed is set once this device has lost all access.
	Removed bool `json:"removed,omitempty"`
	// PersonRemoved is set if its person has too, and it was not just the device that was retired or kept off.
	PersonRemoved bool `json:"person_removed,omitempty"`
	// Needed is set on a dismissed host until the remaining hosts hold all that it does. It must stay on until then.
	Needed bool `json:"needed,omitempty"`
	// Released is set while this host serves the space on its operator's word, without most of the hosts.
	Released bool `json:"released,omitempty"`
	// Locked are the scopes with documents that this device has no key to. They are not counted while it catches up.
	Locked []LockedScope `json:"locked,omitempty"`
	// HeldBack counts, by scope, the documents that this device is not given until a writer has reviewed them.
	HeldBack map[string]int `json:"held_back,omitempty"`
	// Damaged names the documents that await repair, by path or else by ID.
	Damaged []string `json:"damaged,omitempty"`
	// Unerased names the documents, as SCOPE:PATH, that still have a text which was erased where they were moved from or to.
	Unerased []string `json:"unerased,omitempty"`
	// Undeleted are the groups that still have documents, since the deletion of the space or of a group above them did not know of them.
	Undeleted []UndeletedGroup `json:"undeleted,omitempty"`
	// Problems are conditions that need a person's attention, in words.
	Problems []string `json:"problems,omitempty"`
}

// LockedScope is a space or group whose listing is short for want of keys.
type LockedScope struct {
	Scope     string `json:"scope"`
	Documents int    `json:"documents"`
	// Stranded is set if no other device reads there, so that no key is on its way.
	Stranded bool `json:"stranded,omitempty"`
}

// PeerStatus is one peer's standing in one space.
type PeerStatus struct {
	Device   string    `json:"device"`
	Name     string    `json:"name,omitempty"`
	Host     bool      `json:"host"`
	State    SyncState `json:"state"`
	LastSync time.Time `json:"last_sync,omitzero"`
}

// Health is a cheap sign of life.
type Health struct {
	Ready bool `json:"ready"`
}

// FetchRequest asks one peer for one blob.
type FetchRequest struct {
	Blob string `json:"blob"`
	// From is the peer's card, or the device ID of a peer whose address is known.
	From string `json:"from"`
	// Resource is the document that the blob is said to belong to.
	Resource string `json:"resource,omitempty"`
}

// Verified is the result of checking the store.
type Verified struct {
	// Checked counts the stored entries that were rehashed, and Blobs the blobs in them.
	Checked int `json:"checked"`
	Blobs   int `json:"blobs"`
	// Damaged counts those that failed, and Repaired how many of them came back from peers.
	Damaged  int `json:"damaged"`
	Repaired int `json:"repaired"`
	// LostEntries is set on a device whose disk has destroyed entries outright, until that is accepted. A write that had not been sent may be among them.
	LostEntries bool `json:"lost_entries,omitempty"`
	// LostFiles names the files of the home that have gone, or have been put back to an older state, until that is accepted.
	LostFiles []string `json:"lost_files,omitempty"`
}

// Settings are the choices that can change while the peer runs.
type Settings struct {
	// FollowStrangers joins a space as soon as anyone grants access to it.
	// Otherwise only a contact's grant is followed without asking.
	FollowStrangers bool `json:"follow_strangers"`
	// Budget is the bytes that a device may store before it keeps only pinned and recent documents; 0 means as many as fit.
	Budget int64 `json:"budget"`
	// NoNeighbours keeps a device from exchanging backlogs with colleagues' devices while it has a host.
	NoNeighbours bool `json:"no_neighbours,omitempty"`
	// NeighbourRate is the most bytes a second that it serves them; 0 means 2 MB.
	NeighbourRate int64 `json:"neighbour_rate,omitempty"`
	// PhoneApp is where the cooperative serves the phone app, such as https://app.example.org. Invitations then come with a link that opens it.
	PhoneApp string `json:"phone_app,omitempty"`
	// Policy applies to a community peer.
	Policy Policy `json:"policy"`
}

// Policy is an operator's choice of whom to host for, and how much.
type Policy struct {
	// Restricted hosts only the spaces with an owner in HostFor. Otherwise it hosts for the network's list of members, or without one for anyone.
	Restricted bool `json:"restricted"`
	// ForAnyone hosts for those too who are not on that list.
	ForAnyone bool `json:"for_anyone,omitempty"`
	// Name and Contact say in the directory who runs the peer, and how to reach them.
	Name    string `json:"name,omitempty"`
	Contact string `json:"contact,omitempty"`
	// Draining turns away new spaces, and asks the other hosts of each to replace this one.
	Draining bool `json:"draining,omitempty"`
	// Provider names whom the machine is rented from, so that no space depends on one. The default is its address's network.
	Provider string `json:"provider,omitempty"`
	// HostFor and Refuse list people. They are returned as person IDs.
	HostFor []string `json:"host_for"`
	// Refuse turns away spaces that have one of these owners. One that is hosted already gets no more writes stored, and no public copy served.
	Refuse []string `json:"refuse"`
	// Quota and SpaceQuota cap the bytes stored in all and for each space; 0 means no cap.
	Quota      int64 `json:"quota"`
	SpaceQuota int64 `json:"space_quota"`
}
