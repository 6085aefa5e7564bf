package comments

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// A remark cannot be changed, and erasing a thread's first comment takes its replies. So a redaction writes a stand-in:
// the comment without the words. That is shown under the comment's ID, author and date, and the comment is then erased.
//
//  1. A stand-in counts if an admin wrote it, or the comment's own author. Any other is shown as its writer's comment.
//  2. Of two that differ, each may have what the other took out, so only a blank is shown.

// original is the comment that a stand-in replaces.
type original struct {
	ID     item.ID           `cbor:"1,keyasint"`
	Author identity.DeviceID `cbor:"2,keyasint"`
	// Written is in Unix nanoseconds.
	Written int64 `cbor:"3,keyasint"`
}

// shown returns the stored remark whose words are shown.
func (r remark) shown() item.ID {
	if len(r.standIns) > 0 {
		return r.standIns[0]
	}
	return r.ID
}

// withStandIns puts the stand-ins among some remarks in the place of their comments.
func (s *Service) withStandIns(in vault.Scope, all []remark) (shown []remark, _ error) {
	claims := map[item.ID][]remark{}
	for _, r := range all {
		if r.Replaces != nil && r.Act == says && r.Standing.Admitted() {
			claims[r.Replaces.ID] = append(claims[r.Replaces.ID], r)
		}
	}
	if len(claims) == 0 {
		return all, nil
	}
	stored, hidden, personOf := map[item.ID]remark{}, map[item.ID]bool{}, s.Catalog.AuthorsIn(in.Space)
	for _, r := range all {
		stored[r.ID] = r
	}
	for id, rivals := range claims {
		slices.SortFunc(rivals, func(a, b remark) int { return cmp.Or(a.Written.Compare(b.Written), bytes.Compare(a.ID[:], b.ID[:])) })
		author, byAdmin := rivals[0].Author, map[item.ID]bool{}
		for _, r := range rivals {
			var err error
			if byAdmin[r.ID], err = s.Vault.WrittenWith(in, r.ID, authority.Admin); err != nil {
				return nil, err
			} else if byAdmin[r.ID] {
				author = r.Replaces.Author
			}
		}
		if first, there := stored[id]; there && (first.Act != says || first.Replaces != nil) {
			continue
		} else if there {
			author = first.Author
		}
		rivals = slices.DeleteFunc(rivals, func(r remark) bool { return !byAdmin[r.ID] && personOf(r.Author) != personOf(author) }) // 1
		if len(rivals) == 0 {
			continue
		}
		made := rivals[0]
		made.ID, made.Author, made.redactor, made.Written, hidden[id] = id, author, made.Author, time.Unix(0, made.Replaces.Written), true
		for _, r := range rivals {
			if made.standIns, hidden[r.ID] = append(made.standIns, r.ID), true; !bytes.Equal(r.Data, made.Data) { // 2
				made.Text, made.Edits = merge.Blank, nil
			}
		}
		shown = append(shown, made)
	}
	return append(shown, slices.DeleteFunc(all, func(r remark) bool { return hidden[r.ID] })...), nil
}

// Blanks are places in a remark.
type Blanks struct {
	// Own has first those in its text, and then those in each edit that it suggests.
	Own [][]merge.Span `json:"own,omitempty"`
	// Rewording is set for an open suggestion whose passage has some.
	Rewording *Rewording `json:"rewording,omitempty"`
}

// Found is a stored remark that has some words.
type Found struct {
	vault.Remark
	// Text is its comment, and after that what it suggests.
	Text     string
	Suggests bool
	// Shown is set if it counts, and no stand-in has taken its place.
	Shown  bool
	Blanks Blanks
}

// Find returns the remarks in a document's margin in which a search finds something, even those that are not shown. It only counts those that it cannot read, or that a move keeps from this person.
func (s *Service) Find(ctx context.Context, at locate.Document, search func(string) []merge.Span) (found []Found, unread int, _ error) {
	bounded, cancel := context.WithTimeout(ctx, awaitsync.JoinWait)
	defer cancel()
	remarks, unread, err := s.Vault.Margin(bounded, at.Scope, at.Resource)
	if err != nil {
		return nil, 0, err
	}
	for _, r := range remarks {
		if r.Withheld {
			unread++
		}
	}
	listed, err := s.withStandIns(at.Scope, parse(remarks))
	if err != nil {
		return nil, 0, err
	}
	isSaidHere, err := s.Catalog.ShownComments(at.Doc())
	if err != nil {
		return nil, 0, err
	}
	x, shown, decided := s.texts(ctx), map[item.ID]bool{}, map[item.ID]bool{}
	for _, r := range listed {
		shown[r.shown()] = r.Act == says && r.Standing.Admitted()
		decided[r.Thread] = decided[r.Thread] || r.Standing.Admitted() && (r.Act == accepts || r.Act == declines)
	}
	for _, r := range parse(remarks) {
		said := cmp.Or(r.Replaces, &original{r.ID, r.Author, r.Written.UnixNano()})
		if r.Act == says && !isSaidHere(r.Author, r.Written) && !isSaidHere(said.Author, time.Unix(0, said.Written)) {
			unread++
			continue
		}
		blanks := Blanks{Own: append([][]merge.Span{search(r.Text)}, x.findInEdits(r, search)...)}
		if shown[r.ID] && !decided[said.ID] {
			blanks.Rewording = x.rewordingOf(r, search)
		}
		if blanks.Rewording != nil || slices.ContainsFunc(blanks.Own, func(spans []merge.Span) bool { return len(spans) > 0 }) {
			found = append(found, Found{r.Remark, r.words(), len(r.Edits) > 0, shown[r.ID], blanks})
		}
	}
	return found, unread, nil
}

// findInEdits searches a suggestion as it would read, since an edit may have only a part of a name.
func (x *texts) findInEdits(r remark, search func(string) []merge.Span) [][]merge.Span {
	var passage string
	if r.Pin != nil && len(r.Edits) > 0 {
		passage = x.quote(thread{r}, *r.Pin)
	}
	_, fits := edited(passage, r.Edits)
	var text strings.Builder
	starts, from := make([]int, len(r.Edits)), 0
	for i, e := range r.Edits {
		if fits {
			text.WriteString(passage[from:e.Span.Start])
		} else {
			text.WriteByte(' ')
		}
		starts[i], from = text.Len(), e.Span.End
		text.WriteString(e.Text)
	}
	if fits {
		text.WriteString(passage[from:])
	}
	blanks := make([][]merge.Span, len(r.Edits))
	for _, at := range search(text.String()) {
		for i, e := range r.Edits {
			if start, end := max(at.Start-starts[i], 0), min(at.End-starts[i], len(e.Text)); start < end {
				blanks[i] = append(blanks[i], merge.Span{Start: start, End: end})
			}
		}
	}
	return blanks
}

// Blank writes the stand-in of a remark, unless it is there already or the remark has gone. With no blanks, it has none of the remark's words.
// It returns the stand-in, or zero.
func (s *Service) Blank(ctx context.Context, at locate.Document, id item.ID, blanks Blanks) (item.ID, error) {
	old, err := s.Vault.OpenRemark(at.Scope, id)
	if errors.Is(err, vault.ErrNotFound) {
		return item.ID{}, nil
	} else if err != nil {
		return item.ID{}, err
	}
	e := entryOf(old.Data)
	e.Was, e.Replaces = item.ID{}, cmp.Or(e.Replaces, &original{id, old.Author, old.Written.UnixNano()})
	if len(blanks.Own) == 1+len(e.Edits) {
		e.Text = merge.Blanked(e.Text, blanks.Own[0])
		for i := range e.Edits {
			e.Edits[i].Text = merge.Blanked(e.Edits[i].Text, blanks.Own[1+i])
		}
		if blanks.Rewording != nil {
			if err := s.texts(ctx).reword(&e, remark{Remark: old, entry: entryOf(old.Data)}, at, *blanks.Rewording); err != nil {
				return item.ID{}, err
			}
		}
		e.Text = strings.ToValidUTF8(e.Text[:min(len(e.Text), maxText)], "") // A blank can be longer than its word.
	} else {
		e.Text, e.Edits, e.Mentions = merge.Blank, nil, nil
	}
	data := codec.Marshal(e)
	remarks, _, err := s.Vault.Margin(ctx, at.Scope, at.Resource)
	if i := slices.IndexFunc(remarks, func(r vault.Remark) bool { return r.Standing.Admitted() && bytes.Equal(r.Data, data) }); i >= 0 {
		return remarks[i].ID, nil
	} else if err != nil {
		return item.ID{}, err
	}
	return s.Vault.Remark(at.Scope, at.Resource, data)
}
