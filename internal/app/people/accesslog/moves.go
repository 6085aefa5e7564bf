package accesslog

import (
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// stay is a scope that a document has left, and when.
type stay struct {
	scope authority.ScopeID
	left  time.Time
}

// earlierStays returns the scopes that a document left during a period. It refuses to answer for one that came into its present
// scope after the period, or during it from where this space's records do not reach. Other people may have read it there.
func (s *Service) earlierStays(doc schema.Doc, space authority.SpaceID, period schema.PastReadersRequest) (stays []stay, err error) {
	versions, err := s.History(doc)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(versions, func(v schema.Version) bool { return v.Scope == versions[0].Scope && !v.Time.After(period.Until) }) {
		return nil, schema.Errorf(schema.CodeNotFound, "the document was not in %s then", doc.Scope).
			WithHint("`harborline log` shows when it came; if it was moved here, ask about the scope that it came from")
	}
	cameDuring := func(action bool, at time.Time) bool { return action && !at.Before(period.From.Truncate(time.Second)) }
	if !slices.ContainsFunc(versions, func(v schema.Version) bool { return cameDuring(v.Action == schema.MovedHere, v.Time) }) {
		return nil, nil
	}
	departures, err := leftovers.Finder{Catalog: s.Catalog}.Departures()
	if err != nil {
		return nil, err
	}
	resource, _ := item.ParseResourceID(versions[0].Resource) // This peer wrote it.
	for moved := []item.ResourceID{resource}; len(moved) > 0; moved = moved[1:] {
		origins := departures[moved[0]]
		delete(departures, moved[0]) // Writers can make the moves go round.
		if len(origins) == 0 || slices.ContainsFunc(origins, func(old vault.Entry) bool { return old.Scope.Space != space }) {
			return nil, schema.Errorf(schema.CodeNotFound, "the document was moved during that time, from a place that this space's history does not cover").
				WithHint("ask about %s, and about the space that it came from", doc.Scope)
		}
		for _, old := range origins {
			log, err := s.Vault.Log(old.Scope, old.Resource)
			if err != nil {
				return nil, err
			}
			if stays = append(stays, stay{old.Scope.ID, old.Written}); len(log) > 0 && cameDuring(log[0].Action == document.MovedHere, log[0].Written) {
				moved = append(moved, old.Resource)
			}
		}
	}
	return stays, nil
}

// addReadersBeforeMoves adds those who could read a document only where it was before.
func (q question) addReadersBeforeMoves(past *schema.PastReaders, stays []stay, from int64) error {
	for _, stay := range stays {
		readers, certain, err := q.line.readers([]authority.ScopeID{stay.scope}, from, max(stay.left.Unix(), from)+1)
		if err != nil {
			return err
		}
		past.Certain = past.Certain && certain
		for _, a := range apitypes.Access(readers, q.names) {
			if !slices.ContainsFunc(past.Access, func(listed schema.Access) bool { return listed.Person == a.Person }) {
				a.Through = "before it was moved from " + q.names.Of(stay.scope.String()) + ": " + a.Through
				past.Access = append(past.Access, a)
			}
		}
	}
	return nil
}
