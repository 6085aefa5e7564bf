package peer_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestMadeUpAddressesKeepNoPageFromTheGateway(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		peers := testnet.Community(t, 2)
		gateway, ana := peers[0].Running.Following, testnet.Device(t, "Ana", peers...)
		newSpace(t, ana, "paper", peers[1])
		ana.Write("paper:a", "The story.", client.Saved)
		page := must(item.ParseResourceID(must(ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc("paper:a")}))(t).Resource))(t)
		time.Sleep(time.Minute)

		var strangers sync.WaitGroup
		defer strangers.Wait()
		for i := range 1000 { // More than one request of a search holds.
			strangers.Go(func() {
				if _, err := gateway.Visit(ctx, item.ResourceID{byte(i), byte(i >> 8)}); client.CodeOf(err) != client.CodeNotFound {
					t.Errorf("a made-up address: %v", err)
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		began := time.Now()
		if text := must(io.ReadAll(must(gateway.Visit(ctx, page))(t)))(t); string(text) != "The story." || time.Since(began) > 3*time.Second {
			t.Errorf("read %q after %v", text, time.Since(began))
		}
	})
}
