// Package connect hands each connection to the gate as soon as it exists. It is the only package that sees
// both a raw connection and a [gate.Port], and it cannot reach the store.
package connect

import (
	"context"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
	"harborline/internal/sync/bundle"
	"harborline/internal/sync/gate"
)

// Dialer makes connections that are already the gate's.
type Dialer struct {
	endpoint *wire.Endpoint
	mesh     *mesh.Mesh
}

// NewDialer returns a dialer of one peer.
func NewDialer(endpoint *wire.Endpoint, m *mesh.Mesh) Dialer { return Dialer{endpoint, m} }

// Listed connects to a peer at its address in the directory.
func (d Dialer) Listed(ctx context.Context, device identity.DeviceID) (*gate.Port, error) {
	return gated(d.mesh.Dial(ctx, device))
}

// Direct connects to a person's device at an address.
func (d Dialer) Direct(ctx context.Context, address string, knock wire.Knock, device identity.DeviceID) (*gate.Port, error) {
	return gated(d.endpoint.DialDevice(ctx, address, knock, device))
}

// Spliced connects to a person's device through one of their home peers.
func (d Dialer) Spliced(ctx context.Context, person identity.PersonID, device identity.DeviceID) (*gate.Port, error) {
	return gated(d.mesh.Splice(ctx, person, device))
}

// Visit is an outsider's connection to a host.
type Visit struct {
	Port *gate.Port
	// SetDeadline bounds the reads and writes that follow.
	SetDeadline func(time.Time) error
}

// AsOutsider connects to a host under a key that is used for nothing else.
func (d Dialer) AsOutsider(ctx context.Context, address string, host identity.DeviceID) (Visit, error) {
	conn, err := d.endpoint.DialAsOutsider(ctx, address, host)
	if err != nil {
		return Visit{}, err
	}
	return Visit{gate.NewPort(conn), conn.SetDeadline}, nil
}

// Accept returns a [mesh.Config.OnSync] that gives each incoming connection to serve.
func Accept(serve func(*gate.Port)) func(*wire.Conn) {
	return func(conn *wire.Conn) { serve(gate.NewPort(conn)) }
}

// ToBundle returns the port through which a section of a bundle is written.
func ToBundle(w *bundle.Writer) *gate.Port { return gate.NewPort(w) }

// FromBundle returns the port from which one is read.
func FromBundle(r *bundle.Reader) *gate.Port { return gate.NewPort(r) }

func gated(conn *wire.Conn, err error) (*gate.Port, error) {
	if err != nil {
		return nil, err
	}
	return gate.NewPort(conn), nil
}
