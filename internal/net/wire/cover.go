package wire

import (
	"context"
	"crypto/tls"

	"harborline/internal/identity"
)

// Cover keeps a caller's address from the community peer that it calls. The call goes through a carrier or a bridge, whichever answers.
type Cover struct {
	// Carrier returns a connection whose frames are passed on to that peer.
	Carrier func(context.Context) (*Conn, error)
	// OwnBridge is that peer's bridge, if it has one. It is not used.
	OwnBridge string
}

// DialCovered is Dial under a cover.
func (e *Endpoint) DialCovered(ctx context.Context, target Target, protocol Protocol, cover Cover) (*Conn, error) {
	if err := e.config.MayShow(target.Key); err != nil {
		return nil, err
	}
	return e.dialListed(ctx, target, e.clientConfig(protocol, target.Key), cover)
}

// DialCoveredAnonymously is DialAnonymously under a cover.
func (e *Endpoint) DialCoveredAnonymously(ctx context.Context, target Target, cover Cover) (*Conn, error) {
	return e.dialWithNewKey(ctx, target, Mesh, cover)
}

// DialCarrier is DialAnonymously with no bridge, since that might be the very peer that is to be called.
func (e *Endpoint) DialCarrier(ctx context.Context, addr string, expect identity.DeviceID) (*Conn, error) {
	config, err := e.throwawayConfig(Mesh, expect)
	if err != nil {
		return nil, err
	}
	return e.dialDirectly(ctx, addr, config)
}

// dialUnbridged connects through the cover's carrier, or directly if there is no cover.
func (e *Endpoint) dialUnbridged(ctx context.Context, addr string, config *tls.Config, cover Cover) (*Conn, error) {
	if cover.Carrier == nil {
		return e.dialDirectly(ctx, addr, config)
	}
	carrier, err := cover.Carrier(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, e.Patience(handshakeTimeout))
	defer cancel()
	return e.secure(ctx, newTunnel(carrier), addr, tls.Client, config)
}
