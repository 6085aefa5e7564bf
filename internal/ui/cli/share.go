package cli

import (
	"cmp"
	"context"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/base/endtime"
)

type shareCmd struct {
	Doc   docArg       `arg:"" complete:"doc"`
	Who   string       `arg:"" complete:"who"`
	Level client.Level `required:"" enum:"read,comment,write" placeholder:"L" help:"read, comment or write."`
	Until dateArg      `placeholder:"DATE" help:"End the share after this day, such as 2030-03-31, or at a time."`
	Yes   bool         `short:"y" help:"Do not ask about metadata in the file."`
	waitingFlags
}

func (s shareCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(s.Who)
	if err != nil {
		return err
	}
	shared, err := withConsent(ctx, e, consentFlags{Yes: s.Yes}, func(consent client.Consent, _ string) (client.Shared, error) {
		return c.ShareDocument(ctx, client.ShareRequest{Doc: s.Doc.Doc, Who: who, Level: s.Level, Until: s.Until.end, Confirmed: consent.Confirmed, Answers: consent.Answers, Waiting: s.waiting()})
	})
	return changed(err, func() error {
		return e.result(shared, func() {
			e.say("Shared %s for %s%s, without its earlier versions and comments.", shared.Path, shared.Level, untilText(shared.Share))
			e.say("Edits pass between the team and them while a device of an admin is online.")
			e.say("Their devices are being told. This link, for `harborline join`, does the same by hand:")
			e.say("%s", shared.Link)
		})
	})
}

func untilText(share client.Share) string {
	return when(!share.Until.IsZero(), " until "+endtime.Format(share.Until))
}

type unshareCmd struct {
	Doc docArg `arg:"" complete:"doc"`
	Who string `arg:"" complete:"who"`
	waitingFlags
}

func (u unshareCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	who, err := e.pasted(u.Who)
	if err != nil {
		return err
	}
	confirmation, err := c.Unshare(ctx, client.UnshareRequest{Doc: u.Doc.Doc, Who: who, Waiting: u.waiting()})
	return changed(err, func() error {
		return e.result(confirmation, func() {
			e.say("The share has ended. Their devices delete the copy when they hear of it.")
			e.confirmation(&confirmation)
		})
	})
}

// guestsWait keeps a write from waiting for a catch-up, only to ask about its guests.
const guestsWait = 500 * time.Millisecond

// noteWaitingGuests tells a writer that some guests have yet to get what she has just saved.
func (e *env) noteWaitingGuests(ctx context.Context, c *client.Client, scope string, w client.Written) {
	if e.json || w.State != client.Saved && w.State != client.Replicated {
		return
	}
	ctx, cancel := context.WithTimeout(client.OnStale(ctx, func(client.Freshness) {}), guestsWait)
	defer cancel()
	shares, _ := c.Shares(ctx, client.Doc{Scope: scope, Resource: w.Resource}) // The write stands all the same.
	for _, share := range shares {
		if share.Behind {
			e.note("%s, a guest, reads the earlier text until an admin's device has passed this on. `harborline shares` shows whether one has.", share.Name)
		}
	}
}

type sharesCmd struct {
	Target string `arg:"" name:"scope|doc" complete:"scope"`
}

func (s sharesCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	scope, path, _ := strings.Cut(s.Target, ":")
	shares, err := c.Shares(ctx, client.Doc{Scope: scope, Path: path})
	if err != nil {
		return err
	}
	return list(e, shares, "Nothing here is shared on its own.", func(share client.Share) []string {
		return []string{
			share.Path, cmp.Or(share.Name, "-"), short(share.Person), string(share.Level) + untilText(share),
			when(share.HeldBack, "the latest version has new metadata or is an earlier draft, and waits until an admin shares it again") +
				when(share.Behind, "they have an earlier text until an admin's device is online"),
		}
	})
}
