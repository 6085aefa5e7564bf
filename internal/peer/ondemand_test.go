package peer_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/base/bubble"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// weakSignal neither connects nor refuses.
type weakSignal struct{}

func (weakSignal) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func (weakSignal) Dial(ctx context.Context, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAPhoneThatHasReachedNobodyAnswersFromItsCopy(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	phone := testnet.Device(t, "reporter", host)
	newSpace(t, phone, "paper", host)
	phone.Write("paper:a", "first", client.Saved)
	phone.Stop()
	host.Stop()
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		p := must(peer.Start(t.Context(), peer.Config{Home: phone.Config.Home, Listen: peer.Off, Network: weakSignal{}, OnDemand: true}))(t)
		defer p.Close()
		spaces := p.Spaces.List()
		fresh := must(p.Arrival.AwaitItems(must(p.Names.Scope("paper"))(t), time.Now()))(t)
		if waited := time.Since(began); waited > time.Second || len(spaces) != 1 || fresh.Current {
			t.Errorf("after %v of virtual time: %d spaces, %+v", waited, len(spaces), fresh)
		}
	})
}
