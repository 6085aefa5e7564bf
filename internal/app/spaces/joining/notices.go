package joining

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"harborline/internal/app/local/input"
	"harborline/internal/app/local/links"
	"harborline/internal/app/lookup/events"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// GrantNoticeKind announces a grant to its audience.
const GrantNoticeKind = "grant"

// grantNotice is the sealed payload of a notice of a grant.
type grantNotice struct {
	Link      links.Link `cbor:"1,keyasint" json:"link"`
	FromName  string     `cbor:"2,keyasint,omitempty" json:"from_name,omitempty"`
	SpaceName string     `cbor:"3,keyasint,omitempty" json:"space_name,omitempty"`
	// Listing shows that the sender is a member.
	Listing []byte `cbor:"4,keyasint,omitempty" json:"listing,omitempty"`
}

// PendingNotice is a stranger's grant that waits for consent.
type PendingNotice struct {
	From identity.PersonID `json:"from"`
	// Again is set if an earlier release had taken it. It may have been declined then, so it needs consent whoever sent it.
	Again bool `json:"again,omitempty"`
	grantNotice
}

// id is the same for every notice of one space from one person.
func (n PendingNotice) id() string {
	sum := sha256.Sum256(slices.Concat(n.From[:], n.Link.Space[:]))
	return hex.EncodeToString(sum[:8])
}

// NotifyGrant tells a person's devices of a space that they can now fetch.
func (s *Service) NotifyGrant(to identity.Card, space authority.SpaceID) error {
	link := s.Reach.LinkTo(space)
	link.Grant = s.latestGrant(space, to.Person)
	return s.Mesh.NotifyPerson(to, GrantNoticeKind, codec.Marshal(grantNotice{
		Link: link, FromName: s.Home.Settings.Get().Name, SpaceName: s.Catalog.ScopeNames(space)[space.Root()], Listing: s.OwnListing(),
	}))
}

// latestGrant returns the grant to a person that this device came by last, or nil if there is none.
func (s *Service) latestGrant(space authority.SpaceID, to identity.PersonID) (latest *authority.RecordID) {
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		last := 0
		for _, grant := range g.GrantsTo(authority.Audience{Person: to}) {
			if at, _ := g.Position(grant.ID); at > last {
				last, latest = at, &grant.ID
			}
		}
	})
	return latest
}

func parseGrantNotice(payload []byte) (notice grantNotice, err error) {
	if err := codec.Unmarshal(payload, &notice); err != nil {
		return grantNotice{}, err
	}
	notice.FromName, notice.SpaceName = input.NameOrNothing(notice.FromName), input.NameOrNothing(notice.SpaceName)
	return notice, notice.Link.Check()
}

// ReceiveGrantNotice follows the link in a notice of a grant, or keeps it until the user consents.
func (s *Service) ReceiveGrantNotice(received mesh.Notice) error {
	payload, err := parseGrantNotice(received.Payload)
	if err != nil {
		s.Log.Warn("dropped a malformed notice")
		return nil //nolint:nilerr // it would be no better the next time
	}
	if received.Again && (!received.From.IsConfined() || s.hasAnswered(payload.Link)) { // Every release could read any other device's.
		return nil
	}
	notice := PendingNotice{From: received.From.Person(), Again: received.Again, grantNotice: payload}
	if !notice.Again && s.followsAtOnce(notice) {
		if err := s.Follow(notice.Link); err != nil {
			return err
		}
		return s.Node.Sync(s.Life.Ctx) // The notice will not come again, and its hosts may be news.
	}
	// Only a member's word holds up this device's answers.
	if s.Catalog.MembershipOf(received.From.Device(), notice.Link.Space) == authority.Member {
		s.Arrival.Expect(notice.Link)
	}
	switch s.Catalog.Membership(notice.Link.Space) {
	case authority.Member:
		return nil
	case authority.Former: // consent was given once; ask the hosts already known, not the stranger's
		if err := s.fetchSpace(s.Reach.HostsLink(notice.Link.Space)); err != nil {
			return err
		}
	case authority.Stranger:
	}
	if err := s.Pending.Edit(func(pending map[string]PendingNotice) error {
		if !hasRoomFor(notice, pending) {
			return errTooManyWaiting
		}
		pending[notice.id()] = notice
		return nil
	}); err != nil {
		return err
	}
	s.Watchers.Publish(events.Happening{Kind: schema.EventNotice})
	return nil
}

// errTooManyWaiting leaves a notice in the mailbox. It comes again once the user has answered others.
var errTooManyWaiting = errors.New("too many strangers' grants are waiting for consent")

func hasRoomFor(notice PendingNotice, pending map[string]PendingNotice) bool {
	others, fromSender := 0, 0
	for id, other := range pending {
		if id == notice.id() {
			continue
		} else if others++; other.From == notice.From {
			fromSender++
		}
	}
	return others < maxPendingNotices && fromSender < maxNoticesPerSender
}

// hasAnswered reports whether this device has the grant that a link names, or has stopped asking for its space.
func (s *Service) hasAnswered(link links.Link) (answered bool) {
	_ = s.Node.Graph(link.Space, func(g *authority.Graph) { // A space that has not arrived has no records.
		if answered = link.Grant == nil; !answered {
			_, answered = g.Position(*link.Grant)
		}
	})
	return answered || s.Arrival.IsCancelled(link.Space)
}

// followsAtOnce reports whether a person's grants need no consent. Following
// one dials the addresses in it, which tells their owners where this device is.
func (s *Service) followsAtOnce(notice PendingNotice) bool {
	from := notice.From
	_, isContact := s.Contacts.Table.Lookup(from)
	return isContact || s.AwaitsVerdictFrom(from) || from == s.Device.Person() || s.Home.Settings.Get().FollowStrangers || s.Vouches(from, notice.Listing)
}

// ReviewNotices settles the pending notices that no longer need consent.
func (s *Service) ReviewNotices() error {
	for id, notice := range s.Pending.Get() {
		if s.Catalog.Membership(notice.Link.Space) != authority.Member {
			if notice.Again || !s.followsAtOnce(notice) {
				continue
			}
			if err := s.Follow(notice.Link); err != nil {
				return err
			}
		}
		if err := s.Pending.Delete(id); err != nil {
			return err
		}
	}
	return nil
}

// Notices lists the grants that wait for consent.
func (s *Service) Notices() []schema.Notice {
	list := []schema.Notice{}
	for id, n := range s.Pending.Get() {
		list = append(list, schema.Notice{
			ID: id, From: n.From.String(), FromName: n.FromName, Space: n.Link.Space.String(), SpaceName: n.SpaceName,
		})
	}
	slices.SortFunc(list, func(a, b schema.Notice) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.ID, b.ID)) })
	return list
}

// AcceptNotice joins the space that a notice announces.
func (s *Service) AcceptNotice(ctx context.Context, req schema.NoticeRequest) (schema.Joined, error) {
	notice, err := s.pendingNotice(req.ID)
	if err != nil {
		return schema.Joined{}, err
	}
	if err := s.Follow(notice.Link); err != nil {
		return schema.Joined{}, err
	}
	if err := s.Pending.Delete(req.ID); err != nil {
		return schema.Joined{}, err
	}
	return s.JoinByLink(ctx, schema.JoinRequest{Link: notice.Link.String()})
}

// DeclineNotice drops a notice.
func (s *Service) DeclineNotice(_ context.Context, req schema.NoticeRequest) error {
	if _, err := s.pendingNotice(req.ID); err != nil {
		return err
	}
	return s.Pending.Delete(req.ID)
}

func (s *Service) pendingNotice(id string) (PendingNotice, error) {
	notice, ok := s.Pending.Lookup(id)
	if !ok {
		return notice, schema.Errorf(schema.CodeNotFound, "no notice %q is waiting", input.Clip(id)).
			WithHint("list the notices to see their IDs")
	}
	return notice, nil
}

// CountNotices returns how many grants wait for consent.
func (s *Service) CountNotices() int { return len(s.Pending.Get()) }
