package peer

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/ui/qr"
)

// invitation is one that this device made or accepted. It stays on this device:
// were it shared with the person's others, each could admit someone.
type invitation struct {
	State     client.InvitationState `json:"state"`
	Expires   time.Time              `json:"expires"`
	Received  bool                   `json:"received,omitempty"`
	Source    bool                   `json:"source,omitempty"`
	Space     authority.SpaceID      `json:"space,omitzero"`
	Scope     authority.ScopeID      `json:"scope,omitzero"`
	Level     client.Level           `json:"level,omitempty"`
	CanShare  bool                   `json:"can_share,omitempty"`
	NoHistory bool                   `json:"no_history,omitempty"`
	// Person and Name are the other side. Device is the inviter's, which alone may answer.
	Person identity.PersonID `json:"person,omitzero"`
	Name   string            `json:"name,omitempty"`
	Device identity.DeviceID `json:"device,omitzero"`
	// Grant is the one that it led to.
	Grant *authority.RecordID `json:"grant,omitempty"`
	// Enquiring says that this device has only asked whether it is open, and Heard that it is.
	Enquiring bool `json:"enquiring,omitempty"`
	Heard     bool `json:"heard,omitempty"`
	// Sent is when this device last sent its acceptance.
	Sent time.Time `json:"sent,omitzero"`
}

func (i invitation) scope() vault.Scope { return vault.Scope{Space: i.Space, ID: i.Scope} }

// Invite makes a link that admits one person.
func (p *Peer) Invite(_ context.Context, req client.InviteRequest) (client.Invitation, error) {
	offer := invitation{Level: cmp.Or(req.Level, client.Write), CanShare: req.CanShare, NoHistory: req.NoHistory}
	level, err := parseLevel(offer.Level)
	if err != nil {
		return client.Invitation{}, err
	}
	if level == authority.Hold {
		return client.Invitation{}, client.Errorf(client.CodeInvalid, "a host is not invited").WithHint("use `harborline host add`")
	}
	if req.For != "" {
		if offer.Name, err = cleanName(req.For); err != nil {
			return client.Invitation{}, err
		}
		if _, err := p.resolvePerson(offer.Name); client.CodeOf(err) != client.CodeNotFound {
			return client.Invitation{}, client.Errorf(client.CodeExists, "%q is someone you know already", offer.Name).
				WithHint("give them access with `harborline grant`, or pick another name")
		}
	}
	scope, err := p.resolveScope(req.Scope)
	if err != nil {
		return client.Invitation{}, err
	}
	offer.Space, offer.Scope = scope.Space, scope.ID
	// A grant that is built and dropped shows now, and not a week later, that the real one would be refused.
	if _, err := inGraph(p, scope.Space, func(g *authority.Graph) (*authority.Record, error) {
		return g.Grant(p.device, authority.Terms{To: authority.Audience{Person: identity.NewSeed()}, Scope: scope.ID, Level: level, CanShare: req.CanShare})
	}); err != nil {
		return client.Invitation{}, err
	}
	t, err := p.newTicket(req.Expires)
	if err != nil {
		return client.Invitation{}, err
	}
	return p.issue(t, offer, req.QR)
}

func (p *Peer) newTicket(lifetime client.Duration) (ticket, error) {
	lasts := cmp.Or(time.Duration(lifetime), defaultInvitationLife)
	if lasts < time.Second || lasts > maxInvitationLife {
		return ticket{}, client.Errorf(client.CodeInvalid, "an invitation cannot last %v", lasts).WithHint("give it from a second to 30 days")
	}
	t := ticket{
		Expires: time.Now().Add(lasts).Unix() + 1, Seeds: p.someSeeds(),
		Person: p.device.Person(), Device: p.device.ID(), Key: p.device.EncryptionKey(),
	}
	if len(t.Seeds) == 0 {
		return ticket{}, client.Errorf(client.CodeUnavailable, "an invitation is answered through a community peer, and this device knows none").
			WithHint("start it with `harborline serve --peer CARD`, or ask for their card and use `harborline grant`")
	}
	_, _ = rand.Read(t.Secret[:]) // it never fails
	return t, nil
}

func (p *Peer) issue(t ticket, offer invitation, image bool) (out client.Invitation, err error) {
	t.Source, offer.State, offer.Expires = offer.Source, client.InvitationOpen, t.expiry()
	out = p.describeInvitation(t.Secret.id(), offer)
	if out.Link = t.String(); image {
		if out.QR, err = qr.PNG(out.Link); err != nil {
			return client.Invitation{}, err
		}
	}
	if err := p.addInvitation(t.Secret.id(), offer); err != nil {
		return client.Invitation{}, err
	}
	return out, nil
}

// addInvitation also forgets those that nobody can still ask about. A source's
// stays, as the record of who is in that space.
func (p *Peer) addInvitation(id invitationID, added invitation) error {
	return p.invitations.Edit(func(all map[invitationID]invitation) error {
		maps.DeleteFunc(all, func(_ invitationID, old invitation) bool {
			return time.Since(old.Expires) > invitationMemory && (!old.Source || old.State != client.InvitationAdmitted)
		})
		if len(all) >= maxInvitations {
			return client.Errorf(client.CodeTooLarge, "this device has %d recent invitations, which is the most", len(all)).
				WithHint("ask for their cards and use `harborline grant`")
		}
		if _, known := all[id]; !known {
			all[id] = added
		}
		return nil
	})
}

// editInvitation durably changes an invitation, if there is one, and returns it.
func (p *Peer) editInvitation(id invitationID, change func(*invitation)) (edited invitation, err error) {
	err = p.invitations.Edit(func(all map[invitationID]invitation) error {
		var known bool
		if edited, known = all[id]; known {
			change(&edited)
			all[id] = edited
		}
		return nil
	})
	return edited, err
}

func (p *Peer) describeInvitation(id invitationID, i invitation) client.Invitation {
	out := client.Invitation{
		ID: string(id), State: i.State, Expires: i.Expires, Received: i.Received, Source: i.Source,
		Space: hexOrEmpty(i.Space), Level: i.Level, Person: hexOrEmpty(i.Person), Name: i.Name,
	}
	if out.Space != "" {
		out.Scope = cmp.Or(p.scopePath(i.scope()), i.Scope.String())
	}
	if i.State == client.InvitationOpen && time.Now().After(i.Expires) {
		out.State = client.InvitationExpired
	}
	return out
}

// Invitations lists those that this device made or accepted, the soonest to expire first.
func (p *Peer) Invitations() []client.Invitation {
	list := []client.Invitation{}
	for id, i := range p.invitations.Get() {
		list = append(list, p.describeInvitation(id, i))
	}
	slices.SortFunc(list, func(a, b client.Invitation) int { return cmp.Or(a.Expires.Compare(b.Expires), cmp.Compare(a.ID, b.ID)) })
	return list
}

// WithdrawInvitation takes back an invitation that has admitted nobody.
func (p *Peer) WithdrawInvitation(_ context.Context, req client.InvitationRequest) (client.Invitation, error) {
	id, err := p.resolveInvitation(req.ID)
	for _, q := range p.aliases.running() {
		if client.CodeOf(err) == client.CodeNotFound {
			p = q
			id, err = q.resolveInvitation(req.ID)
		}
	}
	if err != nil {
		return client.Invitation{}, err
	}
	i, err := p.editInvitation(id, func(i *invitation) {
		if i.State == client.InvitationOpen {
			i.State = client.InvitationWithdrawn
		}
	})
	if err == nil && (i.State == client.InvitationAdmitted || i.State == client.InvitationWaiting) {
		err = client.Errorf(client.CodeConflict, "the invitation has been used already").
			WithHint("remove that person with `harborline revoke %s %s`", i.Person, i.Scope)
	}
	return p.describeInvitation(id, i), err
}

// resolveInvitation reads the link, the ID or the start of the ID of an invitation made here.
func (p *Peer) resolveInvitation(text string) (invitationID, error) {
	prefix := strings.ToLower(strings.TrimSpace(text))
	if isTicket(text) {
		t, err := parseTicket(text)
		if err != nil {
			return "", err
		}
		prefix = string(t.Secret.id())
	}
	var found []invitationID
	for id, i := range p.invitations.Get() {
		if !i.Received && len(prefix) >= minIDPrefix && strings.HasPrefix(string(id), prefix) {
			found = append(found, id)
		}
	}
	if len(found) != 1 {
		return "", client.Errorf(client.CodeNotFound, "%q is not one invitation made on this device", clip(prefix)).
			WithHint("`harborline invite list` shows their IDs")
	}
	return found[0], nil
}

// closeExpiredInvitations is called at intervals. Until the mailbox has been
// read after an invitation's expiry, an acceptance made in time may lie in it.
// From then on none is believed, whatever date it bears.
func (p *Peer) closeExpiredInvitations() error {
	if len(p.invitations.Get()) == 0 {
		return nil
	}
	readAt := p.upkeep.attachedAt
	if p.upkeep.attachedAt = time.Now(); !p.mesh.Status().Attached || !p.registered.Load() {
		p.upkeep.attachedAt = time.Time{}
		return nil
	}
	return p.closeInvitations(client.InvitationExpired, func(i invitation) bool { return i.Expires.Before(readAt) })
}

// closeInvitations puts some of the open invitations in a final state.
func (p *Peer) closeInvitations(state client.InvitationState, which func(invitation) bool) error {
	return p.invitations.Edit(func(all map[invitationID]invitation) error {
		for id, i := range all {
			if i.State == client.InvitationOpen && which(i) {
				i.State = state
				all[id] = i
			}
		}
		return nil
	})
}
