package inbox

import (
	"errors"
	"slices"
	"time"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// digest is what has happened to a document or a margin, for as long as its versions stay the same. It has no words and no path.
type digest struct {
	in                 vault.Scope
	heads              []item.ID
	versions, setAside int
	// whole is false if some of it could not be read.
	whole bool

	// A document has changes, unless they are all older than the window.
	changes []change
	// mine says whether this person wrote any of its versions, once that has been asked.
	asked, mine bool
	// A margin has threads, on the document about.
	about   item.ResourceID
	threads []comments.Activity
	// text has that document's heads.
	text []item.ID
}

// change is one version.
type change struct {
	id, parent     item.ID
	resource       item.ResourceID
	author         identity.DeviceID
	written        time.Time
	action         document.Action
	typed, deleted bool
	// dated is when it became news.
	dated time.Time
	// alone, inImport and source are the subjects of the marks that can cover it.
	alone, inImport, source subject
}

// subjects leaves out that of an import for what was typed.
func (c *change) subjects() []subject {
	if c.typed {
		return []subject{c.alone}
	}
	return []subject{c.alone, c.inImport}
}

func (d *digest) standsFor(doc replicate.Document) bool {
	return d != nil && d.whole && d.versions == doc.Versions && d.setAside == doc.SetAside && slices.Equal(d.heads, doc.Heads)
}

// restsOnOldText reports whether some threads were judged by a text that has changed since.
func (s *Service) restsOnOldText(d *digest) bool {
	return slices.ContainsFunc(d.threads, func(t comments.Activity) bool { return t.RestsOnText }) && !slices.Equal(d.text, s.headsOf(d.in, d.about))
}

func (s *Service) headsOf(in vault.Scope, resource item.ResourceID) []item.ID {
	doc, _ := s.Node.Latest.Document(in.Space, resource)
	return doc.Heads
}

// isForGood reports whether a read will never succeed. After any other failure nothing is known.
func isForGood(err error) bool {
	return errors.Is(err, vault.ErrWithheld) || errors.Is(err, document.ErrInvalid)
}

// digest reads a resource, but for the versions that an earlier digest has.
func (s *Service) digest(in vault.Scope, doc replicate.Document, earlier *digest, since time.Time) *digest {
	d := &digest{in: in, heads: doc.Heads, versions: doc.Versions, setAside: doc.SetAside, whole: true}
	if s.Vault.IsMargin(in, doc) {
		s.readThreads(d, in, doc)
		return d
	}
	if !slices.ContainsFunc(doc.Heads, func(head item.ID) bool {
		c, err := s.readChange(in, doc.Resource, head)
		return c.dated.After(since) || err != nil && !isForGood(err)
	}) {
		return d
	}
	known, opens, deleted := map[item.ID]change{}, map[item.ID]bool{}, map[item.ID]bool{}
	if d.whole = !doc.Previewed; earlier != nil {
		for _, c := range earlier.changes {
			known[c.id] = c
		}
	}
	standings := s.Vault.Standings(in, doc.Resource)
	for _, r := range s.Node.Reader.History(in.Space, doc.Resource) {
		c, read := known[r.ID]
		if standings.Of(r.ID) != standing.Counts {
			continue
		} else if !read {
			var err error
			if c, err = s.readChange(in, doc.Resource, r.ID); err != nil {
				d.whole = d.whole && isForGood(err)
				continue
			}
		}
		if c.parent = (item.ID{}); len(r.Parents) > 0 && opens[r.Parents[0]] { // An erasure changes it.
			c.parent = r.Parents[0]
		}
		opens[r.ID], deleted[r.ID] = true, c.deleted
		if wasDeleted := slices.ContainsFunc(r.Parents, func(id item.ID) bool { return deleted[id] }); !c.deleted || !wasDeleted {
			d.changes = append(d.changes, c)
		}
	}
	return d
}

func (s *Service) readChange(in vault.Scope, resource item.ResourceID, id item.ID) (change, error) {
	e, err := s.Vault.Stat(in, resource, id)
	return change{
		id: id, resource: resource, author: e.Author, written: e.Written, action: e.Action, typed: len(e.Edits) > 0,
		deleted: e.Deleted, dated: s.dateOf(in, id, e.Written),
		alone: subjectOf(resource, e.Author), inImport: subjectOf(in.ID, e.Author), source: sourceOf(in, e.Author),
	}, err
}

// dateOf returns when a version or a remark became news here.
func (s *Service) dateOf(in vault.Scope, id item.ID, written time.Time) time.Time {
	came, joined := s.Node.Reader.Came(in.Space, id)
	return newsDate(written, came, joined)
}

// newsDate is when something came, however long it was on its way. What was written before the device joined is history, and keeps its own date.
func newsDate(written, came, joined time.Time) time.Time {
	if written.After(joined) && came.After(written) {
		return came
	}
	return written
}

func (s *Service) readThreads(d *digest, in vault.Scope, margin replicate.Document) {
	if d.whole = !margin.Previewed; !d.whole {
		return
	}
	for _, id := range margin.Heads {
		remark, err := s.Vault.OpenRemark(in, id)
		if err != nil {
			d.whole = d.whole && isForGood(err)
			continue
		}
		d.text = s.headsOf(in, remark.Subject)
		threads, locked, err := s.Comments.Activity(locate.Document{Scope: in, Resource: remark.Subject})
		d.about, d.threads, d.whole = remark.Subject, threads, locked == 0 && err == nil
		return
	}
}
