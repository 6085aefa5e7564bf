package schema

// EraseRequest asks for a document, or one of its versions, to be destroyed on every peer.
type EraseRequest struct {
	Doc Doc `json:"doc"`
	// Version is an ID or the start of one. Empty means the document with all its history.
	Version string `json:"version,omitempty"`
	// Also are more versions that go with Version, by their whole IDs. Those that have gone already are passed over.
	Also []string `json:"also,omitempty"`
	// DryRun says what would be destroyed, and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
	Waiting
}

// DeleteScopeRequest asks for every document of a space or group, and of the groups in it, to be destroyed on every peer.
type DeleteScopeRequest struct {
	Scope  string `json:"scope"`
	DryRun bool   `json:"dry_run,omitempty"`
	Waiting
}

// Erased is what an erasure destroys, and how far it has come.
type Erased struct {
	Scope     string `json:"scope"`
	ScopePath string `json:"scope_path"`
	// Resource, Path and Version are as far as the request named them.
	Resource string `json:"resource,omitempty"`
	Path     string `json:"path,omitempty"`
	Version  string `json:"version,omitempty"`
	// Documents counts those that go altogether, and Versions the versions that go.
	Documents int `json:"documents"`
	Versions  int `json:"versions"`
	// Withdrawn are the paths of the public copies that come down with it.
	Withdrawn []string `json:"withdrawn"`
	// MovedFrom are the scopes where the document was before it was moved, and whose history of it goes too.
	MovedFrom []string `json:"moved_from"`
	// Stays says in words what may have the same text, and is not erased.
	Stays []string `json:"stays"`
	// Closes are the scopes that were open to the readers of a deleted group, and no longer are.
	Closes []string `json:"closes"`
	// Erasure is zero after a dry run.
	Erasure
}

// Erasure is how far an erasure has come.
type Erasure struct {
	ID string `json:"erasure,omitempty"`
	// Confirmed is set once more than half of the space's hosts have destroyed their copies;
	// in a space without hosts, once every other device in reach has, and one at least.
	Confirmed bool `json:"confirmed"`
	// Refused is set if every host has refused it for good, and nothing was destroyed: its author lost
	// the right, or someone else had built on the work.
	Refused bool `json:"refused,omitempty"`
	// Disputed is set if it will be refused, unless a host that has yet to answer has already carried it out.
	Disputed bool `json:"disputed,omitempty"`
	Hosts    int  `json:"hosts"`
	// Done are the other peers that have said that they have destroyed it, and Pending those that have not.
	Done    []Holder `json:"done"`
	Pending []Holder `json:"pending"`
	// KeptFor are versions that were written on what was erased, and cannot be read. Peers keep some of its bytes until those are erased too.
	KeptFor []string `json:"kept_for,omitempty"`
	// HostsOnly is set if the space is so large that only its hosts are listed.
	HostsOnly bool `json:"hosts_only,omitempty"`
	// Guests is set if a guest may have a copy that Done and Pending do not cover. A device whose share has ended drops it without reporting.
	Guests bool `json:"guests,omitempty"`
}

// ListedErasure is an erasure that this person made, with its scope. What it destroyed has no name any more.
type ListedErasure struct {
	Scope     string `json:"scope"`
	ScopePath string `json:"scope_path"`
	Erasure
}

// Retention is how long a space keeps a version once it has been superseded.
type Retention struct {
	Space string `json:"space"`
	// Days is zero if it is kept for good.
	Days int `json:"days"`
}

// UndeletedGroup is a group that was made apart from the deletion of what it is in. An owner can delete it by its ID.
type UndeletedGroup struct {
	Scope string `json:"scope"`
	Path  string `json:"path"`
}
