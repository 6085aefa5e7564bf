package client

import "context"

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

// Identity returns this person's IDs and card.
func (c *Client) Identity(ctx context.Context) (Identity, error) {
	return get[Identity](ctx, c, "/v1/identity", nil)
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

// AddContact remembers a person. Adding the same person again merges the cards.
// It fails with [CodeExists] if the name is another's, or the person has another name.
func (c *Client) AddContact(ctx context.Context, name, card string) (Contact, error) {
	return post[Contact](ctx, c, "/v1/contacts", ContactRequest{Name: name, Card: card})
}

// RenameContactRequest gives a contact a new name.
type RenameContactRequest struct {
	// Who is the contact's name, person ID or card.
	Who  string `json:"who"`
	Name string `json:"name"`
}

// RenameContact changes what this person calls a contact.
func (c *Client) RenameContact(ctx context.Context, req RenameContactRequest) (Contact, error) {
	return post[Contact](ctx, c, "/v1/contacts/rename", req)
}

// RemoveContact forgets a person's name. It revokes nothing.
func (c *Client) RemoveContact(ctx context.Context, name string) error {
	return c.command(ctx, "/v1/contacts/remove", ContactRequest{Name: name})
}

// Contacts lists the contacts by name.
func (c *Client) Contacts(ctx context.Context) ([]Contact, error) {
	return get[[]Contact](ctx, c, "/v1/contacts", nil)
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

// Notices lists the grants that wait for consent. See [Settings.FollowStrangers].
func (c *Client) Notices(ctx context.Context) ([]Notice, error) {
	return get[[]Notice](ctx, c, "/v1/notices", nil)
}

// AcceptNotice joins the space that a notice announces.
func (c *Client) AcceptNotice(ctx context.Context, id string) (Joined, error) {
	return post[Joined](ctx, c, "/v1/notices/accept", NoticeRequest{ID: id})
}

// DeclineNotice drops a notice. The sender is not told.
func (c *Client) DeclineNotice(ctx context.Context, id string) error {
	return c.command(ctx, "/v1/notices/decline", NoticeRequest{ID: id})
}
