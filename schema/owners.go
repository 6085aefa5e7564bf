package schema

// Quorum is some people, and how many of them must agree.
type Quorum struct {
	People []string `json:"people"`
	Need   int      `json:"need"`
}

// Ownership says who owns a space, and who can change that.
type Ownership struct {
	Space  string   `json:"space"`
	Owners []string `json:"owners"`
	// Trustees alone can change the owners and the trustees. Without any, more than half of the owners can.
	Trustees *Quorum `json:"trustees,omitempty"`
	// ForSource is set for a source's space, whose trustees hold shares of a key and are not listed.
	ForSource bool `json:"for_source,omitempty"`
	// Standby is the owner of a source's space whose key the trustees share.
	Standby string `json:"standby,omitempty"`
	// Contested is set if two changes were made without knowledge of each other. Only those whom
	// both name are owners then, and the next change needs the approval of both sides.
	Contested bool  `json:"contested,omitempty"`
	Names     Names `json:"names"`
}

// OwnersRequest proposes a change of a space's owners or trustees. Any member may.
type OwnersRequest struct {
	Space  string   `json:"space"`
	Add    []string `json:"add,omitempty"`
	Remove []string `json:"remove,omitempty"`
	// Trustees replace the present ones, if set. With no people, the space is to have none. Need is more than half by default.
	Trustees *Quorum `json:"trustees,omitempty"`
	// Recovery is this person's recovery file or secret, to approve the change as well.
	Recovery string `json:"recovery,omitempty"`
	// Offline goes ahead although the hosts cannot say that this device's records are current.
	Offline bool `json:"offline,omitempty"`
	DryRun  bool `json:"dry_run,omitempty"`
	Waiting
}

// ApprovalRequest approves a change that someone has proposed, or passes a trustee's share of a source's space to its heir.
type ApprovalRequest struct {
	// Text is the proposal or the share.
	Text     string `json:"text"`
	Recovery string `json:"recovery,omitempty"`
	// Heir is who is to take a source's space over. It goes with a share.
	Heir   string `json:"heir,omitempty"`
	DryRun bool   `json:"dry_run,omitempty"`
}

// ApplyRequest puts an approved change into force on the device that proposed it, or takes a source's space over.
type ApplyRequest struct {
	// Texts are what the approvers sent back. Each may hold several.
	Texts []string `json:"texts"`
	// Recovery is the heir's recovery file or secret. It goes with shares.
	Recovery string `json:"recovery,omitempty"`
	// Offline is as in [OwnersRequest]. It also lets the change undo a choice of hosts that a leaving owner made after the proposal.
	Offline bool `json:"offline,omitempty"`
	Waiting
}

// OwnerChange is a change of owners or trustees, and how far it has come.
type OwnerChange struct {
	// Ownership is as the change leaves it.
	Ownership
	// Name is the space's, if this device knows it.
	Name string `json:"name,omitempty"`
	// Removed are the owners who lose all access. Only a device in the space can list them.
	Removed []string `json:"removed,omitempty"`
	// Stranded are the scopes that only those owners can read. Nobody else has their keys to give.
	Stranded []string `json:"stranded,omitempty"`
	// StrandedPast are the scopes in which only they can open what was deleted, or kept back, before the others came.
	StrandedPast []string `json:"stranded_past,omitempty"`
	// StrandedUnseen is set if either is so of a group that this person is not shown.
	StrandedUnseen bool `json:"stranded_unseen,omitempty"`
	// Unknown are those of the owners and trustees who are not among this person's contacts.
	Unknown  []string `json:"unknown,omitempty"`
	Approved []string `json:"approved,omitempty"`
	// Awaits says how many of whom must still approve. Only a device in the space can tell.
	Awaits []Quorum `json:"awaits,omitempty"`
	// Text is to be passed on: a proposal to those who approve, an approval back to the proposer, or a share to the heir.
	Text string `json:"text,omitempty"`
	// Shares are to be handed to the trustees of a source's space. They are shown once.
	Shares []TrusteeShare `json:"shares,omitempty"`
	// Record is set once the change is in force.
	Record string `json:"record,omitempty"`
	// Ended are the grants that go with it: those that a removed owner made after it was proposed, and once it is in force those to them.
	Ended        []Grant       `json:"ended,omitempty"`
	Confirmation *Confirmation `json:"confirmation,omitempty"`
}

// TrusteeShare is one trustee's part in a source's space. Only their recovery secret opens it.
type TrusteeShare struct {
	Person string `json:"person"`
	Text   string `json:"text"`
}
