// Package invitations makes and accepts links that admit one person.
package invitations

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/people/access"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/joining"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/qr"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// Service has both sides of an invitation.
type Service struct {
	Device *identity.Device
	Home   *home.Home
	Joined home.Table[authority.SpaceID, links.Link]
	Mesh   *mesh.Mesh
	Node   *replicate.Node
	Role   mesh.Role
	Store  *store.Store
	// MainStore and MainMesh are those of the everyday identity.
	MainStore *store.Store
	MainMesh  *mesh.Mesh

	Life     *lifetime.Lifetime
	Self     *self.Self
	Catalog  *catalog.Catalog
	Contacts *contacts.Book
	Reach    *dial.Service
	Joining  *joining.Service
	Names    *naming.Resolver
	Access   *access.Service

	// IsOwnAlias reports whether a person is one of this identity's aliases.
	IsOwnAlias func(person identity.PersonID) bool

	// Enlist puts someone who has accepted an invitation on the list of members, and returns what Welcomed takes on their device.
	// Welcomed returns the list's name.
	Enlist   func(ctx context.Context, i Invitation, card identity.Card) ([]byte, error)
	Welcomed func(welcome []byte) (string, error)

	Table home.Table[ID, Invitation]
	// attachedAt is the time of the last review, if a home peer was attached then.
	attachedAt time.Time
	// granting keeps an invitation from being withdrawn while its grant is signed.
	granting await.Mutex
}

// Invitation is one that this device made or accepted. It stays on this device:
// were it shared with the person's others, each could admit someone.
type Invitation struct {
	State     schema.InvitationState `json:"state"`
	Expires   time.Time              `json:"expires"`
	Received  bool                   `json:"received,omitempty"`
	Source    bool                   `json:"source,omitempty"`
	Space     authority.SpaceID      `json:"space,omitzero"`
	Scope     authority.ScopeID      `json:"scope,omitzero"`
	Level     schema.Level           `json:"level,omitempty"`
	CanShare  bool                   `json:"can_share,omitempty"`
	NoHistory bool                   `json:"no_history,omitempty"`
	// Member marks one to the list of members, and to some Teams, in place of a space. Once it is accepted, Cooperative is the list's name.
	Member      bool                `json:"member,omitempty"`
	Teams       []authority.SpaceID `json:"teams,omitempty"`
	Cooperative string              `json:"cooperative,omitempty"`
	// Secret is kept for one to the list, so that an import which is run again gives the same link.
	Secret []byte `json:"secret,omitempty"`
	// Suspensions counts those that the members called Name had had when it was made.
	Suspensions uint64 `json:"suspensions,omitempty"`
	// Until is when the access that it gives ends.
	Until time.Time `json:"until,omitzero"`
	// Person and Name are the other side. Device is the inviter's, which alone may answer.
	Person identity.PersonID `json:"person,omitzero"`
	Name   string            `json:"name,omitempty"`
	Device identity.DeviceID `json:"device,omitzero"`
	// Made is when, in Unix milliseconds. Earlier releases did not note it.
	Made int64 `json:"made,omitempty"`
	// Seen are the space's heads when it was made. It undoes no cut that they lack.
	Seen []authority.RecordID `json:"seen,omitempty"`
	// Store names the incarnation of this device's store in which it was made, or kept after a restore.
	Store string `json:"store,omitempty"`
	// Grant is the one that it led to.
	Grant *authority.RecordID `json:"grant,omitempty"`
	// Enquiring says that this device has only asked whether it is open, and Heard that it is.
	Enquiring bool `json:"enquiring,omitempty"`
	Heard     bool `json:"heard,omitempty"`
	// Sent is when this device last sent its acceptance.
	Sent time.Time `json:"sent,omitzero"`
}

func (i Invitation) scope() vault.Scope { return vault.Scope{Space: i.Space, ID: i.Scope} }

// Invite makes a link that admits one person.
func (s *Service) Invite(_ context.Context, req schema.InviteRequest) (schema.Invitation, error) {
	offer := Invitation{Level: cmp.Or(req.Level, schema.Write), CanShare: req.CanShare, NoHistory: req.NoHistory, Until: req.Until}
	level, err := input.ParseLevel(offer.Level)
	if err != nil {
		return schema.Invitation{}, err
	}
	if _, err := input.EndDate(req.Until); err != nil {
		return schema.Invitation{}, err
	}
	if level == authority.Hold {
		return schema.Invitation{}, schema.Errorf(schema.CodeInvalid, "a host is not invited").WithHint("use `harborline host add`")
	}
	if req.For != "" {
		if offer.Name, err = input.CleanName(req.For); err != nil {
			return schema.Invitation{}, err
		}
		if _, err := s.Contacts.Resolve(offer.Name); schema.CodeOf(err) != schema.CodeNotFound {
			return schema.Invitation{}, schema.Errorf(schema.CodeExists, "%q is someone you know already", offer.Name).
				WithHint("give them access with `harborline grant`, or pick another name")
		}
	}
	scope, err := s.Names.Scope(req.Scope)
	if err != nil {
		return schema.Invitation{}, err
	}
	if err := s.Reach.CheckMayEnter(scope.Space, identity.PersonID{}); err != nil {
		return schema.Invitation{}, err
	}
	offer.Space, offer.Scope = scope.Space, scope.ID
	// A grant that is built and dropped shows now, and not a week later, that the real one would be refused.
	if _, err := catalog.InGraph(s.Node, scope.Space, func(g *authority.Graph) (*authority.Record, error) {
		return g.Grant(s.Device, authority.Terms{To: authority.Audience{Person: identity.NewSeed()}, Scope: scope.ID, Level: level, CanShare: req.CanShare})
	}); err != nil {
		return schema.Invitation{}, err
	}
	t, err := s.NewTicket(req.Expires)
	if err != nil {
		return schema.Invitation{}, err
	}
	return s.Issue(t, offer, req.QR)
}

// NewTicket makes the link for an invitation, with a fresh secret.
func (s *Service) NewTicket(lifetime schema.Duration) (ticket, error) {
	lasts := cmp.Or(time.Duration(lifetime), defaultInvitationLife)
	if lasts < time.Second || lasts > maxInvitationLife {
		return ticket{}, schema.Errorf(schema.CodeInvalid, "an invitation cannot last %v", lasts).WithHint("give it from a second to 30 days")
	}
	t := ticket{
		Expires: time.Now().Add(lasts).Unix() + 1, Seeds: s.Reach.SomeSeeds(),
		Person: s.Device.Person(), Device: s.Device.ID(), Key: s.Device.EncryptionKey(),
	}
	if len(t.Seeds) == 0 {
		return ticket{}, schema.Errorf(schema.CodeUnavailable, "an invitation is answered through a community peer, and this device knows none").
			WithHint("start it with `harborline serve --peer CARD`, or ask for their card and use `harborline grant`")
	}
	_, _ = rand.Read(t.Secret[:]) // it never fails
	return t, nil
}

// Issue durably opens an invitation, and describes it with its link.
func (s *Service) Issue(t ticket, offer Invitation, image bool) (schema.Invitation, error) {
	out, err := s.prepare(t, &offer, image)
	if err == nil {
		err = s.addInvitation(t.Secret.id(), offer)
	}
	if err != nil {
		return schema.Invitation{}, err
	}
	return out, nil
}

// IssueAll is Issue for many to the list of members, with one write to the disk. It opens all of them or none.
func (s *Service) IssueAll(lifetime schema.Duration, offers []Invitation) ([]schema.Invitation, error) {
	out, added := make([]schema.Invitation, len(offers)), map[ID]Invitation{}
	for i, offer := range offers {
		t, err := s.NewTicket(lifetime)
		if offer.Secret = t.Secret[:]; err == nil {
			out[i], err = s.prepare(t, &offer, false)
		}
		if err != nil {
			return nil, err
		}
		added[t.Secret.id()] = offer
	}
	if err := s.addInvitations(added); err != nil {
		return nil, err
	}
	return out, nil
}

// prepare completes an offer, and describes it with its link.
func (s *Service) prepare(t ticket, offer *Invitation, image bool) (out schema.Invitation, err error) {
	t.Source, offer.State, offer.Expires, offer.Store = offer.Source, schema.InvitationOpen, t.Expiry(), s.storeName()
	offer.Made = time.Now().UnixMilli()
	spaces := offer.Teams
	if !offer.Member {
		spaces = []authority.SpaceID{offer.Space}
	}
	for _, space := range spaces {
		if err := s.Node.Graph(space, func(g *authority.Graph) { offer.Seen = append(offer.Seen, g.Heads()...) }); err != nil {
			return schema.Invitation{}, err
		}
	}
	out = s.describeInvitation(t.Secret.id(), *offer)
	if out.Link = t.String(); !offer.Source {
		out.PhoneLink = links.ForPhone(s.Home.Settings.Get().PhoneApp, out.Link)
	}
	if image {
		if out.QR, err = qr.PNG(cmp.Or(out.PhoneLink, out.Link)); err != nil {
			return schema.Invitation{}, err
		}
	}
	return out, nil
}

func (s *Service) addInvitation(id ID, added Invitation) error {
	return s.addInvitations(map[ID]Invitation{id: added})
}

// addInvitations also forgets those that nobody can still ask about. A source's
// stays, as the record of who is in that space.
func (s *Service) addInvitations(added map[ID]Invitation) error {
	return s.Table.Edit(func(all map[ID]Invitation) error {
		maps.DeleteFunc(all, func(_ ID, old Invitation) bool {
			unsettled := old.State == schema.InvitationOpen || old.State == schema.InvitationWaiting // It may be only this clock that says so.
			return time.Since(old.Expires) > invitationMemory && (!old.Source || old.State != schema.InvitationAdmitted) && (!unsettled || len(all)+len(added) > maxInvitations)
		})
		if len(all)+len(added) > maxInvitations {
			return schema.Errorf(schema.CodeTooLarge, "this device has %d recent invitations, and %d is the most", len(all), maxInvitations).
				WithHint("ask for their cards and use `harborline grant`")
		}
		for id, one := range added {
			if _, known := all[id]; !known {
				all[id] = one
			}
		}
		return nil
	})
}

// editInvitation durably changes an invitation, if there is one, and returns it.
func (s *Service) editInvitation(id ID, change func(*Invitation)) (edited Invitation, err error) {
	err = s.Table.Edit(func(all map[ID]Invitation) error {
		var known bool
		if edited, known = all[id]; known {
			change(&edited)
			all[id] = edited
		}
		return nil
	})
	return edited, err
}

func (s *Service) describeInvitation(id ID, i Invitation) schema.Invitation {
	out := schema.Invitation{
		ID: string(id), State: i.State, Expires: i.Expires, Received: i.Received, Source: i.Source, Member: i.Member,
		Space: apitypes.ID(i.Space), Level: i.Level, Until: i.Until, Person: apitypes.ID(i.Person), Name: i.Name,
	}
	if out.Space != "" {
		out.Scope = cmp.Or(s.Catalog.ScopePath(i.scope()), i.Scope.String())
	}
	if i.State == schema.InvitationOpen && time.Now().After(i.Expires) {
		out.State = schema.InvitationExpired
	}
	out.Paused = out.State == schema.InvitationOpen && s.paused(i)
	return out
}

// List lists those that this device made or accepted, the soonest to expire first.
func (s *Service) List() []schema.Invitation {
	list := []schema.Invitation{}
	for id, i := range s.Table.Get() {
		list = append(list, s.describeInvitation(id, s.asItStands(id, i)))
	}
	slices.SortFunc(list, func(a, b schema.Invitation) int { return cmp.Or(a.Expires.Compare(b.Expires), cmp.Compare(a.ID, b.ID)) })
	return list
}

// Withdraw takes back an invitation that has admitted nobody.
func (s *Service) Withdraw(ctx context.Context, req schema.InvitationRequest) (schema.Invitation, error) {
	id, err := s.resolveInvitation(req.ID)
	if err != nil {
		return schema.Invitation{}, err
	}
	unused := func(i Invitation) bool { // One to a space may be accepted long before this device can sign its grant.
		return i.State == schema.InvitationOpen || i.State == schema.InvitationWaiting && !i.Member
	}
	s.granting.Lock()
	i, _ := s.Table.Lookup(id)
	if i = s.asItStands(id, i); unused(i) {
		i, err = s.editInvitation(id, func(i *Invitation) {
			if unused(*i) {
				i.State, i.Person = schema.InvitationWithdrawn, identity.PersonID{}
			}
		})
	}
	s.granting.Unlock()
	if err == nil && i.State == schema.InvitationWithdrawn {
		err = apitypes.DoneHere(s.announceWithdrawals(ctx))
	}
	if err == nil && (i.State == schema.InvitationAdmitted || i.State == schema.InvitationWaiting) {
		err = schema.Errorf(schema.CodeConflict, "the invitation has been used already").
			WithHint("remove that person with `harborline revoke %s %s`", i.Person, i.Scope)
		if i.Member {
			err = apitypes.Error(err).WithHint("remove that person with `harborline offboard %s`", i.Person)
		}
	}
	return s.describeInvitation(id, i), err
}

// resolveInvitation reads the link, the ID or the start of the ID of an invitation made here.
func (s *Service) resolveInvitation(text string) (ID, error) {
	prefix := strings.ToLower(strings.TrimSpace(text))
	if IsTicket(text) {
		t, err := ParseTicket(text)
		if err != nil {
			return "", err
		}
		prefix = string(t.Secret.id())
	}
	var found []ID
	for id, i := range s.Table.Get() {
		if !i.Received && len(prefix) >= input.MinIDPrefix && strings.HasPrefix(string(id), prefix) {
			found = append(found, id)
		}
	}
	if len(found) != 1 {
		return "", schema.Errorf(schema.CodeNotFound, "%q is not one invitation made on this device", input.Clip(prefix)).
			WithHint("`harborline invite list` shows their IDs")
	}
	return found[0], nil
}

// CloseExpiredInvitations is called at intervals. Until the mailbox has been
// read after an invitation's expiry, an acceptance made in time may lie in it.
// From then on none is believed, whatever date it bears. That is for good, so it takes another peer's clock too.
func (s *Service) CloseExpiredInvitations() error {
	if len(s.Table.Get()) == 0 {
		return nil
	}
	readAt := s.attachedAt
	if s.attachedAt = time.Now(); !s.Mesh.Status().Attached || !s.Self.Registered.Load() {
		s.attachedAt = time.Time{}
		return nil
	}
	return s.CloseInvitations(schema.InvitationExpired, func(i Invitation) bool {
		lead, compared := s.Node.ClockLead(i.Space)
		return compared && i.Expires.Before(readAt.Add(-lead))
	})
}

// CloseInvitations puts some of the open invitations in a final state.
func (s *Service) CloseInvitations(state schema.InvitationState, which func(Invitation) bool) error {
	err := s.Table.Edit(func(all map[ID]Invitation) error {
		for id, i := range all {
			if i.State == schema.InvitationOpen && which(i) {
				i.State = state
				all[id] = i
			}
		}
		return nil
	})
	return cmp.Or(err, s.ListWithdrawals())
}
