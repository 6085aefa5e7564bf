package wire

import (
	"context"
	"net"
	"time"

	"github.com/coder/websocket"
)

// webStream is a byte stream made of a WebSocket's messages.
type webStream struct {
	net.Conn
	cancel context.CancelFunc
}

func newWebStream(socket *websocket.Conn) net.Conn {
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { _ = socket.CloseNow() }) // it fails only if it is closed
	return &webStream{websocket.NetConn(ctx, socket, websocket.MessageBinary), cancel}
}

// Close does not wait for the other side, as a WebSocket's own would.
func (s *webStream) Close() error {
	s.cancel()
	return s.SetDeadline(time.Time{}) // Its timers would keep it in memory.
}
