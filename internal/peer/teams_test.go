package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

// partners is a newsroom's space and group, which have let in the team of another that Pat leads.
type partners struct {
	t            *testing.T
	hosts        []*testnet.Peer
	ana, pat     *testnet.Peer
	paper, probe string
}

func (p *partners) add(by *testnet.Peer, name string, lead bool) *testnet.Peer {
	p.t.Helper()
	person := testnet.Device(p.t, name, p.hosts...)
	befriend(p.t, person, by)
	must(by.AddToTeam(p.t.Context(), client.TeamMemberRequest{Team: "desk", Who: person.Self.Card, Lead: lead}))(p.t)
	until(p.t, "the team to arrive", func() bool {
		teams, _ := person.Teams(p.t.Context())
		return len(teams) == 1 && teams[0].Name == "desk"
	})
	return person
}

func (p *partners) grant(scope string) {
	p.t.Helper()
	card := must(p.pat.Teams(p.t.Context()))(p.t)[0].Card
	must(p.ana.GrantTeam(p.t.Context(), client.TeamGrantRequest{Team: card, Scope: scope, Level: client.Write}))(p.t)
}

func newPartners(t *testing.T) *partners {
	t.Helper()
	p := &partners{t: t, hosts: testnet.Community(t, 3)}
	p.ana, p.pat = testnet.Device(t, "Ana", p.hosts...), testnet.Device(t, "Pat", p.hosts...)
	befriend(t, p.pat, p.ana)
	p.paper = newSpace(t, p.ana, "paper").Space
	newSpace(t, p.ana, "wire")
	p.probe = must(p.ana.CreateGroup(t.Context(), "wire/probe"))(t).Scope
	must(p.pat.CreateTeam(t.Context(), client.TeamRequest{Name: "desk"}))(t)
	for _, scope := range []string{"paper", "wire/probe"} {
		p.ana.Write(scope+":a", "text", client.Replicated)
		p.grant(scope)
		p.pat.AwaitText(scope+":a", "text")
	}
	return p
}

// want waits until a person reads both scopes, or checks that most hosts have taken them out already.
func (p *partners) want(person *testnet.Peer, in bool) {
	p.t.Helper()
	if in {
		person.AwaitText("paper:a", "text")
		person.AwaitText("wire/probe:a", "text")
	}
	agree := slices.DeleteFunc(slices.Clone(p.hosts), func(host *testnet.Peer) bool { return allows(p.t, host, person, p.paper) != in })
	if len(agree) < 2 {
		p.t.Errorf("only %d hosts say that %s reading it is %t", len(agree), person.Self.Name, in)
	}
	if !in {
		awaitAccess(p.t, person, p.probe, false)
	}
}

func TestJoiningAndLeavingATeamTakeEffectWithNoAdminOnline(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, p := t.Context(), newPartners(t)
		p.ana.Stop()
		sam := p.add(p.pat, "Sam", false)
		p.want(sam, true)
		for _, asker := range []*testnet.Peer{sam, p.ana.Start()} {
			until(t, "who to show the route", func() bool {
				return slices.ContainsFunc(must(asker.Who(ctx, "paper"))(t), func(a client.Access) bool {
					return a.Person == sam.Self.Person && strings.Contains(a.Through, "member of the team desk")
				})
			})
		}
		p.ana.Stop()
		if _, err := sam.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: p.ana.Self.Card}); client.CodeOf(err) != client.CodeForbidden {
			t.Errorf("a member who is no lead added someone: %v", err)
		}

		if done := must(p.pat.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: sam.Self.Person}))(t); !slices.Equal(done.Spaces, []string{"paper", "wire"}) {
			t.Errorf("it reached %q", done.Spaces)
		}
		p.want(sam, false)
		must(p.pat.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: sam.Self.Card}))(t)
		p.want(sam, true)
	})
}

func TestReplacingALeadKeepsTheTeam(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, p := t.Context(), newPartners(t)
		lou := p.add(p.pat, "Lou", true)
		p.want(lou, true)
		p.pat.Stop()
		sam := p.add(lou, "Sam", false)
		p.want(sam, true)
		lou.Stop()

		p.pat.Start()
		next := p.add(p.pat, "Noor", true)
		must(p.pat.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: lou.Self.Person}))(t)
		p.want(lou.Start(), false)
		p.want(next, true)
		p.pat.Stop()
		time.Sleep(10 * time.Second)
		p.want(sam, true)
		must(next.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: sam.Self.Person}))(t)
		p.want(sam, false)
	})
}

func TestALeadUndoesNothingThatAnAdminDid(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, p := t.Context(), newPartners(t)
		sam, bo := p.add(p.pat, "Sam", false), p.add(p.pat, "Bo", false)
		p.want(sam, true)
		p.want(bo, true)
		must(p.ana.Revoke(ctx, client.RevokeRequest{Who: sam.Self.Person, Scope: "paper"}))(t)
		p.pat.Stop()
		p.pat.Start()
		if time.Sleep(time.Minute); allows(t, p.ana, sam, "paper") {
			t.Error("the lead's device let Sam back in")
		}

		shown := must(p.ana.RevokeTeam(ctx, client.TeamGrantRequest{Team: "desk", Scope: "paper", DryRun: true}))(t)
		cy := p.add(p.pat, "Cy", false)
		p.want(cy, true)
		_, err := p.ana.RevokeTeam(ctx, client.TeamGrantRequest{Team: "desk", Scope: "paper", Expect: shown.Digest})
		wantCode(t, err, client.CodeConflict)
		must(p.ana.RevokeTeam(ctx, client.TeamGrantRequest{Team: "desk", Scope: "paper"}))(t)
		if time.Sleep(time.Minute); allows(t, p.ana, bo, "paper") || allows(t, p.ana, p.pat, "paper") || !allows(t, p.ana, bo, "wire/probe") {
			t.Error("the team should have left that one space")
		}
		p.grant("paper")
		p.want(bo, true)
		if time.Sleep(time.Minute); allows(t, p.ana, sam, "paper") {
			t.Error("letting the team in again let Sam back in")
		}
		must(p.ana.Grant(ctx, client.GrantRequest{Who: sam.Self.Card, Scope: "paper", Level: client.Write}))(t)
		p.want(sam, true)
	})
}

func TestATeamOutlastsASuspendedLead(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, pat, lou, sam := c.member("Ana"), c.member("Pat"), c.member("Lou"), c.member("Sam")
		newSpace(t, ana, "paper")
		must(pat.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
		must(ana.GrantTeam(ctx, client.TeamGrantRequest{Team: must(pat.Teams(ctx))(t)[0].Card, Scope: "paper", Level: client.Write}))(t)
		awaitAccess(t, pat, "paper", true)
		must(pat.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: lou.Self.Person, Lead: true}))(t)
		awaitAccess(t, lou, "paper", true)
		pat.Stop()
		must(lou.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: sam.Self.Person}))(t)
		awaitAccess(t, sam, "paper", true)

		must(c.suspend(lou))(t)
		pat.Start()
		if time.Sleep(time.Minute); allows(t, ana, lou, "paper") || !allows(t, ana, sam, "paper") || !allows(t, pat, sam, "desk") {
			t.Error("the lead alone should be out")
		}
		_, err := pat.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: lou.Self.Person})
		wantCode(t, err, client.CodeForbidden)
	})
}

func TestANewLeadIsReportedOnlyOnceTheyCanDoWithoutTheOldOne(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		pat, lou, sam := c.member("Pat"), c.member("Lou"), c.member("Sam")
		must(pat.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
		must(pat.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: sam.Self.Card}))(t)
		time.Sleep(time.Minute)
		lou.Stop()
		for _, host := range c.hosts {
			host.Stop()
		}
		sam.Stop()
		req := client.TeamMemberRequest{Team: "desk", Who: lou.Self.Card, Lead: true}
		_, err := pat.AddToTeam(ctx, req)
		if wantCode(t, err, client.CodeTimeout); !strings.Contains(err.Error(), "no other peer has") {
			t.Fatal(err)
		}

		for _, host := range c.hosts {
			host.Start()
		}
		req.Timeout = client.Duration(testnet.Patience)
		must(pat.AddToTeam(ctx, req))(t)
		pat.Stop()
		lou.Start()
		until(t, "the new lead to have the team", func() bool {
			teams, _ := lou.Teams(ctx)
			return len(teams) == 1 && teams[0].Name == "desk" && teams[0].Lead
		})
	})
}

func TestDeletingATeamEndsItsAccess(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		p := newPartners(t)
		sam := p.add(p.pat, "Sam", false)
		p.want(sam, true)
		sam.Stop()
		if _, err := p.pat.DeleteScope(t.Context(), client.DeleteScopeRequest{Scope: "desk"}); err != nil {
			wantCode(t, err, client.CodeTimeout) // Sam's device has yet to erase its copy.
		}
		until(t, "the team to be out", func() bool { return !allows(t, p.ana, sam, "paper") && !allows(t, p.ana, p.pat, "paper") })
	})
}

func TestALeadIsToldWhereTheTeamDoesNotDecide(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, p := t.Context(), newPartners(t)
		sam := p.add(p.pat, "Sam", false)
		p.want(sam, true)
		must(p.ana.Revoke(ctx, client.RevokeRequest{Who: sam.Self.Person, Scope: "wire/probe"}))(t)
		must(p.ana.Grant(ctx, client.GrantRequest{Who: sam.Self.Card, Scope: "paper", Level: client.Write}))(t)
		time.Sleep(time.Second)
		req := client.TeamMemberRequest{Team: "desk", Who: sam.Self.Person}
		if _, err := p.pat.AddToTeam(ctx, req); err == nil || !strings.Contains(err.Error(), "but not in wire") {
			t.Errorf("adding: %v", err)
		}
		if _, err := p.pat.RemoveFromTeam(ctx, req); err == nil || !strings.Contains(err.Error(), "another way into paper") {
			t.Errorf("removing: %v", err)
		}
	})
}

func TestAnOldCardLetsInNoLeadWhoHasLeft(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, p := t.Context(), newPartners(t)
		lou := p.add(p.pat, "Lou", true)
		p.want(lou, true)
		card := must(lou.Teams(ctx))(t)[0].Card
		must(p.pat.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: lou.Self.Person}))(t)
		p.pat.Stop()
		lou.Stop()
		newSpace(t, p.ana, "tips")
		req := client.TeamGrantRequest{Team: card, Scope: "tips", Level: client.Write}

		p.hosts[0].Stop()
		p.hosts[1].Stop()
		if _, err := p.ana.GrantTeam(ctx, req); err == nil || allows(t, p.ana, lou, "tips") {
			t.Fatalf("the card was believed with most of the team's hosts away: %v", err)
		}
		p.hosts[0].Start()
		time.Sleep(time.Minute)
		must(p.ana.GrantTeam(ctx, req))(t)
		if allows(t, p.ana, lou, "tips") || !allows(t, p.ana, p.pat, "tips") {
			t.Error("only the lead who is left should be in")
		}
	})
}

func TestRevokingInATeamsOwnSpaceReachesTheOthers(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		p := newPartners(t)
		sam := p.add(p.pat, "Sam", false)
		p.want(sam, true)
		must(p.pat.Revoke(t.Context(), client.RevokeRequest{Who: sam.Self.Person, Scope: "desk"}))(t)
		p.pat.Stop()
		p.want(sam, false)
	})
}

func TestSharingATeamsOwnSpacePutsNobodyInTheTeam(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, p := t.Context(), newPartners(t)
		bo := testnet.Device(t, "Bo", p.hosts...)
		befriend(t, bo, p.pat)
		must(p.pat.Grant(ctx, client.GrantRequest{Who: bo.Self.Card, Scope: "desk", Level: client.Write}))(t)
		if time.Sleep(time.Minute); allows(t, p.ana, bo, "paper") {
			t.Error("a plain grant was passed on")
		}
		must(p.pat.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: bo.Self.Card}))(t)
		p.want(bo, true)
		must(p.pat.Grant(ctx, client.GrantRequest{Who: bo.Self.Card, Scope: "desk", Level: client.Read}))(t)
		time.Sleep(time.Minute)
		p.want(bo, false)
	})
}
