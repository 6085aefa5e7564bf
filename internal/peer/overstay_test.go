package peer_test

import (
	"bytes"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestWithoutHostsAColleagueSendsAnInviteeNothingAfterTheLastDay(t *testing.T) {
	testnet.Virtual(t, testWithoutHostsAColleagueSendsAnInviteeNothingAfterTheLastDay)
}

func testWithoutHostsAColleagueSendsAnInviteeNothingAfterTheLastDay(t *testing.T) {
	ctx, homes := t.Context(), testnet.Community(t, 1)
	ana, ben, sam, yan := testnet.Device(t, "Ana", homes...), testnet.Device(t, "Ben", homes...), testnet.Device(t, "Sam", homes...), testnet.Device(t, "Yan", homes...)
	must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	ana.Share(ben, "desk", client.Write)
	ana.Share(sam, "desk", client.Admin)
	sam.Share(yan, "desk", client.Write)
	awaitAnswer(t, ana, yan.Self.Card, "desk", true)
	sam.Stop()
	// Neither is running when the day comes, so nobody who may revoke the grant is in reach.
	yan.Stop()
	ben.Stop()
	end := time.Now().Add(3 * time.Second)
	must(ana.Grant(ctx, client.GrantRequest{Who: sam.Self.Card, Scope: "desk", Level: client.Admin, Until: end, Quiet: true, Waiting: client.Waiting{NoWait: true}}))(t)
	var terms bytes.Buffer
	wantCode(t, ana.ExportRecords(ctx, "desk", &terms), "")
	ana.Stop()
	time.Sleep(time.Until(end.Add(time.Second)))
	must(ben.Start().ImportRecords(ctx, &terms))(t)
	ben.Write("desk:after", "too late", client.Local)
	if answer := must(ben.Can(ctx, yan.Self.Card, client.Read, "desk"))(t); answer.Allowed {
		t.Errorf("after the last day: %s", answer.Why)
	}
	if who := must(ben.Who(ctx, "desk"))(t); len(who) != 2 {
		t.Errorf("after the last day: %+v", who)
	}

	// Yan can hear of the last day only from Ben, which shows that the two have met.
	yan.Start().Write("desk:draft", "from Yan", client.Local)
	until(t, "Yan to hear of the last day", func() bool {
		answer, err := yan.Can(ctx, yan.Self.Card, client.Read, "desk")
		return err == nil && !answer.Allowed
	})
	time.Sleep(time.Minute)
	if _, err := ben.ReadAll(ctx, testnet.Doc("desk:draft"), ""); err == nil {
		t.Error("the colleague shows what the invitee wrote after the last day")
	}
	if _, err := yan.ReadAll(ctx, testnet.Doc("desk:after"), ""); err == nil {
		t.Error("the invitee reads what was written after the last day")
	}
}
