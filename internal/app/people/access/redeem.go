package access

import (
	"context"
	"fmt"
	"time"

	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/schema"
)

// Offer is an invitation, as far as a space's records bear on it.
type Offer struct {
	authority.Offer
	// Source is set for the link of a source's space, which only ever admits one person.
	Source bool
}

// Redeem is Admit for the one who accepted an invitation. It refuses if the records show
// that the invitation is spent or has lapsed, or that the grant would undo a removal.
func (s *Service) Redeem(ctx context.Context, req schema.GrantRequest, offer Offer) (schema.Granted, error) {
	mayEnter := s.Reach.CheckMayEnter
	if offer.Source {
		mayEnter = func(authority.SpaceID, identity.PersonID) error { return nil }
	}
	return s.grant(ctx, req, &granting{offer: &offer}, mayEnter)
}

// Redemption returns the grant that has spent an offer of a device's.
func (o Offer) Redemption(g *authority.Graph, device identity.DeviceID) (authority.Grant, bool) {
	grant, spent := g.Redemption(device, o.Offer)
	if !spent && o.Source {
		return SourceOf(g)
	}
	return grant, spent
}

// SourceOf returns the first grant, live or dead, to the source of a source's space.
func SourceOf(g *authority.Graph) (authority.Grant, bool) {
	for _, grant := range g.Grants() {
		if grant.Level > authority.Hold && grant.To.Person != (identity.PersonID{}) && grant.To.Person != g.At(0).Chain().Person() {
			return grant, true
		}
	}
	return authority.Grant{}, false
}

func (o Offer) check(g *authority.Graph, signer *identity.Device, terms authority.Terms) error {
	if _, spent := o.Redemption(g, signer.ID()); spent || g.Lapsed(o.Offer, signer.Person(), terms) || g.Undoes(o.Offer, terms) {
		return fmt.Errorf("%w: access has changed since the invitation was made", authority.ErrForbidden)
	}
	return nil
}

// AwaitCaughtUp comes before what this device signs with nobody present. It fails unless the device has every
// confirmed record of a space, or is out of it.
func (s *Service) AwaitCaughtUp(space authority.SpaceID) error {
	if !s.caughtUpBy(space, time.Now().Add(awaitsync.JoinWait)) {
		return s.Arrival.ErrBehind(space, freshness.FetchingRecords)
	}
	return nil
}

// IsCaughtUp is [Service.AwaitCaughtUp] without the wait.
func (s *Service) IsCaughtUp(space authority.SpaceID) bool { return s.caughtUpBy(space, time.Now()) }

// caughtUpBy waits until a time at most. In a space without hosts there may be nobody to hear from.
func (s *Service) caughtUpBy(space authority.SpaceID, until time.Time) bool {
	report := s.Arrival.AwaitReport(vault.Scope{Space: space, ID: awaitsync.RecordsOnly}, until, awaitsync.Settled)
	ready, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) {
		if membership := g.Membership(s.Device.ID()); membership != authority.Member {
			return membership == authority.Former, nil
		}
		return report.State.Current() || len(g.Hosts()) == 0 && awaitsync.Settled(report), nil
	})
	return ready
}
