//go:build !js

package launcher

import (
	"context"
	"errors"
	"path/filepath"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/internal/ui/api"
	"harborline/internal/ui/cluster"
	"harborline/internal/ui/web"
)

// Open serves the app on a loopback port, or on a free one if port is 0. It starts no peer, and writes nothing.
func Open(ctx context.Context, config peer.Config, port uint16) (_ *App, err error) {
	if config.Home, err = filepath.Abs(config.Home); err != nil {
		return nil, err
	}
	a := &App{config: config, client: client.New(config.Home)}
	a.mu.Lock() // until there is a server for the operations to use
	defer a.mu.Unlock()
	a.life, a.stop = context.WithCancel(ctx)
	a.Server, err = web.Listen(a.client, port, a.setupOperations(), web.Operations{
		"setup/recover": web.Command(a.recover),
		"autostart":     web.Command(a.setAutostart),
		"source/begin":  web.Call(a.beginVisit),
		"quit":          web.Command(a.quit),
	})
	if err != nil {
		a.stop()
		return nil, err
	}
	return a, nil
}

func (a *App) openDoor() (err error) {
	if a.door == nil && a.life.Err() == nil {
		a.door, err = openDoor(a.config.Home, a.OneTimeURL)
	}
	return err
}

// RunPeer runs a peer and its API until work returns.
func RunPeer(ctx context.Context, config peer.Config, work func(*peer.Peer) error) (err error) {
	p, err := peer.Start(ctx, config)
	if err != nil {
		return err
	}
	removePID, err := cluster.WritePID(config.Home)
	defer func() { err = errors.Join(err, p.Close(), removePID()) }()
	if err != nil && config.Log != nil { // Only `cluster` needs the record, and a peer with a full disk must still serve.
		config.Log.Warn("the process's ID could not be recorded")
	}
	server, err := api.Serve(p)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, server.Close()) }()
	return work(p)
}
