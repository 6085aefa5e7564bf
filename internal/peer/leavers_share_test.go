package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestADeletionSaysSoIfALeaversShareOutlivesIt(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 3)
		device := func(name string) *testnet.Peer { return testnet.Device(t, name, hosts...) }
		ana, ada, ben, lawyer := device("Ana"), device("Ada"), device("Ben"), device("Lawyer")
		newSpace(t, ana, "desk", hosts...)
		ana.Share(ada, "desk", client.Admin)
		ana.Share(ben, "desk", client.Write)
		shared := []string{"desk:early", "desk:late", "desk:folder/late", "desk:last"}
		for _, doc := range append(shared, "desk:unshared") {
			ben.Write(doc, "text", client.Replicated)
			ada.AwaitText(doc, "text")
		}
		ana.Stop()
		for _, doc := range shared {
			must(ada.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(doc), Who: lawyer.Self.Card, Level: client.Read}))(t)
		}
		time.Sleep(10 * time.Second)
		remove := func(doc string) error {
			_, err := ben.Remove(ctx, testnet.Doc(doc), client.WriteOptions{})
			return err
		}
		if err := remove("desk:early"); err != nil {
			t.Errorf("while she is an admin: %v", err)
		}
		must(ada.Revoke(ctx, client.RevokeRequest{Who: ada.Self.Person, Scope: "desk", KeepInvitees: true, Waiting: patiently}))(t)
		time.Sleep(10 * time.Second)
		_, ofFolder := ben.RemoveTree(ctx, testnet.Doc("desk:folder/"), client.WriteOptions{})
		for _, err := range []error{remove("desk:late"), ofFolder} {
			if wantCode(t, err, client.CodeTimeout); !strings.Contains(err.Error(), "a guest still has it") {
				t.Errorf("after she has left: %v", err)
			}
		}
		if err := remove("desk:unshared"); err != nil {
			t.Errorf("with no guest: %v", err)
		}
		ana.Start()
		time.Sleep(time.Minute)
		if err := remove("desk:last"); err != nil {
			t.Errorf("once another admin has been online: %v", err)
		}
	})
}
