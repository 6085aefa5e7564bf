package launcher

import (
	"context"

	"harborline/internal/peer"
)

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
