package schema

import (
	"time"
)

// PublishRequest asks for a public copy of a document.
type PublishRequest struct {
	Doc Doc `json:"doc"`
	// Version is the version to copy (default: the current one).
	Version string `json:"version,omitempty"`
	// As is the name that everyone sees. The default is the name that it was
	// published under before, or else the file's name without its folders.
	As string `json:"as,omitempty"`
	// Replace takes over the name and link of a public document that came from elsewhere.
	Replace bool `json:"replace,omitempty"`
	// Despite publishes even if warnings stay in the copy. Without it they hold the document back.
	Despite bool `json:"despite,omitempty"`
	// Answers is the [Published.Question] that the user was shown. If that has changed since, the request fails with [CodeConflict].
	Answers string `json:"answers,omitempty"`
	// KeepMetadata publishes the file as it is, instead of a cleaned copy.
	KeepMetadata bool `json:"keep_metadata,omitempty"`
	DryRun       bool `json:"dry_run,omitempty"`
	// Wait and Timeout are as in [WriteOptions].
	Wait    State    `json:"wait,omitempty"`
	Timeout Duration `json:"timeout,omitempty"`
}

// Publication is a public document, as its space sees it.
type Publication struct {
	// Link is what anyone can follow. It names the document and the space's hosts.
	Link string `json:"link,omitempty"`
	// Address is where any browser gets it, on the cooperative's gateway. It is empty if the keepers have named none.
	Address  string `json:"address"`
	Resource string `json:"resource,omitempty"`
	Version  string `json:"version,omitempty"`
	// Scope is the space's public scope, and Path the public name. Path and Size are not known to a member who is not shown the space's publications.
	Scope string `json:"scope"`
	Path  string `json:"path"`
	Size  int64  `json:"size"`
	State State  `json:"state,omitempty"`
}

// Published is the result of publishing.
type Published struct {
	Publication
	// Held means that nothing was written: it was a dry run, or warnings stay in the copy.
	Held bool `json:"held,omitempty"`
	// Update means that the public document existed already.
	Update bool `json:"update,omitempty"`
	// From is the version that was examined.
	From string `json:"from"`
	// Question stands for what was examined and found. Pass it as Answers to publish only if the document is still the same.
	Question string `json:"question,omitempty"`
	// Warnings is all that was found, and Removed the part of it that the public copy lacks.
	Warnings []Warning `json:"warnings"`
	Removed  []Warning `json:"removed"`
	// Trouble is what kept the copy from its state, if more than time did. It goes public all the same.
	Trouble string `json:"trouble,omitempty"`
}

// Takedown is how far the withdrawal of a public document has come.
type Takedown struct {
	// Scope, Resource and Path are the public document's. If that is in a space which this device is not in,
	// Scope is empty, Path is the original's, and the copy may have been withdrawn already.
	Scope    string `json:"scope"`
	Resource string `json:"resource"`
	Path     string `json:"path"`
	// Others are the IDs of more copies of the same original, which admins published apart. The next two fields hold for them all.
	// It does not leave the peer.
	Others []string `json:"-"`
	// Withdrawn is false while that waits for the device of an admin.
	Withdrawn bool `json:"withdrawn"`
	// Confirmed is set once the withdrawal is on the disks of more than half of the space's hosts.
	Confirmed bool `json:"confirmed"`
}

// Check returns an error of [CodeTimeout] if there is a withdrawal and it is
// not confirmed, unless the write was to wait for no other peer.
func (t *Takedown) Check(wait State) error {
	switch {
	case t == nil || t.Confirmed || wait != "" && !wait.Reached(Saved):
		return nil
	case t.Scope == "":
		return Errorf(CodeTimeout, "done here, but %q may still be public: it was published in the space that it was moved from", t.Path).
			WithHint("it is withdrawn once the device of someone who is in both spaces has seen this; if there is nobody, ask an admin of that space")
	case !t.Withdrawn:
		return Errorf(CodeTimeout, "done here, but %q is still public: withdrawing it takes an admin of the space", t.Path).
			WithHint("the next admin's device to come online does it; `harborline publish list` shows what is public")
	}
	return Errorf(CodeTimeout, "done here, but not yet confirmed: most of the space's hosts may still serve %q", t.Path).
		WithHint("keep this device online; `harborline status` shows it as pending until they have the withdrawal")
}

// WithdrawRequest names a public document, or the document that it was copied from.
type WithdrawRequest struct {
	Doc     Doc      `json:"doc"`
	Wait    State    `json:"wait,omitempty"`
	Timeout Duration `json:"timeout,omitempty"`
}

// Followed is this peer's verified copy of someone's public document.
type Followed struct {
	Link     string `json:"link"`
	Resource string `json:"resource"`
	Version  string `json:"version"`
	Path     string `json:"path"`
	Size     int64  `json:"size"`
	// Time is when it was published, by the publisher's clock.
	Time time.Time `json:"time,omitzero"`
	// Withdrawn means that the publisher took it back. The copy is gone.
	Withdrawn bool `json:"withdrawn"`
	// Stale means that no host confirmed this version at the last attempt.
	Stale bool `json:"stale"`
}

// FollowRequest names a public document by its link or, once it is followed, by its resource ID or the start of that.
type FollowRequest struct {
	Link string `json:"link"`
}
