package peer

import (
	"context"
	"slices"
	"strings"

	"harborline/internal/app/documents/inbox"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/lookup/events"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/copylink"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/trails"
	"harborline/internal/app/people/guests"
	"harborline/internal/app/people/invitations"
	"harborline/internal/app/people/members"
	"harborline/internal/app/publishing/following"
	"harborline/internal/app/spaces/joining"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// observeNode hears of everything that replication does, in order. It must not wait.
func (p *Peer) observeNode(e replicate.Event) {
	p.vault.Handle(e)
	p.folders.HandleNode(e)
	p.Documents.HandleNode(e)
	p.tellMembers(e)
	p.everyday().searching.HandleNode(e)
	scope, space := vault.Scope{Space: e.Space, ID: e.Scope}, e.Space // A closure that used e would put every event on the heap.
	switch e.Kind {
	case replicate.RecordsAdded:
		p.catalog.Forget(e.Space)
		p.upkeep.Mark(e.Space)
		if p.role == mesh.RoleCommunity && !slices.Contains(p.home.Settings.Get().Hosted, e.Space) {
			p.hostedChanged.Ring()
		}
		if p.Self.IsAlias {
			p.pokeAliases() // They may keep its space off this device.
		}
		p.watchers.Publish(events.Happening{Kind: schema.EventAccess, Scope: vault.Scope{Space: e.Space}, Records: events.Notable(e.Records)})
	case replicate.ScopeLost:
		p.hostedChanged.Ring()
		p.catalog.Forget(e.Space)
		p.watchers.Publish(events.Happening{Kind: schema.EventScopeLost, Scope: scope})
	case replicate.NeighboursWanted:
		p.life.Go(func(context.Context) { p.neighbours.Offer(space) })
	case replicate.StateChanged:
		p.watchers.Publish(events.Happening{Kind: schema.EventState, Scope: scope, Resource: e.Resource, Version: e.Version})
	case replicate.BecameCurrent:
		if p.role != mesh.RoleCommunity {
			p.life.Go(func(ctx context.Context) { p.hostClock.Check(ctx, space) })
		}
		if p.upgrading.HasRulesToStart() {
			p.upkeep.Mark(e.Space)
		}
		if card := p.Self.Stored.Get(); card != nil && len(card.Retirements) > 0 {
			p.upkeep.Mark(e.Space)
			p.pokeAliases() // A key that replaces a retired one waits for current records.
		}
		news := events.Happening{Kind: schema.EventInSync, Scope: vault.Scope{Space: e.Space}}
		if p.catalog.ShowsDevice(e.Space, e.Device) {
			news.Device = e.Device
		}
		p.watchers.Publish(news)
	default:
	}
}

// observeVault hears of what has become readable. It must not wait.
func (p *Peer) observeVault(e vault.Event) {
	p.settling.Handle(e)
	p.guestKeeper.Handle(e)
	p.originals.Handle(e)
	about, ofOne := publication.Concerns(p.node, e)
	if ofOne {
		p.originals.ReviewOnly(e.Scope.Space, trails.Only{about: true})
	} else if e.Kind == vault.Erased || e.Scope.ID == e.Scope.Space.Public() { // Neither changes a trail.
		p.originals.Review(e.Scope.Space)
	}
	if e.Kind == vault.NoteChanged && leftovers.IsTopic(e.Topic) || e.Kind == vault.Readable && p.crossesErasure(e) ||
		e.Kind == vault.Erased && (p.node.Eraser.WasErased(e.Scope.Space, e.Scope.ID, e.Resource) || p.node.Eraser.CountFor(e.Scope.Space, e.Scope.ID, e.Resource) > 0) {
		p.erased.Review(e.Scope.Space)
	}
	p.pinned.Handle(e)
	p.lateCuts.Handle(e)
	p.Redacting.Handle(e)
	p.folders.HandleVault(e)
	p.everyday().searching.HandleVault(e)
	switch e.Kind {
	case vault.Readable:
		p.watchers.Publish(events.Happening{Kind: schema.EventVersion, Scope: e.Scope, Resource: e.Resource, Version: e.Version, Device: e.Author})
	case vault.Changed, vault.Relisted:
		p.watchers.Publish(events.Happening{Kind: schema.EventDocument, Scope: e.Scope, Resource: e.Resource})
	case vault.Erased:
		p.Teams.Due.Mark(e.Scope.Space) // It may be a team that is deleted.
		p.watchers.Publish(events.Happening{Kind: schema.EventErased, Scope: e.Scope, Resource: e.Resource})
	case vault.Remarked:
		p.watchers.Publish(events.Happening{Kind: schema.EventComment, Scope: e.Scope, Resource: e.Resource, Device: e.Author})
	case vault.NoteChanged:
		if note.IsTimes(e.Topic) || guests.IsProgress(e.Topic) {
			return
		}
		p.catalog.ForgetNotes(e.Scope)
		if strings.HasPrefix(e.Topic, note.TeamLeaversTopics) {
			p.Teams.Due.Mark(e.Scope.Space)
		}
		if e.Topic != (note.Member{}).Topic() && !ofOne && !copylink.IsTopic(e.Topic) {
			p.upkeep.Mark(e.Scope.Space)
		}
		p.watchers.Publish(events.Happening{Kind: schema.EventName, Scope: e.Scope})
	case vault.Exported:
		p.life.LogFailure("exporting unsaved work", e.Err)
		p.watchers.Publish(events.Happening{Kind: schema.EventExported, Scope: e.Scope, Exported: e.Dir})
	}
}

// crossesErasure reports whether a new version was made from an erased one. It may be the end of a move.
func (p *Peer) crossesErasure(e vault.Event) bool {
	return p.node.Eraser.Unspared(e.Scope.Space, e.Scope.ID, e.Resource, e.Version)
}

// receiveNotice passes a notice to the handler for its kind. A notice may come
// more than once, and comes again if its handler fails.
func (p *Peer) receiveNotice(notice mesh.Notice) error {
	if p.role == mesh.RoleCommunity || p.Contacts.IsRetired(notice.From) || p.Self.IsAlias && notice.Kind != invitations.AcceptanceKind {
		return nil
	}
	handlers := map[string]func(mesh.Notice) error{
		joining.GrantNoticeKind:    p.Joining.ReceiveGrantNotice,
		invitations.AcceptanceKind: p.Invitations.ReceiveAcceptance,
		invitations.VerdictKind:    p.Invitations.ReceiveVerdict,
		members.WelcomeKind:        p.Members.ReceiveWelcome,
		members.ProposalKind:       p.Members.ReceiveProposal,
		members.DroppedKind:        p.Members.ReceiveDropped,
		members.LapseKind:          p.Members.ReceiveLapse,
	}
	if handle, known := handlers[notice.Kind]; known {
		return handle(notice)
	}
	return nil
}

// register waits for the first exchange with a home peer, and then lists the
// contacts that the list lacks: those added just before the store was lost.
func (p *Peer) register(ctx context.Context) {
	if p.mesh.Ready(ctx) != nil {
		return
	}
	listed := p.mesh.List()
	for person, c := range p.Contacts.Table.Get() {
		if listed[ownlist.Key(ownlist.ContactEntry, person)] == nil && !p.Self.IsAlias {
			p.ownList.Publish(ownlist.ContactEntry, person, c)
		}
	}
	p.Self.Registered.Store(true)
	p.pokeAliases()
	if p.role == mesh.RoleDevice {
		p.life.Go(func(ctx context.Context) { p.Devices.KeepSalvaging(ctx, p.config.ReviewEvery) })
	}
}

// isMinorEntry reports whether an entry of the person's list gives way to their spaces and sources.
func isMinorEntry(key string) bool {
	kind, _, _ := strings.Cut(key, "/")
	return kind == ownlist.ContactEntry || kind == following.ListEntry || kind == inbox.ListEntry
}

// learnListEntry applies a change that another of the person's devices made. A nil value is a deletion.
func (p *Peer) learnListEntry(key string, value []byte) {
	var err error
	switch kind, id, _ := strings.Cut(key, "/"); kind {
	case ownlist.SpaceEntry:
		if !p.Self.Forgetful { // A visit fetches only the conversation that its link picks.
			err = p.Joining.LearnSpace(value)
		}
	case ownlist.ContactEntry:
		err = p.Contacts.LearnContact(id, value)
	case members.ListEntry:
		err = p.Members.Learn(value)
	case following.ListEntry:
		err = p.Following.Learn(id)
	case ownlist.AliasEntry, ownlist.AliasKeyEntry, ownlist.AliasTermsEntry:
		p.pokeAliases()
	}
	p.life.LogFailure("applying the list", err)
}
