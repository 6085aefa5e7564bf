package wire

import (
	"context"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"

	"golang.org/x/crypto/cryptobyte"

	"harborline/internal/identity"
)

// Knock is what a dialler must know before a person's device answers. TLS has
// the listener show its key first, so without one a laptop would name itself to
// anybody on its network.
//
// The dialler gives it as the server's name, inside an Encrypted Client Hello
// (RFC 9849) whose key also comes from the knock. So an observer cannot read it,
// tell that two hellos carry the same one, or move it into a hello of their own.
type Knock [16]byte

// KnockOf returns the knock of a device that answers whoever knows its key.
func KnockOf(device identity.DeviceID) Knock {
	return Knock(derive(device[:], "knock", len(Knock{})))
}

// Knocked is a listener that answers only a dialler who knocks.
type Knocked interface {
	net.Listener
	// Knock returns the knock at one of the listener's addresses.
	Knock(local net.Addr) Knock
}

// Fixed makes a listener answer only those who know the device's key. It is for
// a device whose user chose its address, and who wants it to be found there.
func (e *Endpoint) Fixed(listener net.Listener) Knocked {
	return fixed{listener, KnockOf(e.config.Device.ID())}
}

type fixed struct {
	net.Listener
	knock Knock
}

func (f fixed) Knock(net.Addr) Knock { return f.knock }

// DialDevice opens a Sync connection to a person's device. It never uses a bridge, which has no business with that address.
func (e *Endpoint) DialDevice(ctx context.Context, addr string, knock Knock, expect identity.DeviceID) (_ *Conn, err error) {
	if err := e.config.MayShow(expect); err != nil {
		return nil, err
	}
	defer e.dials.time()(&err)
	var list cryptobyte.Builder
	list.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(knock.helloKey().Config) })
	config := e.clientConfig(Sync, expect)
	config.NextProtos = nil
	config.ServerName, config.EncryptedClientHelloConfigList = knock.serverName(), list.BytesOrPanic()
	config.EncryptedClientHelloRejectionVerify = func(tls.ConnectionState) error { return ErrWrongPeer }
	return e.dialDirectly(ctx, addr, config)
}

var errNoKnock = errors.New("the dialler did not knock")

// requireKnock makes a listener hang up, with nothing sent, on a hello that lacks the knock of the address dialled.
func requireKnock(config *tls.Config, knockAt func(local net.Addr) Knock) {
	config.GetEncryptedClientHelloKeys = func(hello *tls.ClientHelloInfo) ([]tls.EncryptedClientHelloKey, error) {
		return []tls.EncryptedClientHelloKey{knockAt(hello.Conn.LocalAddr()).helloKey()}, nil
	}
	proceed := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName != knockAt(hello.Conn.LocalAddr()).serverName() {
			hello.Conn.Close()
			return nil, errNoKnock
		}
		return proceed(hello)
	}
}

func (k Knock) serverName() string { return hex.EncodeToString(derive(k[:], "name", len(k))) }

// The code points of an ECHConfig.
const (
	echVersion    = 0xfe0d
	kemX25519     = 0x0020
	kdfSHA256     = 0x0001
	aeadAES128GCM = 0x0001
	// coverName is what every knocking hello shows as the server's name.
	coverName = "peer.invalid"
)

func (k Knock) helloKey() tls.EncryptedClientHelloKey {
	key, _ := ecdh.X25519().NewPrivateKey(derive(k[:], "hello", 32)) // any 32 bytes will do
	var b cryptobyte.Builder
	b.AddUint16(echVersion)
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
		b.AddUint8(0) // the ID of the config, which is sent in the clear
		b.AddUint16(kemX25519)
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(key.PublicKey().Bytes()) })
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
			b.AddUint16(kdfSHA256)
			b.AddUint16(aeadAES128GCM)
		})
		b.AddUint8(0) // no padding of names, which all have one length
		b.AddUint8LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes([]byte(coverName)) })
		b.AddUint16(0) // no extensions
	})
	return tls.EncryptedClientHelloKey{Config: b.BytesOrPanic(), PrivateKey: key.Bytes()}
}

func derive(secret []byte, label string, size int) []byte {
	key, _ := hkdf.Key(sha256.New, secret, nil, "harborline wire "+label, size) // it fails only for a far larger size
	return key
}
