package peer_test

import (
	"bytes"
	"encoding/base64"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

func TestASpaceThatHasLostARecordIsReportedUntilItsUserGivesThatUp(t *testing.T) {
	ana, ben, ctx := testnet.New(t, peer.InitOptions{Name: "Ana"}), testnet.Device(t, "Ben"), t.Context()
	disk := crashfs.New(1)
	ana.Config.FS = disk
	newSpace(t, ana.Start(), "paper")
	ben.Stop()
	records := func() []string {
		var lines strings.Builder
		if err := ana.ExportRecords(ctx, "paper", &lines); err != nil {
			t.Fatal(err)
		}
		return strings.Fields(lines.String())
	}
	before := len(records())
	must(ana.Grant(ctx, client.GrantRequest{Scope: "paper", Who: ben.Self.Card, Level: client.Read}))(t)
	lost := must(base64.StdEncoding.DecodeString(records()[before]))(t)
	must(ana.Grant(ctx, client.GrantRequest{Scope: "paper", Who: testnet.Device(t, "Cam").Self.Card, Level: client.Read}))(t)
	space := must(ana.Resolve(ctx, "paper"))(t).Space
	ana.Stop()
	for name, data := range disk.Files() {
		disk.Rot(name, bytes.Index(data, lost))
		disk.Rot(name, bytes.LastIndex(data, lost))
	}

	if report := must(ana.Start().Verify(ctx))(t); report.Damaged != 1 || report.Repaired != 0 {
		t.Errorf("verify says %+v", report)
	}
	_, err := ana.Offboard(ctx, client.OffboardRequest{Who: ben.Self.Card})
	wantCode(t, err, client.CodeDamaged)
	if !testing.Short() { // A refusal first waits 10 s for the space.
		if _, err := ana.Resolve(ctx, space); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("the refusal does not tell of the damage: %v", err)
		}
	}
	wantCode(t, ana.CancelJoin(ctx, space), client.CodeNotFound)

	if err := ana.GiveUpLostRecords(ctx); err != nil {
		t.Fatal(err)
	}
	until(t, "the space's name to be read", func() bool { _, err := ana.Resolve(ctx, "paper"); return err == nil })
	ana.Write("paper:story.md", "text", client.Local)
	if report := must(ana.Verify(ctx))(t); report.Damaged != 0 {
		t.Errorf("verify still says %+v", report)
	}
}
