package peer_test

import (
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/tools/testnet"
)

func TestWithoutHostsSavedWorkCountsThoughTheSpaceIsKeptOffItsRemover(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		key, hosts := identity.NewRecovery(), testnet.Community(t, 1)
		laptop, ben := deviceOf(t, key, hosts), testnet.Device(t, "Ben", hosts...)
		space := must(laptop.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper", NoHosts: true}))(t).Space
		laptop.Share(ben, "paper", client.Write)
		laptop.Write("paper:story", "hers", client.Saved)
		travel := independentOf(t, laptop, key)
		travel.AwaitText("paper:story", "hers")
		keepOff(t, laptop, travel, "paper", key)
		time.Sleep(time.Minute)
		retireLost(t, travel, laptop, key)
		time.Sleep(time.Minute)
		wantLockedOut(t, ben, laptop, space)
		ben.AwaitText("paper:story", "hers")
	})
}

func TestNewTermsWaitForTheRecordsThatAreOnTheirWay(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		hosts := testnet.Community(t, 3)
		ana, ada, sam := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Ada", hosts...), testnet.Device(t, "Sam", hosts...)
		newSpace(t, ana, "desk", hosts...)
		ana.Share(ada, "desk", client.Admin)
		ana.Share(sam, "desk", client.Read)
		ana.Stop()
		ada.Share(sam, "desk", client.Write)
		time.Sleep(20 * time.Second)
		network := new(testnet.Network)
		time.AfterFunc(time.Second, network.Silence(wire.Sync))
		ana.Config.Network = network
		ana.Start()
		must(ana.Grant(t.Context(), client.GrantRequest{Who: sam.Self.Card, Scope: "desk", Level: client.Read, Quiet: true, Waiting: patiently}))(t)
		time.Sleep(5 * time.Second)
		if answer := must(ada.Can(t.Context(), sam.Self.Person, client.Write, "desk"))(t); answer.Allowed {
			t.Errorf("he can still write: %s", answer.Why)
		}
	})
}

func TestNewTermsThatArePendingStaySoWhenTheyAreGivenAgain(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		host := testnet.Community(t, 1)[0]
		ana, sam, eve := testnet.Device(t, "Ana"), testnet.Device(t, "Sam"), testnet.Device(t, "Eve")
		newSpace(t, ana, "desk", host)
		ana.Share(sam, "desk", client.Write)
		offline(ana)
		for range 2 {
			if _, err := ana.Grant(t.Context(), client.GrantRequest{Who: sam.Self.Card, Scope: "desk", Level: client.Read}); client.CodeOf(err) != client.CodeTimeout {
				t.Fatalf("offline, lowering him ends with the error %v", err)
			}
		}
		must(ana.Grant(t.Context(), client.GrantRequest{Who: eve.Self.Card, Scope: "desk", Level: client.Read}))(t)
	})
}

func TestPastReadersOfAMovedDocumentIncludeThoseOfItsEarlierPlaces(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, host := t.Context(), testnet.Community(t, 1)[0]
		ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
		newSpace(t, ana, "desk", host)
		newSpace(t, ana, "other", host)
		ana.Share(ben, "desk", client.Read)
		ana.Write("desk:story", "text", client.Saved)
		ana.Write("other:notes", "other text", client.Saved)
		before := nextSecond()
		move := func(from, to string) {
			must(ana.Move(ctx, testnet.Doc(from), testnet.Doc(to), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
		}
		for _, name := range []string{"closed", "inner"} {
			must(ana.CreateGroup(ctx, "desk/"+name))(t)
		}
		move("desk:story", "desk/closed:story")
		move("desk/closed:story", "desk/inner:story")
		move("other:notes", "desk/inner:notes")
		time.Sleep(time.Minute)
		now := time.Now()
		for from, want := range map[time.Time]bool{before: true, now: false} {
			readers := must(ana.PastReaders(ctx, client.PastReadersRequest{Scope: "desk/inner:story", From: from, Until: now}))(t)
			if got := slices.ContainsFunc(readers.Access, func(a client.Access) bool { return a.Person == ben.Self.Person }); got != want {
				t.Errorf("from %v, a reader of the first place is listed: %t", from, got)
			}
			if _, err := ana.PastReaders(ctx, client.PastReadersRequest{Scope: "desk/inner:notes", From: from, Until: now}); (client.CodeOf(err) == client.CodeNotFound) != want {
				t.Errorf("from %v, the question about a document from another space ends with the error %v", from, err)
			}
		}
	})
}
