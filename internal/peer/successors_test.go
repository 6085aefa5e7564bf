package peer_test

import (
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// replaceAll stops each of a space's hosts in turn, once the one before it has been replaced. A member watches, and is then stopped too.
func replaceAll(t *testing.T, space client.Space, peers []*testnet.Peer, member *testnet.Peer) {
	t.Helper()
	for _, gone := range hostsIn(space, peers) {
		gone.Stop()
		awaitReplaced(t, member, space.Space, gone)
		member.Write(space.Space+":news", "after "+gone.Self.Device, client.Replicated)
	}
	member.Write(space.Space+":news", "last", client.Replicated)
	member.Stop()
}

func TestWhoeverWasAwayWhileEveryHostWasReplacedFindsTheSpaceWithNoMemberOnline(t *testing.T) {
	testnet.Virtual(t, testWhoeverWasAwayWhileEveryHostWasReplacedFindsTheSpaceWithNoMemberOnline)
}

func testWhoeverWasAwayWhileEveryHostWasReplacedFindsTheSpaceWithNoMemberOnline(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 7, 200*time.Millisecond)
	ana, ben, invited := testnet.Device(t, "Ana", peers...), testnet.Device(t, "Ben", peers...), testnet.Device(t, "Cy", peers...)
	space := newSpace(t, ana, "desk")
	ana.Share(ben, "desk", client.Write)
	granted := must(ana.Grant(ctx, client.GrantRequest{Who: invited.Self.Card, Scope: "desk", Level: client.Read}))(t)
	ana.Write("desk:first", "first", client.Replicated)
	ana.Stop()
	invited.Stop()
	replaceAll(t, space, peers, ben)

	ana.Config.ReviewEvery, invited.Config.ReviewEvery = 600*time.Millisecond, 600*time.Millisecond
	must(invited.Start().JoinWith(ctx, client.JoinRequest{Link: granted.Link, Timeout: client.Duration(testnet.Patience)}))(t)
	invited.AwaitText("desk:news", "last")
	invited.Stop()
	ana.Start().AwaitText("desk:news", "last")
	ana.Write("desk:news", "the owner is back", client.Replicated)
}

func TestALinkToAPublicDocumentOutlivesItsHosts(t *testing.T) {
	testnet.Virtual(t, testALinkToAPublicDocumentOutlivesItsHosts)
}

func testALinkToAPublicDocumentOutlivesItsHosts(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 7, 200*time.Millisecond)
	ana, follower, latecomer := testnet.Device(t, "Ana", peers...), testnet.Device(t, "Ben", peers...), testnet.Device(t, "Cy", peers...)
	space := newSpace(t, ana, "desk")
	publish := func(text string) client.Published {
		ana.Write("desk:story", text, client.Replicated)
		return must(ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("desk:story"), Wait: client.Replicated}))(t)
	}
	follows := func(p *testnet.Peer, link string) {
		testnet.Eventually(t, "the link to be followed", func() error { _, err := p.Follow(ctx, link); return err })
	}
	first := publish("first")
	follows(follower, first.Link)
	follower.Stop()
	replaceAll(t, space, peers, ana)
	ana.Start()
	second := publish("second")
	ana.Stop()

	follows(latecomer, first.Link)
	follower.Start()
	for _, p := range []*testnet.Peer{latecomer, follower} {
		until(t, "the new version to be found", func() bool { return must(p.Following(ctx))(t)[0].Version == second.Version })
	}
}

func TestAskingAroundShowsAStrangerNoSpaceAndNoPrivateDocument(t *testing.T) {
	testnet.Virtual(t, testAskingAroundShowsAStrangerNoSpaceAndNoPrivateDocument)
}

func testAskingAroundShowsAStrangerNoSpaceAndNoPrivateDocument(t *testing.T) {
	ctx, peers := t.Context(), testnet.Community(t, 3)
	ana, stranger := testnet.Device(t, "Ana", peers...), testnet.Device(t, "Ben", peers...)
	space := must(authority.ParseSpaceID(newSpace(t, ana, "desk", peers...).Space))(t)
	private := must(item.ParseResourceID(ana.Write("desk:draft", "text", client.Replicated).Resource))(t)
	shown := func(answers mesh.Fingerprints) (count int) {
		for _, list := range answers {
			count += len(list)
		}
		if len(answers) != len(peers) {
			t.Fatalf("%d peers answered", len(answers))
		}
		return count
	}
	ask := func(p *testnet.Peer) mesh.Fingerprints {
		m := p.Running.Following.Mesh
		until(t, "the whole directory", func() bool { return m.Status().Live == len(peers) })
		return m.AskForSpaces(ctx, m.Directory(), func(to identity.DeviceID) [][]byte {
			return [][]byte{must(gate.Inquire(p.Running.Guests.Device, space, to))(t)}
		})
	}
	until(t, "every host to show a member its space", func() bool { return shown(ask(ana)) == len(peers) })
	if count := shown(ask(stranger)) + shown(stranger.Running.Following.Mesh.AskForPublic(ctx, gate.Prefix(private[:]))); count > 0 {
		t.Errorf("a stranger was shown %d fingerprints", count)
	}
}

func TestAHostThatReturnsAfterAllTheOthersWereReplacedCanBeDrained(t *testing.T) {
	testnet.Virtual(t, testAHostThatReturnsAfterAllTheOthersWereReplacedCanBeDrained)
}

func testAHostThatReturnsAfterAllTheOthersWereReplacedCanBeDrained(t *testing.T) {
	ctx, peers := t.Context(), eagerCommunity(t, 7, 200*time.Millisecond)
	ana := testnet.Device(t, "Ana", peers...)
	space := newSpace(t, ana, "desk")
	ana.Write("desk:a", "text", client.Replicated)
	away := hostsIn(space, peers)[0]
	away.AwaitStatus("to have the space", func(s client.Status) bool {
		return slices.ContainsFunc(s.Spaces, func(s client.SpaceStatus) bool { return s.State == client.InSync })
	})
	replaceAll(t, space, peers, ana)

	must(away.Start().SetDrain(ctx, client.DrainRequest{}))(t)
	until(t, "the drain to end", func() bool { return must(away.Drain(ctx))(t).Safe })
}

func TestNoIdentityAsksTheHostsOfAnotherOfTheSamePerson(t *testing.T) {
	testnet.Virtual(t, testNoIdentityAsksTheHostsOfAnotherOfTheSamePerson)
}

func testNoIdentityAsksTheHostsOfAnotherOfTheSamePerson(t *testing.T) {
	hosts := testnet.Community(t, 9)
	rita := testnet.Device(t, "Rita", hosts[0])
	rita.AwaitStatus("to know every community peer", func(s client.Status) bool { return s.Directory == len(hosts) })
	newSpace(t, rita, "paper")
	must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	shunned := rita.Running.Shunned()
	for i, others := range []string{"tips", "paper"} {
		keys := hostKeys(t, rita, others)
		asked := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return slices.ContainsFunc(shunned[i], func(id identity.DeviceID) bool { return id.String() == key })
		})
		if len(keys) == 0 || len(asked) > 0 {
			t.Errorf("of the hosts of %s, which are %v, the other identity would ask %v", others, keys, asked)
		}
	}
}
