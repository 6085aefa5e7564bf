package wire

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/release"
)

// Protocol names what a connection speaks. It is agreed by ALPN. The names never change: each side's certificate says which levels it reads and writes.
type Protocol string

const (
	// Sync carries the records and content of spaces.
	Sync Protocol = "harborline-sync"
	// Mesh carries the directory, mailboxes and splices.
	Mesh Protocol = "harborline-mesh"
	// Release carries signed releases. It has no levels, so any two releases can speak it.
	Release Protocol = "harborline-release"

	// mismatch is every release's last choice. Agreeing on it proves that the expected peer is there
	// and lacks the protocol, which a bare TLS alert would not.
	mismatch Protocol = "harborline"
)

var (
	// ErrWrongPeer reports that the peer at an address does not have the expected key.
	ErrWrongPeer = errors.New("another peer answers at this address: ask for a current card")
	// ErrVersion reports that one of two peers does not read what the other writes.
	ErrVersion = errors.New("the peer speaks another version of the protocol: upgrade harborline on the older side")
)

// certificate wraps a key in the smallest certificate that TLS accepts. Only the key and the name are ever read.
// The name tells of the release, which so costs no message, and is encrypted and signed with the rest of the handshake.
func certificate(key crypto.Signer, says release.Info) (tls.Certificate, error) {
	epoch := time.Unix(0, 0)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: epoch, NotAfter: epoch, Subject: pkix.Name{CommonName: says.String()}}
	der, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{}, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("make a TLS certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}

// tlsConfig returns the settings that both ends share. The key that a peer proves is its identity,
// so there is no chain of authorities to verify: provedKey and the dialler's pin take its place.
func tlsConfig(cert tls.Certificate, protocols ...Protocol) *tls.Config {
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		Certificates:                []tls.Certificate{cert},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	for _, protocol := range append(protocols, mismatch) {
		config.NextProtos = append(config.NextProtos, string(protocol))
	}
	return config
}

func provedKey(state tls.ConnectionState) (identity.DeviceID, error) {
	if len(state.PeerCertificates) == 1 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return identity.DeviceID(key), nil
		}
	}
	return identity.DeviceID{}, errors.New("the other side is not a harborline peer: it has no device key")
}

// pin refuses any key but the expected one, before the dialler shows its own.
func pin(expect identity.DeviceID) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		key, err := provedKey(state)
		if err == nil && key != expect {
			return ErrWrongPeer
		}
		return err
	}
}

// secure runs the handshake over stream, on the side that role gives: tls.Client or tls.Server.
// It closes the stream if it fails. The address is empty unless this side dialled it.
func (e *Endpoint) secure(ctx context.Context, stream net.Conn, dialled string, role func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*Conn, error) {
	c := &Conn{socket: socket{Conn: stream, totals: &e.totals}}
	if c.Spliced() {
		c.socket.totals = new(counters) // the connection that carries it is counted already
	}
	c.socket.totals.open.Add(1)
	c.tls = role(&c.socket, config)
	if err := c.handshake(ctx, e.config.Release); err != nil {
		if errors.Is(err, ErrVersion) && e.config.OnMismatch != nil {
			e.config.OnMismatch(c.peer, dialled, c.release)
		}
		c.Close()
		return nil, err
	}
	if c.protocol == Sync {
		c.tap = e.config.Tap
	}
	e.totals.handshakes.Add(1)
	if e.config.OnMatch != nil && c.protocol != Release {
		e.config.OnMatch(c.peer, c.release)
	}
	return c, nil
}

func (c *Conn) handshake(ctx context.Context, own release.Info) error {
	err := c.tls.HandshakeContext(ctx)
	if err != nil {
		return err
	}
	state := c.tls.ConnectionState()
	if c.peer, err = provedKey(state); err != nil {
		return err
	}
	c.release = release.Parse(state.PeerCertificates[0].Subject.CommonName)
	// A dial of a person's device names no protocol, since the name would be in the clear.
	if c.protocol = cmp.Or(Protocol(state.NegotiatedProtocol), Sync); c.protocol == mismatch || c.protocol != Release && !own.WorksWith(c.release) {
		return ErrVersion
	}
	c.socket.proved.Store(true)
	return nil
}
