// Package guests shares one document with one person, its guest, while the team keeps it where it is.
//
// Rights exist per scope. So each share is a group of its own inside the document's
// scope, which holds a copy. The devices of the scope's admins read both, and keep them in step.
// A share lasts as long as a grant on its group does.
package guests

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/guard/disclosure"
	"harborline/internal/app/guard/door"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/people/access"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service makes, lists and ends shares. A [Keeper] keeps them in step.
type Service struct {
	Device *identity.Device
	Node   *replicate.Node
	Vault  *vault.Vault

	Life       *lifetime.Lifetime
	Catalog    *catalog.Catalog
	Names      *naming.Resolver
	Ledger     *records.Ledger
	Access     *access.Service
	Finder     *locate.Finder
	Disclosure *disclosure.Checker
	Door       *door.Door
	// Outlast keeps the comments on some versions of a document that are about to be erased.
	Outlast func(context.Context, vault.Scope, item.ResourceID, []item.ID) error

	// turns lets one goroutine at a time work on the shares of a document.
	turns await.Locks[item.ResourceID]
	// held has, by group, the [heldVersion] that waits for consent.
	held sync.Map
}

// Share gives a person one document as it is now. Sharing it with them again changes the terms, and releases a held version.
func (s *Service) Share(ctx context.Context, req schema.ShareRequest) (schema.Shared, error) {
	at, err := s.administered(req.Doc)
	if err == nil {
		err = s.Catalog.CheckNotGuestCopy(at.Scope, "shared")
	}
	if err != nil {
		return schema.Shared{}, err
	}
	card, err := s.checkGuest(at.Scope, req)
	if err != nil {
		return schema.Shared{}, err
	}
	if err := s.Access.Reach.CheckMayEnter(at.Scope.Space, card.Person); err != nil {
		return schema.Shared{}, err
	}
	original, err := s.Door.Clear(door.Begin(ctx, time.Duration(req.Timeout)), door.Exit{From: at.Doc(), ToGuest: true, Consent: schema.Consent{Confirmed: req.Confirmed, Answers: req.Answers}})
	if err != nil {
		return schema.Shared{}, locate.About(req.Doc, err)
	}
	if err := s.turns.Lock(ctx, at.Resource); err != nil {
		return schema.Shared{}, err
	}
	defer s.turns.Unlock(at.Resource)
	l, exists := s.linkTo(at, card.Person)
	if exists {
		err = s.refresh(ctx, l, original.Entry, req.Confirmed)
	} else {
		l, err = s.begin(ctx, original, card.Person)
	}
	if err != nil {
		return schema.Shared{}, err
	}
	granted, err := s.Access.Admit(ctx, schema.GrantRequest{Who: req.Who, Scope: l.group.ID.String(), Level: req.Level, Until: req.Until})
	if apitypes.Failed(err) {
		return schema.Shared{}, err
	}
	if exists {
		grant, _ := input.ParseID[authority.RecordID]("grant ID", granted.Grant) // the peer has just made it
		var cuts []*authority.Record
		var unfinished error
		for _, each := range s.linksOf(at) { // Two admins may have shared it apart.
			if each.Person != card.Person {
				continue
			}
			made, err := s.revoke(each, grant)
			if apitypes.Failed(err) {
				return schema.Shared{}, err
			}
			cuts, unfinished = append(cuts, made...), cmp.Or(unfinished, err)
		}
		_, unconfirmed := s.Ledger.ConfirmRecords(ctx, l.group, req.Waiting, cuts...)
		err = cmp.Or(err, unfinished, unconfirmed)
	}
	s.Life.LogFailure("preparing a share's end", s.prepareEnd(l, s.grantsOf(l)))
	all := s.linksOf(at)
	for _, each := range all {
		s.Life.LogFailure("telling a guest of others", s.tellOfOthers(each, all))
	}
	out := schema.Shared{Link: granted.Link}
	if shares := s.describe(l); len(shares) > 0 {
		out.Share = shares[0]
	}
	return out, err
}

// refresh brings a share's copy into step. It fails if the current version needs consent that it lacks.
func (s *Service) refresh(ctx context.Context, l link, current vault.Entry, confirmed bool) error {
	if confirmed {
		return s.newRound(ctx, l, new(sums)).run(current.Version)
	} else if err := s.newRound(ctx, l, new(sums)).run(item.ID{}); err != nil {
		return err
	} else if held, is := s.held.Load(l.group); is {
		return audience.Held(current.Path, schema.Disclosure{Warnings: held.(heldVersion).warnings})
	}
	return nil
}

// administered finds a document whose shares this device may change.
func (s *Service) administered(doc schema.Doc) (locate.Document, error) {
	at, err := s.Finder.Find(doc)
	switch {
	case err != nil:
		return at, err
	case at.Scope.ID == at.Scope.Space.Public():
		return at, schema.Errorf(schema.CodeInvalid, "anyone can read a public document").WithHint("send them its public link")
	}
	return at, s.Names.Require(at.Scope, authority.Admin)
}

// checkGuest refuses what the grant would, before a group is made for it.
func (s *Service) checkGuest(team vault.Scope, req schema.ShareRequest) (identity.Card, error) {
	if req.Level != schema.Read && req.Level != schema.Commenter && req.Level != schema.Write {
		return identity.Card{}, schema.Errorf(schema.CodeInvalid, "one document is shared for read, comment or write, not %q", input.Clip(string(req.Level)))
	}
	wanted, _ := input.ParseLevel(req.Level) // it is one of the three
	_, err := input.EndDate(req.Until)
	if err = cmp.Or(err, input.CheckWaiting(req.Waiting)); err != nil {
		return identity.Card{}, err
	}
	card, err := s.Names.Grantee(req.Who)
	if err != nil {
		return card, err
	}
	has, err := catalog.InGraph(s.Node, team.Space, func(g *authority.Graph) (authority.Level, error) {
		return s.Catalog.ViewOf(g).Level(g, card.Person, team.ID), nil
	})
	if err == nil && has >= wanted {
		err = schema.Errorf(schema.CodeExists, "they already have %s access to all of %s", has, s.Catalog.ScopePath(team))
	}
	return card, cmp.Or(err, s.Access.Reach.CheckMayReadIn(team.Space, card))
}

// linkTo returns a document's live share with a person.
func (s *Service) linkTo(at locate.Document, person identity.PersonID) (link, bool) {
	for _, l := range s.linksOf(at) {
		if l.Person == person && len(s.grantsOf(l)) > 0 && !s.wasDeleted(l) {
			return l, true
		}
	}
	return link{}, false
}

// begin makes a share's group, its note and its copy. Until the grant follows, only admins can read those.
func (s *Service) begin(ctx context.Context, original door.Cleared, person identity.PersonID) (link, error) {
	team := original.Entry.Scope
	l := link{
		Share: note.Share{Resource: original.Entry.Resource, Version: original.Entry.Version, Person: person, Salt: identity.NewSeed()},
		team:  team, group: vault.Scope{Space: team.Space}, maker: s.Device.ID(),
	}
	l.Deletions = strings.Join(s.deletions(team, l.Resource), "")
	if err := s.Ledger.CheckRoom(ctx); err != nil {
		return l, err
	}
	if err := s.Ledger.Change(team.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		record, err := g.Group(s.Device, team.ID, l.nonce())
		if err == nil {
			l.group.ID = authority.ScopeID(record.ID())
		}
		return records.One(record, err)
	}); err != nil {
		return l, err
	}
	names := make([]string, len(s.Catalog.Lineage(l.group)))
	names[0], names[len(names)-1] = s.Catalog.ScopeNames(team.Space)[team.Space.Root()], catalog.GuestGroupName(l.group.ID)
	if err := s.Catalog.WriteNote(l.group, note.Name{Path: names}); err != nil {
		return l, err
	}
	if _, err := s.Vault.SetNote(team, note.ShareTopic+l.group.ID.String(), codec.Marshal(l.Share)); err != nil {
		return l, err
	}
	s.Catalog.ForgetNotes(team)
	_, err := s.Vault.Put(ctx, l.group, vault.Write{New: true, Seed: l.group.ID, Path: titleOf(original.Current), Action: document.Mirrored}, original)
	return l, err
}

// End takes a document from a guest, and waits until that is confirmed.
func (s *Service) End(ctx context.Context, req schema.UnshareRequest) (schema.Confirmation, error) {
	if err := input.CheckWaiting(req.Waiting); err != nil {
		return schema.Confirmation{}, err
	}
	at, err := s.administered(req.Doc)
	if err != nil {
		return schema.Confirmation{}, err
	}
	person, unknown := s.Names.Member(at.Scope.Space, req.Who)
	var cuts []*authority.Record
	var unfinished error
	for _, l := range s.linksOf(at) {
		isMeant := func(share schema.Share) bool {
			return unknown == nil && share.Person == person.String() || unknown != nil && share.Name == req.Who
		}
		if !slices.ContainsFunc(s.describe(l), isMeant) {
			continue
		}
		made, err := s.revoke(l, authority.RecordID{})
		if apitypes.Failed(err) {
			return schema.Confirmation{}, err
		}
		cuts, unfinished = append(cuts, made...), cmp.Or(unfinished, err)
	}
	if len(cuts) == 0 {
		return schema.Confirmation{}, cmp.Or[error](unknown, schema.Errorf(schema.CodeNotFound, "%q is not shared with them", input.Clip(req.Doc.String())).
			WithHint("`harborline shares SCOPE` lists what is"))
	}
	confirmation, err := s.Ledger.ConfirmRecords(ctx, at.Scope, req.Waiting, cuts...)
	return confirmation, cmp.Or(unfinished, err)
}

// List returns the live shares of a document, or of a whole scope if doc names none.
func (s *Service) List(doc schema.Doc) ([]schema.Share, error) {
	team, err := s.Names.ReadableScope(doc.Scope)
	if err != nil {
		return nil, err
	}
	links := s.linksIn(team)
	if doc.Path != "" || doc.Resource != "" {
		at, err := s.Finder.FindCurrent(doc)
		if err != nil {
			return nil, err
		}
		links = s.linksOf(at)
	}
	shares := []schema.Share{}
	for _, l := range links {
		shares = append(shares, s.describe(l)...)
	}
	slices.SortFunc(shares, func(a, b schema.Share) int { return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Name, b.Name)) })
	return shares, nil
}

// Readers returns the guests of target, if that is SCOPE:PATH, as entries of its roster.
func (s *Service) Readers(target string) (guests []schema.Access) {
	scope, name, _ := strings.Cut(target, ":")
	if name == "" {
		return nil
	}
	if team, err := s.Names.Scope(scope); err != nil || len(s.Vault.Topics(team, note.ShareTopic)) == 0 {
		return nil
	}
	shares, _ := s.List(schema.Doc{Scope: scope, Path: name}) // a path with no document has no guests
	for _, share := range shares {
		guests = append(guests, schema.Access{Person: share.Person, Name: share.Name, Level: share.Level, Guest: true, Through: "a share of this document alone"})
	}
	return guests
}

// Groups returns the groups of a document's shares, ended ones too.
func (s *Service) Groups(doc schema.Doc) ([]authority.ScopeID, error) {
	at, err := s.Finder.Find(doc)
	if err != nil {
		return nil, err
	}
	return s.GroupsOf(at), nil
}

// GroupsOf is Groups for a document that has been found.
func (s *Service) GroupsOf(at locate.Document) (groups []authority.ScopeID) {
	for _, l := range s.linksOf(at) {
		groups = append(groups, l.group.ID)
	}
	return groups
}

// GroupsIn returns the groups of the shares of a scope's documents, ended ones too.
func (s *Service) GroupsIn(team vault.Scope) (groups []authority.ScopeID) {
	for _, l := range s.linksIn(team) {
		groups = append(groups, l.group.ID)
	}
	return groups
}

// describe has an entry for each live grant on a share's group, the guest's first. An admin may have added others.
func (s *Service) describe(l link) (shares []schema.Share) {
	grants := s.grantsOf(l)
	if len(grants) == 0 {
		return nil
	}
	names := s.Names.In(l.team.Space)
	original, _ := s.Vault.Stat(l.team, l.Resource, item.ID{}) // an erased one has no path
	for _, grant := range grants {
		share := schema.Share{
			Scope: l.team.ID.String(), Resource: l.Resource.String(), Path: original.Path, Group: l.group.ID.String(),
			Level: apitypes.Level(grant.Level), Until: apitypes.Grant(grant).Until, Name: "members of a group", HeldBack: isHold(s.holdChanges(l)),
		}
		if held, is := s.held.Load(l.group); is {
			share.Held, share.HeldBack = held.(heldVersion).warnings, true
		}
		share.Behind = !share.HeldBack && !s.mayTend(l.team) && original.Version != l.Version && !s.wasPassedOn(l, original.Version)
		if grant.To.Scope == (authority.ScopeID{}) {
			share.Person = grant.To.Person.String()
			share.Name = names[share.Person]
		}
		if grant.To.Person == l.Person {
			share.Name = cmp.Or(share.Name, s.Catalog.GuestName(l.team, l.group.ID), names.Of(share.Person))
			shares = slices.Insert(shares, 0, share)
		} else {
			shares = append(shares, share)
		}
	}
	return shares
}
