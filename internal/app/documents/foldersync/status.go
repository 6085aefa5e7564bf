package foldersync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harborline/internal/authority"
	"harborline/internal/base/osfile"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
	"harborline/schema"
)

const diskFull = "the disk is full; syncing resumes when there is room"

// urgency orders problems.
var urgency = []schema.ProblemKind{
	schema.ProblemHeld, schema.ProblemUnsent, schema.ProblemError, schema.ProblemInUse,
	schema.ProblemConflict, schema.ProblemClash, schema.ProblemRestored, schema.ProblemWithdrawn, schema.ProblemSkipped,
}

// isOutOfStep reports whether a problem leaves a file unlike its document.
func isOutOfStep(p schema.FolderProblem) bool {
	return p.Kind == schema.ProblemError || p.Kind == schema.ProblemUnsent || p.Kind == schema.ProblemInUse || p.Kind == schema.ProblemHeld && p.Hold != schema.HoldSent
}

func (f *folder) describe(state schema.FolderState) *schema.Folder {
	return &schema.Folder{Dir: f.location, Scope: f.scope.ID.String(), State: state, Problems: []schema.FolderProblem{}}
}

// working keeps the status honest between taking the mail and acting on it.
func (f *folder) working() {
	if status := *f.status.Load(); status.State == schema.FolderInSync && f.inbox.busy() {
		status.State = schema.FolderSyncing
		f.status.Store(&status)
	}
}

// publish describes the folder as a pass has left it.
func (f *folder) publish(failure error) {
	status := f.describe(schema.FolderInSync)
	defer f.status.Store(status)
	status.Files, status.Unsaved = len(f.index.records[tracked]), f.index.unsaved
	switch {
	case isFull(failure) || errors.Is(failure, store.ErrFull):
		status.State, status.Reason = schema.FolderPaused, diskFull
	case failure != nil:
		status.State, status.Reason = schema.FolderPaused, osfile.Cause(failure).Error()
	case f.left:
		status.State, status.Files, status.Unsaved = schema.FolderRemoved, 0, 0
	default:
		status.ReadOnly = f.level < authority.Write
		r := report{f, status, map[vault.Scope]string{}}
		r.files()
		r.documents()
		if status.State == schema.FolderInSync && (status.Pending > 0 || f.more || !f.caughtUp || f.restore != nil) {
			status.State = schema.FolderSyncing
		} else if status.State == schema.FolderInSync && (len(f.stuck) > 0 || slices.ContainsFunc(status.Problems, isOutOfStep)) {
			status.State = schema.FolderIncomplete
		}
		slices.SortFunc(status.Problems, func(a, b schema.FolderProblem) int {
			return cmp.Or(cmp.Compare(slices.Index(urgency, a.Kind), slices.Index(urgency, b.Kind)), cmp.Compare(a.Path, b.Path))
		})
		if status.MoreProblems = max(0, len(status.Problems)-maxProblems); status.MoreProblems > 0 {
			status.Problems = slices.Clone(status.Problems[:maxProblems])
		}
	}
}

type report struct {
	*folder
	out *schema.Folder
	// origins has the sentence for the files held back from each scope.
	origins map[vault.Scope]string
}

func (r report) add(kind schema.ProblemKind, name, message string) {
	r.out.Problems = append(r.out.Problems, schema.FolderProblem{Kind: kind, Path: strings.ToValidUTF8(name, "\ufffd"), Message: message})
}

func (r report) held(about schema.HoldKind, name, message string) {
	r.add(schema.ProblemHeld, name, message)
	last := &r.out.Problems[len(r.out.Problems)-1]
	last.Hold, last.Question = about, r.index.records[held][r.Naming.key(name)].question()
}

func (r report) failure(name string, err error) {
	kind, message := schema.ProblemError, osfile.Cause(err).Error()
	hold, isHeld := errors.AsType[heldError](err)
	switch {
	case isHeld:
		if _, known := r.origins[hold.from]; !known && hold.from.ID != (authority.ScopeID{}) {
			r.origins[hold.from] = " It seems to come from " + r.ScopeName(hold.from) + "."
		}
		about := schema.HoldReaders
		if hold.undoes {
			about = schema.HoldUndoing
		}
		r.held(about, name, cmp.Or(hold.quoting, hold.reason)+"."+r.origins[hold.from]+" Send it with `harborline folder allow`, or drop it with `harborline folder discard`")
		return
	case errors.Is(err, errLeaving), errors.Is(err, errReadOnly), errors.Is(err, errNotTaken):
		kind = schema.ProblemUnsent
	case errors.Is(err, errInUse):
		kind = schema.ProblemInUse
	case errors.Is(err, errCutShort):
	case parked(err):
		kind = schema.ProblemSkipped
	case errors.Is(err, errChanged), errors.Is(err, errAwaited), errors.Is(err, vault.ErrNoKey):
		r.out.Pending++
		return
	case isFull(err) || errors.Is(err, store.ErrFull):
		r.out.State, r.out.Reason = schema.FolderPaused, diskFull
	}
	r.add(kind, name, message)
}

func (r report) files() {
	for k := range r.missing {
		if !r.isHeldAway(k) {
			r.out.Pending++
		}
	}
	for file := range r.index.asked {
		if file.Asked == sentBeforeMarker || r.asksOfDropped(file) {
			r.held(schema.HoldSent, file.Name, cmp.Or(file.Asked, sentDropping)+". Keep it with `harborline folder allow`, or take it back with `harborline folder discard`")
		} else if file.Asked != "" {
			r.held(schema.HoldDeletion, file.Name, file.Asked+". Delete that with `harborline folder allow`, or get the file back with `harborline folder discard`")
		}
	}
	if r.unanswered {
		r.out.Pending++
	}
	for _, c := range r.changes {
		if c.err == nil {
			r.out.Pending++
		} else {
			r.failure(c.name, c.err)
		}
	}
	for _, s := range r.skipped {
		r.failure(s.name, s.err)
	}
	for name := range r.gaveWay {
		r.add(schema.ProblemRestored, name, "an old copy of it was put back, and has given way to what happened since; `harborline restore` goes back on purpose")
	}
	for name := range r.withdrawn {
		r.add(schema.ProblemWithdrawn, name, "it has left this folder, so its public copy is withdrawn, by this device or by the next admin's that is online")
	}
}

func (r report) documents() {
	r.out.Pending += len(r.queued)
	for _, failures := range []map[item.ResourceID]error{r.stuck, r.unread} {
		for resource, err := range failures {
			r.failure(r.nameOf(resource), err)
		}
	}
	for resource, c := range r.conflicts {
		if c.err != nil {
			r.failure(r.nameOf(resource), c.err)
		} else if !c.over {
			r.out.Pending++
		}
	}
	for resource := range r.catalog.noted {
		doc := r.catalog.docs[resource]
		switch name := r.catalog.name(doc); {
		case name == "":
			r.add(schema.ProblemSkipped, doc.path, unplaceable(doc.path))
		case name != doc.path:
			r.add(schema.ProblemClash, name, fmt.Sprintf("its name is %q, which another document or a directory has here; rename one of them", doc.path))
		case isConflictCopy(name):
			r.add(schema.ProblemConflict, name, "this version could not be merged; take what you need from it, then delete it")
		case slices.ContainsFunc(r.catalog.alike[loosest.key(name)], func(other *listed) bool { return r.Naming.key(other.path) != r.Naming.key(name) }):
			r.add(schema.ProblemClash, name, "another name differs from this one only in case or Unicode form, and some systems show one of them under a conflict name; rename one")
		}
	}
}

func (r report) nameOf(resource item.ResourceID) string {
	if file := r.index.byResource[resource]; file != nil {
		return file.Name
	}
	return cmp.Or(r.catalog.name(r.catalog.docs[resource]), "document "+resource.String()[:12])
}
