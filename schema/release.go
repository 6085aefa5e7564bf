package schema

// Release says how a peer stands with the releases that its cooperative hands out.
type Release struct {
	// Running is this program's version.
	Running string `json:"running"`
	// Key is the public key whose releases the user has chosen to trust, if any.
	Key string `json:"key,omitempty"`
	// Latest is the latest version that this peer knows that key to have signed.
	Latest string `json:"latest,omitempty"`
	// Available is set if that is later than Running, has a program for this machine, and has not been installed. Size is that program's.
	Available bool  `json:"available"`
	Size      int64 `json:"size,omitempty"`
	// Installed is a version that has taken this program's place, and runs from the next start.
	Installed string `json:"installed,omitempty"`
	// Lacking names the platforms whose programs a community peer has yet to get. It passes Latest on once there are none.
	Lacking []string `json:"lacking,omitempty"`
}

// TrustRequest chooses whose releases to hear of.
type TrustRequest struct {
	// Key is a public release key, or empty for none.
	Key string `json:"key"`
}

// InstallRequest replaces the program.
type InstallRequest struct {
	// Version is the one that the user agreed to.
	Version string `json:"version"`
}

// OfferRequest gives a community peer a release to pass on.
type OfferRequest struct {
	// Signed is the text that `harborline release sign` wrote.
	Signed string `json:"signed"`
}
