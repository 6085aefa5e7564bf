package peer_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

var (
	patiently = client.Waiting{Timeout: client.Duration(testnet.Patience)}
	anasKey   = identity.NewRecovery()
	briefly   = client.Waiting{Timeout: client.Duration(200 * time.Millisecond)}
)

// hostedDesk is a space on three hosts that all have it, with an owner and a reader who never comes online.
func hostedDesk(t *testing.T) (hosts []*testnet.Peer, ana *testnet.Peer, revoke client.RevokeRequest) {
	t.Helper()
	hosts, ana = testnet.Community(t, 3), testnet.New(t, peer.InitOptions{Name: "Ana", Recovery: anasKey}).Start()
	space := newSpace(t, ana, "desk", hosts...)
	ben := testnet.New(t, peer.InitOptions{Name: "Ben"})
	must(ana.Grant(t.Context(), client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Read, Quiet: true}))(t)
	ana.Write("desk:a", "text", client.Replicated)
	for _, host := range hosts {
		awaitAnswer(t, host, ben.Self.Person, space.Space, true)
	}
	return hosts, ana, client.RevokeRequest{Who: ben.Self.Person, Scope: space.Space}
}

func awaitAnswer(t *testing.T, p *testnet.Peer, who, scope string, reads bool) {
	t.Helper()
	until(t, p.Self.Name+" to have the answer", func() bool {
		answer, err := p.Can(t.Context(), who, client.Read, scope)
		return err == nil && answer.Allowed == reads && !strings.Contains(answer.Why, "last day has passed") // That comes before the revoke.
	})
}

func awaitPending(p *testnet.Peer, want bool) {
	p.AwaitStatus("to show what is pending", func(s client.Status) bool { return len(s.Spaces) == 1 && len(s.Spaces[0].Pending) > 0 == want })
}

func TestARevocationIsConfirmedByMostHosts(t *testing.T) {
	testnet.Virtual(t, testARevocationIsConfirmedByMostHosts)
}

func testARevocationIsConfirmedByMostHosts(t *testing.T) {
	hosts, ana, req := hostedDesk(t)
	hosts[0].Stop()
	req.Waiting = patiently
	if c := must(ana.Revoke(t.Context(), req))(t).Confirmation; !c.Confirmed || c.Hosts != 3 {
		t.Fatalf("the confirmation is %+v", c)
	}
	ana.Stop()
	for _, host := range hosts[1:] {
		if must(host.Can(t.Context(), req.Who, client.Read, req.Scope))(t).Allowed {
			t.Error("a host that confirmed the revocation does not have it")
		}
	}
}

func TestAnUnconfirmedRevocationStandsAndStaysPending(t *testing.T) {
	testnet.Virtual(t, testAnUnconfirmedRevocationStandsAndStaysPending)
}

func testAnUnconfirmedRevocationStandsAndStaysPending(t *testing.T) {
	hosts, ana, req := hostedDesk(t)
	hosts[0].Stop()
	hosts[1].Stop()
	req.Waiting = briefly
	done, err := ana.Revoke(t.Context(), req)
	wantCode(t, err, client.CodeTimeout)
	if done.Record == "" || len(done.Lost) != 1 || done.Confirmation.Confirmed {
		t.Fatalf("the revocation is %+v", done)
	}
	ana.Stop()
	awaitPending(ana.Start(), true)
	req.Who = req.Who[:12]
	again, err := ana.Revoke(t.Context(), req)
	if wantCode(t, err, client.CodeTimeout); again.Record != done.Record {
		t.Errorf("asked again, the revocation is %+v", again)
	}
	hosts[0].Start()
	awaitPending(ana, false)
	awaitAnswer(t, hosts[0], req.Who, req.Scope, false)
}

func TestRemovingTheLastHostWaitsForIt(t *testing.T) {
	testnet.Virtual(t, testRemovingTheLastHostWaitsForIt)
}

func testRemovingTheLastHostWaitsForIt(t *testing.T) {
	ctx, host, ana := t.Context(), testnet.Community(t, 1)[0], testnet.Device(t, "Ana")
	newSpace(t, ana, "desk", host)
	ana.Write("desk:a", "text", client.Replicated)
	host.Stop()
	left, err := ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: host.Self.Card, Waiting: briefly})
	if wantCode(t, err, client.CodeTimeout); len(left) != 1 || !left[0].Leaving {
		t.Fatalf("the hosts are %+v", left)
	}
	_, err = ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: host.Self.Card, Waiting: briefly})
	wantCode(t, err, client.CodeTimeout)
	// Everyone else still takes it for a host, so a revocation now has it to wait for too.
	ben := testnet.New(t, peer.InitOptions{Name: "Ben"}).Self.Card
	must(ana.Grant(ctx, client.GrantRequest{Who: ben, Scope: "desk", Level: client.Read, Quiet: true}))(t)
	_, err = ana.Revoke(ctx, client.RevokeRequest{Who: ben, Scope: "desk", Waiting: briefly})
	wantCode(t, err, client.CodeTimeout)
	awaitPending(ana, true)
	host.Start()
	awaitPending(ana, false)
}

func TestWithoutHostsARevocationSaysWhoHasIt(t *testing.T) {
	testnet.Virtual(t, testWithoutHostsARevocationSaysWhoHasIt)
}

func testWithoutHostsARevocationSaysWhoHasIt(t *testing.T) {
	ctx, ana, ben := t.Context(), testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	befriend(t, ana, ben)
	must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	dismiss := func(w client.Waiting) (client.Revocation, error) {
		card := identity.NewDevice(identity.NewRecovery()).Card().String()
		must(ana.Grant(ctx, client.GrantRequest{Who: card, Scope: "desk", Level: client.Read, Quiet: true}))(t)
		return ana.Revoke(ctx, client.RevokeRequest{Who: card, Scope: "desk", Waiting: w})
	}
	must(dismiss(patiently))(t) // there is nobody else to tell

	ana.Share(ben, "desk", client.Read)
	if c := must(dismiss(patiently))(t).Confirmation; c.Hosts != 0 || !slices.Equal(c.HeldBy, []client.Holder{{Device: ben.Self.Device, Name: "Ben"}}) {
		t.Errorf("the confirmation is %+v", c)
	}
	ben.Stop()
	done, err := dismiss(briefly)
	if wantCode(t, err, client.CodeTimeout); len(done.Confirmation.HeldBy) != 0 {
		t.Errorf("the confirmation is %+v", done.Confirmation)
	}
}

// A change either reports failure and never takes effect, or is reported as done here.
func TestAChangeThatWasMadeIsNeverReportedAsAFailure(t *testing.T) {
	for name, hinder := range map[string]func(*crashfs.Mem, context.CancelFunc){
		"a full disk":           func(disk *crashfs.Mem, _ context.CancelFunc) { disk.SetCapacity(0) },
		"a caller who has gone": func(_ *crashfs.Mem, cancel context.CancelFunc) { cancel() },
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			hosts, disk := testnet.Community(t, 2), crashfs.New(1)
			ana := testnet.New(t, peer.InitOptions{Name: "Ana"})
			ana.Config.FS = disk
			space := newSpace(t, ana.Start(), "desk", hosts[0]).Space
			ben, cleo := testnet.New(t, peer.InitOptions{Name: "Ben"}).Self.Card, testnet.New(t, peer.InitOptions{Name: "Cleo"}).Self.Card
			must(ana.Grant(t.Context(), client.GrantRequest{Who: ben, Scope: space, Level: client.Read}))(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			hinder(disk, cancel)
			p := ana.Running
			for what, change := range map[string]func() error{
				"revoke": func() error {
					done, err := p.Access.Revoke(ctx, client.RevokeRequest{Who: ben, Scope: space, Waiting: briefly})
					if done.Confirmation.Hosts == 0 {
						t.Error("the revocation says that the space has no hosts")
					}
					return err
				},
				"grant": func() error {
					_, err := p.Access.Grant(ctx, client.GrantRequest{Who: cleo, Scope: space, Level: client.Read})
					return err
				},
				"group": func() error {
					_, err := p.Spaces.CreateGroup(ctx, client.ScopeRequest{Scope: space + "/legal"})
					return err
				},
				"host": func() error {
					_, err := p.Hosting.Add(ctx, client.HostRequest{Space: space, Host: hosts[1].Self.Card})
					return err
				},
				"lease": func() error {
					_, err := p.Access.SetLease(ctx, client.LeaseRequest{Space: space, None: true, Waiting: briefly})
					return err
				},
			} {
				before := p.CountRecords(space)
				err := change()
				if made, failed := p.CountRecords(space) > before, err != nil && client.CodeOf(err) != client.CodeTimeout; made == failed {
					t.Errorf("%s: made: %t, and reported %v", what, made, err)
				}
			}
			disk.SetCapacity(-1)
		})
	}
}

func TestAnOwnerSetsTheLeaseAndEveryoneSeesIt(t *testing.T) {
	testnet.Virtual(t, testAnOwnerSetsTheLeaseAndEveryoneSeesIt)
}

func testAnOwnerSetsTheLeaseAndEveryoneSeesIt(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Admin)
	hour := client.LeaseRequest{Space: "desk", Length: client.Duration(time.Hour), Waiting: patiently}
	_, err := ben.SetLease(ctx, hour)
	wantCode(t, err, client.CodeForbidden)
	for _, length := range []time.Duration{0, -time.Minute, time.Second, 90500 * time.Millisecond, 10000 * time.Hour} {
		_, err := ana.SetLease(ctx, client.LeaseRequest{Space: "desk", Length: client.Duration(length)})
		wantCode(t, err, client.CodeInvalid)
	}
	sees := func(seconds int) {
		until(t, "Ben to see the lease", func() bool { return must(ben.Lease(ctx, "desk"))(t).Seconds == seconds })
	}
	sees(60)
	must(ana.SetLease(ctx, hour))(t)
	sees(3600)
	must(ana.SetLease(ctx, client.LeaseRequest{Space: "desk", None: true, Waiting: patiently}))(t)
	sees(0)
}

func TestAnOwnerAbandonsALostMajority(t *testing.T) {
	testnet.Virtual(t, testAnOwnerAbandonsALostMajority)
}

func testAnOwnerAbandonsALostMajority(t *testing.T) {
	hosts, ana, revoke := hostedDesk(t)
	ctx := t.Context()
	hosts[0].Stop()
	hosts[1].Stop()
	until(t, "Ana to be left with one host", func() bool {
		return !slices.ContainsFunc(must(ana.Hosts(ctx, "desk"))(t), func(h client.Host) bool { return h.Connected != (h.Device == hosts[2].Self.Device) })
	})
	_, err := ana.AbandonHosts(ctx, client.AbandonRequest{Space: "desk", Hosts: []string{hosts[2].Self.Card}, AcceptCost: true})
	wantCode(t, err, client.CodeConflict)
	req := client.AbandonRequest{Space: "desk", Hosts: []string{hosts[0].Self.Card, hosts[1].Self.Card}}
	_, err = ana.AbandonHosts(ctx, req)
	wantCode(t, err, client.CodeInvalid)
	wantCode(t, ana.Release(ctx, "desk"), client.CodeInvalid)

	req.AcceptCost = true
	_, err = ana.AbandonHosts(ctx, req)
	wantCode(t, err, client.CodeForbidden)
	req.Recovery = string(identity.NewRecovery().Marshal())
	_, err = ana.AbandonHosts(ctx, req)
	if wantCode(t, err, client.CodeInvalid); len(must(ana.Hosts(ctx, "desk"))(t)) != 3 {
		t.Fatal("a refusal changed the hosts")
	}
	req.Recovery = string(anasKey.Marshal())
	if left := must(ana.AbandonHosts(ctx, req))(t); len(left) != 1 {
		t.Fatalf("the hosts are %+v", left)
	}
	revoke.Waiting = patiently
	must(ana.Revoke(ctx, revoke))(t)
	cleo := testnet.Device(t, "Cleo")
	ana.Share(cleo, "desk", client.Read)
	cleo.AwaitText("desk:a", "text")
}

func TestAnAdminReviewsWhatARemovedAdminHandsOver(t *testing.T) {
	testnet.Virtual(t, testAnAdminReviewsWhatARemovedAdminHandsOver)
}

func testAnAdminReviewsWhatARemovedAdminHandsOver(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", host)
	var writers []string
	for range 2 {
		card := identity.NewDevice(identity.NewRecovery()).Card()
		must(ana.Grant(ctx, client.GrantRequest{Who: card.String(), Scope: "desk", Level: client.Write, Quiet: true}))(t)
		writers = append(writers, card.Person.String())
	}
	ana.Share(ben, "desk", client.Admin)
	ben.Stop()
	must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Card, Scope: "desk", Waiting: patiently}))(t)
	ana.Stop()
	host.Stop()
	ben.Start()
	for _, writer := range writers {
		must(ben.Revoke(ctx, client.RevokeRequest{Who: writer, Scope: "desk", Waiting: client.Waiting{NoWait: true}}))(t)
	}
	host.Start()
	ana.Start()

	var late []client.LateCut
	until(t, "both cuts to wait for review", func() bool { late = must(ana.LateCuts(ctx, "desk"))(t); return len(late) == 2 })
	if !late[0].Held || late[0].By != ben.Self.Person || len(late[0].Grants) != 1 || len(late[1].Grants) != 1 {
		t.Fatalf("each cut would end one grant, and they are listed as %+v", late)
	}
	awaitAnswer(t, ana, writers[0], "desk", true)
	must(ana.ReviewLateCut(ctx, client.LateCutReview{Space: "desk", Record: late[1].Record[:12]}))(t)
	accepted := must(ana.ReviewLateCut(ctx, client.LateCutReview{Space: "desk", Record: late[0].Record, Accept: true, Waiting: patiently}))(t)
	if left := must(ana.LateCuts(ctx, "desk"))(t); !accepted.Confirmation.Confirmed || len(left) != 0 {
		t.Errorf("after %+v, these wait: %+v", accepted.Confirmation, left)
	}
	awaitAnswer(t, ana, writers[0], "desk", false)
	awaitAnswer(t, ana, writers[1], "desk", true)
}

func TestAnAnswerOfAccessSaysWhenItIsOld(t *testing.T) {
	testnet.Virtual(t, testAnAnswerOfAccessSaysWhenItIsOld)
}

func testAnAnswerOfAccessSaysWhenItIsOld(t *testing.T) {
	hosts, ana, _ := hostedDesk(t)
	stale := func() (answers int) {
		ctx := client.OnStale(t.Context(), func(client.Freshness) { answers++ })
		must(ana.Can(ctx, "me", client.Read, "desk"))(t)
		must(ana.Who(ctx, "desk"))(t)
		must(ana.Graph(ctx, "desk"))(t)
		must(ana.Scopes(ctx, ""))(t)
		must(ana.Hosts(ctx, "desk"))(t)
		must(ana.SetAside(ctx, ""))(t)
		return answers
	}
	until(t, "current answers", func() bool { return stale() == 0 })
	for _, host := range hosts {
		host.Stop()
	}
	until(t, "answers that say why they are old", func() bool { return stale() == 6 })
}

func TestAReporterAbandonsTheHostOfASourcesSpace(t *testing.T) {
	testnet.Virtual(t, testAReporterAbandonsTheHostOfASourcesSpace)
}

func testAReporterAbandonsTheHostOfASourcesSpace(t *testing.T) {
	ctx, hosts, key := t.Context(), testnet.Community(t, 2), identity.NewRecovery()
	ana := testnet.New(t, peer.InitOptions{Name: "Ana", Recovery: key}, hosts[0]).Start()
	ana.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	must(ana.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true, Hosts: []string{hosts[1].Self.Card}}))(t)
	hosts[1].Stop()
	req := client.AbandonRequest{Space: "tips", Hosts: []string{hosts[1].Self.Card}, AcceptCost: true, Recovery: string(key.Marshal())}
	testnet.Eventually(t, "the host to be missed", func() error { _, err := ana.AbandonHosts(ctx, req); return err })
	awaitPending(ana, false)
}
