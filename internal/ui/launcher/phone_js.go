package launcher

import (
	"context"
	"errors"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/internal/ui/api"
	"harborline/internal/ui/web"
)

// socket stands for that of the one home that a browser has.
var socket api.Pipe

// OpenOnPhone returns the app for the worker of a browser, which gives it its requests. It starts no peer, and writes nothing.
func OpenOnPhone(ctx context.Context, config peer.Config, settings client.Settings) *App {
	a := &App{config: config, client: socket.Client(), firstSettings: settings, phone: true}
	a.life, a.stop = context.WithCancel(ctx)
	a.Server = web.ForPhone(a.client, a.setupOperations())
	return a
}

// openDoor has nobody to open it to.
func (*App) openDoor() error { return nil }

// RunPeer runs a peer and its API until work returns.
func RunPeer(ctx context.Context, config peer.Config, work func(*peer.Peer) error) (err error) {
	p, err := peer.Start(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	defer socket.Serve(p)()
	return work(p)
}
