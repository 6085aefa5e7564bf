package comments

import (
	"context"
	"io"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/app/locate"
	"harborline/internal/app/typing"
	"harborline/internal/base/codec"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// pin is a passage of one version. It has none of the words, and no hash of
// them, so a quotation is shown only to someone who can read that version.
type pin struct {
	Version item.ID `cbor:"1,keyasint"`
	Span    span    `cbor:"2,keyasint"`
}

// texts reads versions as an editor has them.
type texts struct {
	ctx   context.Context
	vault *vault.Vault
	// read has the latest few. An empty text cannot be read here.
	read  *lru.Cache[versionOf, string]
	diffs *lru.Cache[[2]string, []merge.Edit]
}

type versionOf struct {
	locate.Document
	version item.ID
}

func (s *Service) texts(ctx context.Context) *texts {
	read, _ := lru.New[versionOf, string](maxTexts) // only a size below 1 fails
	diffs, _ := lru.New[[2]string, []merge.Edit](maxTexts)
	return &texts{ctx, s.Vault, read, diffs}
}

func (x *texts) diff(before, after string) []merge.Edit {
	edits, known := x.diffs.Get([2]string{before, after})
	if !known {
		edits = confined.Diff(x.ctx, before, after)
		x.diffs.Add([2]string{before, after}, edits)
	}
	return edits
}

func (x *texts) of(at locate.Document, version item.ID) string {
	text, known := x.read.Get(versionOf{at, version})
	if known || version == (item.ID{}) { // To the vault, zero would be the current one.
		return text
	}
	if r, err := x.vault.Open(at.Scope, at.Resource, version); err == nil && r.Entry.Size <= typing.MaxStored {
		content, err := io.ReadAll(r)
		if edited, ok := typing.ToEditor(content); ok && err == nil {
			text = string(edited)
		}
	}
	x.read.Add(versionOf{at, version}, text)
	return text
}

// quote returns the words at a pin, or none if they cannot be read here.
func (x *texts) quote(t thread, p pin) string {
	if text := x.of(t.home(), p.Version); p.Span.fits(text) {
		return p.Span.of(text)
	}
	return ""
}

// journey is a pin's way to another version.
type journey struct {
	from pin
	to   item.ID
}

// arrivals spares a diff for each reworded passage while a text stays as it is. It holds no text. The zero span is a passage that was cut.
var arrivals, _ = lru.New[journey, span](maxArrivals)

// place returns where a thread's passage is in a version, going by its latest pin that can be read here.
func (x *texts) place(t thread, at locate.Document, version item.ID) (span, bool) {
	text := x.of(at, version)
	for _, p := range t.pins() {
		before := x.of(t.home(), p.Version)
		if text == "" || !p.Span.fits(before) {
			continue
		}
		now, known := arrivals.Get(journey{p, version})
		if !known {
			if now, _ = p.Span.follow(before, text, x.diff); x.ctx.Err() == nil {
				arrivals.Add(journey{p, version}, now)
			}
		}
		return now, now.fits(text)
	}
	return span{}, false
}

// Outlast is called before some versions of a document are erased. It pins the threads that rest on those to the latest one that stays.
func (s *Service) Outlast(ctx context.Context, in vault.Scope, resource item.ResourceID, doomed []item.ID) error {
	at := locate.Document{Scope: in, Resource: resource}
	threads, _, err := s.threads(at)
	threads = slices.DeleteFunc(threads, func(t thread) bool {
		pins := t.pins()
		return len(pins) == 0 || !slices.Contains(doomed, pins[0].Version)
	})
	if err != nil || len(threads) == 0 {
		return err
	}
	log, err := s.Vault.Log(in, resource)
	log = slices.DeleteFunc(log, func(r vault.Revision) bool {
		return !r.Standing.Admitted() || r.Locked || r.Deleted || slices.Contains(doomed, r.Version)
	})
	if err != nil || len(log) == 0 {
		return err
	}
	x, latest := s.texts(ctx), log[len(log)-1].Version
	for _, t := range threads {
		if now, found := x.place(t, at, latest); found {
			e := t.next(pins)
			e.Pin = &pin{latest, now}
			_, e.Fits = x.withSuggestion(t, at, latest)
			if _, err := s.Vault.Remark(in, resource, codec.Marshal(e)); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
