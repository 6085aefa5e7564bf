package peer_test

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

// cooperative is a network whose list of members has two keepers.
type cooperative struct {
	t        *testing.T
	hosts    []*testnet.Peer
	kim, lee *testnet.Peer
	kimsKey  *identity.Recovery
}

func newCooperative(t *testing.T) *cooperative {
	t.Helper()
	c := &cooperative{t: t, hosts: testnet.Community(t, 3), kimsKey: identity.NewRecovery()}
	c.kim = deviceOf(t, c.kimsKey, c.hosts)
	started := must(c.kim.StartCooperative(t.Context(), client.CooperativeRequest{Name: "Harbor"}))(t)
	must(c.hosts[0].ServeList(t.Context(), client.ServeListRequest{Link: started.Link}))(t)
	c.lee = c.member("Lee")
	must(c.kim.SetKeepers(t.Context(), client.KeepersRequest{Keepers: []string{"me", "Lee"}}))(t)
	until(t, "the second keeper to hear of it", func() bool { return must(c.lee.Cooperative(t.Context()))(t).Keeper })
	return c
}

// member returns a new person who has accepted an invitation to the list.
func (c *cooperative) member(name string, teams ...string) *testnet.Peer {
	c.t.Helper()
	return c.accept(name, must(c.kim.AddMember(c.t.Context(), client.NewMemberRequest{Name: name, Teams: teams}))(c.t).Link)
}

func (c *cooperative) accept(name, link string) *testnet.Peer {
	c.t.Helper()
	p := testnet.Device(c.t, name, c.hosts...)
	if joined := must(p.JoinWith(c.t.Context(), client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(c.t); joined.Cooperative != "Harbor" {
		c.t.Fatalf("%s joined %+v", name, joined)
	}
	return p
}

// question waits until a peer is asked something.
func question(t *testing.T, p *testnet.Peer, kind client.MemberQuestionKind) (found client.MemberQuestion) {
	t.Helper()
	until(t, "a question of the kind "+string(kind), func() bool {
		questions := must(p.Cooperative(t.Context()))(t).Questions
		i := slices.IndexFunc(questions, func(q client.MemberQuestion) bool { return q.Kind == kind })
		if i >= 0 {
			found = questions[i]
		}
		return i >= 0
	})
	return found
}

// suspend has both keepers sign, and returns the second's answer.
func (c *cooperative) suspend(p *testnet.Peer) (client.Suspension, error) {
	c.t.Helper()
	req := client.SuspendRequest{Who: p.Self.Person}
	proposed, err := c.kim.Suspend(c.t.Context(), req)
	if wantCode(c.t, err, client.CodeTimeout); proposed.State != client.SuspensionProposed {
		c.t.Fatalf("one keeper got %+v", proposed)
	}
	question(c.t, c.lee, client.QuestionSuspend)
	return c.lee.Suspend(c.t.Context(), req)
}

// letIn grants with no link passed by hand, and waits until the grantee reads the scope.
func letIn(t *testing.T, by, p *testnet.Peer, scope string, level client.Level) {
	t.Helper()
	must(by.Grant(t.Context(), client.GrantRequest{Who: p.Self.Card, Scope: scope, Level: level, CanShare: level == client.Write}))(t)
	awaitAccess(t, p, scope, true)
}

func awaitAccess(t *testing.T, p *testnet.Peer, scope string, want bool) {
	t.Helper()
	until(t, fmt.Sprintf("%s reading %s to be %t", p.Self.Name, scope, want), func() bool {
		_, err := p.List(t.Context(), scope, client.ListOptions{})
		return (err == nil) == want
	})
}

// allows asks a peer whether, by its own records, a person may read a scope.
func allows(t *testing.T, asked, p *testnet.Peer, scope string) bool {
	t.Helper()
	return must(asked.Can(t.Context(), p.Self.Person, client.Read, scope))(t).Allowed
}

func TestOffboardingReachesSpacesThatNoKeeperIsIn(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, sam, guest := c.member("Ana"), c.member("Sam Reyes"), testnet.Device(t, "Guest", c.hosts...)
		space := newSpace(t, ana, "probe").Space
		letIn(t, ana, sam, "probe", client.Write) // They are no contacts, and Sam is asked nothing.
		sam.Share(guest, "probe", client.Read)
		sam.Write("probe:a", "saved", client.Replicated)
		ana.AwaitIntroduction(guest, "probe")
		ana.Stop()
		time.Sleep(15 * time.Second) // Every home peer has the listings by then.

		req := client.OffboardRequest{Who: "sam reyes"}
		for _, alone := range []*testnet.Peer{c.member("Mo"), c.kim} {
			_, err := alone.Offboard(ctx, req)
			wantCode(t, err, client.CodeTimeout)
		}
		question(t, c.lee, client.QuestionSuspend)
		sam.AwaitText("probe:a", "saved")
		if done := must(c.lee.Offboard(ctx, req))(t); done.Left || done.Suspension.State != client.SuspensionDone || done.Suspension.Answered != 3 {
			t.Fatalf("the answer is %+v", done)
		}
		for _, host := range c.hosts {
			if allows(t, host, sam, space) || allows(t, host, guest, space) {
				t.Error("a host would still serve them")
			}
		}
		awaitAccess(t, sam, "probe", false)
		if spaces := must(c.lee.Spaces(ctx))(t); len(spaces) > 0 {
			t.Errorf("a keeper has %+v", spaces)
		}

		ana.Start().AwaitText("probe:a", "saved")
		asked := question(t, ana, client.QuestionRestore)
		if !strings.Contains(asked.Text, "Guest") {
			t.Errorf("the admin is told %q", asked.Text)
		}
		must(ana.AnswerMembers(ctx, client.MemberAnswer{ID: asked.ID, Accept: true}))(t)
		if !allows(t, ana, guest, space) || allows(t, ana, sam, space) || len(must(ana.Cooperative(ctx))(t).Questions) > 0 {
			t.Error("the guest alone should be back, and nothing be asked")
		}
		log := must(ana.AccessLog(ctx, "probe"))(t)
		if n := len(slices.DeleteFunc(log, func(change client.AccessChange) bool { return !strings.Contains(change.Text, "suspended") })); n != 1 {
			t.Errorf("the hosts made %d cuts", n)
		}
	})
}

func TestOnlyANewListingAndANewGrantLiftASuspension(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, sam := c.member("Ana"), c.member("Sam")
		space := newSpace(t, ana, "probe").Space
		letIn(t, ana, sam, "probe", client.Write)
		old := must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: "Sam again"}))(t)
		must(c.suspend(sam))(t)
		until(t, "Sam to be told", func() bool { return must(sam.Cooperative(ctx))(t).Suspended })
		time.Sleep(10 * time.Second)

		_, err := ana.Grant(ctx, client.GrantRequest{Who: sam.Self.Card, Scope: "probe", Level: client.Read})
		wantCode(t, err, client.CodeForbidden)
		_, err = sam.JoinWith(ctx, client.JoinRequest{Link: old.Link, Timeout: client.Duration(testnet.Patience)})
		wantCode(t, err, client.CodeForbidden)
		_, err = sam.Members(ctx, client.MemberSearch{})
		wantCode(t, err, client.CodeForbidden)
		if done := must(c.kim.ImportMembers(ctx, client.ImportMembersRequest{File: []byte("Name,Card\nSam," + sam.Self.Card)}))(t); done.Members[0].Problem == "" {
			t.Error("an old file listed Sam again")
		}

		must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: "Sam", Who: sam.Self.Card, Again: true}))(t)
		until(t, "Sam to be told", func() bool { return !must(sam.Cooperative(ctx))(t).Suspended })
		if time.Sleep(10 * time.Second); allows(t, c.hosts[0], sam, space) {
			t.Error("the listing gave access back")
		}
		letIn(t, ana, sam, "probe", client.Read)
		for _, host := range c.hosts {
			host.Stop()
			host.Start()
		}
		if time.Sleep(time.Minute); !allows(t, c.hosts[0], sam, space) {
			t.Error("the old suspension ended the new grant")
		}
	})
}

func TestASuspensionBeatsAGrantThatCrossedIt(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c := newCooperative(t)
		ana, sam := c.member("Ana"), c.member("Sam")
		space := newSpace(t, ana, "probe").Space
		ana.Write("probe:a", "secret", client.Replicated)
		ana.Stop()
		must(c.suspend(sam))(t)
		for _, host := range c.hosts {
			host.Stop()
		}
		must(ana.Start().Grant(t.Context(), client.GrantRequest{Who: sam.Self.Card, Scope: "probe", Level: client.Read, Quiet: true}))(t)
		for _, host := range c.hosts {
			host.Start()
		}
		until(t, "the hosts to end the grant", func() bool { return !allows(t, ana, sam, space) })
	})
}

func TestHostsThatWereAwayCatchUpOnASuspension(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, sam := c.member("Ana"), c.member("Sam")
		away := c.hosts[2]
		space := newSpace(t, ana, "probe", away).Space
		letIn(t, ana, sam, "probe", client.Write)
		ana.Stop()
		away.Stop()
		time.Sleep(10 * time.Second)
		signed, err := c.suspend(sam)
		if wantCode(t, err, client.CodeTimeout); signed.State != client.SuspensionSigned || signed.Answered != 2 || signed.Peers != 3 {
			t.Fatalf("with a host away: %+v", signed)
		}
		c.kim.Stop()
		c.lee.Stop()
		away.Start()
		ana.Start() // A lone host that was down for long needs her word before it answers.
		until(t, "the host to bring it in", func() bool { return !allows(t, ana, sam, space) })
		must(c.kim.Start().Suspend(ctx, client.SuspendRequest{Who: sam.Self.Person}))(t)
	})
}

func TestASuspensionSaysWhatItCannotEnd(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, sam := c.member("Ana"), c.member("Sam")
		newSpace(t, ana, "apart")
		must(ana.FollowList(ctx, client.FollowListRequest{Space: "apart", Follow: new(false)}))(t)
		letIn(t, ana, sam, "apart", client.Read)
		newSpace(t, sam, "sams")
		letIn(t, sam, ana, "sams", client.Admin)

		if done := must(c.suspend(sam))(t); len(done.Left) != 2 {
			t.Errorf("what is left: %q", done.Left)
		}
		if done := must(c.kim.Offboard(ctx, client.OffboardRequest{Who: sam.Self.Person}))(t); !done.Left {
			t.Errorf("offboarding says %+v", done)
		}
		question(t, ana, client.QuestionWarning)
		sam.Write("sams:a", "an owner is not locked out", client.Replicated)

		must(ana.FollowList(ctx, client.FollowListRequest{Space: "apart", Follow: new(true)}))(t)
		awaitAccess(t, sam, "apart", false)
	})
}

func TestEarlierSpacesFollowTheListAndASourcesNeverDoes(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, sam := testnet.Device(t, "Ana", c.hosts...), c.member("Sam")
		newSpace(t, ana, "old")
		must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "hostless", NoHosts: true}))(t)
		must(ana.Grant(ctx, client.GrantRequest{Who: sam.Self.Card, Scope: "hostless", Level: client.Read}))(t)
		until(t, "Sam to be asked about a stranger's grant", func() bool { return len(must(sam.Notices(ctx))(t)) == 1 })
		laptop := linkedDevice(t, ana)

		must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: "Ana", Who: ana.Self.Card}))(t)
		asked := question(t, ana, client.QuestionJoin)
		if must(ana.FollowList(ctx, client.FollowListRequest{Space: "old"}))(t).List != "" {
			t.Error("the space followed the list before its owner had agreed")
		}
		must(ana.AnswerMembers(ctx, client.MemberAnswer{ID: asked.ID[:8], Accept: true}))(t)
		until(t, "the other device to join", func() bool {
			there := must(laptop.Cooperative(ctx))(t)
			return there.Name == "Harbor" && len(there.Questions) == 0
		})
		for _, space := range []string{"old", "hostless"} {
			until(t, space+" to follow", func() bool { return must(ana.FollowList(ctx, client.FollowListRequest{Space: space}))(t).Own })
		}
		source := must(ana.InviteSource(ctx, client.SourceRequest{Name: "tip", Confirmed: true}))(t).Space
		_, err := ana.FollowList(ctx, client.FollowListRequest{Space: source, Follow: new(true)})
		wantCode(t, err, client.CodeForbidden)

		must(c.suspend(sam))(t)
		until(t, "the owner's device to stand in for the hosts", func() bool { return !allows(t, ana, sam, "hostless") })
		if must(ana.FollowList(ctx, client.FollowListRequest{Space: source}))(t).List != "" {
			t.Error("a source's space follows the list")
		}
	})
}

func TestAStolenKeepersDeviceIsBarredAndNobodyFallsOffTheList(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, thief := c.member("Ana"), c.kim
		space := newSpace(t, c.lee, "probe").Space
		letIn(t, c.lee, ana, "probe", client.Read)
		_, err := thief.Suspend(ctx, client.SuspendRequest{Who: "Ana"})
		wantCode(t, err, client.CodeTimeout)
		_, err = thief.SetKeepers(ctx, client.KeepersRequest{Keepers: []string{"me"}})
		wantCode(t, err, client.CodeTimeout)
		must(c.lee.AnswerMembers(ctx, client.MemberAnswer{ID: question(t, c.lee, client.QuestionKeepers).ID}))(t)
		stale := question(t, c.lee, client.QuestionSuspend)
		thief.Stop()

		kim := deviceOf(t, c.kimsKey, c.hosts)
		must(kim.RetireDevice(ctx, client.RetireRequest{Device: thief.Self.Device, Recovery: c.kimsKey.Secret()}))(t)
		until(t, "the new device to be a keeper's", func() bool { return must(kim.Cooperative(ctx))(t).Keeper })
		time.Sleep(5 * time.Second)
		_, err = kim.SetKeepers(ctx, client.KeepersRequest{Keepers: []string{"me", c.lee.Self.Person}})
		wantCode(t, err, client.CodeTimeout)
		must(c.lee.AnswerMembers(ctx, client.MemberAnswer{ID: question(t, c.lee, client.QuestionKeepers).ID, Accept: true}))(t)

		_, err = c.lee.AnswerMembers(ctx, client.MemberAnswer{ID: stale.ID, Accept: true})
		wantCode(t, err, client.CodeNotFound)
		time.Sleep(15 * time.Second)
		if _, err = thief.Start().AddMember(ctx, client.NewMemberRequest{Name: "Eve", Who: ana.Self.Card}); err == nil {
			t.Error("the barred device listed someone")
		}
		if found := must(ana.Members(ctx, client.MemberSearch{}))(t).Members; len(found) != 3 || !allows(t, c.lee, ana, space) {
			t.Errorf("the list has %+v", found)
		}
		newSpace(t, ana, "later")
		letIn(t, ana, c.lee, "later", client.Read) // by the listing that Lee signed again
	})
}

func TestCommunityPeersKeepTheListAndNoName(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana := c.member("Anastasia Quill")
		time.Sleep(10 * time.Second)
		for _, host := range c.hosts {
			wantNotOnDisk(t, host.Config.Home, "Anastasia", "Harbor\"")
		}
		c.hosts[0].Wipe()
		c.hosts[0].Start()
		time.Sleep(30 * time.Second)
		c.hosts[1].Stop()
		c.hosts[2].Stop()
		c.hosts[0].Stop()
		c.hosts[0].Start()
		time.Sleep(30 * time.Second)
		if found := must(c.lee.Members(ctx, client.MemberSearch{Name: "QUI ana"}))(t).Members; len(found) != 1 || found[0].Person != ana.Self.Person {
			t.Errorf("found %+v", found)
		}

		rival := testnet.Device(t, "Eve", c.hosts...)
		other := must(rival.StartCooperative(ctx, client.CooperativeRequest{Name: "Harbor"}))(t)
		_, err := c.hosts[0].ServeList(ctx, client.ServeListRequest{Link: other.Link})
		wantCode(t, err, client.CodeExists)
		_, err = rival.Suspend(ctx, client.SuspendRequest{Who: ana.Self.Person})
		wantCode(t, err, client.CodeUnavailable)
	})
}

func TestOneFileAndOneGrantPutEveryoneInTheirSpaces(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana := testnet.Device(t, "Ana", c.hosts...)
		file := "First name;Last name;Email;Teams;Card\r\nAna;Ruiz;a@example.org;desk;" + ana.Self.Card + "\r\nBo;Li;b@example.org;\"desk, night\";\r\n"
		done := must(c.kim.ImportMembers(ctx, client.ImportMembersRequest{File: []byte(file)}))(t)
		links := csv.NewReader(strings.NewReader(string(done.File)))
		links.Comma = ';'
		rows := must(links.ReadAll())(t)
		if !slices.Equal(done.NewTeams, []string{"desk", "night"}) || len(rows) != 3 || rows[2][2] != "b@example.org" || rows[1][5] != "" {
			t.Fatalf("the import made the teams %q and the table %q", done.NewTeams, rows)
		}
		for space, team := range map[string]string{"paper": "desk", "wire": "desk", "late": "night"} {
			newSpace(t, c.kim, space)
			c.kim.Write(space+":a", space, client.Replicated)
			must(c.kim.GrantTeam(ctx, client.TeamGrantRequest{Team: team, Scope: space, Level: client.Write}))(t)
		}

		bo := c.accept("Bo", rows[2][5])
		must(ana.AnswerMembers(ctx, client.MemberAnswer{ID: question(t, ana, client.QuestionJoin).ID, Accept: true}))(t)
		for _, space := range []string{"paper", "wire"} {
			ana.AwaitText(space+":a", space)
			bo.AwaitText(space+":a", space)
		}
		bo.AwaitText("late:a", "late")
		if allows(t, c.kim, ana, "late") || len(must(ana.Notices(ctx))(t))+len(must(bo.Notices(ctx))(t)) > 0 {
			t.Error("someone has too much, or is asked more")
		}

		must(c.kim.RemoveFromTeam(ctx, client.TeamMemberRequest{Team: "desk", Who: ana.Self.Person}))(t)
		again := must(c.kim.ImportMembers(ctx, client.ImportMembersRequest{File: []byte(file)}))(t)
		if time.Sleep(10 * time.Second); again.Members[0].Problem == "" || allows(t, c.kim, ana, "paper") {
			t.Error("the old file undid a removal")
		}
		_, err := c.kim.ImportMembers(ctx, client.ImportMembersRequest{File: []byte("Name,Team\nCy,paper")})
		wantCode(t, err, client.CodeInvalid)
	})
}

func TestSeesListsWhatTheAskerMayKnow(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		ana, sam, bo := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Sam", hosts...), testnet.Device(t, "Bo", hosts...)
		newSpace(t, ana, "paper")
		newSpace(t, ana, "other")
		must(ana.CreateGroup(ctx, "paper/probe"))(t)
		ana.Write("other:deal.md", "text", client.Replicated)
		ana.Share(sam, "paper", client.Read)
		ana.Share(sam, "paper/probe", client.Write)
		ana.Share(bo, "paper", client.Read)
		must(ana.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc("other:deal.md"), Who: sam.Self.Card, Level: client.Commenter}))(t)
		seen := func(by *testnet.Peer) (lines []string, unsure int) {
			sight := must(by.Sees(ctx, sam.Self.Person))(t)
			for _, s := range sight.Scopes {
				lines = append(lines, string(s.Level)+" "+s.Path)
			}
			return lines, len(sight.Unsure)
		}
		if lines, unsure := seen(ana); len(lines) != 3 || !strings.Contains(lines[0], "deal.md") || !slices.Equal(lines[1:], []string{"read paper", "write paper/probe"}) || unsure != 0 {
			t.Errorf("the owner is told %q, and is unsure of %d", lines, unsure)
		}
		if lines, unsure := seen(bo); !slices.Equal(lines, []string{"read paper"}) || unsure != 1 {
			t.Errorf("a reader is told %q, and is unsure of %d", lines, unsure)
		}
	})
}

// Joining stores the membership, wakes the upkeep and only then gives the mesh the list. Here the upkeep wins that race.
func TestASpaceFollowsFromTheStoredMembershipAlone(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c := newCooperative(t)
		ana := testnet.Device(t, "Ana", c.hosts...)
		newSpace(t, ana, "old")
		time.Sleep(time.Minute)
		joining := ana.Running.Members
		if err := joining.Membership.Set(c.kim.Running.Members.Membership.Get()); err != nil {
			t.Fatal(err)
		}
		joining.Upkeep.MarkAll()
		time.Sleep(time.Second)
		if err := joining.Resume(); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(time.Second); !must(ana.FollowList(t.Context(), client.FollowListRequest{Space: "old"}))(t).Own {
			t.Error("the space follows no list")
		}
	})
}
