// Package members is the cooperative's list of members: joining it, keeping it, and bringing its suspensions into spaces.
package members

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/local/self"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/events"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/people/access"
	"harborline/internal/app/people/invitations"
	"harborline/internal/app/people/teams"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/records"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// ListEntry is the kind of entry in the person's list that brings their membership to their other devices.
const ListEntry = "cooperative"

const linkPrefix = "hlmembers1"

// Service is a member's or a keeper's side of the list.
type Service struct {
	Device   *identity.Device
	Home     *home.Home
	Mesh     *mesh.Mesh
	Node     *replicate.Node
	Upkeep   *upkeep.Queue
	Watchers *events.Watchers

	Life        *lifetime.Lifetime
	Self        *self.Self
	OwnList     *ownlist.List
	Catalog     *catalog.Catalog
	Contacts    *contacts.Book
	Reach       *dial.Service
	Names       *naming.Resolver
	Ledger      *records.Ledger
	Access      *access.Service
	Invitations *invitations.Service
	Teams       *teams.Service

	// Secrecy says whether a person is one of this person's sources.
	Secrecy func(identity.PersonID) Secrecy

	Files
	// Lapsed rings when the list has changed, which may have left a lapse.
	Lapsed await.Bell
	// Joins rings when this device takes up a membership.
	Joins await.Bell

	// renewing is set while this person's own listing is being looked up.
	renewing atomic.Bool
	// importing keeps two imports from inviting the same people.
	importing await.Mutex
}

// Files are what a home keeps about the list.
type Files struct {
	Membership *home.File[*Membership]
	// Asked has the notices that wait for an answer, and Declined the questions about spaces and lapses that need none.
	Asked    home.Table[string, asked]
	Declined home.Table[string, bool]
	// Tokens is a member's encoded stock of them, and Voucher what an alias has got for one.
	Tokens  *home.File[[]byte]
	Voucher *home.File[[]byte]
}

// Load reads them.
func Load(h *home.Home) (f Files, err error) {
	if f.Membership, err = home.Load[*Membership](h, "cooperative.json"); err != nil {
		return f, err
	}
	if f.Asked, err = home.LoadTable[string, asked](h, "member-questions.json"); err != nil {
		return f, err
	}
	if f.Tokens, err = home.Load[[]byte](h, "tokens.json"); err != nil {
		return f, err
	}
	if f.Voucher, err = home.Load[[]byte](h, "voucher.json"); err != nil {
		return f, err
	}
	f.Declined, err = home.LoadTable[string, bool](h, "member-answers.json")
	return f, err
}

// Membership is what a keeper sends a new member.
type Membership struct {
	Name string `cbor:"1,keyasint" json:"name"`
	// First is the list's first charter, and Listing the member's own.
	First   []byte            `cbor:"2,keyasint" json:"first"`
	Listing []byte            `cbor:"3,keyasint" json:"listing"`
	Secret  memberlist.Secret `cbor:"4,keyasint" json:"secret"`
}

// parseMembership reads one, and checks that it is about a person.
func parseMembership(raw []byte, person identity.PersonID) (m Membership, listing *memberlist.Entry, _ error) {
	if err := codec.Unmarshal(raw, &m); err != nil {
		return m, nil, err
	}
	first, err := memberlist.Parse(m.First)
	if err == nil {
		_, err = memberlist.New(first)
	}
	if err == nil {
		listing, err = memberlist.Parse(m.Listing)
	}
	if err == nil && (listing.Kind != memberlist.Listing || listing.Under != first.ID() || listing.Person != person) {
		err = errors.New("the listing is of another person or list")
	}
	m.Name = input.NameOrNothing(m.Name)
	return m, listing, err
}

// Resume has the mesh keep the list that this person has joined. It is due at each start, since the mesh's copy goes with the store.
func (s *Service) Resume() error {
	if s.Self.Role == mesh.RoleCommunity {
		return nil
	}
	var first *memberlist.Entry
	if m := s.Membership.Get(); m != nil {
		var err error
		if first, err = memberlist.ParseTrusted(m.First); err != nil {
			return err
		}
	}
	if err := s.Mesh.KeepMemberList(first, false); !errors.Is(err, mesh.ErrOtherMemberList) {
		return err
	}
	return s.Mesh.KeepMemberList(first, true)
}

// adopt durably makes a membership this device's, or with nil forgets it.
func (s *Service) adopt(m *Membership) error {
	if err := s.Membership.Set(m); err != nil {
		return err
	}
	s.Joins.Ring()
	s.Upkeep.MarkAll() // Its spaces follow the list by default.
	s.Watchers.Publish(events.Happening{Kind: schema.EventNotice})
	return s.Resume()
}

// join is adopt for all the person's devices.
func (s *Service) join(m Membership) error {
	err := s.adopt(&m)
	if err == nil {
		s.OwnList.Publish(ListEntry, [32]byte{}, m)
	}
	return err
}

// Learn applies an entry of the person's list. A nil value is a deletion.
func (s *Service) Learn(value []byte) error {
	if !s.Self.IsEveryday() {
		return nil
	} else if value == nil {
		return s.adopt(nil)
	}
	m, _, err := parseMembership(value, s.Device.Person())
	if err != nil {
		return err
	}
	return s.adopt(&m)
}

// Leave forgets the list on all the person's devices.
func (s *Service) Leave(context.Context, schema.Done) error {
	if _, err := s.membership(); err != nil {
		return err
	} else if s.IsKeeper() && s.Mesh.MembersCurrent() {
		return schema.Errorf(schema.CodeForbidden, "you are one of the list's keepers").WithHint("hand that over first, with `harborline members keepers`")
	}
	s.OwnList.Publish(ListEntry, [32]byte{}, nil)
	return s.adopt(nil)
}

func (s *Service) checkMayJoin() error {
	if !s.Self.IsEveryday() {
		return schema.Errorf(schema.CodeForbidden, "a community peer or a source is not a member").WithHint("do this on a person's device")
	}
	return s.Self.CheckUnconfined()
}

// Start makes a list whose one keeper and first member is this person.
func (s *Service) Start(_ context.Context, req schema.CooperativeRequest) (schema.Cooperative, error) {
	name, err := input.CleanName(req.Name)
	if err = cmp.Or(s.checkMayJoin(), err); err != nil {
		return schema.Cooperative{}, err
	} else if m := s.Membership.Get(); m != nil {
		return schema.Cooperative{}, schema.Errorf(schema.CodeExists, "you are on the list of %q already", m.Name).WithHint("`harborline members leave` forgets it")
	}
	first, err := memberlist.Found(s.Device)
	if err != nil {
		return schema.Cooperative{}, err
	}
	m := Membership{Name: name, First: first.Bytes(), Secret: identity.NewSeed()}
	own, err := s.signListing(m, s.Home.Settings.Get().Name, memberlist.Statement{Under: first.ID(), Person: s.Device.Person()})
	if err != nil {
		return schema.Cooperative{}, err
	}
	m.Listing = own.Bytes()
	err = s.join(m)
	return s.Show(), err
}

// signListing completes a statement that names the list and the person.
func (s *Service) signListing(m Membership, name string, statement memberlist.Statement) (*memberlist.Entry, error) {
	if s.Secrecy(statement.Person) == Source {
		return nil, errSource()
	}
	statement.Kind, statement.Time = memberlist.Listing, time.Now().UnixMilli()
	statement.Name, statement.Tags = m.Secret.Seal(statement.Person, name)
	return memberlist.Sign(statement, s.Device)
}

// Serve has this community peer carry a list.
func (s *Service) Serve(_ context.Context, req schema.ServeListRequest) (schema.Cooperative, error) {
	if s.Self.Role != mesh.RoleCommunity {
		return schema.Cooperative{}, schema.Errorf(schema.CodeForbidden, "only a community peer carries the list").WithHint("send the link to one of the network's operators")
	}
	raw, err := codec.Find(linkPrefix, req.Link)
	var first *memberlist.Entry
	if err == nil {
		first, err = memberlist.Parse(raw)
	}
	if err == nil {
		_, err = memberlist.New(first)
	}
	if err != nil {
		return schema.Cooperative{}, schema.Errorf(schema.CodeInvalid, "that is no link of a list of members: %v", err).WithHint("a keeper's `harborline members` prints it")
	}
	if err = s.Mesh.KeepMemberList(first, req.Replace); errors.Is(err, mesh.ErrOtherMemberList) {
		err = schema.Errorf(schema.CodeExists, "this peer carries another list of members").WithHint("to give that up, run this with --replace on every community peer")
	}
	return s.Show(), err
}

// Show describes this peer's list. It asks no other peer.
func (s *Service) Show() schema.Cooperative {
	out := schema.Cooperative{Current: s.Mesh.MembersCurrent(), Keeper: s.IsKeeper(), Gateway: s.Gateway(), Questions: []schema.MemberQuestion{}}
	s.Mesh.MemberList(func(l *memberlist.List) {
		out.List, out.Link = l.ID().String(), codec.Armor(linkPrefix, l.First().Bytes())
	})
	if m := s.Membership.Get(); m != nil {
		out.Name, out.Suspended = m.Name, s.isSuspended(m)
	}
	for _, q := range s.questions() {
		out.Questions = append(out.Questions, q.MemberQuestion)
	}
	return out
}

// IsSuspended reports whether this person is suspended now, as far as this device has heard.
func (s *Service) IsSuspended() bool {
	m := s.Membership.Get()
	return m != nil && s.isSuspended(m)
}

func (s *Service) isSuspended(m *Membership) bool {
	own, err := memberlist.ParseTrusted(m.Listing)
	return err == nil && own.Number < s.Suspensions(s.Device.Person())
}

// IsKeeper reports whether this device signs for a keeper, as far as it has heard.
func (s *Service) IsKeeper() (is bool) {
	s.Mesh.MemberList(func(l *memberlist.List) { is = l.Charter().IsKeeper(s.Device.Chain()) })
	return is
}

// Suspensions returns the number of a person's last suspension, as far as this device has heard.
func (s *Service) Suspensions(person identity.PersonID) (last uint64) {
	s.Mesh.MemberList(func(l *memberlist.List) { last = l.Suspensions(person) })
	return last
}

// OwnListing is what this person shows with a grant, so that other members need not ask who they are. It is nil for a non-member.
func (s *Service) OwnListing() []byte {
	if m := s.Membership.Get(); m != nil {
		return m.Listing
	}
	return nil
}

// Vouches reports whether a listing shows a person to be a fellow member now.
func (s *Service) Vouches(person identity.PersonID, listing []byte) (is bool) {
	if e, err := memberlist.Parse(listing); err == nil && e.Person == person && s.Membership.Get() != nil && s.Mesh.MembersCurrent() {
		s.Mesh.MemberList(func(l *memberlist.List) { is = l.IsCurrent(e) })
	}
	return is
}

// Heard follows news of the list. It does not wait.
func (s *Service) Heard() {
	s.Upkeep.Ring() // A fellow member's grant may be waiting.
	s.Watchers.Publish(events.Happening{Kind: schema.EventNotice})
	if s.Membership.Get() != nil && s.Mesh.MembersCurrent() && s.renewing.CompareAndSwap(false, true) {
		s.Life.Go(func(ctx context.Context) {
			defer s.renewing.Store(false)
			_ = s.renewListing(ctx) // The next news tries again.
		})
	}
}

// renewListing takes this person's latest listing from the home peer, or gives it back to one that has none.
func (s *Service) renewListing(ctx context.Context) error {
	m := s.Membership.Get()
	latest, err := s.listingOf(ctx, s.Device.Person())
	switch {
	case err != nil || m == nil:
		return err
	case latest == nil:
		s.showListing(ctx, *m)
		return s.tellIfDropped(ctx, *m)
	}
	return s.keepListing(latest)
}

// keepListing makes a listing this person's own, if it is current and the one that they have is not.
func (s *Service) keepListing(e *memberlist.Entry) error {
	return s.Membership.Update(func(m *Membership) (*Membership, error) {
		if m == nil {
			return nil, nil
		}
		own, err := memberlist.ParseTrusted(m.Listing)
		renewed := *m
		s.Mesh.MemberList(func(l *memberlist.List) {
			if l.IsCurrent(e) && (err != nil || !l.IsCurrent(own)) {
				renewed.Listing = e.Bytes()
			}
		})
		return &renewed, nil
	})
}

func (s *Service) membership() (Membership, error) {
	if m := s.Membership.Get(); m != nil {
		return *m, nil
	}
	return Membership{}, schema.Errorf(schema.CodeNotFound, "you are on no list of members").
		WithHint("ask a keeper for an invitation, or start a list with `harborline members start NAME`")
}

// current returns the membership once this device's copy is in step with its home peer's.
func (s *Service) current(ctx context.Context) (Membership, error) {
	m, err := s.membership()
	if err != nil {
		return m, err
	}
	s.Life.Poll(ctx, awaitsync.JoinWait, func() bool {
		err = s.Mesh.SyncMembers(ctx)
		return !errors.Is(err, mesh.ErrDetached) && !errors.Is(err, mesh.ErrListNotServed) // The gossip may be on its way.
	})
	return m, explain(err)
}

// asKeeper is current for what only a keeper may do.
func (s *Service) asKeeper(ctx context.Context) (Membership, error) {
	m, err := s.current(ctx)
	if err == nil && !s.IsKeeper() {
		err = errNoKeeper()
	}
	return m, err
}

func errNoKeeper() error {
	return schema.Errorf(schema.CodeForbidden, "only a keeper of the list can do that").WithHint("`harborline members keepers` lists them")
}

// explain puts the failures of the layers below into a user's words.
func explain(err error) error {
	switch _, known := errors.AsType[*schema.Error](err); {
	case err == nil || known || errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, mesh.ErrListNotServed):
		return schema.Errorf(schema.CodeUnavailable, "this device's community peer does not carry the list of members").
			WithHint("an operator runs `harborline members serve LINK` once, with the link that `harborline members` prints")
	case errors.Is(err, mesh.ErrNotListed):
		return schema.Errorf(schema.CodeForbidden, "you are not on the list of members now").WithHint("ask a keeper")
	case errors.Is(err, memberlist.ErrOutOfStep), errors.Is(err, memberlist.ErrNotKeepers):
		return schema.Errorf(schema.CodeConflict, "the list of members has changed meanwhile").WithHint("look at it, and ask again")
	case errors.Is(err, memberlist.ErrFull), errors.Is(err, memberlist.ErrMalformed):
		return schema.Errorf(schema.CodeTooLarge, "%v", err)
	}
	return schema.Errorf(schema.CodeUnavailable, "the list of members is out of reach: %v", err).WithHint("try again once this device is online")
}
