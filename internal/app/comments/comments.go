// Package comments keeps threads of comments on documents and their passages.
//
// Each comment, reply and resolving is one remark in the document's margin, which package vault
// seals and stores. Remarks are only ever added, so those that were made apart all stand.
package comments

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"harborline/internal/app/arrival"
	"harborline/internal/app/audience"
	"harborline/internal/app/catalog"
	"harborline/internal/app/describe"
	"harborline/internal/app/disclosure"
	"harborline/internal/app/input"
	"harborline/internal/app/lifetime"
	"harborline/internal/app/locate"
	"harborline/internal/app/naming"
	"harborline/internal/app/progress"
	"harborline/internal/app/publication"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service has the operations on comments.
type Service struct {
	Node  *replicate.Node
	Vault *vault.Vault

	Life       *lifetime.Lifetime
	Catalog    *catalog.Catalog
	Names      *naming.Resolver
	Finder     *locate.Finder
	Progress   *progress.Tracker
	Disclosure *disclosure.Checker
}

// threads returns a document's threads, and counts the remarks that wait for their key.
func (s *Service) threads(at locate.Document) (_ []thread, locked int, _ error) {
	ctx, cancel := context.WithTimeout(s.Life.Ctx, arrival.JoinWait)
	defer cancel()
	remarks, locked, err := s.Vault.Margin(ctx, at.Scope, at.Resource)
	return threadsOf(remarks), locked, err
}

// discussion is a document's current version, with its threads.
type discussion struct {
	locate.Document
	current vault.Entry
	threads []thread
	locked  int
}

func (s *Service) open(doc schema.Doc) (d discussion, err error) {
	if d.Document, err = s.Finder.Find(doc); err != nil {
		return d, err
	}
	d.current, err = s.Finder.Unlocked(d.Scope, func() (vault.Entry, error) { return s.Vault.Stat(d.Scope, d.Resource, item.ID{}) })
	if err == nil {
		d.threads, d.locked, err = s.threads(d.Document)
	}
	return d, locate.About(doc, err)
}

// List returns a document's threads, each at the place that its passage has now.
func (s *Service) List(ctx context.Context, doc schema.Doc) (schema.Comments, error) {
	d, err := s.open(doc)
	out := schema.Comments{Threads: []schema.Thread{}, Locked: d.locked}
	if err != nil || len(d.threads) == 0 {
		return out, err
	}
	x, authorOf, names := s.textsOf(ctx, d.Document), s.Catalog.AuthorsIn(d.Scope.Space), s.Names.In(d.Scope.Space)
	starts := map[string]int{}
	for _, t := range d.threads {
		var said []schema.Comment
		for _, r := range t {
			if author := authorOf(r.Author); r.Act == says {
				said = append(said, schema.Comment{
					ID: r.ID.String(), Author: author, AuthorName: names[author], Written: r.Written, Text: r.Text,
					State: describe.State(s.Node.Writes.State(d.Scope.Space, r.ID)),
				})
			}
		}
		shown := schema.Thread{Comment: said[0], Replies: said[1:], Resolved: len(t.unsettled()) == 0}
		if first := t[0].Pin; first != nil {
			now, found := x.place(t, d.current.Version)
			if shown.Detached = !found; found {
				shown.Passage, starts[shown.ID] = now.passage(x.of(d.current.Version)), 1+now.Start
			}
			if was := x.quote(*first); !found || was != shown.Passage.Quote {
				shown.Was = was
			}
		}
		out.Threads = append(out.Threads, shown)
	}
	slices.SortStableFunc(out.Threads, func(a, b schema.Thread) int { return cmp.Compare(starts[a.ID], starts[b.ID]) })
	return out, ctx.Err()
}

// findComment finds a comment by its ID or the start of it, and the thread that it is in.
func findComment(threads []thread, text string) (thread, item.ID, error) {
	var ids []item.ID
	in := map[item.ID]thread{}
	for _, t := range threads {
		for _, r := range t {
			if r.Act == says {
				ids, in[r.ID] = append(ids, r.ID), t
			}
		}
	}
	switch ids = input.WithPrefix(ids, text); len(ids) {
	case 0:
		return nil, item.ID{}, schema.Errorf(schema.CodeNotFound, "the document has no comment %q", input.Clip(text)).
			WithHint("`harborline comment list` shows them; give at least %d digits of one", input.MinIDPrefix)
	case 1:
		return in[ids[0]], ids[0], nil
	default:
		return nil, item.ID{}, input.Ambiguous("comments", text, ids)
	}
}

// RemarksOf returns what must be erased to be rid of a comment: for the first of a thread, all of the thread.
func (s *Service) RemarksOf(at locate.Document, comment string) ([]item.ID, error) {
	threads, _, err := s.threads(at)
	if err != nil {
		return nil, err
	}
	t, id, err := findComment(threads, comment)
	if err != nil {
		return nil, err
	}
	ids := []item.ID{id}
	for _, r := range t {
		if r.Thread == id {
			ids = append(ids, r.ID)
		}
	}
	return ids, nil
}

// Comment begins a thread, or replies in one.
func (s *Service) Comment(ctx context.Context, req schema.CommentRequest) (schema.Commented, error) {
	text := strings.TrimSpace(strings.ReplaceAll(req.Text, "\r\n", "\n"))
	switch {
	case len(text) > maxText:
		return schema.Commented{}, schema.Errorf(schema.CodeTooLarge, "a comment holds at most %d KiB", maxText>>10).WithHint("put the rest in a document")
	case !strings.ContainsFunc(text, input.HasInk) || !utf8.ValidString(text):
		return schema.Commented{}, schema.Errorf(schema.CodeInvalid, "the comment is empty, or not UTF-8")
	case req.Thread != "" && req.Passage != nil:
		return schema.Commented{}, schema.Errorf(schema.CodeInvalid, "a reply has no passage of its own")
	}
	return s.write(ctx, req.Doc, req.Wait, req.Timeout, func(d discussion) (entry, error) {
		e := entry{Act: says}
		if req.Thread != "" {
			t, _, err := findComment(d.threads, req.Thread)
			if err != nil {
				return e, err
			}
			e = t.next(says)
		} else if req.Passage != nil {
			current := s.textsOf(ctx, d.Document).of(d.current.Version)
			if current == "" && d.current.Size > 0 {
				return e, schema.Errorf(schema.CodeNotText, "passages can be marked only in text that the editor opens, and that is on this device").WithHint("comment on the whole document")
			}
			at, err := find(current, *req.Passage)
			if err != nil {
				return e, err
			}
			e.Pin = &pin{d.current.Version, at}
		}
		e.Text = text
		return e, s.Disclosure.Guard().Check(ctx, audience.Passage{To: d.Scope, Name: "the comment", Consent: req.Consent}, strings.NewReader(text))
	})
}

// Resolve closes a thread as this device has it, or opens it again.
func (s *Service) Resolve(ctx context.Context, req schema.ResolveRequest) (schema.Commented, error) {
	return s.write(ctx, req.Doc, req.Wait, req.Timeout, func(d discussion) (entry, error) {
		t, _, err := findComment(d.threads, req.Thread)
		if err != nil {
			return entry{}, err
		} else if req.Reopen {
			return t.next(reopens), nil
		}
		e := t.next(resolves)
		e.Settled = t.unsettled()
		return e, nil
	})
}

// write adds the entry that compose makes to a document's margin, and waits.
func (s *Service) write(ctx context.Context, doc schema.Doc, state schema.State, timeout schema.Duration, compose func(discussion) (entry, error)) (schema.Commented, error) {
	wait, err := progress.NewWait(schema.WriteOptions{Wait: state, Timeout: time.Duration(timeout)})
	if err != nil {
		return schema.Commented{}, err
	}
	d, err := s.open(doc)
	if err == nil {
		err = s.checkWritable(d)
	}
	if err != nil {
		return schema.Commented{}, err
	}
	e, err := compose(d)
	if err != nil {
		return schema.Commented{}, err
	}
	id, err := s.Vault.Remark(d.Scope, d.Resource, codec.Marshal(e))
	if err != nil {
		return schema.Commented{}, locate.About(doc, err)
	}
	written, err := s.Progress.Finish(ctx, wait, vault.Entry{Scope: d.Scope, Version: id})
	return schema.Commented{ID: id.String(), Thread: cmp.Or(e.Thread, id).String(), State: written.State}, err
}

func (s *Service) checkWritable(d discussion) error {
	margin, _ := s.Node.Reader.Document(d.Scope.Space, vault.MarginOf(d.Scope, d.Resource))
	switch {
	case d.Scope == publication.ScopeOf(d.Scope.Space):
		return schema.Errorf(schema.CodeInvalid, "a public copy takes no comments").WithHint("comment on the document that it was made from")
	case d.current.Deleted:
		return schema.Errorf(schema.CodeNotFound, "%q has been deleted or moved away", d.current.Path)
	case margin.Versions >= maxRemarks:
		return schema.Errorf(schema.CodeTooLarge, "a document takes at most %d comments, replies and resolvings", maxRemarks).WithHint("an admin can erase old threads")
	}
	return cmp.Or(s.Catalog.CheckNotGuestGroup(d.Scope, "a comment"), s.Names.Require(d.Scope, authority.Comment))
}
