// Package comments keeps threads of comments on documents and their passages.
//
// Each comment, reply and resolving is one remark in the document's margin, which package vault
// seals and stores. Remarks are only ever added, so those that were made apart all stand.
package comments

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/guard/disclosure"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/standing"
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
	Progress   *awaitsave.Tracker
	Disclosure *disclosure.Checker

	// GuestGroups returns the groups of a document's shares, and Put writes a version.
	GuestGroups func(locate.Document) []authority.ScopeID
	Put         func(context.Context, schema.Doc, io.Reader, schema.WriteOptions) (schema.Written, error)

	settings unsavedSettings
}

// margin is what has been said about a document.
type margin struct {
	// threads have the remarks that count, and everything has the others too.
	threads, everything []thread
	// locked counts the remarks that wait for their key, and waiting those that wait for review.
	locked, waiting int
}

func (s *Service) margin(at locate.Document) (m margin, _ error) {
	ctx, cancel := context.WithTimeout(s.Life.Ctx, awaitsync.JoinWait)
	defer cancel()
	remarks, locked, err := s.Vault.Margin(ctx, at.Scope, at.Resource)
	standings := s.Vault.Standings(at.Scope, vault.MarginOf(at.Scope, at.Resource))
	erased := func(id item.ID) bool { return standings.Of(id) == standing.Erased }
	for _, r := range remarks {
		if r.Standing.Waits() && !r.Withheld {
			m.waiting++
		}
	}
	all, unread := s.withStandIns(at.Scope, parse(remarks))
	counting := slices.DeleteFunc(slices.Clone(all), func(r remark) bool { return !r.Standing.Admitted() })
	m.threads, m.everything, m.locked, err = threadsOf(counting, erased), threadsOf(all, erased), locked, cmp.Or(err, unread)
	for i := 0; i < len(m.threads) && err == nil; i++ {
		m.threads[i], err = s.rightful(m.threads[i])
	}
	return m, err
}

// withGuests is margin, with those of the guests' copies if this device is an admin's.
func (s *Service) withGuests(at locate.Document) (margin, error) {
	var groups []authority.ScopeID
	all, err := s.margin(at)
	if level, _ := s.Catalog.LevelIn(at.Scope); level == authority.Admin && err == nil { // an unknown space gives no rights
		err = s.Vault.WithEveryRead(func() { groups = s.GuestGroups(at) })
	}
	for _, id := range groups {
		group := vault.Scope{Space: at.Scope.Space, ID: id}
		more, unread := s.margin(locate.Document{Scope: group, Resource: vault.GuestCopyOf(group)})
		all.threads, all.everything = append(all.threads, more.threads...), append(all.everything, more.everything...)
		all.locked, all.waiting, err = all.locked+more.locked, all.waiting+more.waiting, cmp.Or(err, unread)
	}
	return all, err
}

// discussion is a document's current version, with its threads.
type discussion struct {
	locate.Document
	current vault.Entry
	margin
}

func (s *Service) open(doc schema.Doc) (d discussion, err error) {
	if d.Document, err = s.Finder.Find(doc); err != nil {
		return d, err
	}
	d.current, err = s.Finder.Unlocked(d.Scope, func() (vault.Entry, error) { return s.Vault.Stat(d.Scope, d.Resource, item.ID{}) })
	if err == nil {
		d.margin, err = s.withGuests(d.Document)
		s.texts(s.Life.Ctx).markLost(d.Document, d.threads)
	}
	return d, locate.About(doc, err)
}

// List returns a document's threads, each at the place that its passage has now.
func (s *Service) List(ctx context.Context, doc schema.Doc) (schema.Comments, error) {
	d, err := s.open(doc)
	out := schema.Comments{Threads: []schema.Thread{}, Locked: d.locked, SetAside: d.waiting}
	if err != nil || len(d.threads) == 0 {
		return out, err
	}
	x, authorOf, names := s.texts(ctx), s.Catalog.AuthorsIn(d.Scope.Space), s.Names.In(d.Scope.Space)
	isShown, err := s.Catalog.ShownVersions(d.Doc())
	if err != nil {
		return out, err
	}
	isSaidHere, err := s.Catalog.ShownComments(d.Doc())
	if err != nil {
		return out, err
	}
	starts := map[string]int{}
	for _, t := range d.threads {
		if !isSaidHere(t[0].Author, t[0].Written) {
			continue
		}
		var said []schema.Comment
		for _, r := range t {
			if author := authorOf(r.Author); r.Act == says && isSaidHere(r.Author, r.Written) {
				c := schema.Comment{ID: r.ID.String(), Author: author, AuthorName: names[author], Written: r.Written, Text: r.Text}
				if c.State = apitypes.State(s.Node.Writes.State(d.Scope.Space, r.shown())); len(r.standIns) > 0 {
					c.RedactedBy = names.Of(authorOf(r.redactor))
				}
				said = append(said, c)
			}
		}
		shown := schema.Thread{Comment: said[0], Replies: said[1:], Resolved: t.resolved(), Suggestion: x.suggestion(t, d)}
		if t.home() != d.Document {
			terms, _, _ := s.Catalog.ShareTerms(t.home().Scope)
			shown.Guest = cmp.Or(names[terms.Person.String()], s.Catalog.GuestName(d.Scope, t.home().Scope.ID), names.Of(terms.Person.String()))
			_ = s.Node.Graph(d.Scope.Space, func(g *authority.Graph) { shown.GuestLeft = g.Level(terms.Person, t.home().Scope.ID) < authority.Read })
		}
		if first := t[0].Pin; first != nil {
			now, found := x.place(t, d.Document, d.current.Version)
			if shown.Detached = !found; found {
				shown.Passage, starts[shown.ID] = now.passage(x.of(d.Document, d.current.Version)), 1+now.Start
			} else {
				shown.Unsought = !d.current.Deleted && d.current.Size > 0 && x.of(d.Document, d.current.Version) == ""
			}
			if was := x.quote(t, *first); !found || was != shown.Passage.Quote {
				shown.Was = was
			}
		}
		if s.Catalog.IsGuestOf(d.Doc()) || t[0].Pin != nil && !isShown(t[0].Pin.Version) {
			withoutEarlierWords(&shown)
		}
		out.Threads = append(out.Threads, shown)
	}
	slices.SortStableFunc(out.Threads, func(a, b schema.Thread) int { return cmp.Compare(starts[a.ID], starts[b.ID]) })
	return out, ctx.Err()
}

// withoutEarlierWords leaves a thread only what it quotes from the current text.
func withoutEarlierWords(t *schema.Thread) {
	t.Was = ""
	if s := t.Suggestion; s != nil && (t.Passage == nil || t.Passage.Quote != s.Original) {
		s.Original = ""
		if t.Passage == nil || t.Passage.Quote != s.Replacement {
			s.Replacement = ""
		}
	}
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
// They are in the margin of home.
func (s *Service) RemarksOf(at locate.Document, comment string) (home locate.Document, _ []item.ID, _ error) {
	m, err := s.withGuests(at)
	if err != nil {
		return at, nil, err
	}
	t, id, err := findComment(m.everything, comment)
	if err != nil {
		return at, nil, err
	}
	var ids []item.ID
	for _, r := range t {
		if r.ID == id || r.Thread == id {
			ids = append(append(ids, r.ID), r.standIns...)
		}
	}
	margin := vault.MarginOf(t.home().Scope, t.home().Resource)
	ids = slices.DeleteFunc(ids, func(id item.ID) bool { return len(s.Node.Reader.Revisions(at.Scope.Space, margin, id)) == 0 })
	return t.home(), ids, nil
}

// Comment begins a thread, or replies in one.
func (s *Service) Comment(ctx context.Context, req schema.CommentRequest) (schema.Commented, error) {
	text := strings.TrimSpace(strings.ReplaceAll(req.Text, "\r\n", "\n"))
	switch {
	case len(text) > maxText || req.Replacement != nil && len(*req.Replacement) > maxText:
		return schema.Commented{}, schema.Errorf(schema.CodeTooLarge, "a comment holds at most %d KiB", maxText>>10).WithHint("put the rest in a document")
	case req.Replacement != nil && (req.Passage == nil || !utf8.ValidString(*req.Replacement)):
		return schema.Commented{}, schema.Errorf(schema.CodeInvalid, "a suggestion takes a passage, and words in UTF-8 to put in its place")
	case req.Replacement == nil && !strings.ContainsFunc(text, input.HasInk) || !utf8.ValidString(text):
		return schema.Commented{}, schema.Errorf(schema.CodeInvalid, "the comment is empty, or not UTF-8")
	case req.Thread != "" && req.Passage != nil:
		return schema.Commented{}, schema.Errorf(schema.CodeInvalid, "a reply has no passage of its own")
	}
	var unknown []string
	out, err := s.write(ctx, req.Doc, req.Wait, req.Timeout, func(d discussion) (draft, error) {
		e := draft{d.Document, entry{Act: says}}
		switch {
		case req.Thread != "":
			t, _, err := findComment(d.threads, req.Thread)
			if err != nil {
				return e, err
			}
			e = t.draft(says)
		case s.Catalog.Hidden(d.Scope):
			return e, schema.Errorf(schema.CodeForbidden, "this is a guest's copy, where only the guest begins threads").WithHint("comment on the team's document")
		case req.Passage != nil:
			current := s.texts(ctx).of(d.Document, d.current.Version)
			if current == "" && d.current.Size > 0 {
				return e, s.texts(ctx).whyNotText(d.current)
			}
			at, err := find(current, *req.Passage)
			if err != nil {
				return e, err
			}
			e.Pin = &pin{d.current.Version, at}
			if req.Replacement != nil {
				if e.Edits, err = editsOf(ctx, at.of(current), *req.Replacement); err != nil {
					return e, err
				}
			}
		}
		if e.Text = text; strings.Contains(text, "@") {
			people, err := s.mentionable(e.home.Scope)
			if err != nil {
				return e, err
			}
			e.Mentions, unknown = mentionsIn(text, people)
		}
		return e, s.Disclosure.Guard().Check(ctx, audience.Passage{To: e.home.Scope, Name: "the comment", Consent: req.Consent}, strings.NewReader(e.words()))
	})
	out.Unmatched = unknown
	return out, err
}

// Resolve closes a thread as this device has it, or opens it again.
func (s *Service) Resolve(ctx context.Context, req schema.ResolveRequest) (schema.Commented, error) {
	return s.write(ctx, req.Doc, req.Wait, req.Timeout, func(d discussion) (draft, error) {
		t, _, err := findComment(d.threads, req.Thread)
		switch {
		case err != nil:
			return draft{}, err
		case req.Reopen:
			return t.draft(reopens), nil
		case t.undecided():
			return draft{}, schema.Errorf(schema.CodeConflict, "this is a suggestion, which has to be accepted or declined")
		}
		e := t.draft(resolves)
		e.Settled = t.unsettled()
		return e, nil
	})
}

// draft is an entry, and the document in whose margin it goes.
type draft struct {
	home locate.Document
	entry
}

func (t thread) draft(a act) draft { return draft{t.home(), t.next(a)} }

// write adds the entry that compose makes to a document's margin, and waits.
func (s *Service) write(ctx context.Context, doc schema.Doc, state schema.State, timeout schema.Duration, compose func(discussion) (draft, error)) (schema.Commented, error) {
	wait, err := awaitsave.NewWait(schema.WriteOptions{Wait: state, Timeout: time.Duration(timeout)})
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
	id, err := s.Vault.Remark(e.home.Scope, e.home.Resource, codec.Marshal(e.entry))
	if err != nil {
		return schema.Commented{}, locate.About(doc, err)
	}
	s.NoteUnsaved(ctx, e.home.Doc())
	written, err := s.Progress.Finish(ctx, wait, vault.Entry{Scope: e.home.Scope, Version: id})
	if e.Act == accepts {
		if err == nil {
			_, err = s.Progress.Finish(ctx, wait, vault.Entry{Scope: d.Scope, Version: e.Result})
		}
		written.State = apitypes.State(min(s.Node.Writes.State(d.Scope.Space, id), s.Node.Writes.State(d.Scope.Space, e.Result)))
	}
	return schema.Commented{ID: id.String(), Thread: cmp.Or(e.Thread, id).String(), State: written.State}, err
}

func (s *Service) checkWritable(d discussion) error {
	remarks, _ := s.Node.Reader.Document(d.Scope.Space, vault.MarginOf(d.Scope, d.Resource))
	switch {
	case d.Scope == publication.ScopeOf(d.Scope.Space):
		return schema.Errorf(schema.CodeInvalid, "a public copy takes no comments").WithHint("comment on the document that it was made from")
	case d.current.Deleted:
		return schema.Errorf(schema.CodeNotFound, "%q has been deleted or moved away", d.current.Path)
	case remarks.Versions >= maxRemarks:
		return schema.Errorf(schema.CodeTooLarge, "a document takes at most %d comments, replies and resolvings", maxRemarks).WithHint("an admin can erase old threads")
	}
	return cmp.Or(s.Names.Require(d.Scope, authority.Comment), s.Catalog.CheckReachesTeam(d.Doc()))
}
