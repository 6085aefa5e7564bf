package peer_test

import (
	"context"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestTheGatewayCallsAPageAbsentOnlyIfItKnows(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		peers := testnet.Community(t, 3)
		gateway, ana := peers[0].Running.Following, testnet.Device(t, "Ana", peers...)
		publish := func(space string, host *testnet.Peer) item.ResourceID {
			newSpace(t, ana, space, host)
			ana.Write(space+":a", "The story.", client.Saved)
			return must(item.ParseResourceID(must(ana.Publish(ctx, client.PublishRequest{Doc: testnet.Doc(space + ":a")}))(t).Resource))(t)
		}
		page, other, madeUp := publish("paper", peers[1]), publish("weekly", peers[2]), item.ResourceID{1}
		time.Sleep(time.Minute)
		wantCode(t, second(gateway.Visit(ctx, madeUp)), client.CodeNotFound)

		peers[1].Stop()
		for _, pause := range []time.Duration{0, 10 * time.Minute} { // The directory has it as up, and then as down.
			time.Sleep(pause)
			wantCode(t, second(gateway.Visit(ctx, page)), client.CodeUnavailable)
			must(gateway.Visit(ctx, other))(t)
		}
		must(ana.Withdraw(ctx, client.WithdrawRequest{Doc: testnet.Doc("weekly:a")}))(t)
		time.Sleep(time.Minute)
		wantCode(t, second(gateway.Visit(ctx, other)), client.CodeNotFound)
	})
}
