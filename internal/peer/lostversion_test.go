package peer_test

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

func TestADeviceThatHasLostAnEntryGivesNoTextToNewReadersUntilItIsInSync(t *testing.T) {
	t.Parallel()
	ctx, hosts, disk := t.Context(), testnet.Community(t, 1), crashfs.New(1)
	ana, guest := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Guest", hosts...)
	ana.Stop()
	ana.Config.FS = disk
	newSpace(t, ana.Start(), "paper", hosts...)
	tip := testnet.Doc("paper:tip")
	ana.Write("paper:tip", "The clerk said so.", client.Replicated)
	ana.Write("paper:tip", "A source said so.", client.Replicated)
	redaction := must(hex.DecodeString(must(ana.Stat(ctx, tip))(t).Version))(t)
	ana.Write("paper:later", strings.Repeat("Ships wait. ", 500), client.Replicated)
	ana.Stop()
	hosts[0].Stop()
	for name, data := range disk.Files() {
		if at := bytes.Index(data, redaction); at >= 0 {
			disk.Rot(name, at)
		}
	}

	ana.Start()
	must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "wide", NoHosts: true}))(t)
	failures := map[string]error{}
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

	hosts[0].Start().ReleaseAll()
	until(t, "the move to be let through", func() bool {
		_, err := ana.Move(ctx, tip, testnet.Doc("wide:moved"), confirmed)
		return err == nil
	})
	ana.AwaitText("wide:moved", "A source said so.")
}
