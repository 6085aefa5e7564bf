// Package wire connects peers. It offers framed connections over mutual TLS 1.3, in which each side
// proves a device key, and it limits what strangers and reconnect waves can cost a listener.
package wire

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/release"
)

// Config describes an Endpoint. Only Device is required.
type Config struct {
	Device *identity.Device
	// Network defaults to TCP.
	Network Network
	// HTTPProxy is the way to bridges. The default is what the environment says, in HTTPS_PROXY.
	HTTPProxy *url.URL
	// NoHTTPProxy has bridges dialled directly, whatever the environment says.
	NoHTTPProxy bool
	// BridgeAuthorities sign bridges' certificates. The default is the system's.
	BridgeAuthorities *x509.CertPool
	// Tap, if set, sees each Sync frame just before its first byte is written. It must not keep the frame.
	Tap func(to identity.DeviceID, frame [][]byte)
	// OnMismatch, if set, hears of each handshake that fails with ErrVersion. The address is empty unless this side dialled it.
	OnMismatch func(peer identity.DeviceID, addr string, theirs release.Info)
	// OnMatch, if set, hears of each that succeeds.
	OnMatch func(peer identity.DeviceID, theirs release.Info)
	// Release is what the device says about its program. The default is [release.This].
	Release release.Info
	// MayShow, if set, is asked before each dial that would show a peer this device's key and address.
	MayShow func(peer identity.DeviceID) error
	// MaxConns caps the inbound connections of a listener. The default is 16,384.
	MaxConns int
	// HandshakesPerSecond paces the inbound handshakes of a listener. The default is 1,500.
	HandshakesPerSecond int
}

// Endpoint dials and accepts connections for one device. It is safe for concurrent use.
type Endpoint struct {
	config   Config
	cert     tls.Certificate
	totals   counters
	dials    dialTimes
	fallback fallback
}

// Stats are an endpoint's totals, over all protocols.
type Stats struct {
	Sent, Received uint64 // raw bytes, TLS included
	Handshakes     uint64 // completed, in either direction
	Refused        uint64 // inbound connections turned away or failed before they were established
	Open           int    // connections now
}

// New returns an endpoint that proves the key of config.Device.
func New(config Config) (*Endpoint, error) {
	if config.Device == nil {
		return nil, errors.New("an endpoint needs a device key")
	}
	if config.MaxConns < 0 || config.HandshakesPerSecond < 0 {
		return nil, errors.New("connection limits cannot be negative")
	}
	if config.Network == nil {
		config.Network = TCP{}
	}
	if config.MayShow == nil {
		config.MayShow = func(identity.DeviceID) error { return nil }
	}
	config.MaxConns = cmp.Or(config.MaxConns, defaultMaxConns)
	config.HandshakesPerSecond = cmp.Or(config.HandshakesPerSecond, defaultHandshakesPerSecond)
	config.Release = cmp.Or(config.Release, release.This())
	cert, err := certificate(config.Device.Signer(), config.Release)
	if err != nil {
		return nil, err
	}
	return &Endpoint{config: config, cert: cert}, nil
}

// Stats returns the totals so far.
func (e *Endpoint) Stats() Stats {
	return Stats{
		Sent:       e.totals.sent.Load(),
		Received:   e.totals.received.Load(),
		Handshakes: e.totals.handshakes.Load(),
		Refused:    e.totals.refused.Load(),
		Open:       int(e.totals.open.Load()),
	}
}

// Listen opens a listener on the endpoint's network, for Serve.
func (e *Endpoint) Listen(addr string) (net.Listener, error) {
	return e.config.Network.Listen(addr)
}

// Dial connects as this device to the peer with the expected key. A peer with another key never
// learns who dialled. The context bounds the attempt, not the life of the connection.
func (e *Endpoint) Dial(ctx context.Context, addr string, protocol Protocol, expect identity.DeviceID) (*Conn, error) {
	if err := e.config.MayShow(expect); err != nil {
		return nil, err
	}
	return e.dialListed(ctx, Target{expect, addr}, e.clientConfig(protocol, expect), Cover{})
}

// MayShow reports whether a peer may be dialled as this device.
func (e *Endpoint) MayShow(peer identity.DeviceID) bool { return e.config.MayShow(peer) == nil }

// DialAnonymously opens a Mesh connection with a key that is used for nothing else. A zero expect
// accepts whoever answers.
func (e *Endpoint) DialAnonymously(ctx context.Context, addr string, expect identity.DeviceID) (*Conn, error) {
	return e.dialWithNewKey(ctx, Target{expect, addr}, Mesh, Cover{})
}

// DialAsOutsider is DialAnonymously for a Sync connection, on which only public documents can be had.
func (e *Endpoint) DialAsOutsider(ctx context.Context, addr string, expect identity.DeviceID) (*Conn, error) {
	return e.dialWithNewKey(ctx, Target{expect, addr}, Sync, Cover{})
}

// DialForRelease is DialAnonymously for a Release connection.
func (e *Endpoint) DialForRelease(ctx context.Context, addr string, expect identity.DeviceID) (*Conn, error) {
	return e.dialWithNewKey(ctx, Target{expect, addr}, Release, Cover{})
}

func (e *Endpoint) dialWithNewKey(ctx context.Context, target Target, protocol Protocol, cover Cover) (*Conn, error) {
	config, err := e.throwawayConfig(protocol, target.Key)
	if err != nil {
		return nil, err
	}
	return e.dialListed(ctx, target, config, cover)
}

func (e *Endpoint) throwawayConfig(protocol Protocol, expect identity.DeviceID) (*tls.Config, error) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	cert, err := certificate(key, e.config.Release.Unnamed())
	if err != nil {
		return nil, err
	}
	config := tlsConfig(cert, protocol)
	if expect != (identity.DeviceID{}) {
		config.VerifyConnection = pin(expect)
	}
	return config, nil
}

func (e *Endpoint) clientConfig(protocol Protocol, expect identity.DeviceID) *tls.Config {
	config := tlsConfig(e.cert, protocol)
	config.VerifyConnection = pin(expect)
	return config
}

func (e *Endpoint) dialDirectly(ctx context.Context, addr string, config *tls.Config) (*Conn, error) {
	began := time.Now()
	connecting, cancel := context.WithTimeout(ctx, maxPatience)
	defer cancel()
	stream, err := e.config.Network.Dial(connecting, addr)
	if err != nil {
		return nil, err
	}
	shaking, cancel := context.WithTimeout(ctx, max(handshakeTimeout, slowDialFactor*time.Since(began)))
	defer cancel()
	c, err := e.secure(shaking, stream, addr, tls.Client, config)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", addr, err)
	}
	return c, nil
}
