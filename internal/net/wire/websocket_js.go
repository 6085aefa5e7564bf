package wire

import (
	"context"
	"errors"
	"net"
	"syscall/js"

	"harborline/internal/base/jscall"
)

// dialWebSocket uses the browser's, through openSocket of the phone app. The library's would neither hold a writer
// back nor close before a dead peer had answered. The pipe adds deadlines.
func (*Endpoint) dialWebSocket(ctx context.Context, url string) (net.Conn, error) {
	socket, err := jscall.Call(ctx, js.Global().Get("openSocket"), url)
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	open, cancel := context.WithCancel(context.Background())
	context.AfterFunc(open, func() {
		socket.Call("close")
		far.Close()
	})
	go func() {
		defer cancel()
		for {
			message, err := jscall.Call(open, socket.Get("read"))
			if err != nil {
				return
			}
			if _, err := far.Write(jscall.Bytes(message)); err != nil {
				return
			}
		}
	}()
	go func() { // If the socket fails, the reader ends the stream, after all that has arrived.
		for buffer := make([]byte, 2*recordSize); ; {
			n, err := far.Read(buffer)
			if err != nil {
				return
			}
			_, _ = jscall.Call(open, socket.Get("write"), jscall.Array(buffer[:n]))
		}
	}()
	return &webStream{near, cancel}, nil
}

// NoSockets is the network of a browser, in which only bridges lead anywhere.
type NoSockets struct{}

// Listen implements [Network].
func (NoSockets) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

// Dial implements [Network].
func (NoSockets) Dial(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }
