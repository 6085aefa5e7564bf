package cli

import (
	"cmp"
	"context"
	"fmt"

	"harborline/client"
)

type inboxCmd struct {
	List inboxListCmd `cmd:"" default:"withargs" help:"Show what waits for you."`
	Read inboxReadCmd `cmd:"" help:"Mark entries as read, on your other devices too."`

	Notice   noticeCmd   `cmd:"" help:"Accept or decline what strangers have shared with you."`
	SetAside setAsideCmd `cmd:"" help:"Review edits that were made while their author was being removed, or their document deleted or moved."`
	Unsaved  unsavedCmd  `cmd:"" help:"List or copy out the work that was unsaved when you lost access."`
	Late     lateCmd     `cmd:"" help:"Review revocations that were signed by someone already removed."`
	Reissue  reissueCmd  `cmd:"" help:"Give back the access that such revocations took."`
}

type inboxListCmd struct {
	Limit int `default:"100" placeholder:"N" help:"Show at most this many entries. 0 shows all."`
}

func (l inboxListCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	inbox, err := c.Inbox(ctx, client.InboxOptions{Limit: l.Limit})
	if err != nil {
		return err
	}
	if inbox.More > 0 {
		e.note("Left out %d more. --limit 0 shows all.", inbox.More)
	}
	if inbox.Unknown > 0 {
		e.note("There may be more in %s that this device cannot read yet.", count(inbox.Unknown, "document"))
	}
	return e.result(inbox, func() {
		for _, waiting := range inbox.ToReview {
			e.say("To review: %s. See `%s`.", waiting.Text, waiting.Command)
		}
		table(e, inbox.Entries, "Nothing is unread.", func(entry client.InboxEntry) []string {
			return []string{short(entry.ID), timestamp(entry.Time), entry.ScopePath + ":" + entry.Path, cmp.Or(entry.AuthorName, short(entry.Author)) + " " + deed(entry)}
		})
	})
}

func deed(entry client.InboxEntry) string {
	switch {
	case entry.Kind == client.InboxImport:
		return "changed it and " + count(entry.Count-1, "other document")
	case entry.Deleted:
		return "deleted it or moved it away"
	case entry.PassedOn:
		return "passed on a change through a share"
	case entry.Kind == client.InboxChange && entry.From == "":
		return "added it"
	case entry.Kind == client.InboxChange:
		return fmt.Sprintf("changed it from version %s to %s", short(entry.From), short(entry.To))
	}
	return map[client.InboxKind]string{
		client.InboxMention: "mentioned you", client.InboxSuggestion: "suggested a change", client.InboxReply: "replied", client.InboxComment: "commented",
		client.InboxAccepted: "accepted the suggestion", client.InboxDeclined: "declined the suggestion",
	}[entry.Kind] + " in thread " + short(entry.Thread) + when(entry.Text != "", fmt.Sprintf(": %.200q", entry.Text))
}

type inboxReadCmd struct {
	Entries []string `arg:"" optional:"" help:"Their IDs from \"harborline inbox\"."`
	All     bool     `help:"Mark every entry."`
}

func (r inboxReadCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	marked, err := c.MarkRead(ctx, client.MarkReadRequest{Entries: r.Entries, All: r.All})
	if err != nil {
		return err
	} else if marked.Read < len(r.Entries) {
		return client.Errorf(client.CodeNotFound, "marked %d of %d: the inbox does not have the rest", marked.Read, len(r.Entries)).
			WithHint("an entry gets a new ID when it grows; `harborline inbox` shows them")
	}
	return e.result(marked, func() { e.say("Marked %d as read.", marked.Read) })
}
