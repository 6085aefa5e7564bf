package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"harborline/internal/app/local/input"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/lookup/awaitsync"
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
		if as.everyday.mesh.Published() && !as.guardsHaveSpread(ctx) {
			return schema.Invitation{}, schema.Errorf(schema.CodeUnavailable, "nothing was changed: %s", guardsUnspread).WithHint("try again in a minute")
		}
		return as.replaceLink(req)
	} else if req.From == "" {
		return as.inviteListed(ctx, req)
	}
	old, err := as.everyday.Names.Space(req.From)
	if err != nil {
		return schema.Invitation{}, err
	} else if !as.everyday.meetsSourceOpenly(old) {
		return schema.Invitation{}, schema.Errorf(schema.CodeInvalid, "%q is not a source's space under your everyday key", input.Clip(req.From)).
			WithHint("`harborline status` names any that are")
	}
	out, err := as.inviteListed(ctx, req)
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

// inviteListed gives out the link only once a home peer has the alias in this person's list.
// Nothing else ties the two, so without that no other device could retire this one from the source's space.
func (as *Aliases) inviteListed(ctx context.Context, req schema.SourceRequest) (schema.Invitation, error) {
	p := as.everyday
	listed := func() bool {
		stored := func() bool { return len(p.home.Settings.Get().Peers) == 0 || p.mesh.Published() }
		p.life.Poll(ctx, awaitsync.JoinWait, stored)
		return stored()
	}
	if err := cmp.Or(p.Self.CheckManagesDevices(), p.Self.CheckMeetsSources()); err != nil {
		return schema.Invitation{}, err
	} else if !listed() {
		return schema.Invitation{}, schema.Errorf(schema.CodeUnavailable, "none of your home peers answers, and a source is invited only once one knows of it").
			WithHint("go online, and try again")
	}
	out, err := as.invite(ctx, req)
	if err == nil && !listed() {
		return schema.Invitation{}, schema.Errorf(schema.CodeTimeout, "the source's space was made, but none of your home peers has heard of it, so its link is held back").
			WithHint("once you are online, `harborline source invite --replace %.12s` gives one", out.Scope)
	} else if err == nil && !as.guardsHaveSpread(ctx) {
		return schema.Invitation{}, schema.Errorf(schema.CodeTimeout, "the source's space was made, but its link is held back: %s", guardsUnspread).
			WithHint("in a minute, `harborline source invite --replace %.12s` gives one", out.Scope)
	}
	return out, err
}

const guardsUnspread = "one of your home peers has yet to hear which hosts your other computers must not call"

// guardsHaveSpread waits until the person's other computers would learn of every guard from whichever home peer they ask.
func (as *Aliases) guardsHaveSpread(ctx context.Context) (spread bool) {
	p := as.everyday
	if len(p.home.Settings.Get().Peers) == 0 || len(p.mesh.Card().Unconfined()) <= 1 || len(ownlist.Guarded(p.mesh)) == 0 {
		return true
	}
	p.life.Poll(ctx, awaitsync.JoinWait, func() bool { spread = p.mesh.IsListSpread(p.life.Ctx); return spread })
	return spread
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
