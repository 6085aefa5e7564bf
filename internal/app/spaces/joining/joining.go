// Package joining fetches the spaces that links and notices name, and remembers them.
package joining

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/local/self"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/events"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service joins spaces.
type Service struct {
	// LikelyHosts returns the peers that may have taken over from those in a link.
	LikelyHosts func(authority.SpaceID, links.Link) []mesh.Entry

	Cancelled home.Table[authority.SpaceID, bool]
	Device    *identity.Device
	Home      *home.Home
	Joined    home.Table[authority.SpaceID, links.Link]
	Log       *slog.Logger
	Mesh      *mesh.Mesh
	Node      *replicate.Node
	Role      mesh.Role
	Upkeep    *upkeep.Queue
	Watchers  *events.Watchers

	Life     *lifetime.Lifetime
	OwnList  *ownlist.List
	Catalog  *catalog.Catalog
	Contacts *contacts.Book
	Reach    *dial.Service
	Arrival  *awaitsync.Waiter

	// AwaitsVerdictFrom reports whether this device has accepted a person's invitation.
	AwaitsVerdictFrom func(person identity.PersonID) bool
	// OwnListing returns what shows this person to be on the list of members, and Vouches checks another's.
	OwnListing func() []byte
	Vouches    func(person identity.PersonID, listing []byte) bool
	// Holder returns the one that acts in a space, which for a source's space is that of an alias.
	Holder func(space authority.SpaceID) *Service
	// IsAliasSpace reports whether a space belongs to one of this identity's aliases.
	IsAliasSpace func(space authority.SpaceID) bool

	Pending home.Table[string, PendingNotice]
}

// JoinByLink follows a link to a space, as the identity that the space belongs to, and waits until it has arrived.
func (s *Service) JoinByLink(ctx context.Context, req schema.JoinRequest) (schema.Joined, error) {
	link, err := links.Parse(req.Link)
	if err != nil {
		return schema.Joined{}, err
	}
	if s = s.Holder(link.Space); s.IsAliasSpace(link.Space) {
		return schema.Joined{}, schema.Errorf(schema.CodeUnavailable, "that is the space of one of your sources, and this device has no key of it yet").
			WithHint("bring the device that linked this one online, or run `harborline recover`")
	}
	_, earlier := s.Joined.Lookup(link.Space)
	if err := self.Unconfined(s.Device); err != nil && !earlier {
		return schema.Joined{}, err
	}
	return s.JoinSpace(ctx, link, req, !earlier)
}

// JoinSpace follows a link. If the caller cancels a join that it began, the peer stops trying too.
func (s *Service) JoinSpace(ctx context.Context, link links.Link, req schema.JoinRequest, began bool) (_ schema.Joined, err error) {
	if err := s.Follow(link); err != nil {
		return schema.Joined{}, err
	}
	if !req.NoWait {
		err = s.awaitSpace(ctx, link, cmp.Or(time.Duration(req.Timeout), awaitsync.JoinWait))
	}
	if began && lifetime.IsCancel(ctx) {
		return schema.Joined{}, cmp.Or(s.AbandonJoin(link.Space), ctx.Err())
	}
	return schema.Joined{Space: link.Space.String(), Name: s.Catalog.ScopeNames(link.Space)[link.Space.Root()]}, err
}

// Follow starts fetching a space, even if the disk is full, and remembers it for later starts.
func (s *Service) Follow(link links.Link) error {
	if s.IsAliasSpace(link.Space) { // its hosts must never see this key ask for it
		return nil
	}
	err := s.Joined.Edit(func(joined map[authority.SpaceID]links.Link) error {
		// What this device has learned as a member is better than what an old link says.
		if _, known := joined[link.Space]; !known || s.Catalog.Membership(link.Space) != authority.Member {
			joined[link.Space] = link
		}
		return nil
	})
	return cmp.Or(err, s.fetchSpace(link))
}

func (s *Service) fetchSpace(link links.Link) error {
	if cancelled, _ := s.Cancelled.Lookup(link.Space); cancelled {
		if err := s.Cancelled.Delete(link.Space); err != nil {
			return err
		}
	}
	s.Arrival.Expect(link)
	var peers []identity.DeviceID
	for _, host := range link.Hosts {
		if host.Key == s.Device.ID() {
			continue
		}
		if host.Address != "" {
			s.Mesh.AddSeed(mesh.Seed(host))
		}
		peers = append(peers, host.Key)
	}
	member := link.Member
	if member == nil || member.Device == s.Device.ID() || s.Role != mesh.RoleDevice {
		return s.Node.Join(link.Space, peers)
	}
	all := append(slices.Clone(peers), member.Device)
	if len(peers) == 0 || len(member.Addresses) > 0 { // the link's maker had no host in reach
		return s.Node.Join(link.Space, all)
	}
	s.Life.Go(func(ctx context.Context) {
		select {
		case <-ctx.Done():
		case <-time.After(hostsHeadStart):
			if s.Catalog.Membership(link.Space) != authority.Member && !s.Arrival.IsCancelled(link.Space) {
				s.Life.LogFailure("joining through a member", s.Node.Join(link.Space, all))
			}
		}
	})
	return s.Node.Join(link.Space, peers)
}

// Rejoin finds the remembered spaces again, which matters once the store has been lost.
func (s *Service) Rejoin() {
	held := map[authority.SpaceID]bool{}
	for _, space := range s.Node.Spaces() {
		held[space] = s.Catalog.Membership(space) != authority.Stranger // a crash may have left only its first records
	}
	for space, link := range s.Joined.Get() {
		if !held[space] {
			s.Life.LogFailure("joining a remembered space", s.fetchSpace(link))
			continue
		}
		for _, host := range link.Hosts {
			if _, listed := s.Mesh.Address(host.Key); !listed && host.Address != "" {
				s.Mesh.AddSeed(mesh.Seed(host))
			}
		}
	}
	// The mesh reports an entry of the list only once, and a crash may have come before it was remembered.
	for key, value := range s.Mesh.List() {
		if space, ok := ownlist.ListedSpace(key); ok && !held[space] && !s.Arrival.IsCancelled(space) {
			if _, remembered := s.Joined.Lookup(space); !remembered {
				s.Life.LogFailure("joining a listed space", s.LearnSpace(value))
			}
		}
	}
	s.Upkeep.MarkAll()
}

// awaitSpace waits until this device is a member, holds the link's grant, can
// read the names of its scopes, and has compared its copy with another peer's.
// At the deadline, membership alone is enough: a large space goes on arriving.
func (s *Service) awaitSpace(ctx context.Context, link links.Link, timeout time.Duration) error {
	space := link.Space
	ctx, cancel := s.Life.Bound(ctx, timeout)
	defer cancel()
	for pause := time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 20*time.Millisecond) {
		if s.Node.Parked(space) {
			return apitypes.Error(replicate.ErrParked).WithHint("this peer joins it by itself after the upgrade")
		}
		granted, membership := s.Catalog.HoldsGrant(space, link.Grant), s.Catalog.Membership(space)
		if granted && link.Grant != nil && membership == authority.Former && !s.Catalog.PersonHasAccess(space) {
			break // the link's grant has been cut
		}
		if granted && membership == authority.Member && s.Catalog.KnowsNames(space) {
			if status, _ := s.Node.SpaceStatus(space); !status.Freshness.State.InProgress() {
				s.awaitIntroduction(ctx, space)
				return nil
			}
		}
		_ = await.Sleep(ctx, pause) // the loop ends with ctx
	}
	status, _ := s.Node.SpaceStatus(space)
	switch mismatch := s.Reach.Obstacle(); {
	case status.Membership == authority.Member:
		return nil
	case status.Problem != nil:
		return schema.Errorf(schema.CodeInvalid, "cannot hold this space: %v", status.Problem)
	case status.Membership == authority.Former:
		return schema.Errorf(schema.CodeForbidden, "your access to this space was revoked").
			WithHint("ask one of its admins for a new grant")
	case slices.ContainsFunc(status.Peers, func(other replicate.PeerStatus) bool { return other.Connected }):
		return schema.Errorf(schema.CodeForbidden, "the peers in the link did not admit this device").
			WithHint("a link alone grants nothing: send your card (`harborline id`) to an admin of the space, and ask for a grant")
	case mismatch != nil:
		return mismatch
	default:
		return schema.Errorf(schema.CodeUnavailable, "no peer in the link has given this device the space yet").
			WithHint("check that you are online and that your card (`harborline id`) was granted access; this peer keeps trying until `harborline join --cancel %.12s`", space)
	}
}

// awaitIntroduction gives this device's address a moment to reach a colleague, where no host would pass it on.
// Without it the two could not find each other once the colleague's address had changed.
func (s *Service) awaitIntroduction(ctx context.Context, space authority.SpaceID) {
	ctx, cancel := context.WithTimeout(ctx, introductionWait)
	defer cancel()
	for s.Role == mesh.RoleDevice && ctx.Err() == nil {
		status, _ := s.Node.SpaceStatus(space)
		if status.Introduced || status.State != replicate.Synced || slices.ContainsFunc(status.Peers, func(p replicate.PeerStatus) bool { return p.Host }) {
			return
		}
		_ = await.Sleep(ctx, 5*time.Millisecond) // the loop ends with ctx
	}
}

// introductionWait ends that wait, since a device may have nothing to introduce itself with.
const introductionWait = time.Second
