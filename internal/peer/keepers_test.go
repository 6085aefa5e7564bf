package peer_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/tools/testnet"
)

// fourKeepers adds Mo and Ned to the keepers, and waits until every peer has heard.
func (c *cooperative) fourKeepers() (mo, ned *testnet.Peer) {
	c.t.Helper()
	mo, ned = c.member("Mo"), c.member("Ned")
	time.Sleep(15 * time.Second)
	c.changeKeepers(c.kim, c.lee, c.kim, c.lee, mo, ned)
	time.Sleep(30 * time.Second)
	return mo, ned
}

// changeKeepers has two keepers sign.
func (c *cooperative) changeKeepers(first, second *testnet.Peer, keepers ...*testnet.Peer) {
	c.t.Helper()
	var req client.KeepersRequest
	for _, keeper := range keepers {
		req.Keepers = append(req.Keepers, keeper.Self.Card)
	}
	_, err := first.SetKeepers(c.t.Context(), req)
	wantCode(c.t, err, client.CodeTimeout)
	must(second.AnswerMembers(c.t.Context(), client.MemberAnswer{ID: question(c.t, second, client.QuestionKeepers).ID, Accept: true}))(c.t)
}

// apart runs only one side of a partition at a time, and then starts those who are to come back.
func apart(first, second []*testnet.Peer, onFirst, onSecond func(), back ...*testnet.Peer) {
	stop := func(side []*testnet.Peer) {
		for _, p := range side {
			p.Stop()
		}
	}
	start := func(side []*testnet.Peer) {
		for _, p := range side {
			p.Start()
		}
		time.Sleep(90 * time.Second)
	}
	stop(second)
	start(nil)
	onFirst()
	stop(first)
	start(second)
	onSecond()
	start(back)
}

func TestKeepersAreAskedAboutASuspensionThatCrossedAChangeOfKeepers(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		sam := c.member("Sam")
		mo, ned := c.fourKeepers()
		apart([]*testnet.Peer{c.hosts[0], c.kim, c.lee}, []*testnet.Peer{c.hosts[1], c.hosts[2], mo, ned}, func() {
			_, err := c.suspend(sam)
			wantCode(t, err, client.CodeTimeout)
			sam.Stop()
		}, func() {
			for _, p := range []*testnet.Peer{mo, ned} { // Kim's proposal may have come by a peer that was not cut off.
				for _, q := range must(p.Cooperative(ctx))(t).Questions {
					must(p.AnswerMembers(ctx, client.MemberAnswer{ID: q.ID}))(t)
				}
			}
			c.changeKeepers(mo, ned, mo, ned)
		}, c.hosts[0]) // Its signers never come back.

		asked := question(t, mo, client.QuestionSuspend)
		if !strings.Contains(asked.Text, "Sam") || !strings.Contains(asked.Text, "does not count") {
			t.Errorf("a keeper is told %q", asked.Text)
		}
		_, err := mo.AnswerMembers(ctx, client.MemberAnswer{ID: asked.ID, Accept: true})
		wantCode(t, err, client.CodeTimeout)
		time.Sleep(10 * time.Second)
		if done := must(ned.AnswerMembers(ctx, client.MemberAnswer{ID: asked.ID, Accept: true}))(t); done.Suspension.State != client.SuspensionDone {
			t.Errorf("signed again, it is %+v", done.Suspension)
		}
		if time.Sleep(30 * time.Second); len(must(mo.Cooperative(ctx))(t).Questions)+len(must(ned.Cooperative(ctx))(t).Questions) > 0 {
			t.Error("the keepers are still asked")
		}
	})
}

func TestOfTwoChangesOfKeepersThatCrossTheOneThatMostPeersHaveStands(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		mo, ned := c.fourKeepers()
		few := []*testnet.Peer{c.hosts[0], c.kim, c.lee}
		apart(few, []*testnet.Peer{c.hosts[1], c.hosts[2], mo, ned},
			func() { c.changeKeepers(c.kim, c.lee, c.kim, c.lee, mo) },
			func() { c.changeKeepers(mo, ned, c.kim, mo, ned) }, few...)

		want := []string{c.kim.Self.Person, mo.Self.Person, ned.Self.Person}
		slices.Sort(want)
		for _, p := range []*testnet.Peer{c.kim, c.lee, mo, ned} {
			var keepers []string
			for _, keeper := range must(p.Members(ctx, client.MemberSearch{Keepers: true}))(t).Members {
				keepers = append(keepers, keeper.Person)
			}
			if slices.Sort(keepers); !slices.Equal(keepers, want) {
				t.Errorf("%s has the keepers %.8s", p.Self.Name, keepers)
			}
		}
		if asked := question(t, ned, client.QuestionKeepers); !strings.Contains(asked.Text, "does not count") {
			t.Errorf("a keeper is told %q", asked.Text)
		}
		req := client.SuspendRequest{Who: c.lee.Self.Person}
		_, err := c.kim.Suspend(ctx, req)
		wantCode(t, err, client.CodeTimeout)
		question(t, mo, client.QuestionSuspend)
		if done := must(mo.Suspend(ctx, req))(t); done.Answered != 3 {
			t.Errorf("a suspension is now %+v", done)
		}
	})
}

func TestAnyMembersDeviceBringsASuspensionIntoASpaceWithoutHosts(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, bo, cy, sam := c.member("Ana"), c.member("Bo"), testnet.Device(t, "Cy", c.hosts...), c.member("Sam")
		must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "hostless", NoHosts: true}))(t)
		ana.Write("hostless:a", "before", client.Local)
		for p, level := range map[*testnet.Peer]client.Level{bo: client.Read, cy: client.Write, sam: client.Write} {
			ana.Share(p, "hostless", level)
			p.AwaitText("hostless:a", "before")
		}
		time.Sleep(time.Minute)
		ana.Stop()
		done, err := c.suspend(sam)
		wantUnheard(t, done, err)
		time.Sleep(30 * time.Second)
		cy.Write("hostless:a", "after", client.Local) // Cy is on no list, and hears from a reader who is.
		bo.AwaitText("hostless:a", "after")
		awaitAccess(t, sam, "hostless", false)
	})
}

func TestAKeeperClaimsNothingOfASpaceWithoutHostsWhoseOtherDevicesAreAway(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, sam := c.member("Ana"), c.member("Sam")
		must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "hostless", NoHosts: true}))(t)
		ana.Write("hostless:a", "text", client.Local)
		ana.Share(c.lee, "hostless", client.Read)
		c.lee.AwaitText("hostless:a", "text")
		c.lee.Stop()
		ana.Share(sam, "hostless", client.Read)
		sam.AwaitText("hostless:a", "text")
		ana.Stop()
		sam.Stop()
		c.lee.Start()
		time.Sleep(time.Minute)

		_, err := c.lee.Offboard(ctx, client.OffboardRequest{Who: sam.Self.Person, OnlyMine: true})
		if wantCode(t, err, client.CodeTimeout); !strings.Contains(err.Error(), "hostless") {
			t.Errorf("offboarding: %v", err)
		}
		_, err = c.suspend(sam)
		if wantCode(t, err, client.CodeTimeout); !strings.Contains(err.Error(), "no hosts: hostless") {
			t.Errorf("suspending: %v", err)
		}

		ana.Start()
		time.Sleep(5 * time.Minute)
		if done := must(c.lee.Offboard(ctx, client.OffboardRequest{Who: sam.Self.Person}))(t); done.Left || allows(t, ana, sam, "hostless") {
			t.Errorf("with the owner back: %+v", done)
		}
	})
}

func TestASuspendedTrusteeIsReported(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana, sam := c.member("Ana"), c.member("Sam")
		must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "probe", Trustees: client.Quorum{People: []string{sam.Self.Card}}}))(t)
		ana.Write("probe:a", "text", client.Replicated)
		if done := must(c.suspend(sam))(t); len(done.Left) != 1 || !strings.Contains(done.Left[0], "trustee") {
			t.Errorf("what is left: %q", done.Left)
		}
		if asked := question(t, ana, client.QuestionWarning); !strings.Contains(asked.Text, "trustee") {
			t.Errorf("the owner is told %q", asked.Text)
		}
	})
}

func TestACardFromWhenATeamHadNoHostsLetsNobodyIn(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx := t.Context()
		ana, pat := testnet.Device(t, "Ana"), testnet.Device(t, "Pat")
		must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "tips", NoHosts: true}))(t)
		team, _ := pat.CreateTeam(ctx, client.TeamRequest{Name: "desk"}) // It finds no hosts.
		if team.Name != "desk" || team.Card != "" {
			t.Errorf("the team is %+v", team)
		}
		lead := []any{[32]byte{1}, must(identity.ParseCard(pat.Self.Card))(t)}
		card := codec.Armor("hlteam1", codec.Marshal([]any{[32]byte{2}, "desk", time.Now().Add(time.Hour).Unix(), []any{lead}, []any{}}))
		_, err := ana.GrantTeam(ctx, client.TeamGrantRequest{Team: card, Scope: "tips", Level: client.Write})
		if err == nil || !strings.Contains(err.Error(), "no hosts") || allows(t, ana, pat, "tips") {
			t.Errorf("the card was believed: %v", err)
		}
	})
}

// partitioned is a peer's way out, on which the dials of some addresses hang.
type partitioned struct {
	testnet.TCP
	cutOff *sync.Map
}

func (n partitioned) Dial(ctx context.Context, address string) (net.Conn, error) {
	if _, is := n.cutOff.Load(address); is {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.TCP.Dial(ctx, address)
}

func TestSuspensionsReachThePeersOnTheKeepersSideOfAPartitionAtOnce(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts, cutOff := t.Context(), testnet.Community(t, 12), new(sync.Map)
		kim := testnet.Device(t, "Kim", hosts...)
		must(hosts[0].ServeList(ctx, client.ServeListRequest{Link: must(kim.StartCooperative(ctx, client.CooperativeRequest{Name: "Harbor"}))(t).Link}))(t)
		homes := kim.Running.Members.Mesh.Homes(must(identity.ParsePersonID(kim.Self.Person))(t))
		var near, far []*testnet.Peer
		for _, host := range hosts {
			host.Stop()
			host.Config.Network = partitioned{cutOff: cutOff}
			if host.Start(); slices.Contains(homes, must(identity.ParseDeviceID(host.Self.Device))(t)) {
				near = append(near, host)
			} else {
				far = append(far, host)
			}
		}
		time.Sleep(2 * time.Minute)
		for _, host := range far {
			cutOff.Store(must(identity.ParseCard(host.Self.Card))(t).Address, nil)
			host.Stop()
		}
		var asking sync.WaitGroup
		for range 8 {
			person := identity.NewRecovery().Person()
			asking.Go(func() {
				_, err := kim.Suspend(ctx, client.SuspendRequest{Who: person.String(), Waiting: client.Waiting{Timeout: client.Duration(5 * time.Second)}})
				wantCode(t, err, client.CodeTimeout)
			})
			time.Sleep(2 * time.Second)
			if slices.ContainsFunc(near, func(host *testnet.Peer) bool { return host.Running.Members.Suspensions(person) == 0 }) {
				t.Error("after 2 s a peer in reach lacks a suspension")
			}
		}
		asking.Wait()
	})
}
