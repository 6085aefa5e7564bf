package peer_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity/blindtoken"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func hostsSpace(t *testing.T, host *testnet.Peer, space string) bool {
	t.Helper()
	return slices.ContainsFunc(must(host.Hosted(t.Context()))(t).Spaces, func(s client.HostedSpace) bool { return s.Space == space })
}

func awaitHosting(t *testing.T, space string, hosts ...*testnet.Peer) {
	t.Helper()
	for _, host := range hosts {
		until(t, "a host to take the space", func() bool { return hostsSpace(t, host, space) })
	}
}

func changePolicy(t *testing.T, host *testnet.Peer, change func(*client.Policy)) {
	t.Helper()
	settings := must(host.Settings(t.Context()))(t)
	change(&settings.Policy)
	must(host.SetSettings(t.Context(), settings))(t)
}

// refusedSpace makes a space on hosts that do not accept it.
func refusedSpace(t *testing.T, owner *testnet.Peer, name string, hosts ...*testnet.Peer) client.Space {
	t.Helper()
	req := client.SpaceRequest{Name: name}
	for _, host := range hosts {
		req.Hosts = append(req.Hosts, host.Self.Card)
	}
	space, err := owner.CreateSpace(t.Context(), req)
	if wantCode(t, err, client.CodeTimeout); space.Name != name || !strings.Contains(err.Error(), "does not accept") {
		t.Fatalf("made %+v: %v", space, err)
	}
	return space
}

func TestNamingAHostThatRefusesTheSpaceIsNotReportedDone(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		time.Sleep(30 * time.Second)
		awaitHosting(t, newSpace(t, c.member("Ana"), "probe", c.hosts...).Space, c.hosts...) // Her listing has reached one peer at most.

		eve := testnet.Device(t, "Eve", c.hosts...)
		refusedSpace(t, eve, "named", c.hosts[0])
		refusedSpace(t, testnet.Device(t, "Someone who knows no network"), "named", c.hosts[0])
		must(eve.CreateSpace(ctx, client.SpaceRequest{Name: "later", NoHosts: true}))(t)
		hosts, err := eve.AddHost(ctx, "later", c.hosts[0].Self.Card)
		if wantCode(t, err, client.CodeTimeout); len(hosts) != 1 || !strings.Contains(err.Error(), "does not accept") {
			t.Errorf("added %+v: %v", hosts, err)
		}
	})
}

func TestAnOutsiderAddsAHostToASpaceFromBeforeTheList(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 2)
		eve, kim := testnet.Device(t, "Eve", hosts...), testnet.Device(t, "Kim", hosts...)
		space := newSpace(t, eve, "old", hosts[0]).Space
		eve.Write("old:a", "text", client.Saved)
		must(hosts[0].ServeList(ctx, client.ServeListRequest{Link: must(kim.StartCooperative(ctx, client.CooperativeRequest{Name: "Harbor"}))(t).Link}))(t)
		until(t, "the other peer to carry the list", func() bool { return must(hosts[1].Cooperative(ctx))(t).List != "" })
		must(eve.AddHost(ctx, "old", hosts[1].Self.Card))(t)
		awaitHosting(t, space, hosts...)
	})
}

func TestPeersWithNoSettingsHostForMembersAndRefuseAnOutsider(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		time.Sleep(30 * time.Second)
		ana := c.member("Ana") // Her listing has reached one peer at most.
		awaitHosting(t, newSpace(t, ana, "probe").Space, c.hosts...)

		eve := testnet.Device(t, "Eve", c.hosts...)
		picked, named := newSpace(t, eve, "picked"), refusedSpace(t, eve, "named", c.hosts...)
		borrowed := must(eve.CreateSpace(ctx, client.SpaceRequest{Name: "borrowed", Owners: []string{ana.Self.Card}}))(t) // Ana never agrees.
		if _, err := eve.InviteSource(ctx, client.SourceRequest{Name: "tip", Confirmed: true}); client.CodeOf(err) != client.CodeUnavailable {
			t.Errorf("an outsider's space for a source: %v", err)
		}
		changePolicy(t, c.hosts[0], func(p *client.Policy) { p.ForAnyone = true })
		time.Sleep(5 * time.Minute)
		for _, space := range []client.Space{picked, named, borrowed} {
			if !hostsSpace(t, c.hosts[0], space.Space) || hostsSpace(t, c.hosts[1], space.Space) || hostsSpace(t, c.hosts[2], space.Space) {
				t.Errorf("only the peer that hosts for anyone should have %s", space.Name)
			}
		}

		must(c.kim.AddMember(ctx, client.NewMemberRequest{Name: "Eve", Who: eve.Self.Card}))(t)
		awaitHosting(t, named.Space, c.hosts...)
	})
}

func TestASourcesSpaceGetsInByAVoucherThatWasFetchedBeforehand(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana := c.member("Ana")
		time.Sleep(5 * time.Minute)
		stock := ana.Running.Members.Tokens.Get()
		for i := range blindtoken.Batch + 1 {
			req := client.SourceRequest{Confirmed: true}
			if i == 0 {
				req.Hosts = []string{c.hosts[0].Self.Card, c.hosts[1].Self.Card, c.hosts[2].Self.Card}
			}
			awaitHosting(t, must(ana.InviteSource(ctx, req))(t).Space, c.hosts...)
			left := ana.Running.Members.Tokens.Get()
			if last := len(stock) - blindtoken.KeySize; len(left) != len(stock) || bytes.Equal(left[last:], stock[last:]) != (i < blindtoken.Batch-1) {
				t.Fatalf("source %d had tokens fetched for it, or changed the size of their file", i+1)
			}
		}
		for _, space := range must(c.hosts[0].Hosted(ctx))(t).Spaces {
			if slices.Contains(space.Owners, ana.Self.Person) {
				t.Error("a host is told whose it is")
			}
		}

		must(c.suspend(ana))(t)
		if _, _, err := ana.Running.Members.Mesh.FetchTokens(ctx); err == nil {
			t.Error("a suspended person got tokens")
		}
	})
}

func TestASpaceFromBeforeTheListStaysAndReplacesItsHosts(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		eve, kim := testnet.Device(t, "Eve", hosts...), testnet.Device(t, "Kim", hosts...)
		space := newSpace(t, eve, "old").Space
		eve.Write("old:a", "text", client.Replicated)
		must(hosts[0].ServeList(ctx, client.ServeListRequest{Link: must(kim.StartCooperative(ctx, client.CooperativeRequest{Name: "Harbor"}))(t).Link}))(t)
		spare := testnet.New(t, peer.InitOptions{Community: true}, hosts...).Start()
		until(t, "the new peer to carry the list", func() bool { return must(spare.Cooperative(ctx))(t).List != "" })
		eve.Write("old:b", "text", client.Replicated)
		eve.Stop()

		if _, err := hosts[1].Drop(ctx, client.DropRequest{What: space[:8]}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(30 * time.Minute)
		if !hostsSpace(t, spare, space) || hostsSpace(t, hosts[1], space) {
			t.Error("the space should have moved from the peer that dropped it to the new one")
		}
		eve.Start()
		_, _ = eve.AddHost(ctx, "old", hosts[1].Self.Card) // It is declined.
		if time.Sleep(2 * time.Minute); slices.ContainsFunc(must(hosts[1].Hosted(ctx))(t).Spaces, func(s client.HostedSpace) bool { return !s.Dropped || s.Bytes > 0 }) {
			t.Error("the dropped space came back")
		}
	})
}

func TestAnOperatorListsSpacesBySizeAndDropsOnePage(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, host := t.Context(), testnet.Community(t, 1)[0]
		ana, reader := testnet.Device(t, "Ana", host), testnet.Device(t, "Reader", host)
		small, large := newSpace(t, ana, "small").Space, newSpace(t, ana, "large").Space
		var pages []client.Published
		for _, doc := range []string{"large:a", "large:b", "small:c"} {
			ana.Write(doc, strings.Repeat(doc+" ", 2000), client.Replicated)
			pages = append(pages, must(ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(doc)}))(t))
		}
		if spaces := must(host.Hosted(ctx))(t).Spaces; len(spaces) != 2 || spaces[0].Space != large || spaces[1].Space != small || spaces[1].Owners[0] != ana.Self.Person {
			t.Errorf("hosted: %+v", spaces)
		}
		served := func() (is []bool) {
			for _, page := range pages {
				_, err := reader.Follow(ctx, page.Link)
				is = append(is, err == nil)
			}
			return is
		}
		must(host.Drop(ctx, client.DropRequest{What: pages[0].Link}))(t)
		_, err := host.Drop(ctx, client.DropRequest{What: small})
		wantCode(t, err, client.CodeTimeout) // It has the only copy on a host.
		host.Stop()
		host.Start()
		if time.Sleep(time.Minute); !slices.Equal(served(), []bool{false, true, false}) {
			t.Errorf("served: %v", served())
		}
		must(host.Drop(ctx, client.DropRequest{What: "https://peer.example/" + pages[0].Resource, Undo: true}))(t)
		if !served()[0] {
			t.Error("the page is still dropped")
		}
		for _, bad := range []string{"", "zz", strings.Repeat("0", 64)} {
			_, err = host.Drop(ctx, client.DropRequest{What: bad})
			wantCode(t, err, client.CodeNotFound)
		}
		_, err = ana.Drop(ctx, client.DropRequest{What: large})
		wantCode(t, err, client.CodeInvalid)
	})
}

func TestAKeeperSeesTheNetworksHealthAndWhoRunsEachPeer(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, c := t.Context(), newCooperative(t)
		ana := c.member("Ana")
		changePolicy(t, c.hosts[1], func(p *client.Policy) { p.Name, p.Contact, p.Quota = " Harbor Library ", "ops@example.org", 50e6 })
		time.Sleep(time.Minute)
		c.hosts[2].Stop()
		time.Sleep(time.Minute)
		find := func(network client.Network, host *testnet.Peer) client.NetworkPeer {
			return network.Peers[slices.IndexFunc(network.Peers, func(p client.NetworkPeer) bool { return p.Device == host.Self.Device })]
		}
		network := must(c.lee.NetworkHealth(ctx))(t)
		if p := find(network, c.hosts[1]); p.Health == nil || p.Name != "Harbor Library" || p.Contact != "ops@example.org" || p.Free < 40e6 || p.Free > 50e6 {
			t.Errorf("a keeper is told %+v", p)
		}
		if p := find(network, c.hosts[2]); p.Health != nil || p.State != client.PeerDown {
			t.Errorf("a peer that is down is %+v", p)
		}
		if p := find(must(ana.Network(ctx))(t), c.hosts[1]); p.Contact != "ops@example.org" {
			t.Errorf("a member's directory has %+v", p)
		}
		_, err := ana.NetworkHealth(ctx)
		wantCode(t, err, client.CodeForbidden)
		if _, err := ana.Running.Members.Mesh.PollHealth(ctx); err == nil {
			t.Error("the home peer answered someone who is no keeper")
		}
		for _, bad := range []string{"two\nlines", strings.Repeat("x", 65)} {
			_, err = c.hosts[0].SetSettings(ctx, client.Settings{Policy: client.Policy{Name: bad}})
			wantCode(t, err, client.CodeInvalid)
		}
	})
}
