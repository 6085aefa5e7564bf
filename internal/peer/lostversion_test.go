package peer_test

import (
	"bytes"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/input"
	"harborline/internal/authority"
	"harborline/internal/peer"
	"harborline/internal/sync/item"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

// rotFirst damages the first copy of some bytes. A version's ID is at the start of its entry.
func rotFirst(disk *crashfs.Mem, stored []byte) {
	for name, data := range disk.Files() {
		if at := bytes.Index(data, stored); at >= 0 {
			disk.Rot(name, at)
		}
	}
}

// redactAlone returns a device that has the only copy of paper:tip, and the version that cut the clerk from it.
func redactAlone(t *testing.T) (ana *testnet.Peer, disk *crashfs.Mem, redaction item.ID) {
	ana, disk = testnet.New(t, peer.InitOptions{Name: "Ana"}), crashfs.New(1)
	ana.Config.FS = disk
	newSpace(t, ana.Start(), "paper")
	ana.Write("paper:tip", "The clerk said so.", client.Local)
	ana.Write("paper:tip", "A source said so.", client.Local)
	ana.Write("paper:later", strings.Repeat("Ships wait. ", 500), client.Local)
	return ana, disk, must(item.ParseID(must(ana.Stat(t.Context(), testnet.Doc("paper:tip")))(t).Version))(t)
}

func TestASearchSaysThatItLeavesOutADamagedDocument(t *testing.T) {
	testnet.Virtual(t, testASearchSaysThatItLeavesOutADamagedDocument)
}

func testASearchSaysThatItLeavesOutADamagedDocument(t *testing.T) {
	ana, disk, redaction := redactAlone(t)
	space := must(input.ParseID[authority.SpaceID]("space", must(ana.Resolve(t.Context(), "paper"))(t).Space))(t)
	sealed := must(ana.Running.Hosting.Node.Reader.Item(space, redaction))(t).Sealed
	ana.Stop()
	rotFirst(disk, sealed)
	ana.Start()
	for _, word := range []string{"source", "clerk"} {
		found := must(ana.Search(t.Context(), client.SearchRequest{Query: word}))(t)
		if found.Total > 0 || len(found.LeftOut) != 1 || !strings.Contains(found.LeftOut[0].Reason, "damaged") {
			t.Errorf("a search for %q gives %+v", word, found)
		}
	}
}

func TestALostEntryThatNoOtherPeerHadIsToldOfUntilThatIsAccepted(t *testing.T) {
	testnet.Virtual(t, testALostEntryThatNoOtherPeerHadIsToldOfUntilThatIsAccepted)
}

func testALostEntryThatNoOtherPeerHadIsToldOfUntilThatIsAccepted(t *testing.T) {
	ana, disk, redaction := redactAlone(t)
	wantTold := func(want bool) {
		t.Helper()
		ana.Start().AwaitText("paper:tip", "The clerk said so.")
		problems, report := must(ana.Status(t.Context()))(t).Problems, must(ana.Verify(t.Context()))(t)
		if strings.Contains(strings.Join(problems, "\n"), "the disk has lost") != want || report.LostEntries != want {
			t.Errorf("the status has %q, and verify gives %+v", problems, report)
		}
	}
	ana.Stop()
	rotFirst(disk, redaction[:])
	wantTold(true)
	ana.Stop()
	wantTold(true)
	must(0, ana.AcceptLoss(t.Context()))(t)
	ana.Stop()
	wantTold(false)
}

func TestADeviceThatHasLostAnEntryGivesNoEarlierTextUntilItIsInSync(t *testing.T) {
	testnet.Virtual(t, testADeviceThatHasLostAnEntryGivesNoEarlierTextUntilItIsInSync)
}

func testADeviceThatHasLostAnEntryGivesNoEarlierTextUntilItIsInSync(t *testing.T) {
	ctx, hosts, disk := t.Context(), testnet.Community(t, 1), crashfs.New(1)
	ana, guest := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Guest", hosts...)
	ana.Stop()
	ana.Config.FS = disk
	newSpace(t, ana.Start(), "paper", hosts...)
	tip := testnet.Doc("paper:tip")
	ana.Write("paper:tip", "The clerk said so.", client.Replicated)
	ana.Write("paper:tip", "A source said so.", client.Replicated)
	redaction := must(item.ParseID(must(ana.Stat(ctx, tip))(t).Version))(t)
	ana.Write("paper:later", strings.Repeat("Ships wait. ", 500), client.Replicated)
	ana.Stop()
	hosts[0].Stop()
	rotFirst(disk, redaction[:])

	ana.Start()
	must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "wide", NoHosts: true}))(t)
	failures := map[string]error{}
	_, failures["stat"] = ana.Stat(ctx, tip)
	_, failures["get"] = ana.Get(ctx, tip, "")
	_, failures["share"] = ana.ShareDocument(ctx, client.ShareRequest{Doc: tip, Who: guest.Self.Card, Level: client.Read, Confirmed: true})
	_, failures["publish"] = ana.Publish(ctx, client.PublishRequest{Doc: tip, Wait: client.Local})
	_, failures["copy"] = ana.Copy(ctx, client.Selection{Doc: tip}, testnet.Doc("wide:copied"), confirmed)
	_, failures["move"] = ana.Move(ctx, tip, testnet.Doc("wide:moved"), confirmed)
	for act, err := range failures {
		if client.CodeOf(err) != client.CodeDamaged {
			t.Errorf("%s: %v", act, err)
		}
	}
	if t.Failed() {
		return
	}
	must(0, ana.AcceptLoss(ctx))(t)
	must(ana.Stat(ctx, testnet.Doc("paper:later")))(t)

	hosts[0].Start()
	until(t, "the move to be let through", func() bool {
		_, err := ana.Move(ctx, tip, testnet.Doc("wide:moved"), confirmed)
		return err == nil
	})
	ana.AwaitText("wide:moved", "A source said so.")
}
