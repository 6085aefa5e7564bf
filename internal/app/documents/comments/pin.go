package comments

import (
	"bytes"
	"context"
	"io"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/merging/typing"
	"harborline/internal/base/codec"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/passage"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// pin is a passage of one version. It has none of the words, and no hash of
// them, so a quotation is shown only to someone who can read that version.
type pin struct {
	Version item.ID `cbor:"1,keyasint"`
	Span    span    `cbor:"2,keyasint"`
}

// texts reads versions as an editor has them.
type texts struct {
	ctx     context.Context
	vault   *vault.Vault
	catalog *catalog.Catalog
	settler resolve.Settler
	// read has the latest few. An empty text cannot be read here.
	read *lru.Cache[versionOf, string]
	maps *lru.Cache[[2]string, *passage.Map]
}

type versionOf struct {
	locate.Document
	version item.ID
}

func (s *Service) texts(ctx context.Context) *texts {
	read, _ := lru.New[versionOf, string](maxTexts) // only a size below 1 fails
	maps, _ := lru.New[[2]string, *passage.Map](maxTexts)
	return &texts{ctx, s.Vault, s.Catalog, resolve.Settler{Vault: s.Vault, Node: s.Node}, read, maps}
}

func (x *texts) between(before, after string) *passage.Map {
	m, known := x.maps.Get([2]string{before, after})
	if !known {
		m = passage.Between(before, after, func(old, now string) []merge.Edit { return confined.Diff(x.ctx, old, now) })
		x.maps.Add([2]string{before, after}, m)
	}
	return m
}

func (x *texts) of(at locate.Document, version item.ID) string {
	text, known := x.read.Get(versionOf{at, version})
	if known || version == (item.ID{}) { // To the vault, zero would be the current one.
		return text
	} else if text, known = basesIn(x.ctx)[versionOf{at, version}]; known {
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

// whyNotText says why a version has no passages.
func (x *texts) whyNotText(version vault.Entry) error {
	if r, err := x.vault.Open(version.Scope, version.Resource, version.Version); err == nil && version.Size <= typing.MaxText {
		content, err := io.ReadAll(r)
		if _, otherwise := typing.ToEditor(bytes.ReplaceAll(content, []byte("\r"), nil)); err == nil && otherwise {
			return schema.Errorf(schema.CodeNotText, "passages cannot be marked in this file, since its lines end in more than one way, or in a lone carriage return").
				WithHint("save it with LF or CRLF throughout, or comment on the whole document")
		}
	}
	return schema.Errorf(schema.CodeNotText, "passages can be marked only in UTF-8 text of up to %d MiB that is on this device", typing.MaxText>>20).WithHint("comment on the whole document")
}

// quote returns the words at a pin, or none if they cannot be read here.
func (x *texts) quote(t thread, p pin) string {
	if text := x.pinned(t, p); p.Span.fits(text) {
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
		before := x.pinned(t, p)
		if text == "" || !p.Span.fits(before) {
			continue
		}
		now, known := arrivals.Get(journey{p, version})
		if !known {
			if now, _ = p.Span.follow(x.between(before, text)); x.ctx.Err() == nil {
				arrivals.Add(journey{p, version}, now)
			}
		}
		return now, now.fits(text)
	}
	return span{}, false
}

// Outlast is called before some versions of a document are erased. It pins the threads that rest on those to the latest one that stays.
// If a guest's copy has no such place left, as while the next text is held back, it is one in the team's document.
// It also pins a suggestion that would bring back cut words, since nothing may show that afterwards.
func (s *Service) Outlast(ctx context.Context, in vault.Scope, resource item.ResourceID, doomed []item.ID) error {
	m, err := s.withGuests(locate.Document{Scope: in, Resource: resource})
	if err != nil {
		return err
	}
	return s.outlast(ctx, m.everything, doomed, func(thread) bool { return true }) // One that waits for review may yet be accepted.
}

// outlast does that for those of some threads that are due.
func (s *Service) outlast(ctx context.Context, threads []thread, doomed []item.ID, due func(thread) bool) (err error) {
	x, latest := s.texts(ctx), map[locate.Document]item.ID{}
	for _, t := range threads {
		if t, err = s.rightful(t); err != nil {
			return err
		}
		t = slices.DeleteFunc(t, func(r remark) bool { return r.Act == pins && !r.Standing.Admitted() })
		if len(t.pins()) == 0 || !due(t) {
			continue
		}
		rests := slices.Contains(doomed, t.pins()[0].Version)
		if !rests && (!t.undecided() || t.foundUnfit()) {
			continue
		}
		for _, at := range x.withOriginal(t.home()) {
			if _, known := latest[at]; !known {
				if latest[at], err = s.latestBut(at, doomed); err != nil {
					return err
				}
			}
			if now, found := x.place(t, at, latest[at]); found {
				e := t.next(pins)
				e.Pin = &pin{latest[at], now}
				suggested, admission := x.withSuggestion(t, at, latest[at])
				if e.Fits = admission.IsFree(); !rests && (e.Fits || suggested == "") {
					continue
				}
				if _, err := s.Vault.Remark(t.home().Scope, t.home().Resource, codec.Marshal(e)); err != nil {
					return err
				}
				break
			}
		}
	}
	return ctx.Err()
}

// latestBut returns a document's latest text other than some versions, or zero.
func (s *Service) latestBut(at locate.Document, doomed []item.ID) (item.ID, error) {
	log, err := s.Vault.Log(at.Scope, at.Resource)
	for _, r := range slices.Backward(log) {
		if r.Standing.Admitted() && !r.Locked && !r.Deleted && !slices.Contains(doomed, r.Version) {
			return r.Version, nil
		}
	}
	return item.ID{}, err
}

// withOriginal returns a document and, if it is a guest's copy and this device is an admin's, the team's.
func (x *texts) withOriginal(at locate.Document) []locate.Document {
	if group := x.catalog.GuestGroup(at.Scope); group != nil && group.Hidden {
		return []locate.Document{at, {Scope: group.Team, Resource: group.Original}}
	}
	return []locate.Document{at}
}

// pinned returns the text that one of a thread's pins is in.
func (x *texts) pinned(t thread, p pin) string {
	for _, at := range x.withOriginal(t.home()) {
		if text := x.of(at, p.Version); text != "" {
			return text
		}
	}
	return ""
}
