package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestAnOwnerGivesUpAFormerHostThatHadNoLease(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		ana, sam, lost := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Sam", hosts...), hosts[2].Self.Device
		newSpace(t, ana, "desk", hosts...)
		ana.Share(sam, "desk", client.Read)
		must(ana.SetLease(ctx, client.LeaseRequest{Space: "desk", None: true, Waiting: patiently}))(t)
		time.Sleep(time.Minute)
		hosts[2].Stop()
		time.Sleep(time.Minute)
		must(ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: lost, Waiting: patiently}))(t)
		must(ana.SetLease(ctx, client.LeaseRequest{Space: "desk", Length: client.Duration(time.Minute), Waiting: patiently}))(t)
		time.Sleep(5 * time.Minute)
		_, err := ana.Revoke(ctx, client.RevokeRequest{Who: sam.Self.Person, Scope: "desk"})
		if wantCode(t, err, client.CodeTimeout); !strings.Contains(err.Error(), lost[:12]) {
			t.Fatalf("it does not name the host: %v", err)
		}
		must(ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: lost[:12], Waiting: patiently}))(t)
		ana.AwaitStatus("the removal to be confirmed", func(s client.Status) bool { return len(s.Spaces[0].Pending) == 0 })
		_, err = ana.RemoveHost(ctx, "desk", lost)
		wantCode(t, err, client.CodeNotFound)
	})
}

func TestTheStatusTellsOfAShareThatOutlivesItsStory(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		device := func(name string) *testnet.Peer { return testnet.Device(t, name, hosts...) }
		ana, ada, ben, lawyer := device("Ana"), device("Ada"), device("Ben"), device("Lawyer")
		newSpace(t, ana, "desk", hosts...)
		ana.Share(ada, "desk", client.Admin)
		ana.Share(ben, "desk", client.Write)
		time.Sleep(time.Minute)
		ana.Stop()
		for _, doc := range []string{"desk:early", "desk:late", "desk:kept"} {
			ben.Write(doc, "text", client.Replicated)
			ada.AwaitText(doc, "text")
			must(ada.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(doc), Who: lawyer.Self.Card, Level: client.Read}))(t)
		}
		wantTold := func(want int) {
			t.Helper()
			time.Sleep(time.Minute)
			told := slices.DeleteFunc(must(ben.Status(ctx))(t).Problems, func(p string) bool { return !strings.Contains(p, "a guest still has it") })
			if len(told) != want || want > 0 && !strings.Contains(told[0], "desk:late") {
				t.Fatalf("the status says %q", told)
			}
		}
		wantTold(0)
		must(ben.Remove(ctx, testnet.Doc("desk:early"), client.WriteOptions{Wait: client.Local}))(t)
		wantTold(0)
		must(ada.Revoke(ctx, client.RevokeRequest{Who: ada.Self.Person, Scope: "desk", KeepInvitees: true, Waiting: patiently}))(t)
		wantTold(0)
		must(ben.Remove(ctx, testnet.Doc("desk:late"), client.WriteOptions{Wait: client.Local}))(t)
		wantTold(1)
		ben.Stop()
		ben.Start()
		wantTold(1)
		ana.Start()
		time.Sleep(time.Minute)
		wantTold(0)
	})
}
