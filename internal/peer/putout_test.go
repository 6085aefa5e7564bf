package peer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// standingInDesk is what the model knows of one person of the team "desk", which the space "paper" lets in.
type standingInDesk struct {
	inTeam, suspended bool
	// removed and lowered are an admin's doing. Only a grant by name undoes either, and none is made.
	removed, lowered bool
	// kept is set while a lowered person still has what they were left.
	kept bool
}

func (p standingInDesk) level(teamIn bool) client.Level {
	switch {
	case !teamIn || !p.inTeam || p.removed || p.lowered && !p.kept:
		return client.None
	case p.lowered:
		return client.Read
	}
	return client.Write
}

func TestRandomChangesOfATeamGiveNobodyAccessBack(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(3) {
		testnet.RunVirtual(t, fmt.Sprint(seed), func(t *testing.T) { playTeam(t, rand.New(rand.NewPCG(seed, 91))) })
	}
}

func playTeam(t *testing.T, random *rand.Rand) {
	ctx, c := t.Context(), newCooperative(t)
	ana, people := c.member("Ana"), []*testnet.Peer{c.member("Bo"), c.member("Cy"), c.member("Dee"), c.member("Ed")}
	model, teamIn, file := make([]standingInDesk, len(people)), true, "Name,Teams,Card\n"
	must(c.kim.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
	newSpace(t, ana, "paper")
	for i, p := range people {
		file, model[i].inTeam = file+p.Self.Name+",desk,"+p.Self.Card+"\n", true
	}
	letTeamIn := func() {
		must(ana.GrantTeam(ctx, client.TeamGrantRequest{Team: must(c.kim.Teams(ctx))(t)[0].Card, Scope: "paper", Level: client.Write}))(t)
	}
	must(c.kim.ImportMembers(ctx, client.ImportMembersRequest{File: []byte(file)}))(t)
	letTeamIn()
	time.Sleep(15 * time.Second)

	var played []string
	for range 16 {
		i := random.IntN(len(people))
		p, m, who := people[i], &model[i], people[i].Self.Person
		var did string
		switch has := m.level(teamIn); random.IntN(10) { // A command that is refused must change nothing, so most errors are left to the model.
		case 0:
			did = "team add"
			_, _ = c.kim.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: who})
			m.inTeam = !m.suspended
		case 1:
			did = "team remove"
			_, _ = c.kim.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: who})
			m.inTeam, m.kept = false, false
		case 2:
			did = "revoke"
			_, _ = ana.Revoke(ctx, client.RevokeRequest{Who: who, Scope: "paper"})
			m.removed = m.removed || has != client.None
		case 3:
			if did = "lower"; has == client.Write {
				must(ana.Grant(ctx, client.GrantRequest{Who: who, Scope: "paper", Level: client.Read}))(t)
				m.lowered, m.kept = true, true
			}
		case 4:
			did = "import"
			must(c.kim.ImportMembers(ctx, client.ImportMembersRequest{File: []byte(file)}))(t)
		case 5:
			did = "use a new link"
			link := must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: p.Self.Name, Teams: []string{"desk"}}))(t).Link
			_, _ = p.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)})
		case 6:
			if did = "team revoke or grant"; teamIn {
				must(ana.RevokeTeam(ctx, client.TeamGrantRequest{Team: "desk", Scope: "paper"}))(t)
				for j := range model {
					model[j].kept = false
				}
			} else {
				letTeamIn()
			}
			teamIn = !teamIn
		case 7:
			if did = "suspend or list again"; m.suspended {
				must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: p.Self.Name, Who: p.Self.Card, Again: true}))(t)
			} else {
				must(c.suspend(p))(t)
				m.inTeam, m.kept = false, false
				_, _ = c.kim.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: who})
			}
			m.suspended = !m.suspended
		case 8:
			if did = "the lead's own grant"; m.removed {
				_, _ = c.kim.Grant(ctx, client.GrantRequest{Who: who, Scope: "paper", Level: client.Write})
			}
		default:
			did = "restart the lead and a host"
			for _, restarted := range []*testnet.Peer{c.kim, c.hosts[random.IntN(len(c.hosts))]} {
				restarted.Stop()
				restarted.Start()
			}
		}
		played = append(played, did+" "+p.Self.Name)
		time.Sleep(20 * time.Second)
		for j, q := range people {
			if got, want := must(ana.Can(ctx, q.Self.Person, client.Read, "paper"))(t).Level, model[j].level(teamIn); got != want {
				t.Fatalf("%s has %q, and should have %q, after: %s", q.Self.Name, got, want, strings.Join(played, "; "))
			}
		}
	}
}

func TestImportingAgainMakesNoSecondLink(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		load := func(rows string) []client.NewMember {
			return must(c.kim.ImportMembers(ctx, client.ImportMembersRequest{File: []byte("Name,Teams\n" + rows)}))(t).Members
		}
		c.accept("Bo", load("Bo,desk\nCy,desk\nEd,desk\n")[0].Link)
		time.Sleep(15 * time.Second)
		again := load("Bo,desk\nCy,Desk\nEd,night\nDee,desk\n")
		if again[0].Link != "" || again[0].Problem != "" || again[2].Link != "" || again[2].Problem == "" || again[3].Link == "" {
			t.Errorf("the rows are %+v", again)
		}
		if n := len(slices.DeleteFunc(must(c.kim.Invitations(ctx))(t), func(i client.Invitation) bool { return i.Name != "Cy" })); n != 1 {
			t.Errorf("Cy has %d invitations", n)
		}
		c.accept("Cy", again[1].Link)
	})
}

func TestASpareOrUsedLinkListsNobody(t *testing.T) {
	for _, after := range []string{"a suspension", "leaving the team", "a restore"} {
		testnet.RunVirtual(t, after, func(t *testing.T) {
			ctx, c := t.Context(), newCooperative(t)
			must(c.kim.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
			invite := func() client.NewMember {
				return must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: "Bo Li", Teams: []string{"desk"}}))(t)
			}
			link, spare := invite().Link, invite().Link
			putBack := snapshotHome(t, c.kim)
			bo := c.accept("Bo", link)
			if time.Sleep(15 * time.Second); after == "a suspension" {
				must(c.suspend(bo))(t)
			} else if after == "leaving the team" {
				must(c.kim.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: bo.Self.Person}))(t)
			} else {
				putBack()
				spare = link
				must(c.kim.KeepInvitation(ctx, link))(t)
			}
			_, err := testnet.Device(t, "Eve", c.hosts...).JoinWith(ctx, client.JoinRequest{Link: spare, Timeout: client.Duration(testnet.Patience)})
			wantCode(t, err, client.CodeForbidden)
			c.accept("a namesake", invite().Link)
		})
	}
}

// tabletOf links a device to one of a person's spaces.
func tabletOf(t *testing.T, p *testnet.Peer, space string) *testnet.Peer {
	t.Helper()
	tablet := testnet.New(t, peer.InitOptions{})
	tablet.SetHome(t.TempDir() + "/home")
	request := must(peer.RequestLink(tablet.Config.Home))(t)
	linked := must(p.LinkDevice(t.Context(), client.LinkDeviceRequest{Request: request.String(), Name: "tablet", Spaces: []string{space}}))(t)
	must(peer.FinishLink(tablet.Config.Home, linked.Answer, ""))(t)
	awaitAccess(t, tablet.Start(), space, true)
	return tablet
}

func TestADeviceWithoutTheListLiftsNoSuspensionAndSaysWhatItLacks(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, sam := c.member("Ana"), c.member("Sam")
		newSpace(t, ana, "paper")
		letIn(t, ana, sam, "paper", client.Write)
		tablet := tabletOf(t, ana, "paper")
		must(c.suspend(sam))(t)
		time.Sleep(time.Minute)
		_, err := tablet.Grant(ctx, client.GrantRequest{Who: sam.Self.Card, Scope: "paper", Level: client.Read})
		wantCode(t, err, client.CodeForbidden)
		if sight := must(tablet.Sees(ctx, sam.Self.Person))(t); len(sight.Unsure) == 0 {
			t.Errorf("the tablet is sure of %+v", sight)
		}
	})
}

func TestNoCommandNamesASourceToTheList(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		source, _ := admitSource(t, c.kim, "tips")
		who := source.Self.Person
		_, suspending := c.kim.Suspend(ctx, client.SuspendRequest{Who: who})
		_, listing := c.kim.AddMember(ctx, client.NewMemberRequest{Name: "Robin", Who: source.Self.Card})
		_, electing := c.kim.SetKeepers(ctx, client.KeepersRequest{Keepers: []string{"me", who}})
		for _, err := range []error{suspending, listing, electing} {
			if wantCode(t, err, client.CodeForbidden); !strings.Contains(err.Error(), "a source of yours") {
				t.Error(err)
			}
		}
		if done := must(c.kim.Offboard(ctx, client.OffboardRequest{Who: who}))(t); len(done.Spaces) != 1 || done.Suspension.State != client.SuspensionNone {
			t.Errorf("offboarding did %+v", done)
		}
		if time.Sleep(time.Minute); len(must(c.lee.Cooperative(ctx))(t).Questions) > 0 {
			t.Error("the other keeper is asked about the source")
		}
	})
}

func TestGrantingAgainLeavesOutWhoeverHasLeftTheTeam(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		olga, ada, pat, sam, tom := c.member("Olga"), c.member("Ada"), c.member("Pat"), c.member("Sam"), c.member("Tom")
		newSpace(t, olga, "paper")
		letIn(t, olga, ada, "paper", client.Admin)
		must(pat.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
		for _, p := range []*testnet.Peer{sam, tom} {
			must(pat.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: p.Self.Card}))(t)
		}
		must(ada.GrantTeam(ctx, client.TeamGrantRequest{Team: must(pat.Teams(ctx))(t)[0].Card, Scope: "paper", Level: client.Write}))(t)
		awaitAccess(t, sam, "paper", true)
		awaitAccess(t, tom, "paper", true)
		must(c.suspend(ada))(t)
		time.Sleep(15 * time.Second)
		must(pat.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: sam.Self.Person}))(t)
		pat.Stop()
		sam.Stop()
		must(olga.AnswerMembers(ctx, client.MemberAnswer{ID: question(t, olga, client.QuestionRestore).ID, Accept: true}))(t)
		if allows(t, olga, sam, "paper") || !allows(t, olga, tom, "paper") || len(must(olga.Cooperative(ctx))(t).Questions) > 0 {
			t.Error("all but Sam should be back, and nothing be asked")
		}
	})
}

func TestASuspensionThatWasUndoneDoesNotStrikeWhenASpaceBeginsToFollow(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		olga, sam, tom := c.member("Olga"), c.member("Sam"), c.member("Tom")
		newSpace(t, olga, "paper")
		must(olga.FollowList(ctx, client.FollowListRequest{Space: "paper", Follow: new(false)}))(t)
		for _, p := range []*testnet.Peer{sam, tom} {
			letIn(t, olga, p, "paper", client.Read)
			must(c.suspend(p))(t)
		}
		must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: "Sam", Who: sam.Self.Card, Again: true}))(t)
		time.Sleep(time.Minute)
		must(olga.FollowList(ctx, client.FollowListRequest{Space: "paper", Follow: new(true)}))(t)
		if time.Sleep(time.Minute); !allows(t, olga, sam, "paper") || allows(t, olga, tom, "paper") {
			t.Error("only the one who is still suspended should be out")
		}
	})
}

func TestTakingSomeoneOutOfATeamSaysWhatIsLeft(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, p := t.Context(), newPartners(t)
		sam, mia := p.add(p.pat, "Sam", false), p.add(p.pat, "Mia", true)
		p.want(sam, true)
		p.want(mia, true)
		must(p.ana.CreateGroup(ctx, "paper/closed"))(t)
		must(p.ana.Grant(ctx, client.GrantRequest{Who: sam.Self.Card, Scope: "paper/closed", Level: client.Read}))(t)
		time.Sleep(10 * time.Second)
		req := client.TeamMemberRequest{Team: "desk", Who: sam.Self.Person}
		if done := must(mia.RemoveFromTeam(ctx, req))(t); !slices.Contains(done.Unseen, "paper") {
			t.Errorf("the lead is told %+v", done)
		}

		newSpace(t, p.ana, "tips") // Mia does not know Ana, so she is asked.
		p.grant("tips")
		until(t, "Mia to be asked", func() bool { return len(must(mia.Notices(ctx))(t)) > 0 })
		if err := mia.DeclineNotice(ctx, must(mia.Notices(ctx))(t)[0].ID); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		_, err := mia.RemoveFromTeam(ctx, req)
		wantCode(t, err, client.CodeTimeout)
		must(p.ana.RevokeTeam(ctx, client.TeamGrantRequest{Team: "desk", Scope: "tips"}))(t)
		time.Sleep(10 * time.Second)
		must(mia.RemoveFromTeam(ctx, req))(t)
	})
}

func TestDeletingATeamNamesItsSpacesAndReturnsOnceItIsOut(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		p := newPartners(t)
		sam := p.add(p.pat, "Sam", false)
		p.want(sam, true)
		if shown := must(p.pat.DeleteScope(t.Context(), client.DeleteScopeRequest{Scope: "desk", DryRun: true}))(t); len(shown.Closes) != 2 {
			t.Errorf("the preview has %q", shown.Closes)
		}
		must(p.pat.DeleteScope(t.Context(), client.DeleteScopeRequest{Scope: "desk"}))(t)
		p.pat.Stop()
		sam.Stop()
		if time.Sleep(time.Minute); allows(t, p.ana, sam, "paper") || allows(t, p.ana, p.pat, "paper") {
			t.Error("the team is still in")
		}
	})
}

func TestALeadIsAskedAboutThoseWhomARemovedLeadHadJustAdded(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, p := t.Context(), newPartners(t)
		lou := p.add(p.pat, "Lou", true)
		p.want(lou, true)
		p.pat.Stop()
		sam := p.add(lou, "Sam", false)
		p.want(sam, true)
		for _, other := range append([]*testnet.Peer{lou, sam, p.ana}, p.hosts...) {
			other.Stop()
		}
		_, err := p.pat.Start().RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: lou.Self.Person})
		wantCode(t, err, client.CodeTimeout)
		for _, other := range append(slices.Clone(p.hosts), sam, p.ana) {
			other.Start()
		}
		must(p.pat.AnswerMembers(ctx, client.MemberAnswer{ID: question(t, p.pat, client.QuestionRestore).ID, Accept: true}))(t)
		if time.Sleep(time.Minute); !allows(t, p.ana, sam, "paper") || allows(t, p.ana, lou, "paper") {
			t.Error("the lead alone should be out")
		}
	})
}

func TestTheListOutlastsTheOnlyPeersStoreAndALostSpaceIsNotConfirmed(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 1)
		c := &cooperative{t: t, hosts: hosts, kim: testnet.Device(t, "Kim", hosts...)}
		must(hosts[0].ServeList(ctx, client.ServeListRequest{Link: must(c.kim.StartCooperative(ctx, client.CooperativeRequest{Name: "Harbor"}))(t).Link}))(t)
		ana, sam := c.member("Ana"), c.member("Sam")
		newSpace(t, ana, "paper")
		letIn(t, ana, sam, "paper", client.Read)
		time.Sleep(10 * time.Second)
		ana.Stop()
		sam.Stop()
		hosts[0].Wipe()
		hosts[0].Start()
		time.Sleep(time.Minute)
		if found := must(c.kim.Members(ctx, client.MemberSearch{Name: "Sam"}))(t).Members; len(found) != 1 {
			t.Errorf("the list has %+v", found)
		}
		_, err := c.kim.Suspend(ctx, client.SuspendRequest{Who: sam.Self.Person})
		wantCode(t, err, client.CodeTimeout)
		ana.Start()
		until(t, "the space to come back, and take the suspension", func() bool {
			_, err := c.kim.Suspend(ctx, client.SuspendRequest{Who: sam.Self.Person})
			return err == nil
		})
	})
}

func TestOffboardingBarsTheLinksThatAPersonStillHolds(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		ed, sam := testnet.Device(t, "Ed", hosts...), testnet.Device(t, "Sam", hosts...)
		join := func(p *testnet.Peer, link string) error {
			_, err := p.JoinWith(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)})
			return err
		}
		invite := func(space string) string { return must(ed.Invite(ctx, client.InviteRequest{Scope: space}))(t).Link }
		newSpace(t, ed, "paper")
		newSpace(t, ed, "wire")
		spare := invite("wire")
		if err := join(sam, invite("paper")); err != nil {
			t.Fatal(err)
		}
		must(ed.Offboard(ctx, client.OffboardRequest{Who: sam.Self.Person, OnlyMine: true}))(t)
		wantCode(t, join(sam, spare), client.CodeForbidden)
		if time.Sleep(time.Second); join(testnet.Device(t, "Bo", hosts...), spare) != nil || join(sam, invite("wire")) != nil {
			t.Error("the link should admit someone else, and a new one Sam")
		}
	})
}

func TestAnAcceptedLinkCanBeWithdrawnUntilItsGrantIsSigned(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 2)
		ed, eve := testnet.Device(t, "Ed", hosts...), testnet.Device(t, "Eve", hosts...)
		newSpace(t, ed, "paper", hosts[1])
		ed.Write("paper:a", "text", client.Replicated)
		link := must(ed.Invite(ctx, client.InviteRequest{Scope: "paper"}))(t).Link
		hosts[1].Stop()
		time.Sleep(2 * time.Minute)
		must(eve.JoinWith(ctx, client.JoinRequest{Link: link}))(t)
		until(t, "the acceptance", func() bool { return must(ed.Invitations(ctx))(t)[0].State == client.InvitationWaiting })
		must(ed.WithdrawInvitation(ctx, link))(t)
		hosts[1].Start()
		if time.Sleep(5 * time.Minute); allows(t, ed, eve, "paper") {
			t.Error("the link let her in")
		}
	})
}

func TestASuspensionIsPendingWhileADeviceMayServeByOlderTerms(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		olga, ben, sam := c.member("Olga"), c.member("Ben"), c.member("Sam")
		newSpace(t, olga, "paper")
		must(olga.SetLease(ctx, client.LeaseRequest{Space: "paper", Length: client.Duration(72 * time.Hour)}))(t)
		letIn(t, olga, ben, "paper", client.Write)
		letIn(t, olga, sam, "paper", client.Write)
		time.Sleep(time.Minute)
		ben.Stop()
		must(olga.SetLease(ctx, client.LeaseRequest{Space: "paper", Length: client.Duration(15 * time.Second)}))(t)
		_, err := c.suspend(sam)
		wantCode(t, err, client.CodeTimeout)
		ben.Start()
		time.Sleep(time.Minute)
		must(c.kim.Suspend(ctx, client.SuspendRequest{Who: sam.Self.Person}))(t)
	})
}

func TestAHostThatIsCutOffSuspendsNobodyFromItsOldCopy(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		olga, sam := c.member("Olga"), c.member("Sam")
		newSpace(t, olga, "union")
		letIn(t, olga, sam, "union", client.Write)
		time.Sleep(time.Minute)
		sam.Stop()
		c.hosts[2].Stop()
		must(olga.FollowList(ctx, client.FollowListRequest{Space: "union", Follow: new(false)}))(t)
		time.Sleep(10 * time.Second)
		rest := []*testnet.Peer{olga, c.hosts[0], c.hosts[1]}
		for _, p := range rest {
			p.Stop()
		}
		c.hosts[2].Start()
		time.Sleep(2 * time.Minute)
		_, err := c.suspend(sam)
		wantCode(t, err, client.CodeTimeout)
		time.Sleep(3 * time.Minute)
		for _, p := range rest {
			p.Start()
		}
		if time.Sleep(2 * time.Minute); !allows(t, olga, sam, "union") {
			t.Error("the space had stopped following the list")
		}
	})
}

func TestMakingALeadAMemberOfflineLeavesNoGapInTheirAccess(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, p := t.Context(), newPartners(t)
		lou := p.add(p.pat, "Lou", true)
		p.want(lou, true)
		for _, other := range append([]*testnet.Peer{lou, p.ana}, p.hosts...) {
			other.Stop()
		}
		time.Sleep(2 * time.Minute)
		_, err := p.pat.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: lou.Self.Person})
		wantCode(t, err, client.CodeTimeout)
		if time.Sleep(time.Minute); !allows(t, p.pat, lou, "paper") {
			t.Error("the old grant ended before there was a new one")
		}
		for _, host := range p.hosts {
			host.Start()
		}
		until(t, "the new grant to take the old one's place", func() bool {
			live := slices.DeleteFunc(must(p.pat.Graph(ctx, "paper"))(t).Grants, func(g client.Grant) bool { return !g.Live || g.Person != lou.Self.Person })
			return len(live) == 1 && !live[0].CanShare
		})
	})
}

func TestANameThatFitsTwoMembersOffboardsNeither(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c := newCooperative(t)
		first := c.member("Sam Lee")
		c.member("Sam Lee")
		newSpace(t, c.lee, "paper")
		letIn(t, c.lee, first, "paper", client.Write)
		c.lee.AwaitIntroduction(first, "paper")
		time.Sleep(15 * time.Second)
		_, err := c.lee.Offboard(t.Context(), client.OffboardRequest{Who: "Sam Lee"})
		wantCode(t, err, client.CodeAmbiguous)
	})
}

func TestAMemberWhoWasListedAgainLeadsTheirOwnTeam(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		sam, tom := c.member("Sam"), c.member("Tom")
		must(c.suspend(sam))(t)
		must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: "Sam", Who: sam.Self.Card, Again: true}))(t)
		time.Sleep(time.Minute)
		newSpace(t, sam, "paper")
		must(sam.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
		must(sam.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: tom.Self.Card}))(t)
		must(sam.GrantTeam(ctx, client.TeamGrantRequest{Team: "desk", Scope: "paper", Level: client.Write}))(t)
		awaitAccess(t, tom, "paper", true)
	})
}

func TestALeadWhomTheOtherOwnersReplaceLosesTheTeamsSpaces(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		leesKey, miasKey := identity.NewRecovery(), identity.NewRecovery()
		ana, lee, mia := testnet.Device(t, "Ana", hosts...), deviceOf(t, leesKey, hosts), deviceOf(t, miasKey, hosts)
		befriend(t, lee, ana)
		befriend(t, mia, lee)
		newSpace(t, ana, "paper")
		must(lee.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
		must(lee.AddToTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: mia.Self.Card}))(t)
		must(lee.ProposeOwners(ctx, client.OwnersRequest{Space: "desk", Trustees: &client.Quorum{People: []string{mia.Self.Card}, Need: 1}, Recovery: leesKey.Secret()}))(t)
		must(ana.GrantTeam(ctx, client.TeamGrantRequest{Team: must(lee.Teams(ctx))(t)[0].Card, Scope: "paper", Level: client.Read}))(t)
		awaitAccess(t, mia, "paper", true)
		time.Sleep(time.Minute)
		lee.Stop()
		ana.Stop()

		_, err := mia.ProposeOwners(ctx, client.OwnersRequest{Space: "desk", Add: []string{mia.Self.Card}, Remove: []string{lee.Self.Person}, Recovery: miasKey.Secret()})
		if wantCode(t, err, client.CodeTimeout); !strings.Contains(err.Error(), "not yet in paper") {
			t.Error(err)
		}
		time.Sleep(time.Minute)
		mia.Stop()
		question(t, ana.Start(), client.QuestionWarning)
		if allows(t, ana, lee, "paper") || !allows(t, ana, mia, "paper") {
			t.Error("the lead alone should be out")
		}
	})
}

func TestKeepersAreAskedAboutAListingAndAProposalThatCrossedTheirChange(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		mo, ned := c.fourKeepers()
		sam, nia := c.member("Sam"), testnet.Device(t, "Nia", c.hosts...)
		_, err := mo.Suspend(ctx, client.SuspendRequest{Who: sam.Self.Person})
		wantCode(t, err, client.CodeTimeout)
		question(t, c.lee, client.QuestionSuspend)
		time.Sleep(time.Minute)
		apart([]*testnet.Peer{c.hosts[0], c.kim, nia}, []*testnet.Peer{c.hosts[1], c.hosts[2], c.lee, mo, ned}, func() {
			must(nia.JoinWith(ctx, client.JoinRequest{Link: must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: "Nia"}))(t).Link, Timeout: client.Duration(testnet.Patience)}))(t)
		}, func() { c.changeKeepers(mo, c.lee, c.lee, mo, ned) }, c.hosts[0], nia)
		question(t, nia, client.QuestionWarning)
		time.Sleep(3 * time.Minute)
		must(c.lee.AnswerMembers(ctx, client.MemberAnswer{ID: question(t, c.lee, client.QuestionList).ID, Accept: true}))(t)
		if time.Sleep(time.Minute); len(must(nia.Members(ctx, client.MemberSearch{Name: "Nia"}))(t).Members) != 1 {
			t.Error("she is not listed")
		}
		_, err = c.lee.AnswerMembers(ctx, client.MemberAnswer{ID: question(t, c.lee, client.QuestionSuspend).ID, Accept: true})
		wantCode(t, err, client.CodeTimeout)
		must(mo.AnswerMembers(ctx, client.MemberAnswer{ID: question(t, mo, client.QuestionSuspend).ID, Accept: true}))(t)
	})
}

func TestARestoredHostVouchesForNoLead(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 1)
		p := &partners{t: t, hosts: hosts, ana: testnet.Device(t, "Ana", hosts...), pat: testnet.Device(t, "Pat", hosts...)}
		must(p.pat.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
		lou := p.add(p.pat, "Lou", true)
		card := must(p.pat.Teams(ctx))(t)[0].Card
		newSpace(t, p.ana, "paper")
		lou.Stop()
		putBack := snapshotHome(t, hosts[0])
		time.Sleep(time.Minute)
		must(p.pat.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: lou.Self.Person}))(t)
		p.pat.Stop()
		putBack()
		time.Sleep(time.Minute)
		if _, err := p.ana.GrantTeam(ctx, client.TeamGrantRequest{Team: card, Scope: "paper", Level: client.Read}); err == nil {
			t.Error("the host was believed")
		}
	})
}

func TestADeletedSpaceFailsNoSuspensionAndARenamedTeamCanBeRevoked(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		tom := c.member("Tom")
		newSpace(t, tom, "old")
		letIn(t, tom, c.lee, "old", client.Write)
		must(tom.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "old"}))(t)
		time.Sleep(time.Minute)
		if done := must(c.suspend(tom))(t); len(done.Left) > 0 {
			t.Errorf("what is left: %q", done.Left)
		}

		newSpace(t, c.kim, "paper")
		must(c.kim.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
		must(c.kim.GrantTeam(ctx, client.TeamGrantRequest{Team: "desk", Scope: "paper", Level: client.Write}))(t)
		must(c.kim.Rename(ctx, "desk", "metro"))(t)
		must(c.kim.RevokeTeam(ctx, client.TeamGrantRequest{Team: "metro", Scope: "paper"}))(t)
	})
}

func TestADeviceThatWasJustLinkedIsNotSureOfTheSpacesUntilItIsTold(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		ana, sam, laptop := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Sam", hosts...), testnet.New(t, peer.InitOptions{})
		newSpace(t, ana, "probe")
		ana.Share(sam, "probe", client.Read)
		time.Sleep(time.Minute)
		laptop.SetHome(t.TempDir() + "/home")
		for _, host := range hosts {
			host.Stop()
		}
		linked := must(ana.LinkDevice(ctx, client.LinkDeviceRequest{Request: must(peer.RequestLink(laptop.Config.Home))(t).String(), Name: "laptop"}))(t)
		must(peer.FinishLink(laptop.Config.Home, linked.Answer, ""))(t)
		ana.Stop()
		for _, host := range hosts {
			host.Start()
		}
		for range 2 {
			laptop.Start()
			if time.Sleep(time.Minute); len(must(laptop.Sees(ctx, sam.Self.Person))(t).Unsure) == 0 {
				t.Error("the laptop is sure")
			}
			_, err := laptop.Offboard(ctx, client.OffboardRequest{Who: sam.Self.Person, OnlyMine: true})
			wantCode(t, err, client.CodeTimeout)
			laptop.Stop()
		}
		ana.Start()
		laptop.Start()
		until(t, "the laptop to be told", func() bool {
			sight := must(laptop.Sees(ctx, sam.Self.Person))(t)
			return len(sight.Scopes) == 1 && len(sight.Unsure) == 0
		})
	})
}

func TestASpaceWhoseLastLeadHasLeftKeepsARemovalPendingUntilTheTeamIsOut(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		p := &partners{t: t, hosts: hosts, ana: testnet.Device(t, "Ana", hosts...), pat: testnet.Device(t, "Pat", hosts...)}
		newSpace(t, p.ana, "paper")
		must(p.pat.CreateTeam(ctx, client.TeamRequest{Name: "desk"}))(t)
		lee, sam, bo := p.add(p.pat, "Lee", true), p.add(p.pat, "Sam", false), p.add(p.pat, "Bo", false)
		befriend(t, lee, p.ana)
		befriend(t, bo, lee)
		p.grant("paper")
		awaitAccess(t, bo, "paper", true)
		sam.Stop()
		time.Sleep(time.Minute)
		for _, notice := range must(p.pat.Notices(ctx))(t) {
			if err := p.pat.DeclineNotice(ctx, notice.ID); err != nil {
				t.Fatal(err)
			}
		}
		remove := func(person *testnet.Peer) error {
			_, err := p.pat.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: person.Self.Person})
			time.Sleep(time.Minute)
			return err
		}
		wantCode(t, remove(lee), client.CodeTimeout)
		wantCode(t, remove(sam), client.CodeTimeout)
		must(p.ana.RevokeTeam(ctx, client.TeamGrantRequest{Team: "desk", Scope: "paper"}))(t)
		if time.Sleep(time.Minute); remove(sam) != nil {
			t.Error("it is still pending")
		}
	})
}
