package check

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// spaceChannel is the one channel that a puppet opens.
const spaceChannel protocol.Channel = 1

var errHungUp = errors.New("the peer closed the connection")

// target is one of the run's peers, as seen from the network.
type target struct {
	device  identity.DeviceID
	address string
	// personal is set for a person's device, which answers only those who knock.
	personal bool
}

func (t target) dial(ctx context.Context, from *wire.Endpoint) (*wire.Conn, error) {
	if t.personal {
		return from.DialDevice(ctx, t.address, wire.KnockOf(t.device), t.device)
	}
	return from.Dial(ctx, t.address, wire.Sync, t.device)
}

// puppet is a connection that speaks the real protocol, and says whatever the
// drill tells it to.
type puppet struct {
	conn *wire.Conn
	// inbox has room for nothing, so a puppet that is not being asked does not read.
	inbox    chan protocol.Message
	closed   chan struct{}
	close    func()
	requests uint32
}

func dialPuppet(ctx context.Context, network wire.Network, as *identity.Device, to target) (*puppet, error) {
	endpoint, err := wire.New(wire.Config{Device: as, Network: network})
	if err != nil {
		return nil, err
	}
	conn, err := to.dial(ctx, endpoint)
	if err != nil {
		return nil, err
	}
	p := &puppet{conn: conn, inbox: make(chan protocol.Message), closed: make(chan struct{})}
	p.close = sync.OnceFunc(func() {
		close(p.closed)
		_ = conn.Close()
	})
	go p.listen()
	p.say(0, &protocol.Hello{Chain: as.Chain().Marshal()})
	return p, nil
}

func (p *puppet) listen() {
	defer close(p.inbox)
	for {
		frame, err := p.conn.ReadFrame()
		if err != nil {
			return
		}
		_, m, err := protocol.Decode(frame)
		if err != nil {
			return
		}
		switch m.(type) {
		case *protocol.Beat:
		case *protocol.Ping:
			p.say(0, &protocol.Pong{})
		default:
			select {
			case p.inbox <- m:
			case <-p.closed:
				return
			}
		}
	}
}

// say ignores errors: a broken connection shows at the next read.
func (p *puppet) say(ch protocol.Channel, m protocol.Message) {
	_ = p.conn.WriteFrame(protocol.Encode(ch, m)...)
}

// await reads until a message is the one wanted.
func (p *puppet) await(ctx context.Context, limit time.Duration, wanted func(protocol.Message) bool) (protocol.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		select {
		case m, ok := <-p.inbox:
			if !ok {
				return nil, errHungUp
			} else if wanted(m) {
				return m, nil
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("waiting for peer %v: %w", short(p.conn.Peer()), ctx.Err())
		}
	}
}

// open names a space and returns the peer's answer.
func (p *puppet) open(ctx context.Context, space authority.SpaceID, mode protocol.Mode) (protocol.Message, error) {
	p.say(spaceChannel, &protocol.Open{Space: space, Mode: mode, Standing: protocol.Ready})
	return p.await(ctx, stall, func(protocol.Message) bool { return true })
}

// join opens a space and claims to hold the given heads.
func (p *puppet) join(ctx context.Context, space authority.SpaceID, mode protocol.Mode, heads []authority.RecordID) error {
	_, err := p.open(ctx, space, mode)
	p.say(spaceChannel, &protocol.Heads{Standing: protocol.Ready, Heads: heads})
	return err
}

// fetch asks for a blob, and describes the reply in a way that is equal for equal replies.
func (p *puppet) fetch(ctx context.Context, resource item.ResourceID, blob item.BlobID) (string, error) {
	p.requests++
	p.say(0, &protocol.Fetch{Request: p.requests, Resource: resource, Blob: blob})
	m, err := p.await(ctx, stall, func(m protocol.Message) bool {
		switch m := m.(type) {
		case *protocol.Blob:
			return m.Request == p.requests
		case *protocol.Absent:
			return m.Request == p.requests
		}
		return false
	})
	if errors.Is(err, errHungUp) {
		return "a closed connection", nil
	} else if _, ok := m.(*protocol.Blob); ok {
		return replyBlob, nil
	}
	return "a refusal", err
}

const replyBlob = "a blob"

// push offers an item with whatever payload, and asks for a receipt.
func (p *puppet) push(it *item.Item, payload []byte) {
	p.say(spaceChannel, &protocol.Item{Flags: protocol.Live | protocol.WantReceipt, Item: it, Payload: payload})
}

func isReceipt(m protocol.Message) bool {
	_, ok := m.(*protocol.Receipt)
	return ok
}
