package awaitsync

import (
	"cmp"
	"fmt"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// A device refuses by its own records. Where it knows that they lack something, the refusal
// says what, and has the code of a request that is worth repeating.

// ExplainSearch returns refusal, with the reason to doubt it if there is one.
func (a *Waiter) ExplainSearch(refusal error, s Search, mail mesh.Mail) error {
	if err := a.doubtUnmet(refusal, s.Space, s.least()); err != nil {
		return err
	}
	if s.Space == catalog.AnySpace && mail != mesh.MailRead {
		return doubt(refusal, "no home peer has answered, so it may not have heard of a grant")
	}
	if a.Role == mesh.RoleCommunity {
		return refusal
	}
	byName := s.Space == catalog.AnySpace && !s.ByID
	for _, status := range a.Node.Status() {
		switch {
		case a.awaitsName(s, status):
			return doubt(refusal, "the names in the space %.12s have not arrived", status.Space)
		case !byName && (s.Space == catalog.AnySpace || s.Space == status.Space) && mayBeOld(status):
			return doubt(refusal, "%s has not been compared with another peer since the start", a.Catalog.ScopePath(catalog.RootOf(status.Space)))
		}
	}
	return a.qualify(refusal, s)
}

// Explain is ExplainSearch for a refusal for want of access in a space that is here.
func (a *Waiter) Explain(refusal error, space authority.SpaceID) error {
	return cmp.Or(a.doubtUnmet(refusal, space, lacksGrant), a.qualify(refusal, Search{Space: space}))
}

// qualify treats a refusal like any answer from records that are not current: there is none
// while they are being fetched, and otherwise it says how old it may be.
func (a *Waiter) qualify(refusal error, s Search) error {
	if a.fetchesRecords(s) {
		return doubt(refusal, "it has yet to get the latest changes of access")
	}
	for _, space := range a.searched(s) {
		if report := a.Node.RecordFreshness(space); !report.State.UpToDate() && a.isMembersDevice(space) {
			old := *apitypes.Error(refusal)
			old.Message += "; that may be out of date, since " + Reason(report)
			if last := a.LastSync(space, report); !last.IsZero() {
				old.Message += " (last in sync on " + last.Local().Format("2006-01-02 at 15:04 MST") + ")"
			}
			return &old
		}
	}
	return refusal
}

// awaitsName reports whether a space is still being fetched, and a name that a search could match is among what is to come.
// It goes by the space itself, since a grant's records can outrun its notice.
func (a *Waiter) awaitsName(s Search, status replicate.SpaceStatus) bool {
	space := status.Space
	if s.ByID || status.Membership != authority.Member || a.Role == mesh.RoleCommunity || s.Space != catalog.AnySpace && s.Space != space {
		return false
	}
	coming := !status.Listed || slices.ContainsFunc(a.Catalog.ReadableScopes(space), func(id authority.ScopeID) bool {
		return a.Vault.AwaitsKey(vault.Scope{Space: space, ID: id})
	})
	return coming && !a.Catalog.KnowsNames(space) && (s.Space == space || a.Catalog.ScopeNames(space)[space.Root()] == "")
}

func mayBeOld(status replicate.SpaceStatus) bool {
	return status.Membership == authority.Member && status.Freshness.AsOf.IsZero() && len(status.Peers) > 0
}

// doubtUnmet returns refusal with what has not arrived, or nil if nothing is expected.
func (a *Waiter) doubtUnmet(refusal error, space authority.SpaceID, least lack) error {
	for e, lacks := range a.unmet(space, least) {
		if space == catalog.AnySpace && least == lacksNames && e.stale() {
			continue // Or one dead link would keep every mistyped name from being not found.
		}
		switch lacks {
		case lacksSpace:
			if slices.Contains(a.Node.AwaitingLostRecords(), e.space) {
				return doubt(refusal, "its copy of the space %.12s is damaged, and stays closed until another peer supplies what is lost", e.space)
			}
			return doubt(refusal, "the space %.12s has not arrived: no peer in its link has been reached and admitted this device", e.space).
				WithHint("this peer keeps trying until `harborline join --cancel %.12s`, and `harborline status` shows how far it is", e.space)
		case lacksGrant:
			return doubt(refusal, "a new grant in %s has not arrived", a.Catalog.ScopePath(catalog.RootOf(e.space)))
		case lacksNames, lacksNothing:
			return doubt(refusal, "the names in the space %.12s have not arrived", e.space)
		}
	}
	return nil
}

func doubt(refusal error, format string, args ...any) *schema.Error {
	return schema.Errorf(schema.CodeUnavailable, "%s; but %s", apitypes.Error(refusal).Message, fmt.Sprintf(format, args...)).
		WithHint("this peer keeps trying, and `harborline status` shows how far it is; try again then")
}
