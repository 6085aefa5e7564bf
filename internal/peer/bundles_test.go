package peer_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// pair is two colleagues in a space without hosts. Ben has stopped, so that nothing reaches him but by a file.
func pair(t *testing.T) (ada, ben *testnet.Peer) {
	t.Helper()
	ada, ben = testnet.Device(t, "Ada"), testnet.Device(t, "Ben")
	must(ada.CreateSpace(t.Context(), client.SpaceRequest{Name: "Courier", NoHosts: true}))(t)
	ada.Write("Courier:first.md", "first", client.Local)
	ada.Share(ben, "Courier", client.Write)
	ben.AwaitText("Courier:first.md", "first")
	ben.Stop()
	return ada, ben
}

func bundleFor(t *testing.T, from, to *testnet.Peer) []byte {
	t.Helper()
	made := must(from.ExportBundle(t.Context(), client.BundleRequest{Space: "Courier", Who: to.Self.Card}))(t)
	defer made.Close()
	return must(io.ReadAll(made))(t)
}

func takeBundle(t *testing.T, p *testnet.Peer, file []byte) client.BundleImported {
	t.Helper()
	return must(p.ImportBundle(t.Context(), bytes.NewReader(file)))(t)
}

func TestABundleCarriesWhatOneColleagueMayHold(t *testing.T) {
	testnet.Virtual(t, testABundleCarriesWhatOneColleagueMayHold)
}

func testABundleCarriesWhatOneColleagueMayHold(t *testing.T) {
	ada, ben := pair(t)
	ada.Stop()
	ada.Config.ArchiveBatch = 4
	ada.Start()
	long := strings.Repeat("The harbour was dredged at night. ", 20_000)
	ada.Write("Courier:long.md", long, client.Local)
	for i := range 20 {
		ada.Write("Courier:first.md", strings.Repeat("again ", i+1), client.Local)
	}
	before := len(bundleFor(t, ada, ben))
	must(ada.CreateGroup(t.Context(), "Courier/closed"))(t)
	ada.Write("Courier/closed:secret.md", strings.ToUpper(long), client.Local)
	file := bundleFor(t, ada, ben)
	if len(file) > before+10_000 || bytes.Contains(file, []byte("Courier")) {
		t.Errorf("a closed group took the file from %d to %d bytes, or it shows a name", before, len(file))
	}
	ada.Stop()

	ben.Start()
	if got := takeBundle(t, ben, file); got.Versions != 21 || got.Records == 0 || got.LeftOut > 0 {
		t.Errorf("it brought %+v", got)
	}
	ben.AwaitText("Courier:long.md", long)
	if got := takeBundle(t, ben, file); got.Versions+got.Records+got.LeftOut > 0 {
		t.Errorf("the second time it brought %+v", got)
	}
	ben.Write("Courier:reply.md", "seen", client.Local)
	file = bundleFor(t, ben, ada)
	ben.Stop()
	takeBundle(t, ada.Start(), file)
	ada.AwaitText("Courier:reply.md", "seen")
}

func TestNoBundleIsMadeForSomeoneWithoutAccess(t *testing.T) {
	testnet.Virtual(t, testNoBundleIsMadeForSomeoneWithoutAccess)
}

func testNoBundleIsMadeForSomeoneWithoutAccess(t *testing.T) {
	ada, ben := pair(t)
	stranger := testnet.Device(t, "Eve")
	_, err := stranger.ImportBundle(t.Context(), bytes.NewReader(bundleFor(t, ada, ben)))
	wantCode(t, err, client.CodeInvalid)
	must(ada.Revoke(t.Context(), client.RevokeRequest{Who: ben.Self.Card, Scope: "Courier", Waiting: client.Waiting{NoWait: true}}))(t)
	for _, to := range []*testnet.Peer{ben, stranger} {
		_, err := ada.ExportBundle(t.Context(), client.BundleRequest{Space: "Courier", Who: to.Self.Card})
		wantCode(t, err, client.CodeForbidden)
	}
}

func TestNoBundleIsMadeWithoutALease(t *testing.T) {
	testnet.Virtual(t, testNoBundleIsMadeWithoutALease)
}

func testNoBundleIsMadeWithoutALease(t *testing.T) {
	hosts := testnet.Community(t, 3)
	ada, ben := testnet.Device(t, "Ada", hosts...), testnet.Device(t, "Ben", hosts...)
	newSpace(t, ada, "Courier", hosts...)
	ada.Write("Courier:first.md", "first", client.Saved)
	ada.Share(ben, "Courier", client.Write)
	ben.AwaitText("Courier:first.md", "first")
	for _, p := range append(hosts, ada, ben) {
		p.Stop()
	}
	_, err := ben.Start().ExportBundle(t.Context(), client.BundleRequest{Space: "Courier", Who: ada.Self.Card})
	wantCode(t, err, client.CodeUnavailable)
}

func TestABundleBringsARemovalAndTheKeyThatFollowsIt(t *testing.T) {
	testnet.Virtual(t, testABundleBringsARemovalAndTheKeyThatFollowsIt)
}

func testABundleBringsARemovalAndTheKeyThatFollowsIt(t *testing.T) {
	ada, ben := pair(t)
	cam := testnet.Device(t, "Cam")
	ada.Share(cam, "Courier", client.Write)
	cam.AwaitText("Courier:first.md", "first")
	cam.Write("Courier:cam.md", "from a newcomer", client.Saved)
	fromNewcomer := bundleFor(t, cam, ben)
	cam.Stop()
	must(ada.Revoke(t.Context(), client.RevokeRequest{Who: cam.Self.Card, Scope: "Courier", Waiting: client.Waiting{NoWait: true}}))(t)
	ada.Write("Courier:after.md", "without Cam", client.Local)
	file := bundleFor(t, ada, ben)
	ada.Stop()
	takeBundle(t, ben.Start(), fromNewcomer)
	ben.AwaitText("Courier:cam.md", "from a newcomer")
	takeBundle(t, ben, file)
	ben.AwaitText("Courier:after.md", "without Cam")
	_, err := ben.ExportBundle(t.Context(), client.BundleRequest{Space: "Courier", Who: cam.Self.Card})
	wantCode(t, err, client.CodeForbidden)
}

func TestADamagedBundleIsRefusedAndASoundCopyThenWorks(t *testing.T) {
	testnet.Virtual(t, testADamagedBundleIsRefusedAndASoundCopyThenWorks)
}

func testADamagedBundleIsRefusedAndASoundCopyThenWorks(t *testing.T) {
	ada, ben := pair(t)
	ada.Write("Courier:second.md", "second", client.Local)
	file := bundleFor(t, ada, ben)
	ada.Stop()
	ben.Start()
	bad := [][]byte{nil, []byte("a letter"), file[:len(file)/2], file[:len(file)-24]}
	for _, at := range []int{21, 40, len(file) / 2, len(file) - 10} {
		flipped := slices.Clone(file)
		flipped[at] ^= 0x80
		bad = append(bad, flipped)
	}
	for _, damaged := range bad {
		_, err := ben.ImportBundle(t.Context(), bytes.NewReader(damaged))
		wantCode(t, err, client.CodeInvalid)
	}
	takeBundle(t, ben, file)
	ben.AwaitText("Courier:second.md", "second")
}
