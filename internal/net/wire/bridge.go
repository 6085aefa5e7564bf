package wire

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"net/url"

	"harborline/internal/identity"
)

// A bridge is a community peer that also takes WebSockets, as a web server does, and joins each to a peer
// in its directory. The caller names that peer and reads one byte in answer. Then the two run the usual mutual
// TLS inside, so the bridge is trusted no more than the rest of the network is.

// BridgePath is the one path that a bridge serves.
const BridgePath = "/harborline"

// BridgeURL returns the URL of the bridge at a host:port. Only one on this machine needs no certificate.
func BridgeURL(address string) string {
	u := url.URL{Scheme: "wss", Host: address, Path: BridgePath}
	if ip, _ := netip.ParseAddr(u.Hostname()); ip.IsLoopback() {
		u.Scheme = "ws"
	}
	return u.String()
}

// Target is the community peer that a caller wants. It is not in the URL, which a reverse proxy would log.
type Target struct {
	// Key is zero if the caller knows only the address.
	Key     identity.DeviceID
	Address string
}

// targetSize is that of every Target, padded with zeros, so that its length does not tell an observer which it is.
const targetSize = len(identity.DeviceID{}) + identity.MaxAddressLength

func (t Target) encode() []byte {
	raw := make([]byte, targetSize)
	copy(raw[copy(raw, t.Key[:]):], t.Address)
	return raw
}

func readTarget(from io.Reader) (t Target, err error) {
	raw := make([]byte, targetSize)
	_, err = io.ReadFull(from, raw)
	t.Address = string(bytes.TrimRight(raw[copy(t.Key[:], raw):], "\x00"))
	return t, err
}

// A bridge's answers.
const (
	joined byte = iota
	notJoined
)

var errNotJoined = errors.New("the bridge does not list that peer, or cannot reach it")

// askBridge has a bridge join a stream to a peer. It closes the stream if that fails.
func askBridge(ctx context.Context, stream net.Conn, target Target) error {
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	var answer [1]byte
	_, err := stream.Write(target.encode())
	if err == nil {
		_, err = io.ReadFull(stream, answer[:])
	}
	if err == nil && answer[0] != joined {
		err = errNotJoined
	}
	if err != nil {
		stream.Close()
	}
	return err
}
