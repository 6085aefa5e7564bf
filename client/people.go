package client

import (
	"context"

	"harborline/schema"
)

// Identity returns this person's IDs and card.
func (c *Client) Identity(ctx context.Context) (Identity, error) {
	return get[Identity](ctx, c, "/v1/identity", nil)
}

// AddContact remembers a person. Adding the same person again merges the cards.
// It fails with [CodeExists] if the name is another's, or the person has another name.
func (c *Client) AddContact(ctx context.Context, name, card string) (Contact, error) {
	return post[Contact](ctx, c, "/v1/contacts", ContactRequest{Name: name, Card: card})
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

type (
	// Identity is [schema.Identity].
	Identity = schema.Identity
	// Contact is [schema.Contact].
	Contact = schema.Contact
	// ContactRequest is [schema.ContactRequest].
	ContactRequest = schema.ContactRequest
	// RenameContactRequest is [schema.RenameContactRequest].
	RenameContactRequest = schema.RenameContactRequest
	// Notice is [schema.Notice].
	Notice = schema.Notice
	// NoticeRequest is [schema.NoticeRequest].
	NoticeRequest = schema.NoticeRequest
)
