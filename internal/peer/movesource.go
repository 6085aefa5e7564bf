package peer

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/people/invitations"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Releases before aliases met sources under the everyday key. Such a space cannot be
// given another owner unseen, so its source is invited to a new one, with a copy of its documents.

// movedNote tells the source, in the old space, where to go.
const (
	movedNotePath = "we have moved.txt"
	movedNote     = `This conversation has moved to a safer place, with copies of our documents. Before %s, run:

    harborline --home NEW-FOLDER source join LINK --proxy 127.0.0.1:9050

Then delete the folder that you use now. LINK is:

%s
`
)

// InviteSource makes an alias, a space for it and one outside source, and the link that
// admits the source. If ctx ends before the space is made, nothing is kept.
func (as *Aliases) InviteSource(ctx context.Context, req schema.SourceRequest) (schema.Invitation, error) {
	if req.Replace != "" {
		return as.replaceLink(req)
	} else if req.From == "" {
		return as.invite(ctx, req)
	}
	old, err := as.everyday.Names.Space(req.From)
	if err != nil {
		return schema.Invitation{}, err
	} else if !as.everyday.meetsSourceOpenly(old) {
		return schema.Invitation{}, schema.Errorf(schema.CodeInvalid, "%q is not a source's space under your everyday key", input.Clip(req.From)).
			WithHint("`harborline status` names any that are")
	}
	out, err := as.invite(ctx, req)
	if err != nil {
		return out, err
	}
	q, err := as.everyday.For(out.Scope)
	if err != nil {
		return schema.Invitation{}, err
	}
	if err = as.everyday.moveSource(ctx, catalog.RootOf(old), q, out); err != nil {
		err = fmt.Errorf("%w; delete the unfinished space %q before you try again", err, out.Scope)
		return schema.Invitation{}, errors.Join(err, q.Invitations.CloseInvitations(schema.InvitationWithdrawn, func(invitations.Invitation) bool { return true }))
	}
	return out, nil
}

// moveSource leaves the old space as it is, but for the note. The copies are durable before that is written.
func (p *Peer) moveSource(ctx context.Context, from vault.Scope, q *Peer, link schema.Invitation) error {
	listing, err := p.vault.List(from)
	if err != nil {
		return err
	}
	for _, entry := range listing.Entries {
		if entry.Path == movedNotePath {
			continue
		}
		content, err := p.vault.Open(from, entry.Resource, item.ID{})
		if err == nil {
			_, err = q.vault.Put(ctx, catalog.RootOf(q.cover.space), vault.Write{Path: entry.Path, Bulk: true}, content)
		}
		if err != nil {
			return fmt.Errorf("copying %q: %w", input.Clip(entry.Path), err)
		}
	}
	if err := q.node.Sync(ctx); err != nil {
		return err
	}
	note := fmt.Sprintf(movedNote, link.Expires.UTC().Format("2006-01-02 15:04 MST"), link.Link)
	if _, err := p.vault.Put(ctx, from, vault.Write{Path: movedNotePath}, strings.NewReader(note)); err != nil {
		return err
	}
	return p.node.Sync(ctx)
}

// meetsSourceOpenly reports whether this everyday identity owns a space that is shared with a source.
func (p *Peer) meetsSourceOpenly(space authority.SpaceID) bool {
	if !p.catalog.Owns(space) || p.catalog.Deleted(catalog.RootOf(space)) {
		return false
	}
	forSource, _ := p.catalog.ForSource(space)
	return forSource
}

// openSourceProblems asks for each such space to be moved.
func (p *Peer) openSourceProblems() (problems []string) {
	for _, space := range p.node.Spaces() {
		if p.Self.IsEveryday() && p.meetsSourceOpenly(space) {
			problems = append(problems, fmt.Sprintf("the hosts of the source's space %q see your everyday key: run `harborline source invite --from %.12s`, "+
				"and delete the old space once the source has moved", p.catalog.LastName(space), space))
		}
	}
	return problems
}
