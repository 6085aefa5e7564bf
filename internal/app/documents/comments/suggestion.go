package comments

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/merging/typing"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// edit replaces a stretch of a passage. A suggestion is kept as edits, so that the words which it leaves alone go when their version is erased.
type edit struct {
	Span span   `cbor:"1,keyasint"`
	Text string `cbor:"2,keyasint,omitempty"`
}

func editsOf(ctx context.Context, passage, replacement string) (edits []edit, _ error) {
	for _, e := range confined.Diff(ctx, passage, strings.ReplaceAll(replacement, "\r", "")) {
		edits = append(edits, edit{span{e.Start, e.End}, e.Text})
	}
	if _, ok := edited(passage, edits); !ok {
		return nil, schema.Errorf(schema.CodeInvalid, "the suggestion is not text")
	} else if len(edits) == 0 {
		return nil, schema.Errorf(schema.CodeInvalid, "the suggestion changes nothing")
	}
	return edits, ctx.Err()
}

// edited applies edits, which anyone may have made up. It reports whether they are in order, and give text that the editor takes.
func edited(passage string, edits []edit) (string, bool) {
	var out strings.Builder
	from := 0
	for _, e := range edits {
		if e.Span.Start < from || e.Span.End < e.Span.Start || e.Span.End > len(passage) {
			return "", false
		}
		out.WriteString(passage[from:e.Span.Start] + e.Text)
		from = e.Span.End
	}
	text, ok := typing.ToEditor([]byte(out.String() + passage[from:]))
	return string(text), ok
}

func (t thread) suggests() bool { return len(t[0].Edits) > 0 && t[0].Pin != nil }

// decision returns accepts, declines or zero. Where two writers decided apart it is accepts, since the text has changed.
func (t thread) decision() (decision act) {
	for _, r := range t {
		if r.Act == accepts && !r.lost && !t.declinedAfter(r) || r.Act == declines && decision == 0 {
			decision = r.Act
		}
	}
	return decision
}

func (t thread) undecided() bool { return t.suggests() && t.decision() == 0 }

func (t thread) resolved() bool { return !t.undecided() && len(t.unsettled()) == 0 }

// wording returns the words that a suggestion was made for and those that it wants, if a version that it fitted can be read here.
func (x *texts) wording(t thread) (basis pin, replacement string, ok bool) {
	for i, r := range t {
		if t.suggests() && r.Pin != nil && (i == 0 || r.Act == pins && r.Fits) {
			if passage := x.quote(t, *r.Pin); passage != "" {
				replacement, ok = edited(passage, t[0].Edits)
				return *r.Pin, replacement, ok
			}
		}
	}
	return pin{}, "", false
}

// withSuggestion returns the text of a version as a suggestion would have it and, if that fits, the leave to write it. There is no text unless its passage is sure.
func (x *texts) withSuggestion(t thread, at locate.Document, version item.ID) (string, *resolve.Admission) {
	basis, replacement, known := x.wording(t)
	if !known {
		return "", nil
	}
	text := x.of(at, version)
	now, found := x.place(t, at, version)
	if !found || now.of(text) != x.quote(t, basis) || now.readsAs(text, replacement) || !basis.Span.keepsSubject(x.pinned(t, basis), now, text) {
		return "", nil
	}
	suggested := resolve.Suggested{
		Doc: at.Doc(), Basis: basis.Version, Version: version,
		Text: text[:now.Start] + replacement + text[now.End:], Span: merge.Span{Start: now.Start, End: now.Start + len(replacement)},
	}
	if t.foundUnfit() {
		return suggested.Text, nil
	}
	return suggested.Text, x.admit(suggested, t, at)
}

// foundUnfit reports whether a suggestion did not fit when versions were erased, which may have been all that showed why.
func (t thread) foundUnfit() bool {
	return slices.ContainsFunc(t, func(r remark) bool { return r.Act == pins && !r.Fits })
}

// readsAs reports whether a replacement only adds words around a passage, and the text has those already.
func (s span) readsAs(text, replacement string) bool {
	for _, at := range occurrences(replacement, s.of(text)) {
		if at <= s.Start && strings.HasPrefix(text[s.Start-at:], replacement) {
			return true
		}
	}
	return false
}

// admit returns nil if a suggestion has words that were taken out since it was made, and that not all readers know. In doubt it does.
func (x *texts) admit(suggested resolve.Suggested, t thread, at locate.Document) *resolve.Admission {
	if x.of(at, suggested.Basis) == "" { // It was made on a guest's copy, whose versions show nothing about the other readers.
		if merge.CutsOf(x.of(t.home(), suggested.Basis), x.of(at, suggested.Version), false).In(suggested.Text) > 0 {
			return nil
		}
		suggested.Basis = cmp.Or(x.original(t.home(), suggested.Basis, at), suggested.Version)
	} else if basis := (versionOf{at, suggested.Basis}); basesIn(x.ctx)[basis] != "" && isGone(x.settler.Node, basis) { // Nothing shows any more who knew its words.
		now := x.of(at, suggested.Version)
		if slices.ContainsFunc(merge.CutsOf(x.of(at, suggested.Basis), now, false).ToAsk(suggested.Text, now), func(word merge.Span) bool {
			return suggested.Span.Start < word.End && word.Start < suggested.Span.End
		}) {
			return nil
		}
		suggested.Basis = suggested.Version
	}
	admission, _ := x.settler.Admit(x.ctx, suggested) // A failure gives none.
	return admission
}

// original returns the version that a document had when a version of its guest's copy was written, or zero.
func (x *texts) original(guests locate.Document, version item.ID, of locate.Document) item.ID {
	passed, _ := x.vault.Stat(guests.Scope, guests.Resource, version) // It has just been read.
	log, _ := x.vault.Log(of.Scope, of.Resource)
	for _, r := range slices.Backward(log) {
		if r.Changes() && !r.Locked && !r.Deleted && !r.Written.After(passed.Written) {
			return r.Version
		}
	}
	return item.ID{}
}

func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !inWord(r) })
}

// suggestion describes a thread's, if it has one.
func (x *texts) suggestion(t thread, d discussion) *schema.Suggestion {
	if !t.suggests() {
		return nil
	}
	out := &schema.Suggestion{Status: schema.SuggestionOutdated}
	if basis, replacement, known := x.wording(t); known {
		out.Original, out.Replacement = x.quote(t, basis), replacement
	}
	switch t.decision() {
	case accepts:
		out.Status = schema.SuggestionAccepted
	case declines:
		out.Status = schema.SuggestionDeclined
	default:
		if _, admission := x.withSuggestion(t, d.Document, d.current.Version); admission != nil {
			out.Status = schema.SuggestionOpen
		}
	}
	return out
}
