package inbox

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// entry is one line of the inbox.
type entry struct {
	kind schema.InboxKind
	doc  locate.Document
	// latest is the version or the remark to show, which is in the scope home. first is the version before the change, or the thread.
	first, latest     item.ID
	home              vault.Scope
	author            identity.DeviceID
	passedOn, deleted bool
	written           time.Time
	count             int
	// unread is all that it stands for.
	unread map[subject][]time.Time
}

func (e entry) isThread() bool { return e.kind != schema.InboxChange && e.kind != schema.InboxImport }

func (e entry) id() [32]byte { return sha256.Sum256(fmt.Append(e.latest[:], e.count)) }

// survey is one look at all that this device reads.
type survey struct {
	*Service
	since            time.Time
	changes, threads coverage

	entries []entry
	unknown int
	kept    map[item.ResourceID]*digest
}

// survey finds the entries. The caller holds the lock.
func (s *Service) survey(ctx context.Context) (*survey, error) {
	v := &survey{Service: s, since: time.Now().Add(-cmp.Or(s.otherWindow, window)), kept: make(map[item.ResourceID]*digest, len(s.digests))}
	for _, state := range s.readStates() {
		v.changes.add(state.Changes)
		v.threads.add(state.Threads)
	}
	for _, space := range s.Node.Spaces() {
		authorOf := s.Catalog.AuthorsIn(space)
		for _, id := range s.Catalog.ReadableScopes(space) {
			if in := (vault.Scope{Space: space, ID: id}); !s.Catalog.Deleted(in) {
				scopeSurvey{v, in, authorOf, s.Device.Person().String()}.run(ctx)
			}
		}
	}
	if ctx.Err() == nil {
		s.digests = v.kept
	}
	return v, ctx.Err()
}

type scopeSurvey struct {
	*survey
	in       vault.Scope
	authorOf func(identity.DeviceID) string
	me       string
}

func (v scopeSurvey) isMine(device identity.DeviceID) bool { return v.authorOf(device) == v.me }

func (v scopeSurvey) run(ctx context.Context) {
	var unread []*change
	guests := v.Catalog.GuestGroup(v.in)
	hidden := guests != nil && guests.Hidden
	for _, doc := range v.Node.Latest.Documents(v.in.Space, v.in.ID) {
		d := v.digests[doc.Resource]
		if !d.standsFor(doc) || v.restsOnOldText(d) {
			if ctx.Err() != nil {
				return
			}
			d = v.digest(v.in, doc, d, v.since)
		}
		if v.kept[doc.Resource] = d; !d.whole {
			v.unknown++
		}
		about := locate.Document{Scope: v.in, Resource: d.about}
		if hidden {
			about = locate.Document{Scope: guests.Team, Resource: guests.Original}
		}
		for _, t := range d.threads {
			v.addThread(about, t)
		}
		for i := range d.changes {
			if c := &d.changes[i]; !hidden && v.isNews(c) {
				unread = append(unread, c)
			}
		}
	}
	v.addChanges(v.addImports(unread))
}

func (v scopeSurvey) isNews(c *change) bool {
	noNewWords := c.action == document.Joined || c.action == document.Conflicted || c.action == document.Declined
	return !noNewWords && c.dated.After(v.since) && (c.action == document.Mirrored || !v.isMine(c.author)) &&
		!v.changes.covers(c.source, c.written, c.subjects()...)
}

// addImports returns the changes that belong to none, in their order.
func (v scopeSurvey) addImports(changes []*change) []*change {
	files, imported := map[identity.DeviceID][]*change{}, map[*change]bool{}
	for _, c := range changes {
		if !c.typed {
			files[c.author] = append(files[c.author], c)
		}
	}
	for _, list := range files {
		slices.SortFunc(list, func(a, b *change) int { return a.written.Compare(b.written) })
		start, docs := 0, map[subject]bool{}
		for i, c := range list {
			if docs[c.alone] = true; i+1 < len(list) && list[i+1].written.Sub(c.written) <= importPause {
				continue
			}
			if run := list[start : i+1]; len(docs) >= leastImported {
				v.addRun(schema.InboxImport, run, len(docs))
				for _, c := range run {
					imported[c] = true
				}
			}
			start, docs = i+1, map[subject]bool{}
		}
	}
	return slices.DeleteFunc(changes, func(c *change) bool { return imported[c] })
}

func (v scopeSurvey) addChanges(changes []*change) {
	type line struct {
		resource item.ResourceID
		author   string
		passedOn bool
	}
	runs := map[line][]*change{}
	for _, c := range changes {
		key := line{c.resource, v.authorOf(c.author), c.action == document.Mirrored}
		runs[key] = append(runs[key], c)
	}
	for _, run := range runs {
		v.addRun(schema.InboxChange, run, len(run))
	}
}

func (v scopeSurvey) addRun(kind schema.InboxKind, run []*change, count int) {
	first, last := run[0], run[len(run)-1]
	if doc := (vault.Doc{Scope: v.in, Resource: first.resource}); v.Catalog.IsGuestOf(doc) {
		if last.deleted { // It is only held back.
			return
		}
		first = &change{resource: first.resource} // A guest has no earlier text to compare with.
	}
	e := entry{
		kind: kind, doc: locate.Document{Scope: v.in, Resource: first.resource}, first: first.parent, latest: last.id, home: v.in,
		author: last.author, passedOn: last.action == document.Mirrored, written: last.written, count: count, unread: map[subject][]time.Time{},
		deleted: kind == schema.InboxChange && last.deleted,
	}
	for _, c := range run {
		of := c.alone
		if kind == schema.InboxImport {
			of = c.inImport
		}
		e.unread[of] = append(e.unread[of], c.written)
	}
	v.entries = append(v.entries, e)
}

// addThread adds what others have said in a thread, if that is for this person.
func (v scopeSurvey) addThread(about locate.Document, t comments.Activity) {
	e := entry{doc: about, first: t.Turns[0].ID, home: v.in, unread: map[subject][]time.Time{}}
	var shown comments.Turn
	mentioned, tookPart := false, false
	for _, turn := range t.Turns {
		of := subjectOf(turn.ID)
		if v.isMine(turn.Author) {
			tookPart = true
		} else if !v.threads.covers(of, turn.Written, sourceOf(v.in, turn.Author)) && (!t.Resolved || v.dateOf(v.in, turn.ID, turn.Written).After(v.since)) {
			if mentions := slices.Contains(turn.Mentions, v.Device.Person()); mentions || !mentioned {
				shown, mentioned = turn, mentions
			}
			e.unread[of] = []time.Time{turn.Written}
		}
	}
	_, firstUnread := e.unread[subjectOf(e.first)]
	switch e.count = len(e.unread); {
	case e.count == 0:
		return
	case mentioned:
		e.kind = schema.InboxMention
	case t.Undecided && !v.isMine(t.Turns[0].Author) && v.mayDecide(about):
		if e.kind = schema.InboxReply; firstUnread {
			e.kind, shown = schema.InboxSuggestion, t.Turns[0]
		}
	case t.Resolved && v.isMine(t.Turns[len(t.Turns)-1].Author): // They had the last word.
		return
	case tookPart && shown.ID == e.first: // The only replies are their own.
		e.kind = schema.InboxComment
	case tookPart:
		e.kind = cmp.Or(schema.InboxKind(shown.Decision), schema.InboxReply)
	case !t.Resolved && (about.Scope != v.in || v.wroteIn(about)):
		e.kind = schema.InboxComment
	default:
		return
	}
	e.latest, e.author, e.written = shown.ID, shown.Author, shown.Written
	v.entries = append(v.entries, e)
}

func (v scopeSurvey) mayDecide(doc locate.Document) bool {
	level, _ := v.Catalog.LevelIn(doc.Scope)                       // an unknown space gives no rights
	current, _ := v.Vault.Stat(doc.Scope, doc.Resource, item.ID{}) // describing the entry reports a failure
	return level >= authority.Write && !current.Deleted
}

func (v scopeSurvey) wroteIn(doc locate.Document) bool {
	d := cmp.Or(v.kept[doc.Resource], v.digests[doc.Resource])
	if now, _ := v.Node.Latest.Document(doc.Scope.Space, doc.Resource); !d.standsFor(now) {
		d = new(digest)
	}
	if !d.asked {
		d.asked, d.mine = true, slices.ContainsFunc(v.Node.Reader.History(doc.Scope.Space, doc.Resource), func(r replicate.Revision) bool { return v.isMine(r.Author) })
	}
	return d.mine
}
