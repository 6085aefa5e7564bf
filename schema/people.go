package schema

// Identity says who a peer is.
type Identity struct {
	Person string `json:"person"`
	Device string `json:"device"`
	// Card is the pasteable string that others need to grant this person access.
	Card      string `json:"card"`
	Name      string `json:"name"`
	Community bool   `json:"community"`
	// Aliases are the person IDs under which this person meets sources, one for each.
	Aliases []string `json:"aliases,omitempty"`
}

// Contact is a person whom the user has given a name.
type Contact struct {
	Name   string `json:"name"`
	Person string `json:"person"`
	Card   string `json:"card"`
}

// ContactRequest names a person. Removing a contact needs no card.
type ContactRequest struct {
	Name string `json:"name"`
	Card string `json:"card,omitempty"`
}

// RenameContactRequest gives a contact a new name.
type RenameContactRequest struct {
	// Who is the contact's name, person ID or card.
	Who  string `json:"who"`
	Name string `json:"name"`
}

// Notice is a stranger's grant that waits for the user's consent. Nothing of
// the space has been fetched.
type Notice struct {
	ID string `json:"id"`
	// From is the sender's person ID, which is authenticated.
	From string `json:"from"`
	// FromName and SpaceName are the sender's own words, and prove nothing.
	FromName  string `json:"from_name,omitempty"`
	Space     string `json:"space"`
	SpaceName string `json:"space_name,omitempty"`
}

// NoticeRequest picks a notice by its ID.
type NoticeRequest struct {
	ID string `json:"id"`
}
