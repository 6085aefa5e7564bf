package peer_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/people/invitations"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// visit has a source, who may never come back, take up the link of a reporter who is online.
func visit(t *testing.T, patience time.Duration) (reporter, source *testnet.Peer) {
	t.Helper()
	reporter = testnet.Device(t, "Rita", testnet.Community(t, 1)...)
	link := must(reporter.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t).Link
	alias := must(reporter.Running.For("tips"))(t)
	testnet.Eventually(t, "the alias to read its mail", func() error {
		if !alias.Self.Registered.Load() {
			return errors.New("it has not")
		}
		return nil
	})
	source = testnet.New(t, peer.InitOptions{Source: true})
	source.Start().Running.Self.Fleeting = true
	if err := source.Running.Invitations.BeginVisit(must(invitations.ParseTicket(link))(t), patience); err != nil {
		t.Fatal(err)
	}
	return reporter, source
}

func TestASourceThatHasStoppedWaitingDoesNotUseUpTheLink(t *testing.T) {
	testnet.Virtual(t, testASourceThatHasStoppedWaitingDoesNotUseUpTheLink)
}

func testASourceThatHasStoppedWaitingDoesNotUseUpTheLink(t *testing.T) {
	reporter, source := visit(t, time.Nanosecond)
	testnet.Eventually(t, "the reporter to answer", func() error {
		for _, i := range source.Running.Invitations.Table.Get() {
			if i.Heard || i.State != client.InvitationWaiting {
				return nil
			}
		}
		return errors.New("no answer has come")
	})
	if listed := must(reporter.Invitations(t.Context()))(t); len(listed) != 1 || listed[0].State != client.InvitationOpen {
		t.Errorf("the invitations are %+v", listed)
	}
}

// Whoever could set an alias's hosts against the public ranking would see which peers it avoids.
func TestASourcesLinkNamesNeitherItsSpaceNorItsHosts(t *testing.T) {
	testnet.Virtual(t, testASourcesLinkNamesNeitherItsSpaceNorItsHosts)
}

func testASourcesLinkNamesNeitherItsSpaceNorItsHosts(t *testing.T) {
	const peers = 16 // At least six are strangers to the reporter, so all the hosts are seeds by chance in one link of five at most.
	reporter := testnet.Device(t, "Rita", testnet.Community(t, peers)...)
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"} {
		invited := must(reporter.InviteSource(t.Context(), client.SourceRequest{Name: name, Confirmed: true}))(t)
		link, space := invited.Link, must(authority.ParseSpaceID(invited.Space))(t)
		if bytes.Contains(must(codec.Find("hlinvite1", link))(t), space[:]) {
			t.Fatal("the link names the space")
		}
		if seeds := seedKeys(t, link); slices.ContainsFunc(hostKeys(t, reporter, name), func(host string) bool { return !slices.Contains(seeds, host) }) {
			return
		}
	}
	t.Error("every link names all the hosts of its space")
}

func seedKeys(t *testing.T, link string) (keys []string) {
	t.Helper()
	for _, seed := range must(invitations.ParseTicket(link))(t).Seeds {
		keys = append(keys, seed.Key.String())
	}
	return keys
}

// In a small network the same three peers are often the farthest from the newsroom, as hosts and as seeds.
func TestASourcesLinkNamesAPeerThatOutlastsItsHosts(t *testing.T) {
	testnet.Virtual(t, testASourcesLinkNamesAPeerThatOutlastsItsHosts)
}

func testASourcesLinkNamesAPeerThatOutlastsItsHosts(t *testing.T) {
	reporter := testnet.Device(t, "Rita", testnet.Community(t, 7)...)
	newSpace(t, reporter, "paper")
	newsroom := hostKeys(t, reporter, "paper")
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		seeds := seedKeys(t, must(reporter.InviteSource(t.Context(), client.SourceRequest{Name: name, Confirmed: true}))(t).Link)
		hosts := hostKeys(t, reporter, name)
		if !slices.ContainsFunc(seeds, func(seed string) bool { return !slices.Contains(hosts, seed) }) {
			t.Errorf("the link to %s names only its hosts", name)
		}
		if slices.ContainsFunc(seeds, func(seed string) bool { return slices.Contains(newsroom, seed) }) {
			t.Errorf("the link to %s names a host of the newsroom", name)
		}
	}
}
