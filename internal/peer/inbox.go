package peer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harborline/internal/app/local/unsaved"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/schema"
)

// Inbox covers every identity.
func (c Combined) Inbox(ctx context.Context, opts schema.InboxOptions) (out schema.Inbox, err error) {
	c.awaitAliases()
	all, err := gather(c, "", func(q *Peer) ([]schema.InboxEntry, error) {
		entries, unknown, err := q.inbox.Entries(ctx)
		out.Unknown += unknown
		return entries, err
	})
	slices.SortFunc(all, func(a, b schema.InboxEntry) int {
		return cmp.Or(cmp.Compare(len(b.Thread), len(a.Thread)), b.Time.Compare(a.Time), cmp.Compare(a.ID, b.ID))
	})
	shown := min(len(all), cmp.Or(opts.Limit, len(all)))
	if out.Entries, out.More = all[:shown], len(all)-shown; err == nil && !opts.OnlyEntries {
		out.ToReview, err = c.toReview(ctx)
	}
	return out, err
}

// MarkRead covers every identity.
func (c Combined) MarkRead(ctx context.Context, req schema.MarkReadRequest) (out schema.MarkedRead, _ error) {
	if req.All == (len(req.Entries) > 0) {
		return out, schema.Errorf(schema.CodeInvalid, "name some entries, or else ask for all")
	}
	for _, q := range c.Identities() {
		read, err := q.inbox.MarkRead(ctx, req)
		if err != nil {
			return out, err
		}
		out.Read += read
	}
	return out, nil
}

func (c Combined) toReview(ctx context.Context) (list []schema.ToReview, _ error) {
	add := func(command, format string, args ...any) {
		list = append(list, schema.ToReview{Text: fmt.Sprintf(format, args...), Command: "harborline " + command})
	}
	for _, d := range c.Devices.List() {
		if name := cmp.Or(d.Name, schema.Names(nil).Of(d.Device)); d.Unreviewed > 0 {
			add("device list", "The device %q let people in before it was retired", name)
		} else if d.New {
			add("device list", "The new device %q acts as you", name)
		}
	}
	for _, q := range c.Identities() {
		for _, space := range q.node.Spaces() {
			if level, _ := q.catalog.LevelIn(catalog.RootOf(space)); level != authority.Admin { // an unknown space gives no rights
				continue
			} else if cuts, err := q.Access.LateCuts(space.String()); err != nil {
				return nil, err
			} else if len(cuts) > 0 {
				add("inbox late list "+schema.Names(nil).Of(space.String()), "Someone changed access to %q after their removal", q.catalog.ScopePath(catalog.RootOf(space)))
			}
		}
	}
	for _, q := range c.Members.Show().Questions {
		add("members", "%s", q.Text)
	}
	for _, n := range c.Joining.Notices() {
		add("inbox notice list", "Someone who is no contact invites you to %q", cmp.Or(n.SpaceName, n.Space))
	}
	setAside, err := c.SetAside("")
	for _, v := range setAside {
		if q, unknown := c.For(v.Scope); unknown == nil {
			if scope, _ := q.Names.Describe(v.Scope); scope.Level == schema.Write || scope.Level == schema.Admin { // one that was just lost has no level
				add("inbox set-aside list", "%q has a change that was set aside", v.Path)
			}
		}
	}
	for _, f := range c.Folders() {
		for _, p := range f.Problems {
			if p.Kind == schema.ProblemHeld {
				add("folder list", "The folder %q holds back %q", f.Dir, p.Path)
			}
		}
	}
	files, unlisted := unsaved.In(c.home).List()
	for _, f := range files {
		add("inbox unsaved", "%q was not yet saved when you lost access", f.Name)
	}
	questions, unasked := c.questionsToReview(ctx)
	return slices.Compact(append(list, questions...)), cmp.Or(err, unlisted, unasked)
}
