package schema

import "time"

// ShareRequest gives one person one document, which stays where it is. It takes an admin of its scope.
type ShareRequest struct {
	Doc Doc    `json:"doc"`
	Who string `json:"who"`
	// Level is [Read] or [Write].
	Level Level `json:"level"`
	// Until is when the share ends. The hosts see to that.
	Until time.Time `json:"until,omitzero"`
	// Confirmed goes ahead despite metadata in the file.
	Confirmed bool `json:"confirmed,omitempty"`
	// Answers is as in [Consent].
	Answers string `json:"answers,omitempty"`
	Waiting
}

// UnshareRequest ends a person's share of a document.
type UnshareRequest struct {
	Doc Doc    `json:"doc"`
	Who string `json:"who"`
	Waiting
}

// Share is one person's access to one document.
type Share struct {
	Scope    string    `json:"scope"`
	Resource string    `json:"resource"`
	Path     string    `json:"path"`
	Person   string    `json:"person"`
	Name     string    `json:"name,omitempty"`
	Level    Level     `json:"level"`
	Until    time.Time `json:"until,omitzero"`
	// Group is the scope in which the person finds their copy.
	Group string `json:"group"`
	// HeldBack is set once an admin's device has kept the current version from them, until it is shared again.
	HeldBack bool `json:"held_back,omitempty"`
	// Behind is set, for those of the team who are no admins, until an admin's device has passed the current version on.
	Behind bool `json:"behind,omitempty"`
	// Held is the reason. Only admins' devices know it.
	Held []Warning `json:"held"`
}

// Shared is the answer to a [ShareRequest].
type Shared struct {
	Share
	// Link does by hand what the notice to the person does.
	Link string `json:"link"`
}
