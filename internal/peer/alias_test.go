package peer_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// admitSource invites a source, who joins and sends SPACE:tip.
func admitSource(t *testing.T, reporter *testnet.Peer, space string) (*testnet.Peer, client.Invitation) {
	t.Helper()
	return admitSourceBy(t, reporter, space, client.SourceRequest{Name: space, Confirmed: true})
}

func admitSourceBy(t *testing.T, reporter *testnet.Peer, space string, req client.SourceRequest) (*testnet.Peer, client.Invitation) {
	t.Helper()
	invited := must(reporter.InviteSource(t.Context(), req))(t)
	source := testnet.New(t, peer.InitOptions{Source: true}).Start()
	must(source.JoinWith(t.Context(), client.JoinRequest{Link: invited.Link, Timeout: client.Duration(testnet.Patience)}))(t)
	source.Write(space+":tip", "a tip", client.Replicated)
	reporter.AwaitText(space+":tip", "a tip")
	return source, invited
}

func hostKeys(t *testing.T, p *testnet.Peer, space string) (keys []string) {
	t.Helper()
	for _, host := range must(p.Hosts(t.Context(), space))(t) {
		keys = append(keys, host.Device)
	}
	return keys
}

func rawID(t *testing.T, id string) string { return string(must(hex.DecodeString(id))(t)) }

func TestNobodySeesTheEverydayKeyWithASourcesSpace(t *testing.T) {
	testnet.Virtual(t, testNobodySeesTheEverydayKeyWithASourcesSpace)
}

func testNobodySeesTheEverydayKeyWithASourcesSpace(t *testing.T) {
	meetTwoSources(t, 19, false) // the largest network in which a space has three hosts
}

func TestAmongNinePeersAReporterIsAlwaysToldOfHerSourcesHosts(t *testing.T) {
	t.Parallel()
	meetTwoSources(t, 9, true) // her key may go to any of twelve
}

// meetTwoSources checks who is sent what, in a network of so many community peers.
func meetTwoSources(t *testing.T, peers int, wantTold bool) {
	t.Helper()
	ctx, hosts := t.Context(), testnet.Community(t, peers)
	var mu sync.Mutex
	sent := map[string][]byte{}
	var rita *testnet.Peer
	for {
		rita = testnet.New(t, peer.InitOptions{Name: "Rita"}, hosts[0])
		rita.Config.Tap = func(to identity.DeviceID, frame [][]byte) {
			mu.Lock()
			defer mu.Unlock()
			sent[to.String()] = append(sent[to.String()], bytes.Join(frame, nil)...)
		}
		rita.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached && s.Directory == len(hosts) })
		if strangers := peers - len(rita.Running.Hosting.Mesh.Acquaintances()); wantTold || strangers > 3 {
			break
		}
		rita.Stop() // Her key decides how many strangers are left, and most keys leave three and one to spare.
	}
	newSpace(t, rita, "paper")
	newsroom, owners := hostKeys(t, rita, "paper"), map[string]bool{rita.Self.Person: true}

	for _, space := range []string{"harbour", "customs"} {
		source, invited := admitSource(t, rita, space)
		// Naming herself, by any means, names the alias.
		for _, herself := range []string{"me", "Rita", rita.Self.Person, rita.Self.Card} {
			_, _ = rita.Grant(ctx, client.GrantRequest{Who: herself, Scope: space, Level: client.Read})
		}
		described := must(source.Spaces(ctx))(t)[0]
		must(rita.Join(ctx, described.Link))(t)
		rita.Write(space+":question", "who signed it?", client.Replicated)
		source.AwaitText(space+":question", "who signed it?")

		if owners[described.Owners[0]] || len(described.Hosts) != 3 {
			t.Errorf("%s is %+v, after the owners %v", space, described, owners)
		}
		if invited.SharedHosts != wantTold {
			t.Errorf("told of the hosts of %s: %v, want %v", space, invited.SharedHosts, wantTold)
		}
		for known := range rita.Running.Hosting.Mesh.Acquaintances() {
			if !wantTold && slices.Contains(described.Hosts, known.String()) {
				t.Errorf("a peer that the everyday key may go to has %s", space)
			}
		}
		owners[described.Owners[0]] = true
		source.Stop()
		wantNotOnDisk(t, source.Config.Home, "Rita", rita.Self.Person, rawID(t, rita.Self.Person), rawID(t, rita.Self.Device))
		mu.Lock()
		for _, host := range described.Hosts {
			if slices.Contains(newsroom, host) {
				t.Errorf("a host of the newsroom has %s", space)
			}
			if len(sent[host]) == 0 || bytes.Contains(sent[host], []byte(rawID(t, rita.Self.Person))) {
				t.Errorf("a host of %s was sent the everyday key, or nothing", space)
			}
		}
		for _, host := range newsroom {
			if bytes.Contains(sent[host], []byte(rawID(t, described.Space))) {
				t.Errorf("a host of the newsroom was asked about %s", space)
			}
		}
		mu.Unlock()
		wantNotOnDisk(t, filepath.Join(rita.Config.Home, "store", "log"), rawID(t, described.Space))
	}
}

func TestASourcesSpaceKeepsOffANewsroomsOwnPeer(t *testing.T) {
	testnet.Virtual(t, testASourcesSpaceKeepsOffANewsroomsOwnPeer)
}

func testASourcesSpaceKeepsOffANewsroomsOwnPeer(t *testing.T) {
	hosts := testnet.Community(t, 3)
	own := hosts[0]
	sam := testnet.Device(t, "sam", own)
	must(own.SetSettings(t.Context(), client.Settings{Policy: client.Policy{Restricted: true, HostFor: []string{sam.Self.Card}}}))(t)
	newSpace(t, sam, "desk", own)
	sam.AwaitStatus("the directory", func(s client.Status) bool { return s.Directory == len(hosts) })
	wantAsked := func(req client.SourceRequest) {
		t.Helper()
		before := len(must(sam.Spaces(t.Context()))(t))
		_, err := sam.InviteSource(t.Context(), req)
		if wantCode(t, err, client.CodeHeld); len(must(sam.Spaces(t.Context()))(t)) != before {
			t.Error("the space was made before she had agreed")
		}
	}
	wantAsked(client.SourceRequest{Hosts: []string{own.Self.Card}})
	wantAsked(client.SourceRequest{Name: "tips"}) // the only peer that it leaves out is her own
	must(sam.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	if keys := hostKeys(t, sam, "tips"); len(keys) != 2 || slices.Contains(keys, own.Self.Device) {
		t.Errorf("the hosts are %v", keys)
	}
	newSpace(t, sam, "paper", hosts...)
	wantAsked(client.SourceRequest{})
	if !must(sam.InviteSource(t.Context(), client.SourceRequest{Confirmed: true}))(t).SharedHosts {
		t.Error("with no other host to be had, the reporter is not told")
	}
}

func TestASourcesSpaceWorksAsAnyOther(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	rita, editor := testnet.Device(t, "rita", hosts...), testnet.Device(t, "editor", hosts...)
	newSpace(t, rita, "paper")
	rita.Share(editor, "paper", client.Read)
	events := rita.Events(client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}})
	source, invited := admitSource(t, rita, "tips")
	if event := must(events.Next())(t); event.Path != "tip" || event.Space != invited.Space {
		t.Errorf("the event is %+v", event)
	}
	rita.Stop()
	rita.Start()

	spaces, status := must(rita.Spaces(ctx))(t), must(rita.Status(ctx))(t)
	if len(spaces) != 2 || len(status.Spaces) != 2 || len(status.Problems) > 0 || len(must(rita.Scopes(ctx, ""))(t)) != 4 {
		t.Errorf("the spaces are %+v, and the status %+v", spaces, status)
	}
	if !slices.Equal(must(rita.Identity(ctx))(t).Aliases, spaces[1].Owners) || !holds(t, rita, must(source.Blobs(ctx))(t)[0]) {
		t.Error("the alias or its blobs are not listed")
	}
	if ours, theirs := must(rita.SafetyCode(ctx, source.Self.Person))(t), must(source.SafetyCode(ctx, "reporter"))(t); ours.Code != theirs.Code {
		t.Errorf("the safety codes are %s and %s", ours.Code, theirs.Code)
	}
	_, err := rita.CreateSpace(ctx, client.SpaceRequest{Name: "tips"})
	wantCode(t, err, client.CodeExists)
	_, err = rita.InviteSource(ctx, client.SourceRequest{Name: "paper"})
	wantCode(t, err, client.CodeExists)

	dir := t.TempDir()
	must(rita.AddFolder(ctx, dir, "tips"))(t)
	until(t, "the tip to reach the folder", func() bool {
		text, _ := os.ReadFile(filepath.Join(dir, "tip"))
		return string(text) == "a tip"
	})

	from, to := testnet.Doc("tips:tip"), testnet.Doc("paper:lead")
	_, err = rita.Move(ctx, from, to, local)
	wantCode(t, err, client.CodeHeld)
	must(rita.Move(ctx, from, to, client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
	editor.AwaitText("paper:lead", "a tip")
	if left := must(rita.List(ctx, "tips", client.ListOptions{}))(t); len(left) > 0 {
		t.Errorf("the move left %+v", left)
	}

	rita.Write("tips:notes", "for the editor", client.Saved)
	befriend(t, rita, editor)
	// No way in is open to a colleague, whose key would show the hosts whose space it is.
	_, err = rita.Grant(ctx, client.GrantRequest{Who: "editor", Scope: "tips", Level: client.Read})
	wantCode(t, err, client.CodeForbidden)
	_, err = rita.Invite(ctx, client.InviteRequest{Scope: "tips"})
	wantCode(t, err, client.CodeForbidden)
	_, err = rita.Running.Identities()[1].Guests.Share(ctx, client.ShareRequest{Doc: testnet.Doc("tips:notes"), Who: "editor", Level: client.Read})
	wantCode(t, err, client.CodeForbidden)
	if cut := must(rita.Revoke(ctx, client.RevokeRequest{Who: source.Self.Person, Scope: "tips"}))(t); !slices.Equal(cut.Lost, []string{source.Self.Person}) {
		t.Errorf("the revocation is %+v", cut)
	}
	must(rita.Grant(ctx, client.GrantRequest{Who: source.Self.Card, Scope: "tips", Level: client.Read, Quiet: true}))(t)

	// A colleague's space of the same name must not be taken for it.
	editor.Share(rita, newSpace(t, editor, "tips").Space, client.Write)
	_, err = rita.Put(ctx, testnet.Doc("tips:secret"), strings.NewReader("for the source"), local)
	wantCode(t, err, client.CodeAmbiguous)
}

func TestASourceNeverReplacesAFile(t *testing.T) {
	testnet.Virtual(t, testASourceNeverReplacesAFile)
}

func testASourceNeverReplacesAFile(t *testing.T) {
	rita := testnet.Device(t, "rita", testnet.Community(t, 1)...)
	source, _ := admitSource(t, rita, "tips")
	source.Write("tips:scan.txt", "first", client.Saved)
	second := source.Write("tips:scan.txt", "second", client.Saved)
	must(source.Import(t.Context(), "tips", func(yield func(client.File, error) bool) {
		for _, name := range []string{"scan.txt", "scan (3).txt"} {
			yield(client.File{Path: name, Size: int64(len(name)), Content: strings.NewReader(name)}, nil)
		}
	}, client.WriteOptions{}))(t)
	must(source.Put(t.Context(), testnet.Doc("tips:"+second.Path), strings.NewReader("edited"), client.WriteOptions{Base: second.Version}))(t)
	for name, text := range map[string]string{"scan.txt": "first", "scan (2).txt": "edited", "scan (3).txt": "scan.txt", "scan (3) (2).txt": "scan (3).txt"} {
		rita.AwaitText("tips:"+name, text)
	}
}

func TestOnlyAnUnusedSourceLinkCanBeReplaced(t *testing.T) {
	testnet.Virtual(t, testOnlyAnUnusedSourceLinkCanBeReplaced)
}

func testOnlyAnUnusedSourceLinkCanBeReplaced(t *testing.T) {
	ctx, rita := t.Context(), testnet.Device(t, "rita", testnet.Community(t, 1)...)
	lost := must(rita.InviteSource(ctx, client.SourceRequest{Name: "tips"}))(t)
	_, err := rita.InviteSource(ctx, client.SourceRequest{Name: "tips"})
	wantCode(t, err, client.CodeExists)
	must(rita.WithdrawInvitation(ctx, lost.ID))(t)
	_, err = rita.InviteSource(ctx, client.SourceRequest{Name: "tips"}) // for someone else, who would read what was left for the first
	wantCode(t, err, client.CodeExists)
	source, again := admitSourceBy(t, rita, "tips", client.SourceRequest{Replace: "tips"})
	if again.Space != lost.Space {
		t.Error("the new link is for another space")
	}
	must(rita.Revoke(ctx, client.RevokeRequest{Who: source.Self.Person, Scope: "tips"}))(t)
	_, err = rita.InviteSource(ctx, client.SourceRequest{Replace: "tips"})
	wantCode(t, err, client.CodeExists)
}

// cancelWhen runs an operation of the peer itself, so that it has ended on return, and cancels it once begun says so.
func cancelWhen(t *testing.T, begun func() bool, operation func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error)
	go func() { ended <- operation(ctx) }()
	until(t, "the operation to begin", begun)
	if cancel(); <-ended == nil {
		t.Fatal("it went ahead")
	}
}

func TestCancellingWhileInvitingASourceKeepsNothing(t *testing.T) {
	t.Parallel()
	network := new(testnet.Network)
	rita := testnet.New(t, peer.InitOptions{Name: "rita"}, testnet.Community(t, 1)...)
	rita.Config.Network = network
	rita.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	resume := network.Silence(wire.Mesh)
	cancelWhen(t, func() bool { return aliasHomes(t, rita) > 0 }, func(ctx context.Context) error {
		_, err := rita.Running.Aliases.InviteSource(ctx, client.SourceRequest{Name: "tips"})
		return err
	})
	resume()
	if n := aliasHomes(t, rita) + len(must(rita.Spaces(t.Context()))(t)) + len(must(rita.Invitations(t.Context()))(t)); n > 0 {
		t.Errorf("%d things are left", n)
	}
	admitSource(t, rita, "tips")
}

func TestCancellingASlowJoinUsesUpNothing(t *testing.T) {
	t.Parallel()
	ctx, hosts, network := t.Context(), testnet.Community(t, 1), new(testnet.Network)
	editor, sam := testnet.Device(t, "editor", hosts...), testnet.New(t, peer.InitOptions{Name: "sam"}, hosts...)
	sam.Config.Network = network
	sam.Start()
	join := func(link string) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := sam.Running.Invitations.Join(ctx, client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)})
			return err
		}
	}
	newSpace(t, editor, "paper")
	editor.Write("paper:a", "a", client.Saved)
	invited := must(editor.Invite(ctx, client.InviteRequest{Scope: "paper"}))(t)
	editor.Stop()
	cancelWhen(t, func() bool { return len(must(sam.Invitations(ctx))(t)) > 0 }, join(invited.Link))
	sam.AwaitStatus("to have sent what it had queued", func(s client.Status) bool { return s.Attached && s.Outbox == 0 })
	editor.Start()
	other := testnet.Device(t, "other", hosts...)
	must(other.JoinWith(ctx, client.JoinRequest{Link: invited.Link, Timeout: client.Duration(testnet.Patience)}))(t)

	granted := must(editor.Grant(ctx, client.GrantRequest{Who: sam.Self.Card, Scope: "paper", Level: client.Read, Quiet: true}))(t)
	editor.Write("paper:b", "b", client.Saved)
	resume := network.Silence(wire.Sync)
	cancelWhen(t, func() bool { return len(must(sam.Status(ctx))(t).Spaces) > 0 }, join(granted.Link))
	resume()
	editor.Share(sam, newSpace(t, editor, "later").Space, client.Read)
	if spaces := must(sam.Status(ctx))(t).Spaces; len(spaces) != 1 || spaces[0].Name != "later" {
		t.Errorf("after cancelling twice, sam has %+v", spaces)
	}
}
