// Package locate finds the document or version that a request names.
package locate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Finder finds documents and versions.
type Finder struct {
	Node  *replicate.Node
	Vault *vault.Vault

	Life    *lifetime.Lifetime
	Catalog *catalog.Catalog
	Names   *naming.Resolver
}

// Document is a document that has been found.
type Document struct {
	Scope    vault.Scope
	Resource item.ResourceID
}

// Find finds a document, even a deleted or set-aside one, and waits for its history if that is still on its way.
func (f *Finder) Find(doc schema.Doc) (Document, error) {
	at, err := f.FindCurrent(doc)
	if err != nil {
		return at, err
	}
	return at, About(doc, f.AwaitHistory(at))
}

// AwaitHistory has a document's history sent ahead of the others, and refuses if it does not come in good time.
func (f *Finder) AwaitHistory(at Document) error {
	ctx, cancel := context.WithTimeout(f.Life.Ctx, awaitsync.JoinWait)
	defer cancel()
	return f.Node.Latest.AwaitHistory(ctx, at.Scope.Space, at.Resource)
}

// FindCurrent is Find for one who needs only the current version.
func (f *Finder) FindCurrent(doc schema.Doc) (at Document, err error) {
	if at.Scope, err = f.Names.ReadableScope(doc.Scope); err != nil {
		return at, err
	}
	if doc.Resource != "" {
		at.Resource, err = input.ParseID[item.ResourceID]("resource ID", doc.Resource)
		if err == nil && f.Node.Eraser.WasErased(at.Scope.Space, at.Scope.ID, at.Resource) {
			err = &schema.Error{Code: schema.CodeNotFound, Message: "the document has been erased", Erased: true}
		} else if err == nil {
			err = f.unlessMissed(at.Scope, func() bool {
				_, here := f.Node.Latest.Document(at.Scope.Space, at.Resource)
				return here
			})
		}
		return at, err
	}
	if doc.Path == "" {
		return at, ErrNoPath()
	}
	report := f.Node.Freshness(at.Scope.Space, at.Scope.ID) // First, since what arrives may make the copy current.
	entry, err := f.Unlocked(at.Scope, func() (vault.Entry, error) {
		entry, err := f.Vault.LookupAny(at.Scope, doc.Path)
		entry.Locked = false // Its history can be read all the same.
		return entry, err
	})
	if at.Resource = entry.Resource; errors.Is(err, vault.ErrNotFound) {
		if !report.State.UpToDate() && report.State != freshness.Offline { // An offline device says as of when it answers.
			err = f.notCurrent(at.Scope, report)
		}
		err = cmp.Or(f.CheckNamed(at.Scope), f.unlessHeldBack(at.Scope, doc, err))
	}
	return at, About(doc, err)
}

// unlessHeldBack rewords the failure to find a path, if one of the documents that wait for review may have it.
func (f *Finder) unlessHeldBack(in vault.Scope, doc schema.Doc, err error) error {
	if !errors.Is(err, vault.ErrNotFound) {
		return err
	} else if n := f.Vault.HeldBack(in); n > 0 {
		return schema.Errorf(schema.CodeNotFound, "%q: it is not among the documents that you can read, but %d more wait for a writer's review", input.Clip(doc.String()), n).
			WithHint("ask a writer to look at `harborline question list`")
	}
	return err
}

// unlessMissed refuses a question about something that is named by its ID and is not here, if this peer's copy is
// not current. An ID comes from a peer that has the thing, so "no such document" would be taken to mean that it is lost.
func (f *Finder) unlessMissed(in vault.Scope, here func() bool) error {
	report := f.Node.Freshness(in.Space, in.ID) // First, since what arrives may make the copy current.
	if report.State.UpToDate() || here() {
		return nil
	}
	return f.notCurrent(in, report)
}

func (f *Finder) notCurrent(in vault.Scope, report freshness.Report) error {
	return schema.Errorf(schema.CodeUnavailable, "this peer does not have that yet, and its copy of %s is not current: %s", f.Catalog.ScopePath(in), awaitsync.Reason(report)).
		WithHint("try again when `harborline status` shows the space in sync")
}

// AwaitKeys waits briefly for the paths and the keys of a scope's latest versions, and refuses if some do not come.
func (f *Finder) AwaitKeys(in vault.Scope) error {
	f.Names.Arrival.AwaitPaths()
	locked, fetching := 0, false
	ctx, cancel := context.WithTimeout(f.Life.Ctx, awaitsync.JoinWait)
	defer cancel()
	f.Life.WaitWhile(ctx, func() bool {
		if locked = f.Vault.Locked(in); locked == 0 {
			return false
		}
		report := f.Node.Freshness(in.Space, in.ID)
		fetching = report.HistoryToCome && !report.State.UpToDate()
		return fetching && report.State.InProgress() || f.Vault.AwaitsKey(in)
	})
	if locked == 0 {
		return nil
	} else if fetching {
		return apitypes.DocumentError(fmt.Errorf("a document of %s cannot be shown yet: %w", f.Catalog.ScopePath(in), replicate.ErrHistoryToCome))
	}
	return schema.Errorf(schema.CodeNoKey, "%s has changes whose key has not arrived, in %d of its documents", f.Catalog.ScopePath(in), locked).
		WithHint("it comes as soon as another reader is online; `harborline ls --partial` lists what can be read meanwhile")
}

// CheckNamed refuses if damage keeps a document of a scope from being listed or found by its path.
func (f *Finder) CheckNamed(in vault.Scope) error {
	if err := f.Vault.Unnamed(in); err != nil {
		return apitypes.DocumentError(err).WithHint("it is repaired once a peer with a good copy is in reach; `harborline ls --partial` lists the others meanwhile")
	}
	return nil
}

// Unlocked returns what find does, unless a version that waits for its key could make that wrong.
func (f *Finder) Unlocked(in vault.Scope, find func() (vault.Entry, error)) (vault.Entry, error) {
	entry, err := find()
	if !entry.Locked && !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, vault.ErrNoKey) {
		return entry, err
	}
	refusal := f.AwaitKeys(in)
	if entry, err = find(); entry.Locked {
		err = fmt.Errorf("its latest version cannot be read: %w", vault.ErrNoKey)
	} else if errors.Is(err, vault.ErrNotFound) {
		err = cmp.Or(refusal, err)
	}
	return entry, err
}

// ErrNoPath is the refusal of a request that names no document.
func ErrNoPath() error {
	return schema.Errorf(schema.CodeInvalid, "no document was named").WithHint("write SCOPE:PATH")
}

// IsBlank reports whether a listing would show nothing for a document's name, or for one of its folders.
func IsBlank(name string) bool {
	return slices.ContainsFunc(strings.Split(name, "/"), func(part string) bool { return part != "" && !strings.ContainsFunc(part, input.HasInk) })
}

// ErrBlankPath is the refusal of a name that nobody could see.
func ErrBlankPath() error {
	return schema.Errorf(schema.CodeInvalid, "the document's name, or a folder's, has only blanks or invisible characters").WithHint("give it a name that people can see")
}

// About says which document an error concerns.
func About(doc schema.Doc, err error) error {
	if _, explained := errors.AsType[*schema.Error](err); err == nil || explained {
		return err
	}
	e := apitypes.DocumentError(err)
	e.Message = fmt.Sprintf("%q: %s", input.Clip(doc.String()), e.Message)
	return e
}

// Version finds a version by its ID or the start of it. No text means the current one, as the zero ID.
func (f *Finder) Version(at Document, text string) (item.ID, error) {
	if text == "" {
		return item.ID{}, nil
	}
	if id, err := item.ParseID(text); err == nil && id != (item.ID{}) {
		return id, f.unlessMissed(at.Scope, func() bool {
			_, err := f.Node.Latest.Item(at.Scope.Space, id)
			fate, _ := f.Node.Eraser.Fate(at.Scope.Space, at.Scope.ID, at.Resource, id)
			return err == nil || fate != replicate.Untouched
		})
	}
	if err := f.AwaitHistory(at); err != nil {
		return item.ID{}, err
	}
	missed := f.unlessMissed(at.Scope, func() bool { return len(text) < input.MinIDPrefix })
	var ids []item.ID
	for _, revision := range f.Node.Reader.History(at.Scope.Space, at.Resource) {
		ids = append(ids, revision.ID)
	}
	if ids = input.WithPrefix(ids, text); len(ids) == 0 && missed != nil {
		return item.ID{}, missed
	}
	switch len(ids) {
	case 0:
		return item.ID{}, schema.Errorf(schema.CodeNotFound, "the document has no version %q", input.Clip(text)).
			WithHint("`harborline log` lists its versions; give at least %d digits of one", input.MinIDPrefix)
	case 1:
		return ids[0], nil
	default:
		return item.ID{}, input.Ambiguous("versions", text, ids)
	}
}

// FindVersion finds a document and one of its versions. No version means the current one, as the zero ID.
// It is for reading, so it finds only what the user may be shown.
func (f *Finder) FindVersion(doc schema.Doc, version string) (Document, item.ID, error) {
	at, id, err := f.findVersion(doc, version)
	if err == nil && id != (item.ID{}) {
		err = About(doc, f.CheckShown(at, id))
	}
	return at, id, err
}

func (f *Finder) findVersion(doc schema.Doc, version string) (Document, item.ID, error) {
	if at, id, ok := f.held(doc, version); ok {
		return at, id, nil
	}
	find := f.Find
	if version == "" {
		find = f.FindCurrent
	}
	at, err := find(doc)
	if version != "" && at.Scope != (vault.Scope{}) && doc.Resource == "" && schema.CodeOf(err) == schema.CodeNotFound {
		err = cmp.Or(f.unlessMissed(at.Scope, func() bool { return false }), err)
	}
	if err != nil {
		return at, item.ID{}, err
	}
	if version == "" && f.Node.Reader.LacksLater(at.Scope.Space, at.Resource) {
		return at, item.ID{}, About(doc, schema.Errorf(schema.CodeDamaged, "its latest version builds on one that no peer in reach has whole").
			WithHint("try again once a writer's device has been online for a minute; `harborline log` lists the earlier versions, which can be read"))
	} else if version == "" {
		_, err = f.Unlocked(at.Scope, func() (vault.Entry, error) {
			entry, err := f.Vault.Stat(at.Scope, at.Resource, item.ID{})
			if f.Catalog.IsHeldBack(entry) {
				err = ErrHeldBack()
			} else if entry.Deleted && doc.Resource == "" {
				err = fmt.Errorf("%w: it was deleted", vault.ErrNotFound)
			}
			return entry, err
		})
		return at, item.ID{}, About(doc, err)
	}
	at = f.OwnerOf(at, doc, version)
	id, err := f.Version(at, version)
	return at, id, err
}

// OwnerOf returns at, unless the version is of a deleted document that had the same path.
func (f *Finder) OwnerOf(at Document, doc schema.Doc, version string) Document {
	if id, err := item.ParseID(version); err == nil && doc.Resource == "" {
		if it, err := f.Node.Latest.Item(at.Scope.Space, id); err == nil && slices.Contains(f.Vault.Namesakes(at.Scope, doc.Path), it.Resource) {
			at.Resource = it.Resource
		}
	}
	return at
}

// held finds a version that is named in full and is here. No catching up can change it.
func (f *Finder) held(doc schema.Doc, version string) (at Document, id item.ID, ok bool) {
	id, versionErr := item.ParseID(version)
	resource, resourceErr := item.ParseResourceID(doc.Resource)
	if versionErr != nil || resourceErr != nil || id == (item.ID{}) {
		return at, id, false
	}
	scope, _, err := f.Names.LookUpScope(doc.Scope)
	if err == nil {
		_, err = f.Vault.Stat(scope, resource, id)
	}
	return Document{scope, resource}, id, err == nil
}

// Doc is the document as the register of publications knows it.
func (at Document) Doc() publication.Doc {
	return publication.Doc{Scope: at.Scope, Resource: at.Resource}
}

// CanBuildOn reports whether the document that a write is for has come, with its key.
func (f *Finder) CanBuildOn(in vault.Scope, w vault.Write) bool {
	_, err := f.Current(in, w)
	return !errors.Is(err, vault.ErrNotFound) && !errors.Is(err, vault.ErrNoKey)
}

// DescribeDocument describes a version. authorOf gives the person behind a device.
func (f *Finder) DescribeDocument(entry vault.Entry, authorOf func(identity.DeviceID) string) schema.Document {
	writer, passedOn := f.Vault.WriterOf(entry)
	doc := schema.Document{
		Path: entry.Path, Resource: entry.Resource.String(), Version: entry.Version.String(), Size: entry.Size,
		Scope: entry.Scope.ID.String(), Time: entry.Time, Written: entry.Written, Author: authorOf(writer),
		State: apitypes.State(f.Node.Writes.State(entry.Scope.Space, entry.Version)), Deleted: entry.Deleted,
		Executable: entry.Mode&0o100 != 0, SetAside: entry.SetAside, Disputed: apitypes.IDs(entry.Disputed), Damaged: entry.Damaged,
		Moved: entry.Action == document.MovedAway, OnlineOnly: !f.Vault.AvailableOffline(entry), Pinned: entry.Pinned,
		PassedOn: passedOn, HeldBack: f.Catalog.IsHeldBack(entry),
	}
	if entry.Previewed {
		doc.State = apitypes.State(replicate.Saved) // A host has it.
	} else if vault.IsInterim(entry.Version) {
		doc.State = apitypes.State(f.Node.Writes.State(entry.Scope.Space, entry.Parents[0]))
	}
	for _, head := range entry.Heads {
		if head != entry.Version {
			doc.Concurrent = append(doc.Concurrent, head.String())
		}
	}
	return doc
}

// Content is the bytes of one version.
type Content struct {
	io.ReadSeeker
	Resource, Version string
	Size              int64
	SetAside, Clashes int
}

// Current returns the current version of the document that a write is for.
func (f *Finder) Current(in vault.Scope, w vault.Write) (vault.Entry, error) {
	if w.Resource == (item.ResourceID{}) {
		return f.Vault.Lookup(in, w.Path)
	}
	return f.Vault.Stat(in, w.Resource, item.ID{})
}

// VersionOf returns the version of a document that text names.
func (f *Finder) VersionOf(at Document, text string) (vault.Entry, error) {
	id, err := f.Version(at, text)
	if err != nil {
		return vault.Entry{}, err
	}
	return f.Vault.Stat(at.Scope, at.Resource, id)
}
