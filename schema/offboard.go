package schema

// OffboardRequest removes a person from every space, as far as this person has the right. A keeper of the list of members also suspends them.
type OffboardRequest struct {
	Who string `json:"who"`
	// KeepInvitees and DryRun are as in [RevokeRequest].
	KeepInvitees bool `json:"keep_invitees,omitempty"`
	DryRun       bool `json:"dry_run,omitempty"`
	// OnlyMine asks only for the spaces that this person is in. Without it the request ends with an error of [CodeTimeout], unless a suspension is confirmed in the others.
	OnlyMine bool `json:"only_mine,omitempty"`
	// Expect has the Digest of a dry run for each space. Where the effect would now be another, nothing is cut.
	Expect map[string]string `json:"expect,omitempty"`
	Waiting
}

// Offboarded says what became of a person's access, and what is left.
type Offboarded struct {
	Person string `json:"person"`
	Name   string `json:"name"`
	// Spaces are those in which they had any part, by name, and then any that this device could not look at.
	Spaces []OffboardedSpace `json:"spaces"`
	// Unseen names the spaces with closed groups, in which they may be without this person knowing.
	Unseen []string `json:"unseen"`
	// Suspension is all that can be said of the spaces that this person is not in.
	Suspension Suspension `json:"suspension"`
	// Left is set if they keep a part in one of Spaces, or in spite of the suspension.
	Left bool `json:"left"`
}

// OffboardedSpace is one space's part of [Offboarded].
type OffboardedSpace struct {
	Space string `json:"space"`
	Name  string `json:"name"`
	// Revocation has in Remaining the access that they keep, and who can end it.
	Revocation
	// Trustee is set if they are one of the space's trustees, which takes a change of owners to undo.
	Trustee bool `json:"trustee,omitempty"`
	// Failure says why nothing was cut here, if it is not that this person lacks the right.
	Failure string `json:"failure,omitempty"`
}
