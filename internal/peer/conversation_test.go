package peer_test

import (
	"path/filepath"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/people/invitations"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// codeHolder is a source who keeps nothing but their code.
type codeHolder struct {
	t       *testing.T
	host    *testnet.Peer
	code    *identity.Device
	visited bool
}

func (c *codeHolder) start(link string) *peer.Peer {
	v := peer.Visit{Link: link, Peers: []string{c.host.Self.Card}, Device: c.code, First: !c.visited}
	c.visited = true
	p := must(peer.StartSource(c.t.Context(), filepath.Join(c.t.TempDir(), "visit"), v))(c.t)
	c.t.Cleanup(func() { _ = p.Close() })
	return p
}

// visit returns the space that a link leads to.
func (c *codeHolder) visit(link string) (space string, err error) {
	c.t.Helper()
	p := c.start(link)
	defer p.Close()
	until(c.t, "the visit to be decided", func() bool {
		joined, delay, failure := p.TryReporter(c.t.Context(), 2*time.Second)
		space, err = joined.Space, failure
		return delay == ""
	})
	if err == nil {
		p.AwaitWayBack(c.t.Context(), testnet.Patience)
	}
	return space, err
}

func (c *codeHolder) reaches(i client.Invitation) {
	c.t.Helper()
	if space, err := c.visit(i.Link); err != nil || space != i.Space {
		c.t.Fatalf("the link to %s led to %q: %v", i.Space, space, err)
	}
}

func (c *codeHolder) isRefused(link string, code client.Code) {
	c.t.Helper()
	if space, err := c.visit(link); client.CodeOf(err) != code {
		c.t.Fatalf("the visit led to %q: %v", space, err)
	}
}

// twoLinks has two reporters with a link each, and two codes that have yet to be used.
type twoLinks struct {
	ana, gus       *testnet.Peer
	anas, guss     client.Invitation
	source, afresh *codeHolder
}

func newTwoLinks(t *testing.T) twoLinks {
	t.Helper()
	host := testnet.Community(t, 1)[0]
	newSource := func() *codeHolder {
		return &codeHolder{t: t, host: host, code: identity.NewDevice(identity.NewRecovery())}
	}
	s := twoLinks{ana: testnet.Device(t, "Ana", host), gus: testnet.Device(t, "Gus", host), source: newSource(), afresh: newSource()}
	tips := client.SourceRequest{Name: "tips", Confirmed: true}
	s.anas, s.guss = must(s.ana.InviteSource(t.Context(), tips))(t), must(s.gus.InviteSource(t.Context(), tips))(t)
	return s
}

func TestTheLinkPicksASourcesConversation(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*testing.T, twoLinks){
		"another reporter's link": func(_ *testing.T, s twoLinks) {
			s.source.isRefused(s.guss.Link, client.CodeForbidden)
			s.afresh.reaches(s.guss)
			s.source.isRefused(s.guss.Link, client.CodeForbidden)
		},
		"both reporters are offline": func(_ *testing.T, s twoLinks) {
			s.ana.Stop()
			s.gus.Stop()
			s.source.isRefused(s.guss.Link, client.CodeForbidden)
			s.source.reaches(s.anas)
			s.gus.Start()
			s.afresh.reaches(s.guss)
		},
		"the same reporter's link for another source": func(t *testing.T, s twoLinks) {
			s.source.isRefused(must(s.ana.InviteSource(t.Context(), client.SourceRequest{Name: "more", Confirmed: true}))(t).Link, client.CodeForbidden)
		},
		"the first conversation is closed": func(t *testing.T, s twoLinks) {
			must(s.ana.DeleteScope(t.Context(), client.DeleteScopeRequest{Scope: "tips", Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}}))(t)
			s.source.isRefused(s.guss.Link, client.CodeForbidden)
			s.afresh.reaches(s.guss)
		},
		"an earlier release let the code in twice": func(t *testing.T, s twoLinks) {
			p := s.source.start(s.guss.Link)
			if err := p.Invitations.SendAcceptance(must(invitations.ParseTicket(s.guss.Link))(t), false); err != nil {
				t.Fatal(err)
			}
			must(p.Invitations.Join(t.Context(), client.JoinRequest{Link: s.guss.Link, Timeout: client.Duration(testnet.Patience)}))(t)
			p.AwaitWayBack(t.Context(), testnet.Patience)
			if held := p.Invitations.Node.Spaces(); len(held) != 1 {
				t.Errorf("the visit holds %d spaces", len(held))
			}
			_ = p.Close()
			s.source.isRefused("", client.CodeInvalid)
			s.source.reaches(s.anas)
			s.source.reaches(s.guss)
		},
		"the list names another owner": func(t *testing.T, s twoLinks) {
			s.ana.Stop()
			ticket := must(invitations.ParseTicket(s.anas.Link))(t)
			ticket.Secret[0]++ // so that no verdict lies in the mailbox
			p := s.source.start(ticket.String())
			until(t, "the list to be read", p.Self.Registered.Load)
			for key, value := range p.Invitations.Mesh.List() {
				if space, ok := ownlist.ListedSpace(key); ok {
					link := must(links.Unmarshal(value))(t)
					link.Owner = new(identity.NewRecovery().Person())
					p.Joining.OwnList.Publish(ownlist.SpaceEntry, space, link)
				}
			}
			until(t, "the list to be stored", p.Invitations.Mesh.Published)
			_ = p.Close()
			s.source.reaches(client.Invitation{Link: ticket.String(), Space: s.anas.Space})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTwoLinks(t)
			s.source.reaches(s.anas)
			play(t, s)
		})
	}
}

// waits is a visit that ends while the reporter's device is offline.
func (c *codeHolder) waits(link string) {
	c.t.Helper()
	p := c.start(link)
	defer p.Close()
	until(c.t, "the list to be read", p.Self.Registered.Load)
	if joined, err := p.JoinReporter(c.t.Context(), 100*time.Millisecond); err != nil || !joined.Waiting {
		c.t.Fatalf("the visit led to %+v: %v", joined, err)
	}
	until(c.t, "its notices to be sent", func() bool { return p.Invitations.Mesh.Status().Outbox == 0 })
}

func TestACodeUsesUpOnlyALinkThatItWasMadeFor(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*testing.T, twoLinks){
		"it was let in while its source was away": func(t *testing.T, s twoLinks) {
			s.ana.Stop()
			s.source.waits(s.anas.Link)
			s.source.waits(s.anas.Link)
			s.ana.Start()
			until(t, "the code to be let in", func() bool { return must(s.ana.Invitations(t.Context()))(t)[0].State == client.InvitationAdmitted })
			s.source.isRefused(s.guss.Link, client.CodeForbidden)
			s.source.reaches(client.Invitation{Space: s.anas.Space})
		},
		"it still waits": func(_ *testing.T, s twoLinks) {
			s.ana.Stop()
			s.source.waits(s.anas.Link)
			s.source.isRefused(s.guss.Link, client.CodeForbidden)
		},
		"its source was revoked": func(t *testing.T, s twoLinks) {
			s.source.reaches(s.anas)
			must(s.ana.Revoke(t.Context(), client.RevokeRequest{
				Who: s.source.code.Person().String(), Scope: "tips", Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)},
			}))(t)
			p := s.source.start(s.anas.Link)
			until(t, "the source to hear that it is closed", func() bool {
				_, err := p.JoinReporter(t.Context(), time.Second)
				return err != nil && p.CheckVisit() != nil
			})
			p.AwaitWayBack(t.Context(), testnet.Patience)
			_ = p.Close()
			s.source.isRefused(s.guss.Link, client.CodeForbidden)
			s.source.isRefused("", client.CodeForbidden)
		},
		"it is mistyped": func(t *testing.T, s twoLinks) {
			slip := &codeHolder{t: t, host: s.source.host, code: identity.NewDevice(identity.NewRecovery()), visited: true}
			s.ana.Stop()
			s.source.waits(s.anas.Link)
			slip.waits(s.anas.Link)
			s.ana.Start()
			slip.isRefused(s.anas.Link, client.CodeNotFound)
			s.source.reaches(s.anas)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTwoLinks(t)
			play(t, s)
			s.afresh.reaches(s.guss)
		})
	}
}
