package comments

import (
	"slices"
	"time"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// Activity is who did what in a thread. It has none of their words, so it may be kept after an erasure.
type Activity struct {
	// Turns begin with the first comment.
	Turns    []Turn
	Resolved bool
	// Undecided is set for a suggestion that waits for a writer.
	Undecided bool
	// RestsOnText is set if a new version of the document can change the rest.
	RestsOnText bool
}

// Turn is a comment, or with a Decision the end of a suggestion.
type Turn struct {
	ID       item.ID
	Author   identity.DeviceID
	Written  time.Time
	Mentions []identity.PersonID
	Decision schema.SuggestionStatus
}

// Activity returns that of each thread in a document's margin, and counts the remarks that wait for their key.
func (s *Service) Activity(at locate.Document) (all []Activity, locked int, _ error) {
	decisions := map[act]schema.SuggestionStatus{says: "", accepts: schema.SuggestionAccepted, declines: schema.SuggestionDeclined}
	m, err := s.margin(at)
	s.texts(s.Life.Ctx).markLost(at, m.threads)
	for _, t := range m.threads {
		a := Activity{Resolved: t.resolved(), Undecided: t.undecided(), RestsOnText: slices.ContainsFunc(t, func(r remark) bool { return r.Act == accepts })}
		for _, r := range t {
			if decision, told := decisions[r.Act]; told && (r.Act == says || t.suggests() && r.Act == t.decision()) {
				a.Turns = append(a.Turns, Turn{r.ID, r.Author, r.Written, r.Mentions, decision})
			}
		}
		all = append(all, a)
	}
	return all, m.locked, err
}
