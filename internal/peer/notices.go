package peer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// grantNoticeKind announces a grant to its audience.
const grantNoticeKind = "grant"

// receiveNotice passes a notice to the handler for its kind. A notice may come
// more than once, and comes again if its handler fails.
func (p *Peer) receiveNotice(notice mesh.Notice) error {
	if p.role == mesh.RoleCommunity || p.isRetired(notice.From) || p.isAlias() && notice.Kind != acceptanceKind {
		return nil
	}
	handlers := map[string]func(mesh.Notice) error{
		grantNoticeKind: p.receiveGrantNotice,
		acceptanceKind:  p.receiveAcceptance,
		verdictKind:     p.receiveVerdict,
	}
	if handle, known := handlers[notice.Kind]; known {
		return handle(notice)
	}
	return nil
}

// grantNotice is the sealed payload of a notice of a grant.
type grantNotice struct {
	Link      Link   `cbor:"1,keyasint" json:"link"`
	FromName  string `cbor:"2,keyasint,omitempty" json:"from_name,omitempty"`
	SpaceName string `cbor:"3,keyasint,omitempty" json:"space_name,omitempty"`
}

// pendingNotice is a stranger's grant that waits for consent.
type pendingNotice struct {
	From identity.PersonID `json:"from"`
	grantNotice
}

// id is the same for every notice of one space from one person.
func (n pendingNotice) id() string {
	sum := sha256.Sum256(slices.Concat(n.From[:], n.Link.Space[:]))
	return hex.EncodeToString(sum[:8])
}

// notifyGrant tells a person's devices of a space that they can now fetch.
func (p *Peer) notifyGrant(to identity.Card, space authority.SpaceID) error {
	link := p.linkTo(space)
	link.Grant = p.latestGrant(space, to.Person)
	return p.mesh.Notify(to, grantNoticeKind, codec.Marshal(grantNotice{
		Link: link, FromName: p.home.Settings.Get().Name, SpaceName: p.scopeNames(space)[space.Root()],
	}))
}

// latestGrant returns the grant to a person that this device came by last, or nil if there is none.
func (p *Peer) latestGrant(space authority.SpaceID, to identity.PersonID) (latest *authority.RecordID) {
	_ = p.node.Graph(space, func(g *authority.Graph) {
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
	notice.FromName, notice.SpaceName = nameOrNothing(notice.FromName), nameOrNothing(notice.SpaceName)
	return notice, notice.Link.check()
}

func (p *Peer) receiveGrantNotice(received mesh.Notice) error {
	payload, err := parseGrantNotice(received.Payload)
	if err != nil {
		p.log.Warn("dropped a malformed notice")
		return nil //nolint:nilerr // it would be no better the next time
	}
	notice := pendingNotice{From: received.From.Person(), grantNotice: payload}
	if p.followsAtOnce(notice.From) {
		if err := p.Follow(notice.Link); err != nil {
			return err
		}
		return p.node.Sync(p.ctx) // The notice will not come again, and its hosts may be news.
	}
	// Only a member's word holds up this device's answers.
	if p.membershipOf(received.From.Device(), notice.Link.Space) == authority.Member {
		p.expect(notice.Link)
	}
	switch p.membership(notice.Link.Space) {
	case authority.Member:
		return nil
	case authority.Former: // consent was given once; ask the hosts already known, not the stranger's
		if err := p.fetchSpace(p.hostsLink(notice.Link.Space)); err != nil {
			return err
		}
	case authority.Stranger:
	}
	kept := false
	err = p.pending.Edit(func(pending map[string]pendingNotice) error {
		fromSender := 0
		for _, other := range pending {
			if other.From == notice.From {
				fromSender++
			}
		}
		if kept = len(pending) < maxPendingNotices && fromSender < maxNoticesPerSender; kept {
			pending[notice.id()] = notice
		}
		return nil
	})
	switch {
	case err != nil:
	case kept:
		p.watchers.publish(happening{kind: client.EventNotice})
	default:
		p.log.Warn("dropped a stranger's notice: too many are waiting")
	}
	return err
}

// followsAtOnce reports whether a person's grants need no consent. Following
// one dials the addresses in it, which tells their owners where this device is.
func (p *Peer) followsAtOnce(from identity.PersonID) bool {
	_, isContact := p.contacts.Lookup(from)
	return isContact || p.awaitsVerdictFrom(from) || from == p.device.Person() || p.home.Settings.Get().FollowStrangers
}

// reviewNotices settles the pending notices that no longer need consent.
func (p *Peer) reviewNotices() error {
	for id, notice := range p.pending.Get() {
		if p.membership(notice.Link.Space) != authority.Member {
			if !p.followsAtOnce(notice.From) {
				continue
			}
			if err := p.Follow(notice.Link); err != nil {
				return err
			}
		}
		if err := p.pending.Delete(id); err != nil {
			return err
		}
	}
	return nil
}

// Notices lists the grants that wait for consent.
func (p *Peer) Notices() []client.Notice {
	list := []client.Notice{}
	for id, n := range p.pending.Get() {
		list = append(list, client.Notice{
			ID: id, From: n.From.String(), FromName: n.FromName, Space: n.Link.Space.String(), SpaceName: n.SpaceName,
		})
	}
	slices.SortFunc(list, func(a, b client.Notice) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.ID, b.ID)) })
	return list
}

// AcceptNotice joins the space that a notice announces.
func (p *Peer) AcceptNotice(ctx context.Context, req client.NoticeRequest) (client.Joined, error) {
	notice, err := p.pendingNotice(req.ID)
	if err != nil {
		return client.Joined{}, err
	}
	if err := p.Follow(notice.Link); err != nil {
		return client.Joined{}, err
	}
	if err := p.pending.Delete(req.ID); err != nil {
		return client.Joined{}, err
	}
	return p.Join(ctx, client.JoinRequest{Link: notice.Link.String()})
}

// DeclineNotice drops a notice.
func (p *Peer) DeclineNotice(_ context.Context, req client.NoticeRequest) error {
	if _, err := p.pendingNotice(req.ID); err != nil {
		return err
	}
	return p.pending.Delete(req.ID)
}

func (p *Peer) pendingNotice(id string) (pendingNotice, error) {
	notice, ok := p.pending.Lookup(id)
	if !ok {
		return notice, client.Errorf(client.CodeNotFound, "no notice %q is waiting", clip(id)).
			WithHint("list the notices to see their IDs")
	}
	return notice, nil
}
