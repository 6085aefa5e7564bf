package peer_test

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func linkedDevice(t *testing.T, to *testnet.Peer) *testnet.Peer {
	p := testnet.New(t, peer.InitOptions{})
	if err := os.RemoveAll(p.Config.Home); err != nil {
		t.Fatal(err)
	}
	request := must(peer.RequestLink(p.Config.Home))(t)
	linked := must(to.LinkDevice(t.Context(), client.LinkDeviceRequest{Request: request.String(), Name: "desktop"}))(t)
	must(peer.FinishLink(p.Config.Home, linked.Answer, ""))(t)
	p.Config.ReviewEvery = 50 * time.Millisecond
	p.Start()
	until(t, "the device that linked it to hear from it", func() bool {
		return slices.ContainsFunc(to.Running.Devices.List(), func(d client.Device) bool { return d.Device == p.Self.Device })
	})
	return p
}

func aliasHomes(t *testing.T, p *testnet.Peer) int {
	return len(must(p.Running.AliasHomes())(t))
}

func TestDeletingASourcesSpaceClosesItsAliasOnEveryDevice(t *testing.T) {
	testnet.Virtual(t, testDeletingASourcesSpaceClosesItsAliasOnEveryDevice)
}

func testDeletingASourcesSpaceClosesItsAliasOnEveryDevice(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	rita := testnet.New(t, peer.InitOptions{Name: "rita"}, hosts...)
	rita.Config.ReviewEvery = 50 * time.Millisecond
	rita.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	source, _ := admitSource(t, rita, "harbour")
	admitSource(t, rita, "customs")
	desktop := linkedDevice(t, rita)
	desktop.AwaitText("harbour:tip", "a tip")
	desktop.AwaitText("customs:tip", "a tip")
	desktop.Stop()

	must(rita.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "harbour", Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}}))(t)
	closed := func(p *testnet.Peer) func() bool {
		return func() bool { return len(must(p.Identity(ctx))(t).Aliases) == 1 && aliasHomes(t, p) == 1 }
	}
	until(t, "the alias to close", closed(rita))
	until(t, "the source's copy to go", func() bool { return len(must(source.Blobs(ctx))(t)) == 0 })
	desktop.Start()
	until(t, "it to close on the device that was away", closed(desktop))
	until(t, "it to stay closed", closed(rita))
	rita.AwaitText("customs:tip", "a tip")
	admitSource(t, rita, "harbour")
}

func TestASourceMovesFromTheEverydayKeyToAnAlias(t *testing.T) {
	testnet.Virtual(t, testASourceMovesFromTheEverydayKeyToAnAlias)
}

func testASourceMovesFromTheEverydayKeyToAnAlias(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	rita := testnet.Device(t, "rita", hosts...)
	newSpace(t, rita, "paper", hosts...)
	must(rita.Running.Spaces.CreateWith(ctx, client.SpaceRequest{Name: "old"}, peer.AnyHosts))(t) // as the first releases did
	rita.Write("old:papers/tip", "a tip", client.Saved)
	asksToMove := func() bool {
		return slices.ContainsFunc(must(rita.Status(ctx))(t).Problems, func(p string) bool { return strings.Contains(p, "source invite --from") })
	}
	_, err := rita.InviteSource(ctx, client.SourceRequest{From: "paper"})
	if wantCode(t, err, client.CodeInvalid); !asksToMove() {
		t.Error("the status does not ask for the move")
	}

	invited := must(rita.InviteSource(ctx, client.SourceRequest{Name: "new", Confirmed: true, From: "old"}))(t)
	content := must(rita.Get(ctx, testnet.Doc("old:we have moved.txt"), ""))(t)
	defer content.Close()
	note := string(must(io.ReadAll(content))(t))
	source := testnet.New(t, peer.InitOptions{Source: true}).Start()
	must(source.JoinWith(ctx, client.JoinRequest{Link: note, Timeout: client.Duration(testnet.Patience)}))(t)
	source.AwaitText("new:papers/tip", "a tip")
	if owners := must(source.Spaces(ctx))(t)[0].Owners; slices.Contains(owners, rita.Self.Person) || !strings.Contains(note, invited.Link) {
		t.Errorf("the owners are %v, and the note is %q", owners, note)
	}
	rita.AwaitText("old:papers/tip", "a tip")
	must(rita.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "old", Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}}))(t)
	if asksToMove() {
		t.Error("the status still asks for the move")
	}
}
