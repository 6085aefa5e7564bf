package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/net/netutil"

	"harborline/client"
	"harborline/internal/peer"
)

// errStopping tells a request that it was not its caller who cancelled it.
var errStopping = errors.New("the peer is stopping")

// Server serves a peer's API.
type Server struct {
	socket  string
	monitor net.Addr
	servers []*http.Server
	cancel  context.CancelCauseFunc
	serving sync.WaitGroup
}

// Serve puts the API on the Unix socket in p's home, and its metrics and
// health on the peer's TCP address for them, if it has one. It returns once
// both accept connections.
func Serve(p *peer.Peer) (*Server, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	s := &Server{socket: filepath.Join(p.Home().Dir(), client.SocketName), cancel: cancel}
	socket, err := s.listen()
	if err != nil {
		cancel(errStopping)
		return nil, fmt.Errorf("opening the API's socket: %w", err)
	}
	s.start(ctx, socket, &http.Server{Handler: Handler(p), ReadHeaderTimeout: headerTimeout, ConnContext: widen})

	if err := s.startGateway(ctx, p); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if address := p.MetricsAddress(); address != "" {
		tcp, err := net.Listen("tcp", address)
		if err != nil {
			return nil, errors.Join(
				client.Errorf(client.CodeUnavailable, "cannot serve metrics: %v", err).WithHint("pass another address with --metrics, or `--metrics off`"),
				s.Close())
		}
		s.monitor = tcp.Addr()
		s.start(ctx, netutil.LimitListener(tcp, maxMonitorConns),
			&http.Server{Handler: monitorHandler(p), ReadTimeout: monitorTimeout, WriteTimeout: monitorTimeout})
	}
	return s, nil
}

// widen lets a download run ahead of its reader, where the system allows so large a buffer.
func widen(ctx context.Context, conn net.Conn) context.Context {
	if socket, ok := conn.(*net.UnixConn); ok {
		_ = socket.SetWriteBuffer(sendBuffer) // without it, a download is only slower
	}
	return ctx
}

// listen binds the socket. The peer holds the home's lock, so a socket that is
// already there was left by a crash.
func (s *Server) listen() (listener *net.UnixListener, err error) {
	if err := s.removeSocket(); err != nil {
		return nil, err
	}
	err = client.WithSocketPath(filepath.Dir(s.socket), func(path string) (err error) {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
		return err
	})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // the path that it was bound by may be gone
	return listener, nil
}

func (s *Server) removeSocket() error {
	if err := os.Remove(s.socket); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *Server) start(ctx context.Context, listener net.Listener, server *http.Server) {
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	s.servers = append(s.servers, server)
	s.serving.Go(func() { _ = server.Serve(listener) }) // it retries what it can, and returns on Close
}

// MetricsAddr returns the TCP address of the metrics, or nil if there is none.
func (s *Server) MetricsAddr() net.Addr { return s.monitor }

// Close cancels the requests in progress, ends the event streams and removes the socket.
func (s *Server) Close() error {
	s.cancel(errStopping)
	ctx, cancel := context.WithTimeout(context.Background(), shutdownGrace)
	defer cancel()
	for _, server := range s.servers {
		if server.Shutdown(ctx) != nil {
			_ = server.Close()
		}
	}
	s.serving.Wait()
	return s.removeSocket()
}
