package peer_test

import (
	"runtime"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/tools/testnet"
)

func TestSomeoneWhoIsLetInAgainIsNeverToldThatThereIsNothing(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	ana, ben := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Ben", hosts...)
	space := must(authority.ParseSpaceID(newSpace(t, ana, "paper").Space))(t)
	must(ana.CreateGroup(ctx, "paper/desk"))(t)
	ana.Write("paper/desk:story", "text", client.Replicated)
	isIn := func() bool { return len(ben.Running.Arrival.Catalog.ReadableScopes(space)) == 2 }
	ana.Share(ben, "paper", client.Read)
	for range 40 {
		must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: "paper/desk", Level: client.Read}))(t)
		for began := time.Now(); !isIn() && time.Since(began) < testnet.Patience; { // The moment is too short for a pause.
			runtime.Gosched()
		}
		until(t, "Ben to read it", func() bool {
			_, err := ben.ReadAll(ctx, testnet.Doc("paper/desk:story"), "")
			if client.CodeOf(err) == client.CodeNotFound {
				t.Fatal(err)
			}
			return err == nil
		})
		must(ana.Revoke(ctx, client.RevokeRequest{Who: ben.Self.Person, Scope: "paper/desk", Waiting: patiently}))(t)
		until(t, "Ben to be out", func() bool { return !isIn() })
	}
}
