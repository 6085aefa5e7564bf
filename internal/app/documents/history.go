package documents

import (
	"cmp"
	"errors"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// LogPage returns a document's history, newest first: the versions after one, if that is named, and at most limit, unless that is zero.
// A spell that began on the page before is named by the last version of that page.
func (s *Service) LogPage(doc schema.Doc, after string, limit int) ([]schema.Version, error) {
	at, err := s.Finder.Find(doc)
	if err != nil {
		return nil, err
	}
	names := s.Names.In(at.Scope.Space)
	last, err := s.Finder.Version(at, after)
	if err != nil {
		return nil, err
	}
	if after == "" && limit == 0 || s.Catalog.HidesVersions(at.Doc()) {
		versions, err := s.history(at, names)
		return pageOf(versions, last, limit), locate.About(doc, err)
	}
	log, err := s.Vault.LogBefore(at.Scope, at.Resource, last, cmp.Or(limit, schema.MaxPage))
	if err != nil {
		return nil, locate.About(doc, err)
	}
	return s.describeLog(at, log, vault.Spells(slices.Concat(log, s.Vault.Revisions(at.Scope, at.Resource, last))), names), nil
}

// pageOf cuts a page from a whole history. Nothing comes after a version that is not in it.
func pageOf(versions []schema.Version, after item.ID, limit int) []schema.Version {
	if after != (item.ID{}) {
		at := slices.IndexFunc(versions, func(v schema.Version) bool { return v.Version == after.String() })
		versions = versions[cmp.Or(at+1, len(versions)):]
	}
	return versions[:min(len(versions), cmp.Or(limit, len(versions)))]
}

var actionNames = map[document.Action]schema.Action{
	document.MovedHere: schema.MovedHere, document.MovedAway: schema.MovedAway, document.Restored: schema.Restored,
	document.Accepted: schema.Accepted, document.Declined: schema.Declined, document.Joined: schema.Merged, document.Conflicted: schema.Conflicted,
	document.Mirrored: schema.Mirrored,
}

func (s *Service) history(at locate.Document, names schema.Names) ([]schema.Version, error) {
	log, err := s.Vault.Log(at.Scope, at.Resource)
	if err != nil {
		return nil, err
	}
	shown, err := s.Catalog.ShownVersions(at.Doc())
	if err != nil {
		return nil, err
	}
	blanks, err := s.Catalog.BlanksOf(at.Doc())
	if err != nil {
		return nil, err
	}
	log = slices.DeleteFunc(log, func(r vault.Revision) bool { return !shown(r.Version) && !blanks.Has(r.Version) })
	return s.describeLog(at, log, vault.Spells(log), names), nil
}

// showsNothing reports whether a version is that of a conflict copy whose text has gone with the version that it showed, or is withheld.
func (s *Service) showsNothing(at locate.Document, r vault.Revision) bool {
	if !vault.IsConflictName(r.Path) {
		return false
	}
	made, err := s.Vault.Stat(at.Scope, at.Resource, r.Version)
	if err == nil && !made.Shows.IsZero() {
		_, err = s.Vault.Stat(at.Scope, made.Shows.Resource, made.Shows.Version)
	}
	return errors.Is(err, vault.ErrNotFound)
}

func (s *Service) describeLog(at locate.Document, log []vault.Revision, spells []item.ID, names schema.Names) []schema.Version {
	current, _ := s.Vault.Stat(at.Scope, at.Resource, item.ID{}) // there is none if all are set aside or locked
	if current.Version == (item.ID{}) {
		current.LeftBehind = s.Vault.LeftBehind(at.Scope, at.Resource)
	}
	versions, authorOf := make([]schema.Version, 0, len(log)), s.Catalog.AuthorsIn(at.Scope.Space)
	resource, scope := at.Resource.String(), at.Scope.ID.String()
	for i, r := range slices.Backward(log) {
		if r.Locked && s.Vault.IsStub(at.Scope, r.Version) || s.showsNothing(at, r) {
			continue
		}
		author := authorOf(r.Author)
		versions = append(versions, schema.Version{
			Version: r.Version.String(), Resource: resource, Scope: scope, Parents: apitypes.IDs(r.Parents),
			Path: r.Path, Size: r.Size, Time: r.Written, Modified: r.Time, Author: author, AuthorName: names[author], Device: r.Author.String(),
			Action: actionNames[r.Action], Typed: r.Typed, Spell: spells[i].String(),
			State: apitypes.State(s.Node.Writes.State(at.Scope.Space, r.Version)), Deleted: r.Deleted,
			Current: r.Version == current.Version && !current.Locked && len(current.Disputed) == 0, SetAside: r.Standing.SetAside(), Disputed: r.Standing == standing.Disputed, Locked: r.Locked,
			LeftBehind: slices.Contains(current.LeftBehind, r.Version), AfterGap: r.AfterGap, Damaged: r.Damaged,
			CrossedDeletion: slices.Contains(current.LeftBehind, r.Version) && current.Action != document.MovedAway, Was: apitypes.IDs(s.Node.Writes.StandsFor(r.Version)),
		})
	}
	return versions
}

// SetAside lists the versions and comments that wait for review in a scope and its groups, or everywhere.
func (s *Service) SetAside(scope string) ([]schema.Version, error) {
	var tops []vault.Scope
	if scope != "" {
		top, err := s.Names.Scope(scope)
		if err != nil {
			return nil, err
		}
		tops = append(tops, top)
	} else {
		for _, status := range s.Node.Status() {
			if status.SetAside > 0 || s.Settling.LeftBehindIn(status.Space) > 0 {
				tops = append(tops, catalog.RootOf(status.Space))
			}
		}
	}
	versions := []schema.Version{}
	for _, top := range tops {
		names := s.Names.In(top.Space)
		for _, id := range append(s.Catalog.ReadableScopes(top.Space), top.Space.Public()) {
			in := vault.Scope{Space: top.Space, ID: id}
			if !slices.Contains(s.Catalog.Lineage(in), top.ID) {
				continue
			}
			for _, doc := range s.Node.Latest.Documents(in.Space, in.ID) {
				waiting, err := s.toReview(in, doc, names)
				if err != nil {
					return nil, err
				}
				versions = append(versions, waiting...)
			}
		}
	}
	return versions, nil
}

// toReview returns a document's versions that wait for review. An edit that a move
// left behind is for its author, and for those who may write where the document is now.
func (s *Service) toReview(in vault.Scope, doc replicate.Document, names schema.Names) ([]schema.Version, error) {
	var shown vault.Entry
	if len(doc.Heads) > 1 {
		var err error
		if shown, err = s.Vault.Stat(in, doc.Resource, item.ID{}); vault.Unknown(err) { // One with no current version has left nothing behind.
			return nil, err
		}
	}
	if len(doc.Unseen) > 0 {
		shown.LeftBehind = s.Vault.LeftBehind(in, doc.Resource)
	}
	if doc.SetAside == 0 && len(shown.LeftBehind) == 0 {
		return nil, nil
	}
	if err := s.Finder.AwaitHistory(locate.Document{Scope: in, Resource: doc.Resource}); err != nil {
		return nil, err
	}
	mayCarry := shown.Action != document.MovedAway
	if !mayCarry {
		if there, found := s.Vault.Successor(shown); found {
			level, _ := s.Catalog.LevelIn(there.Scope) // on failure it is none
			mayCarry = level >= authority.Write
		}
	}
	me := s.Device.Person().String()
	history, err := s.history(locate.Document{Scope: in, Resource: doc.Resource}, names)
	if errors.Is(err, vault.ErrNotFound) { // It is a margin, or was deleted before this device was let in.
		return s.remarksToReview(in, doc.Resource, names)
	}
	return slices.DeleteFunc(history, func(v schema.Version) bool {
		return !v.SetAside && (!v.LeftBehind || !mayCarry && v.Author != me)
	}), err
}
