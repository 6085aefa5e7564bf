package subtree

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/guard/door"
	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/app/merging/copyredact"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// original is a document, or one message of it, and the path of its copy.
type original struct {
	schema.Hit
	to string
}

// copying is one request.
type copying struct {
	Service
	target folder
	opts   schema.WriteOptions
	// sides are those of the originals, by scope.
	sides map[string]Side
	// made are the copies that are there already, by path.
	made  map[string]schema.Document
	asked *questions
	// skipped is what the search for the originals could not read.
	skipped map[schema.SkipReason]int
	// sent are the texts that have passed a door, by the path of their copy.
	sent map[*door.Door]map[string]copyredact.Sent
}

// Copy makes new documents with the current content of some others. It copies nothing if any needs consent, or if a path has another text.
// A copy gets a link to its original, unless they belong to different identities.
func (s Service) Copy(ctx context.Context, from schema.Selection, to schema.Doc, opts schema.WriteOptions) (out schema.Imported, err error) {
	c := copying{Service: s, opts: opts, sides: map[string]Side{}, made: map[string]schema.Document{}, asked: newQuestions(opts),
		sent: map[*door.Door]map[string]copyredact.Sent{}, skipped: map[schema.SkipReason]int{}}
	ctx = door.Begin(ctx, opts.Timeout)
	if _, err := awaitsave.NewWait(opts); err != nil {
		return out, err
	} else if c.target, err = s.writable(to.Scope); err != nil {
		return out, err
	} else if c.target.scope == publication.ScopeOf(c.target.scope.Space) {
		return out, schema.Errorf(schema.CodeInvalid, "a copy cannot be made in the public scope").WithHint("`harborline publish` makes one that goes with its original")
	}
	originals, err := c.chooseSettled(ctx, from, to.Path)
	if err != nil {
		return out, err
	} else if len(originals) == 0 {
		return out, schema.Errorf(schema.CodeNotFound, "%q has nothing to copy", input.Clip(cmp.Or(from.Query, from.String())))
	}
	if err := c.check(ctx, originals, cmp.Or(from.Query, from.String())); err != nil {
		return out, err
	}
	var all schema.Disclosure
	opts.Base, opts.Consent = "", schema.Consent{Confirmed: true, KeepMetadata: true} // Each has just passed the guard.
	out, err = c.target.Documents.ImportCopies(ctx, c.target.scope.ID.String(), c.unerased(originals), func(yield func(schema.File, error) bool) {
		for _, o := range originals {
			if _, made := c.made[o.to]; made {
				continue
			}
			passed, err := c.pass(ctx, o, c.asked.answerFor(o.to))
			audience.Gather(&all, o.to, schema.Disclosure{Removed: passed.Removed})
			if !yield(schema.File{Path: o.to, Size: passed.Size, Time: o.Time, Executable: o.Executable, Content: passed}, err) {
				return
			}
		}
	}, opts)
	links := c.linkCopies(context.WithoutCancel(ctx))
	if out.Removed, out.Skipped = all.Removed, c.skipped; apitypes.Failed(err) {
		return out, err
	}
	return c.withMade(ctx, out, links)
}

// linkCopies tells each identity's watcher of late redactions that its texts have been written. It returns the notes of the links.
func (c copying) linkCopies(ctx context.Context) (notes []item.ID) {
	for way, texts := range c.sent {
		var err error
		if way == c.target.Door {
			notes, err = way.LateCuts.Link(ctx, c.target.scope)
		} else {
			err = way.LateCuts.Arrived(slices.Collect(maps.Values(texts))...)
		}
		way.LateCuts.Life.LogFailure("noting a copy", err) // The watcher has them stored, and tries again.
	}
	return notes
}

// withMade adds the copies that were there already, and waits for them too, and for the notes that hold the links.
func (c copying) withMade(ctx context.Context, out schema.Imported, links []item.ID) (schema.Imported, error) {
	batch := awaitsave.NewBatch(c.opts)
	if out.State.Reached(cmp.Or(c.opts.Wait, schema.Saved)) { // Otherwise the time is up.
		for _, note := range links {
			out.State = awaitsave.Weaker(out.State, batch.Await(ctx, c.target.Progress, c.target.scope.Space, note))
		}
	}
	for _, doc := range c.made {
		version, err := item.ParseID(doc.Version)
		batch.Note(err)
		state := batch.Await(ctx, c.target.Progress, c.target.scope.Space, version)
		out.Documents = append(out.Documents, schema.Written{Path: doc.Path, Resource: doc.Resource, Version: doc.Version, State: state})
		out.State = awaitsave.Weaker(out.State, state)
	}
	slices.SortFunc(out.Documents, func(a, b schema.Written) int { return cmp.Compare(a.Path, b.Path) })
	out.Trouble = cmp.Or(out.Trouble, batch.Trouble)
	return out, c.opts.Explain(out.State, out.Trouble)
}

// chooseSettled lists what a selection names, as it is once the door has settled those documents.
func (c copying) chooseSettled(ctx context.Context, from schema.Selection, to string) ([]original, error) {
	originals, err := c.choose(ctx, from, to)
	changed := false
	for i := 0; i < len(originals) && err == nil; i++ {
		var side Side
		if side, err = c.sideOf(originals[i]); err == nil {
			err = side.settle(ctx, originals[i].Document, c.target.scope, &changed)
		}
	}
	if err == nil && changed {
		return c.choose(ctx, from, to)
	}
	return originals, err
}

// choose lists what a selection names.
func (c copying) choose(ctx context.Context, from schema.Selection, to string) (originals []original, _ error) {
	prefix := strings.TrimPrefix(strings.TrimSuffix(to, "/")+"/", "/")
	if from.Query != "" && from.Path == "" {
		return c.find(ctx, schema.SearchRequest{Query: from.Query, Scope: from.Scope, Limit: schema.MaxHits, Wait: schema.Duration(c.opts.Timeout)}, prefix)
	} else if from.Query != "" || from.Scope == "" {
		return nil, schema.Errorf(schema.CodeInvalid, "name either a place to copy or a query").WithHint("folder:NAME keeps a query to a folder")
	}
	side, err := c.In(from.Scope)
	if err != nil {
		return nil, err
	} else if from.Path != "" && !strings.HasSuffix(from.Path, "/") {
		doc, err := side.Documents.Stat(from.Doc)
		return []original{{schema.Hit{Document: doc}, to}}, err
	}
	docs, err := side.Documents.List(from.Scope, schema.ListOptions{Prefix: from.Path})
	for _, doc := range docs {
		originals = append(originals, original{schema.Hit{Document: doc}, prefix + strings.TrimPrefix(doc.Path, from.Path)})
	}
	return originals, err
}

// find returns every hit of a search. They keep their paths. Their scope's name is not added, since that can be a source's.
// One that is in the target folder already, or is the copy of another hit, is left where it is.
func (c copying) find(ctx context.Context, req schema.SearchRequest, prefix string) (originals []original, _ error) {
	var hits []schema.Hit
	for more := true; more; more = req.After != "" {
		found, err := c.Search(ctx, req)
		switch hits, req.After = append(hits, found.Hits...), found.Next; {
		case err != nil:
			return nil, err
		case found.Unread > 0:
			return nil, schema.Errorf(schema.CodeUnavailable, "nothing was copied: the search has yet to read %d documents", found.Unread).WithHint("try again once it has")
		case len(found.LeftOut) > 0:
			return nil, schema.Errorf(schema.CodeUnavailable, "nothing was copied: the search leaves out some of %s: %s", found.LeftOut[0].ScopePath, found.LeftOut[0].Reason).
				WithHint("try again later, or keep to another space")
		case found.Next == "" && len(hits) != found.Total:
			return nil, errChanged()
		}
		clear(c.skipped)
		maps.Copy(c.skipped, found.Skipped)
	}
	copies := map[string]bool{}
	for _, hit := range hits {
		name := hit.Path
		if hit.Message != nil {
			name = fmt.Sprintf("%s message %d.mbox", strings.TrimSuffix(name, ".mbox"), hit.Message.Number)
		}
		hit.Snippet = nil
		originals = append(originals, original{hit, prefix + name})
		copies[prefix+name] = true
	}
	return slices.DeleteFunc(originals, func(o original) bool {
		return o.Scope == apitypes.ID(c.target.scope.ID) && (copies[o.Path] || prefix != "" && strings.HasPrefix(o.Path, prefix))
	}), nil
}

func errChanged() error {
	return schema.Errorf(schema.CodeConflict, "the documents to copy have changed meanwhile").WithHint("copy them again, to see what they are now")
}

// check looks at all the paths and takes all the files through the guard, so that the user is asked once, and confirms nothing unseen.
func (c copying) check(ctx context.Context, originals []original, name string) error {
	there, err := c.target.Documents.List(c.target.scope.ID.String(), schema.ListOptions{})
	if err != nil {
		return err
	}
	taken, planned := make(map[string]*schema.Document, len(there)), map[string]bool{}
	for i := range there {
		taken[there[i].Path] = &there[i]
	}
	for _, o := range originals {
		if err := cmp.Or(ctx.Err(), checkPath("copied", o.to)); err != nil {
			return err
		} else if planned[o.to] {
			return schema.Errorf(schema.CodeExists, "nothing was copied: two of them would have the path %q", input.Clip(o.to)).WithHint("copy them from one space at a time")
		}
		if planned[o.to] = true; taken[o.to] == nil {
			text, err := c.pass(ctx, o, c.asked.consent())
			if err := c.asked.add(o.to, o.to, text, err); err != nil {
				return err
			}
			way := c.sides[o.Scope].Door
			if c.sent[way] == nil {
				c.sent[way] = map[string]copyredact.Sent{}
			}
			sent := way.Sending(text.Settled)
			if way == c.target.Door {
				sent.To, sent.Path = c.target.scope, o.to
			}
			c.sent[way][o.to] = sent
		} else if text, err := c.pass(ctx, o, schema.Consent{Confirmed: true, KeepMetadata: c.opts.KeepMetadata}); err != nil { // It is only compared.
			return err
		} else if c.made[o.to] = *taken[o.to]; !c.target.has(*taken[o.to], text) {
			return errTaken("copied", o.to)
		}
	}
	err = c.asked.check(name)
	for way, texts := range c.sent {
		if err == nil {
			err = way.LateCuts.Expect(slices.Collect(maps.Values(texts))...)
		}
	}
	return err
}

func (c copying) sideOf(o original) (side Side, err error) {
	side, known := c.sides[o.Scope]
	if !known {
		side, err = c.In(o.Scope)
		c.sides[o.Scope] = side
	}
	return side, err
}

// pass takes an original through the door.
func (c copying) pass(ctx context.Context, o original, consent schema.Consent) (door.Cleared, error) {
	side, err := c.sideOf(o)
	if err != nil {
		return door.Cleared{}, err
	}
	at, listed, err := side.Finder.FindVersion(ref(o.Document), o.Version)
	if err != nil {
		return door.Cleared{}, err
	}
	exit := door.Exit{From: at.Doc(), To: c.target.scope, Path: o.to, Consent: consent}
	if m := o.Message; m != nil {
		exit.Expected, exit.Version, exit.Offset, exit.Size = listed, listed, m.Offset, m.Size
	}
	text, err := side.Door.Clear(ctx, exit)
	return text, locate.About(schema.Doc{Scope: o.Scope, Path: o.Path}, err)
}

func (s Side) open(doc schema.Document) (*vault.Reader, error) {
	at, _, err := s.Finder.FindVersion(ref(doc), doc.Version)
	if err != nil {
		return nil, err
	}
	content, err := s.Documents.Vault.Open(at.Scope, at.Resource, item.ID{})
	return content, locate.About(schema.Doc{Scope: doc.Scope, Path: doc.Path}, err)
}

// has reports whether a document is known to have some content, as it does if an earlier copy stopped part of the way.
func (s Side) has(doc schema.Document, content io.Reader) bool {
	there, err := s.open(doc)
	if err != nil {
		return false
	}
	a, b := sha256.New(), sha256.New()
	_, err = io.Copy(a, there)
	_, failure := io.Copy(b, content)
	return cmp.Or(err, failure) == nil && slices.Equal(a.Sum(nil), b.Sum(nil))
}
