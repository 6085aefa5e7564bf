package peer_test

import (
	"io"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestASpaceWhoseNameHasNotArrivedIsNotDenied(t *testing.T) {
	testnet.Virtual(t, testASpaceWhoseNameHasNotArrivedIsNotDenied)
}

func testASpaceWhoseNameHasNotArrivedIsNotDenied(t *testing.T) {
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	ana := testnet.Device(t, "Ana", hosts...)
	space := newSpace(t, ana, "desk", hosts...).Space
	ana.Write("desk:a", "text", client.Replicated)
	until(t, "the list to be at a home peer", ana.Running.ListPublished)
	awaitNames(t, ana, hosts[0])
	ana.Wipe()
	for _, host := range hosts {
		host.Stop()
	}
	hosts[0].Start() // Alone it has no lease, so it gives only the records.
	ana.Start()
	until(t, "the records to be back", func() bool { return ana.ExportRecords(ctx, space, io.Discard) == nil })
	ana.Stop()
	_, err := ana.Start().Stat(ctx, testnet.Doc("desk:a"))
	wantCode(t, err, client.CodeUnavailable)

	hosts[1].Start()
	hosts[2].Start()
	ana.AwaitText("desk:a", "text")
	until(t, "a wrong name to be not found", func() bool {
		_, err := ana.Stat(ctx, testnet.Doc("dusk:a"))
		return client.CodeOf(err) == client.CodeNotFound
	})
}
