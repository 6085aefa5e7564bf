package documents

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/guard/door"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

const (
	anotherDocument = "another document"
	changedSince    = "has changed since the version that was edited"
)

// Put writes content as a new version, creating the document if need be. If
// the wait runs out, the result comes with an error of [schema.CodeTimeout].
func (s *Service) Put(ctx context.Context, doc schema.Doc, content io.Reader, opts schema.WriteOptions) (schema.Written, error) {
	return s.put(ctx, doc, content, opts, document.Saved, false)
}

// Upload is Put for a file that the user keeps.
func (s *Service) Upload(ctx context.Context, doc schema.Doc, content io.Reader, opts schema.WriteOptions) (schema.Written, error) {
	return s.put(ctx, doc, content, opts, document.Saved, true)
}

// PutMoved is Put for a document that comes from another identity's space. It says that it was moved, and not from where.
func (s *Service) PutMoved(ctx context.Context, doc schema.Doc, content door.Cleared, opts schema.WriteOptions) (schema.Written, error) {
	return s.put(ctx, doc, content, opts, document.MovedHere, false)
}

func (s *Service) put(ctx context.Context, doc schema.Doc, content io.Reader, opts schema.WriteOptions, action document.Action, isFile bool) (schema.Written, error) {
	doc, opts, err := s.besideEarlier(ctx, doc, opts)
	if err != nil {
		return schema.Written{}, err
	}
	if content, err = readFirst(content, opts.Size); err != nil {
		return schema.Written{}, err
	}
	ctx = awaitsave.Patient(ctx, opts.Timeout)
	if in, err := s.Names.Scope(doc.Scope); err == nil && doc.Resource == "" && opts.Base == "" { // The write reports a bad scope.
		if err := s.Moves().Vacate(ctx, in, doc.Path); err != nil {
			return schema.Written{}, locate.About(doc, err)
		}
	}
	var removed []schema.Warning
	out, err := s.writeText(ctx, doc, opts, false, func(in vault.Scope, w vault.Write) (vault.Entry, error) {
		if err := audience.CheckSize(in, opts.Size); err != nil {
			return vault.Entry{}, err
		}
		file := &upload{Service: s, content: content, piped: opts.Size == 0, isFile: isFile}
		passed, err := file.pass(ctx, in, doc, &w, opts)
		if err != nil {
			return vault.Entry{}, err
		}
		removed, w.Action, w.MayDuplicate = passed.Removed, action, true
		written, err := s.Vault.Put(ctx, in, w, passed.Content)
		if err == nil && s.Handouts.AnyKept() {
			s.notePut(written)
			file.noteAnswered()
		}
		return written, err
	})
	out.Removed = removed
	return out, err
}

// readFirst reads the start of an input of unknown size, and so all of most, before the write keeps others from its document.
func readFirst(content io.Reader, size int64) (io.Reader, error) {
	if size > 0 {
		return content, nil
	}
	start, err := io.ReadAll(io.LimitReader(content, maxBufferedFile))
	if len(start) < maxBufferedFile {
		return bytes.NewReader(start), err
	}
	return io.MultiReader(bytes.NewReader(start), content), err
}

// Commit is Put for content that the application cut into chunks itself.
func (s *Service) Commit(ctx context.Context, doc schema.Doc, pieces []schema.Piece, opts schema.WriteOptions) (schema.Written, error) {
	ctx = awaitsave.Patient(ctx, opts.Timeout)
	openEnded := slices.ContainsFunc(pieces, func(piece schema.Piece) bool { return piece.Count < 0 })
	return s.writeText(ctx, doc, opts, openEnded, func(in vault.Scope, w vault.Write) (vault.Entry, error) {
		var base []vault.ChunkInfo
		var err error
		if openEnded && len(w.Parents) > 0 {
			base, err = s.Vault.Layout(in, w.Resource, w.Parents[0])
		} else if openEnded && !opts.Create {
			err = s.checkNotGoneOn(in, w.Path)
		}
		if err != nil {
			return vault.Entry{}, err
		}
		chunks, err := expand(pieces, len(base))
		if err == nil {
			err = s.Disclosure.PassChunks(ctx, in, doc, pieces, opts.Consent)
		}
		if err != nil {
			return vault.Entry{}, err
		}
		entry, err := s.Vault.Commit(ctx, in, w, chunks)
		if errors.Is(err, vault.ErrNoBase) {
			if err = s.Finder.MayBeMissed(in); err == nil {
				return s.Vault.Commit(ctx, in, w, chunks) // It may have come meanwhile.
			}
		}
		return entry, err
	})
}

// expand turns runs of kept chunks into single ones.
func expand(pieces []schema.Piece, baseChunks int) ([]vault.Chunk, error) {
	chunks := make([]vault.Chunk, 0, len(pieces))
	for i, piece := range pieces {
		isNew, count := len(piece.Data) > 0, piece.Count
		if count == -1 {
			count = baseChunks - piece.From
		}
		if piece.From < 0 || count < 0 || isNew && (piece.From != 0 || piece.Count != 0) {
			return nil, schema.Errorf(schema.CodeInvalid, "piece %d is neither a new chunk nor a run of the base's chunks", i)
		}
		if count > maxCommitChunks-len(chunks) {
			return nil, schema.Errorf(schema.CodeTooLarge, "a commit has at most %d chunks", maxCommitChunks)
		}
		if isNew {
			chunks = append(chunks, vault.Chunk{Data: piece.Data})
		}
		for n := range count {
			chunks = append(chunks, vault.Chunk{Keep: true, Index: piece.From + n})
		}
	}
	return chunks, nil
}

// write checks the conditions in opts, lets store write the version, and
// waits. With pin, store is told the parent even if opts name none.
func (s *Service) write(ctx context.Context, doc schema.Doc, opts schema.WriteOptions, pin bool, store func(vault.Scope, vault.Write) (vault.Entry, error)) (schema.Written, error) {
	wait, err := awaitsave.NewWait(opts)
	if err != nil {
		return schema.Written{}, err
	}
	in, err := s.Names.Scope(doc.Scope)
	if err != nil {
		return schema.Written{}, err
	}
	entry, err := s.writeIn(awaitsave.Patient(ctx, opts.Timeout), in, doc, opts, pin, store)
	if errors.Is(err, vault.ErrForbidden) {
		err = cmp.Or(s.Names.RequireNow(in, authority.Write), err)
	}
	if err != nil {
		return schema.Written{}, locate.About(doc, err)
	}
	return s.Progress.Finish(ctx, wait, entry)
}

func (s *Service) writeIn(ctx context.Context, in vault.Scope, doc schema.Doc, opts schema.WriteOptions, pin bool, store func(vault.Scope, vault.Write) (vault.Entry, error)) (_ vault.Entry, err error) {
	w := vault.Write{Path: doc.Path, Time: opts.Time}
	if opts.Executable {
		w.Mode = ExecutableMode
	}
	switch {
	case doc.Resource != "":
		if w.Resource, err = input.ParseID[item.ResourceID]("resource ID", doc.Resource); err != nil {
			return vault.Entry{}, err
		}
	case doc.Path == "":
		return vault.Entry{}, locate.ErrNoPath()
	case locate.IsBlank(doc.Path) && len(s.Vault.Namesakes(in, doc.Path)) == 0:
		return vault.Entry{}, locate.ErrBlankPath()
	}
	here := func() bool { return s.Finder.CanBuildOn(in, w) }
	if s.Arrival.AwaitArrival(ctx, in, here); !opts.Create {
		if err := s.Arrival.AwaitDocuments(ctx, in, here); err != nil {
			return vault.Entry{}, err
		}
	}
	if err := s.beginNothingForGuest(in, &w); err != nil {
		return vault.Entry{}, err
	}
	if pin || opts.Base != "" || opts.Create || len(opts.Merge) > 0 {
		unlock, err := s.lockDocument(ctx, in, w)
		if err != nil {
			return vault.Entry{}, err
		}
		defer unlock()
		if err := s.chooseParents(in, &w, opts); err != nil {
			return vault.Entry{}, err
		}
	}
	return store(in, w)
}

// chooseParents checks a write's conditions against the current version, and names its parents.
func (s *Service) chooseParents(in vault.Scope, w *vault.Write, opts schema.WriteOptions) error {
	byPath := w.Resource == item.ResourceID{}
	current, err := s.Finder.Current(in, *w)
	exists := err == nil
	if !exists && !errors.Is(err, vault.ErrNotFound) {
		return err
	}
	if current.Locked && !opts.Fork {
		return vault.ErrNoKey
	}
	if opts.Create && exists && !current.Deleted {
		return s.Conflict(current, "already exists")
	}
	base := current
	if opts.Base != "" {
		if base, err = s.baseOf(in, *w, current, opts.Base); err != nil {
			return err
		}
		if !exists || current.UndoesCuts { // deleted, renamed or joined since
			current, err = s.Vault.Stat(in, base.Resource, item.ID{})
		}
		if current.Version != base.Version && !opts.Fork {
			return cmp.Or(err, s.Conflict(current, changedSince))
		}
	} else if !exists {
		if len(opts.Merge) > 0 {
			return err
		}
		w.New = opts.Create && byPath // It does not mean to replace a document that has yet to arrive.
		w.Replaces = w.New
		return nil
	}
	w.Resource, w.Parents = base.Resource, []item.ID{base.Version}
	if opts.Base != "" && !opts.Fork {
		w.Check = func() error {
			now, err := s.Vault.Stat(in, base.Resource, item.ID{})
			if err == nil && now.Version != base.Version {
				return s.Conflict(now, changedSince)
			}
			return err
		}
	}
	if byPath {
		w.Path = ""
	}
	for _, text := range opts.Merge {
		other, err := s.Finder.VersionOf(locate.Document{Scope: in, Resource: base.Resource}, text)
		if err != nil {
			return err
		}
		if !slices.Contains(w.Parents, other.Version) {
			w.Parents = append(w.Parents, other.Version)
		}
	}
	return nil
}

// baseOf finds the version that an application edited. Its document may have
// left the path since, and another may have taken it.
func (s *Service) baseOf(in vault.Scope, w vault.Write, current vault.Entry, text string) (vault.Entry, error) {
	at := locate.Document{Scope: in, Resource: cmp.Or(w.Resource, current.Resource)}
	if id, err := item.ParseID(text); err == nil && vault.IsInterim(id) && current.Resource != (item.ResourceID{}) {
		return s.joinOf(current, id)
	} else if err == nil && w.Resource == (item.ResourceID{}) {
		if it, err := s.Node.Latest.Item(in.Space, id); err == nil {
			at.Resource = it.Resource
		}
	}
	base, err := s.Finder.VersionOf(at, text)
	if err == nil && w.Resource == (item.ResourceID{}) && base.Resource != current.Resource && base.Path != w.Path {
		err = schema.Errorf(schema.CodeInvalid, "the base %s is a version of another document", text)
	}
	return base, err
}

// Conflict is the refusal of a write whose condition the current version does not meet.
func (s *Service) Conflict(current vault.Entry, what string) error {
	doc := s.Finder.DescribeDocument(current, s.Catalog.AuthorsIn(current.Scope.Space))
	err := schema.Errorf(schema.CodeConflict, "%q %s", current.Path, what).
		WithHint("nothing was written; get the current version, merge your change into it, and write again")
	err.Current = &doc
	return err
}
