package peer_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// farFrom is a network on which only the way to one address can be slow.
type farFrom struct {
	testnet.Network
	address string
}

func (n *farFrom) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == n.address {
		return n.Network.Dial(ctx, address)
	}
	return n.TCP.Dial(ctx, address)
}

func TestANewcomerGetsItsBacklogFromAColleague(t *testing.T) {
	t.Parallel()
	slow.Test(t)
	hosts := testnet.Community(t, 1)
	ada := testnet.Device(t, "Ada", hosts...)
	newSpace(t, ada, "Courier", hosts...)
	texts := map[string]string{}
	for i := range 20 {
		noise := make([]byte, 150_000)
		rand.Read(noise)
		name := fmt.Sprint("Courier:scan", i)
		texts[name] = base64.StdEncoding.EncodeToString(noise)
		ada.Write(name, texts[name], client.Saved)
	}
	way := &farFrom{address: hosts[0].Config.Listen}
	lift := way.Throttle(20_000) // The host would take minutes.
	ben := testnet.New(t, peer.InitOptions{Name: "Ben"}, hosts...)
	ben.Config.Network = way
	ben.Start()
	befriend(t, ben, ada)
	must(ada.Grant(t.Context(), client.GrantRequest{Who: ben.Self.Card, Scope: "Courier", Level: client.Read}))(t)
	ben.AwaitStatus("to fetch from Ada", func(s client.Status) bool { return s.Neighbours.BytesFetched > 1e6 })
	ada.AwaitStatus("to say what she served", func(s client.Status) bool { return s.Neighbours.BytesServed > 1e6 })
	lift()
	for name, text := range texts {
		ben.AwaitText(name, text)
	}
}

func TestServingNeighboursFollowsTheSettings(t *testing.T) {
	testnet.Virtual(t, testServingNeighboursFollowsTheSettings)
}

func testServingNeighboursFollowsTheSettings(t *testing.T) {
	ada := testnet.Device(t, "Ada")
	after := func(settings client.Settings) *client.Neighbours {
		must(ada.SetSettings(t.Context(), settings))(t)
		return must(ada.Status(t.Context()))(t).Neighbours
	}
	if got := after(client.Settings{NeighbourRate: 5000}); got == nil || got.Rate != 5000 && !got.Metered {
		t.Errorf("with a limit: %+v", got)
	}
	if got := after(client.Settings{NoNeighbours: true}); got != nil {
		t.Errorf("turned off: %+v", got)
	}
	_, err := ada.SetSettings(t.Context(), client.Settings{NeighbourRate: -1})
	wantCode(t, err, client.CodeInvalid)
	ada.Stop()
	ada.Config.Listen = peer.Off
	if ada.Start(); after(client.Settings{}) != nil {
		t.Error("a device that gives out no address takes part")
	}
}
