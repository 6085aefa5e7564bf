// Package erasing destroys documents, versions and whole scopes on every peer, and tells how far that has come.
package erasing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/people/access"
	"harborline/internal/app/people/guests"
	"harborline/internal/app/publishing"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service erases.
type Service struct {
	Node  *replicate.Node
	Vault *vault.Vault

	Life       *lifetime.Lifetime
	Catalog    *catalog.Catalog
	Names      *naming.Resolver
	Access     *access.Service
	Ledger     *records.Ledger
	Finder     *locate.Finder
	Publishing *publishing.Service
	Comments   *comments.Service
	Guests     *guests.Service
	Moves      moves.Service
}

// job is one request, with the erasures that it has made so far.
type job struct {
	*Service
	ctx    context.Context
	dryRun bool
	out    schema.Erased
	made   []made
	// leader is the document whose erasure decides about the others, if any does, and led are those that wait for it to be signed.
	leader vault.Doc
	led    []made
	// takedowns are of the public copies that this device cannot withdraw itself.
	takedowns []*schema.Takedown
	// moves is loaded by movedInto.
	moves map[item.ResourceID][]vault.Entry
	// unfinished are the moves into the document whose copies had not been saved.
	unfinished []moves.Move
	// inRival is set while the copy of a move that has lost is erased. Its original is reached from the move that stands.
	inRival bool
	// followed are the withheld originals that have been seen to. Writers can make the moves go round.
	followed []vault.Doc
	// copies and namesakes stay, unless they turn out to be among the documents that are destroyed.
	copies               []plainCopy
	namesakes, destroyed []item.ResourceID
}

type made struct {
	in vault.Scope
	id item.ID
}

func (s *Service) begin(ctx context.Context, in vault.Scope, dryRun bool) *job {
	return &job{Service: s, ctx: ctx, dryRun: dryRun, out: schema.Erased{
		Scope: in.ID.String(), ScopePath: s.Catalog.ScopePath(in), Withdrawn: []string{}, MovedFrom: []string{}, Stays: []string{}, Closes: []string{},
		Erasure: schema.Erasure{Done: []schema.Holder{}, Pending: []schema.Holder{}},
	}}
}

func (j *job) note(in vault.Scope, erasures []item.ID, err error) error {
	for _, id := range erasures {
		j.made = append(j.made, made{in, id})
	}
	return err
}

// order erases some versions of a document, or with none all of it. Nothing of a request is destroyed unless its leader is.
func (j *job) order(doc vault.Doc, versions []item.ID) error {
	joint := item.Joint{Led: j.leader != vault.Doc{} && doc != j.leader}
	if doc == j.leader {
		for _, x := range j.led {
			joint.Leads = append(joint.Leads, x.id)
		}
	}
	erasures, err := j.Vault.EraseJointly(j.ctx, doc, versions, joint)
	switch {
	case err != nil || len(erasures) == 0:
		return err
	case joint.Led:
		j.led = append(j.led, made{doc.Scope, erasures[len(erasures)-1]})
		return nil
	}
	j.made, j.led, j.leader = append(j.made, j.led...), nil, vault.Doc{}
	return j.note(doc.Scope, erasures, nil)
}

func (j *job) stays(format string, args ...any) {
	if what := fmt.Sprintf(format, args...); !slices.Contains(j.out.Stays, what) {
		j.out.Stays = append(j.out.Stays, what)
	}
}

// finish waits for what was made. After the first erasure nothing is reported as a failure, since it cannot be taken back.
func (j *job) finish(w schema.Waiting, err error) (schema.Erased, error) {
	if j.reportCopies(); len(j.made) == 0 {
		j.reportTakedowns()
		return j.out, err
	}
	var unconfirmed error
	j.out.Erasure, unconfirmed = j.confirm(j.ctx, j.made, w)
	unconfirmed = j.confirmTakedowns(w, unconfirmed)
	if j.reportTakedowns(); apitypes.Failed(err) {
		return j.out, apitypes.Partly("some of it was erased", err)
	}
	return j.out, cmp.Or(err, unconfirmed)
}

// Erase destroys a document or some of its versions, and waits until that is confirmed.
func (s *Service) Erase(ctx context.Context, req schema.EraseRequest) (schema.Erased, error) {
	at, err := s.Finder.Find(req.Doc)
	if err == nil {
		err = s.Names.Require(at.Scope, authority.Write)
	}
	if err != nil {
		return schema.Erased{}, err
	}
	at = s.Finder.OwnerOf(at, req.Doc, req.Version)
	j := s.begin(awaitsave.Patient(ctx, time.Duration(req.Timeout)), at.Scope, req.DryRun)
	j.out.Resource, j.out.Path = at.Resource.String(), req.Doc.Path
	only, err := s.versionsMeant(at, req)
	var twins []item.ID
	if err == nil {
		twins, err = j.findGuestCopies(at, only)
	}
	if err == nil && s.Vault.WithEveryRead(func() {
		if err = j.erase(at, only); err == nil {
			j.eraseGuestCopies(at, twins...)
		}
	}) != nil {
		j.stays("any copy that was overlooked, since some of this device's store could not be read meanwhile")
	}
	if errors.Is(err, replicate.ErrNotAlone) {
		err = schema.Errorf(schema.CodeForbidden, "%q has other people's work in it, so only an admin can erase this", input.Clip(req.Doc.String())).
			WithHint("`harborline who SCOPE` lists the admins")
	}
	if err = locate.About(req.Doc, err); len(j.takedowns) > 0 && len(j.made) == 0 && !req.DryRun {
		err = s.Publishing.AfterTakeDown(at.Doc(), err)
	}
	return j.finish(req.Waiting, err)
}

// versionsMeant returns the versions that a request names, or none if it is for the whole document.
func (s *Service) versionsMeant(at locate.Document, req schema.EraseRequest) ([]item.ID, error) {
	if req.Version == "" && len(req.Also) > 0 {
		return nil, schema.Errorf(schema.CodeInvalid, "more versions are named, but not the first")
	}
	version, err := s.Finder.Version(at, req.Version)
	if err != nil || version == (item.ID{}) {
		return nil, err
	}
	also := map[item.ID]bool{}
	for _, text := range req.Also {
		id, err := input.ParseID[item.ID]("version ID", text)
		if err != nil {
			return nil, err
		}
		also[id] = true
	}
	only := []item.ID{version}
	for _, r := range s.Node.Reader.History(at.Scope.Space, at.Resource) {
		if also[r.ID] && r.ID != version {
			only = append(only, r.ID)
		}
	}
	return only, nil
}

// erase destroys some versions, or with none named all.
func (j *job) erase(at locate.Document, only []item.ID) error {
	history := j.Node.Reader.History(at.Scope.Space, at.Resource)
	whole := len(only) == 0
	if j.out.Documents, j.out.Versions = 1, len(history); !whole {
		j.out.Version, j.out.Documents, j.out.Versions = only[0].String(), 0, len(only)
	}
	if err := j.Vault.MayErase(j.ctx, at.Scope, at.Resource, only); err != nil {
		return err
	}
	_, commented := j.Node.Latest.Document(at.Scope.Space, vault.MarginOf(at.Scope, at.Resource))
	switch {
	case whole:
		if err := j.mayEraseMargin(at); err != nil {
			return err
		}
	case commented && len(only) == len(history):
		return schema.Errorf(schema.CodeConflict, "no version would be left on this device, and nobody could then see or erase the document's comments").
			WithHint("erase the whole document by naming no version, or write a new version first")
	default:
		named := make(map[item.ID]bool, len(only))
		for _, id := range only {
			named[id] = true
		}
		history = slices.DeleteFunc(history, func(r replicate.Revision) bool { return !named[r.ID] })
	}
	j.noteCopies(at, history)
	if !whole {
		j.noteEarlier(at, only)
	}
	if commented && !whole {
		j.stays("what people wrote in their comments")
	}
	if at.Scope != publication.ScopeOf(at.Scope.Space) {
		j.leader = at.Doc()
	}
	// The public copy goes first, so that a crash cannot leave it up.
	err := j.erasePublic(at, only, whole)
	if err == nil {
		err = j.eraseConflictCopies(at, history)
	}
	if err == nil && whole && !j.dryRun {
		j.unfinished = slices.DeleteFunc(j.Moves.Into(at.Resource), func(m moves.Move) bool { return j.Vault.Trail(m.From).Last() != m.From })
		err = j.Moves.EndInto(j.ctx, at.Resource)
	}
	if err == nil && whole {
		err = j.eraseEarlier(at)
	}
	if err != nil || j.dryRun || at.Scope == publication.ScopeOf(at.Scope.Space) {
		return err
	}
	if err := j.Moves.EndOnto(j.ctx, at.Resource, only); err != nil {
		return err
	} else if whole {
		return j.destroy(at)
	}
	if err := j.Comments.Outlast(j.ctx, at.Scope, at.Resource, only); err != nil {
		return err
	}
	return j.order(at.Doc(), only)
}

// destroy erases a document and its comments. Those are ordered first: afterwards nothing could name them.
func (j *job) destroy(at locate.Document) error {
	if j.destroyed = append(j.destroyed, at.Resource); j.dryRun {
		return nil
	} else if err := j.eraseMargin(at); err != nil {
		return err
	}
	leftovers.AcknowledgeRestored(j.Vault, at.Doc())
	leftovers.NoteUnmoved(j.Vault, at.Doc())
	return j.order(at.Doc(), nil)
}

// eraseConflictCopies erases those that show one of some versions, and tells of the others that were made of them.
func (j *job) eraseConflictCopies(at locate.Document, versions []replicate.Revision) error {
	doomed := make(map[item.ID]bool, len(versions))
	for _, r := range versions {
		doomed[r.ID] = true
	}
	for _, r := range versions {
		made, err := (resolve.Settler{Vault: j.Vault}).ConflictCopy(at.Scope, r.ID)
		if doomed[made.Shows.Version] {
			if err := j.eraseConflictCopy(locate.Document{Scope: at.Scope, Resource: made.Resource}); err != nil {
				return err
			}
		} else if err == nil {
			j.stays("the conflict copy %q", made.Path)
		}
	}
	return nil
}

// eraseConflictCopy destroys what a conflict copy has of its own: its name, comments and public copies. Its text goes with the version that it shows.
func (j *job) eraseConflictCopy(at locate.Document) error {
	if j.Vault.MayErase(j.ctx, at.Scope, at.Resource, nil) != nil || j.mayEraseMargin(at) != nil {
		j.stays("the name of a conflict copy and any comments on it, which are no longer listed")
		return nil
	} else if err := j.erasePublic(at, nil, true); err != nil {
		return err
	}
	return j.destroy(at)
}

// noteCopies tells of the other documents that were made from some versions.
func (j *job) noteCopies(at locate.Document, versions []replicate.Revision) {
	current, err := j.Vault.Stat(at.Scope, at.Resource, item.ID{})
	if err != nil {
		return
	} else if current.Action == document.MovedAway || j.Moves.IsLeaving(at.Resource) {
		j.stays("the document in the space or group that it was moved to")
	}
	j.notePlainCopies(at, versions, current.Path, "")
	j.namesakes = slices.DeleteFunc(j.Vault.Namesakes(at.Scope, current.Path), func(other item.ResourceID) bool { return other == at.Resource })
}

// DeleteScope destroys every document of a space or group and of the groups in it, and waits until that is confirmed.
func (s *Service) DeleteScope(ctx context.Context, req schema.DeleteScopeRequest) (schema.Erased, error) {
	top, err := s.Names.Scope(req.Scope)
	switch {
	case err != nil:
		return schema.Erased{}, err
	case top == publication.ScopeOf(top.Space):
		return schema.Erased{}, schema.Errorf(schema.CodeInvalid, "the public scope goes only with its space").WithHint("`harborline erase` takes one public document down")
	case !s.Catalog.Owns(top.Space):
		return schema.Erased{}, schema.Errorf(schema.CodeForbidden, "only an owner can delete a space or a group").WithHint("`harborline who SCOPE` lists the owners")
	}
	j := s.begin(ctx, top, req.DryRun)
	var cuts []*authority.Record
	if err = j.deleteScope(top); err == nil && !req.DryRun {
		cuts, err = s.Access.EndGrantsToDeleted(top.Space)
	}
	out, err := j.finish(req.Waiting, err)
	if err == nil && len(cuts) > 0 {
		_, err = s.Ledger.ConfirmRecords(ctx, catalog.RootOf(top.Space), req.Waiting, cuts...)
	}
	return out, err
}

// noteClosing tells of the scopes that were open to the readers of some groups.
func (j *job) noteClosing(groups []vault.Scope) {
	ids := make([]authority.ScopeID, len(groups))
	for i, group := range groups {
		ids[i] = group.ID
	}
	for _, open := range j.Access.OpenTo(groups[0].Space, ids) {
		j.out.Closes = append(j.out.Closes, j.Catalog.ScopePath(open))
	}
}

func (j *job) deleteScope(top vault.Scope) error {
	public := publication.ScopeOf(top.Space)
	var scopes []vault.Scope
	for _, id := range j.Catalog.ScopesOf(top.Space) {
		if in := (vault.Scope{Space: top.Space, ID: id}); in != public && slices.Contains(j.Catalog.Lineage(in), top.ID) {
			scopes = append(scopes, in)
		}
	}
	j.noteMovedIn(scopes)
	j.noteClosing(scopes)
	published, whole := scopes, top.ID == top.Space.Root()
	if whole {
		published = append([]vault.Scope{public}, scopes...)
	}
	var foreign []locate.Document
	for _, in := range published {
		for _, doc := range j.Node.Latest.Documents(in.Space, in.ID) {
			at := locate.Document{Scope: in, Resource: doc.Resource}
			var elsewhere bool
			if err := j.Vault.WithEveryRead(func() { elsewhere = j.Publishing.Publications().IsPublicElsewhere(at.Doc()) }); err != nil {
				return err
			} else if elsewhere {
				foreign = append(foreign, at)
			} else if whole && in != public {
				continue
			}
			if err := j.erasePublic(at, nil, true); err != nil {
				return err
			}
		}
	}
	for _, at := range foreign { // The other space can tell that these have gone only if an erasure names them.
		if j.dryRun {
			break
		} else if _, err := j.Vault.EraseDocument(j.ctx, at.Scope, at.Resource); err != nil {
			return err
		}
		j.out.Documents++
	}
	for _, in := range slices.Backward(scopes) { // The top goes last, so that it can be named again after a crash.
		for _, doc := range j.Node.Latest.Documents(in.Space, in.ID) {
			if !j.Vault.IsMargin(in, doc) {
				j.out.Documents, j.out.Versions = j.out.Documents+1, j.out.Versions+doc.Versions
			}
		}
		if j.dryRun {
			continue
		}
		id, err := j.Vault.EraseScope(in)
		if err != nil {
			return err
		}
		j.made = append(j.made, made{in, id})
	}
	return nil
}
