package comments

import (
	"slices"
	"strings"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/content/document"
	"harborline/internal/content/merge/confined"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// An acceptance does not count if a colleague's wording won over it in a merge, and the text still lacks its change. The suggestion is then undecided again.

// markLost marks those acceptances in a document's threads.
func (x *texts) markLost(at locate.Document, threads []thread) {
	var history []replicate.Revision
	for _, t := range threads {
		for i, r := range t {
			if r.Act != accepts || !t.suggests() || t.declinedAfter(r) {
				continue
			} else if history == nil {
				history = x.settler.Node.Reader.History(at.Scope.Space, at.Resource)
			}
			t[i].lost = x.wasLost(at, history, r.Result)
		}
	}
}

// declinedAfter reports whether someone declined a suggestion on seeing that an acceptance of it was lost.
func (t thread) declinedAfter(acceptance remark) bool {
	return slices.ContainsFunc(t, func(r remark) bool { return r.Act == declines && slices.Contains(r.Settled, acceptance.ID) })
}

// lostAcceptances returns their IDs.
func (t thread) lostAcceptances() (ids []item.ID) {
	for _, r := range t {
		if r.lost {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// wasLost reports whether a clash took away the change that a version made. If a text cannot be read, it did not.
func (x *texts) wasLost(at locate.Document, history []replicate.Revision, result item.ID) bool {
	start := slices.IndexFunc(history, func(r replicate.Revision) bool { return r.ID == result })
	if start < 0 || len(history[start].Parents) != 1 {
		return false
	}
	lacks := func(version item.ID) bool {
		return x.lacksChange(x.of(at, history[start].Parents[0]), x.of(at, result), x.of(at, version))
	}
	follows := map[item.ID]bool{result: true}
	for _, r := range history[start+1:] {
		ours := slices.IndexFunc(r.Parents, func(id item.ID) bool { return follows[id] })
		if follows[r.ID] = ours >= 0; ours < 0 || !slices.ContainsFunc(r.Parents, func(id item.ID) bool { return !follows[id] }) {
			continue
		}
		join, err := x.vault.Stat(at.Scope, at.Resource, r.ID)
		if err == nil && join.Action == document.Conflicted && lacks(r.ID) && !lacks(r.Parents[ours]) {
			current, err := x.vault.Stat(at.Scope, at.Resource, item.ID{})
			return err == nil && (current.Deleted || lacks(current.Version))
		}
	}
	return false
}

// lacksChange reports whether a text is without some words that were put in between two others, or has some that were only taken out.
func (x *texts) lacksChange(before, after, text string) bool {
	if before == "" || after == "" || text == "" {
		return false
	}
	stays := func(from string, s span) bool {
		now, found := s.follow(x.between(from, text))
		return found && strings.TrimSpace(now.of(text)) == strings.TrimSpace(s.of(from))
	}
	shift := 0
	for _, e := range confined.Diff(x.ctx, before, after) {
		added := span{e.Start + shift, e.Start + shift + len(e.Text)}
		if shift += len(e.Text) - (e.End - e.Start); strings.TrimSpace(e.Text) != "" {
			if !stays(after, added) {
				return true
			}
		} else if stays(before, span{e.Start, e.End}) && text != after {
			return true
		}
	}
	return false
}
