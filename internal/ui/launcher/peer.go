package launcher

import (
	"context"
	"errors"

	"harborline/internal/peer"
	"harborline/internal/ui/api"
	"harborline/internal/ui/cluster"
)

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

// Serve runs a peer and its API until ctx ends, and restarts it when it asks. It calls started after the first start.
func Serve(ctx context.Context, config peer.Config, started func(*peer.Peer) error) (err error) {
	for first := true; err == nil && ctx.Err() == nil; first = false {
		err = RunPeer(ctx, config, func(p *peer.Peer) error {
			if first {
				if err := started(p); err != nil {
					return err
				}
			}
			select {
			case <-ctx.Done():
			case <-p.Restart():
				config.Passphrase = p.Home().Passphrase()
			}
			return nil
		})
	}
	return err
}
