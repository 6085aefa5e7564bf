package cli

import (
	"cmp"
	"context"
	"strings"

	"harborline/client"
)

type contactCmd struct {
	Add    contactAddCmd    `cmd:"" help:"Remember a person. Their grants are then followed without asking."`
	List   contactListCmd   `cmd:"" default:"1" help:"List the contacts."`
	Rename contactRenameCmd `cmd:"" help:"Change what you call a contact."`
	Verify contactVerifyCmd `cmd:"" help:"Show the safety code to compare with a person."`
	Remove contactRemoveCmd `cmd:"" help:"Forget a name. This revokes nothing."`
}

type contactAddCmd struct {
	Name string   `arg:"" help:"What to call them."`
	Card []string `arg:"" help:"What their \"harborline id\" printed, or @FILE, or - for stdin."`
}

func (a contactAddCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	// The shell splits a card that was wrapped in a mail into several words.
	card, err := e.pasted(strings.Join(a.Card, " "))
	if err != nil {
		return err
	}
	contact, err := c.AddContact(ctx, a.Name, card)
	if err != nil {
		return err
	}
	return e.result(contact, func() { e.say("%s is person %s.", contact.Name, short(contact.Person)) })
}

type contactListCmd struct{}

func (contactListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	contacts, err := c.Contacts(ctx)
	if err != nil {
		return err
	}
	return list(e, contacts, "No contacts yet. Add one with `harborline contact add NAME CARD`.", func(c client.Contact) []string {
		return []string{c.Name, c.Person}
	})
}

type contactRenameCmd struct {
	Who  string `arg:"" complete:"who"`
	Name string `arg:"" help:"The new name."`
}

func (r contactRenameCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	contact, err := c.RenameContact(ctx, client.RenameContactRequest{Who: r.Who, Name: r.Name})
	if err != nil {
		return err
	}
	return e.result(contact, func() { e.say("Person %s is now %s.", short(contact.Person), contact.Name) })
}

type contactRemoveCmd struct {
	Name string `arg:"" complete:"who"`
}

func (r contactRemoveCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if err := c.RemoveContact(ctx, r.Name); err != nil {
		return err
	}
	return e.done("Forgot %s. They keep whatever access they have.", r.Name)
}

type noticeCmd struct {
	List    noticeListCmd    `cmd:"" default:"1" help:"List the grants that wait for consent."`
	Accept  noticeAcceptCmd  `cmd:"" help:"Join the space."`
	Decline noticeDeclineCmd `cmd:"" help:"Drop the notice. The sender is not told."`
}

type noticeListCmd struct{}

func (noticeListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	notices, err := c.Notices(ctx)
	if err != nil {
		return err
	}
	return list(e, notices, "No grants wait for consent.", func(n client.Notice) []string {
		return []string{n.ID, cmp.Or(n.SpaceName, short(n.Space)), "from " + short(n.From) + when(n.FromName != "", ", who claims to be "+n.FromName)}
	})
}

type noticeAcceptCmd struct {
	ID string `arg:""`
}

func (a noticeAcceptCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	return join(e, func() (client.Joined, error) { return c.AcceptNotice(ctx, a.ID) })
}

type noticeDeclineCmd struct {
	ID string `arg:""`
}

func (d noticeDeclineCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if err := c.DeclineNotice(ctx, d.ID); err != nil {
		return err
	}
	return e.done("Declined.")
}
