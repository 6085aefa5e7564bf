package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// The ports that IANA leaves for private use.
const firstPrivatePort, privatePorts = 49152, 16384

// Roaming is the listener of a device that changes networks. At each of its IP
// addresses it has a port and a knock that only the device can work out. So
// nothing that is seen or handed out at one address finds it at another, and
// both are the same after a restart.
type Roaming struct {
	endpoint *Endpoint
	accepted chan net.Conn
	closed   chan struct{}

	mu   sync.Mutex
	open map[netip.Addr]net.Listener // nil once closed
}

// Roam returns a listener for Serve, which listens nowhere until its Move.
func (e *Endpoint) Roam() *Roaming {
	return &Roaming{endpoint: e, accepted: make(chan net.Conn), closed: make(chan struct{}), open: map[netip.Addr]net.Listener{}}
}

// Move listens at these IP addresses and no others. It returns the addresses that it got, in the same order.
func (r *Roaming) Move(ips []netip.Addr) (addresses []net.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == nil {
		return nil
	}
	for ip, listener := range r.open {
		if !slices.Contains(ips, ip) {
			listener.Close()
			delete(r.open, ip)
		}
	}
	for _, ip := range ips {
		if r.open[ip] != nil || r.listenAt(ip) {
			addresses = append(addresses, r.open[ip].Addr())
		}
	}
	return addresses
}

// listenAt takes any port if the address's own is in use.
func (r *Roaming) listenAt(ip netip.Addr) bool {
	own := firstPrivatePort + binary.BigEndian.Uint16(r.secret("port", ip))%privatePorts
	for _, port := range []uint16{own, 0} {
		if listener, err := r.endpoint.Listen(netip.AddrPortFrom(ip, port).String()); err == nil {
			r.open[ip] = listener
			go r.forward(listener)
			return true
		}
	}
	return false
}

// Knock returns the knock at one of the listener's addresses.
func (r *Roaming) Knock(local net.Addr) Knock {
	at, _ := netip.ParseAddrPort(local.String()) // any other kind of address gets the knock of none
	return Knock(r.secret("knock", at.Addr().Unmap()))
}

// secret relies on an Ed25519 signature being deterministic. This one is never shown.
func (r *Roaming) secret(purpose string, ip netip.Addr) []byte {
	signature := r.endpoint.config.Device.Sign("roaming "+purpose, ip.AsSlice())
	sum := sha256.Sum256(signature[:])
	return sum[:]
}

func (r *Roaming) forward(listener net.Listener) {
	for {
		stream, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		select {
		case r.accepted <- stream:
		case <-r.closed:
			stream.Close()
		}
	}
}

// Accept implements [net.Listener].
func (r *Roaming) Accept() (net.Conn, error) {
	select {
	case stream := <-r.accepted:
		return stream, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

// Addr implements [net.Listener]. The addresses in use are those that Move returns.
func (*Roaming) Addr() net.Addr { return new(net.TCPAddr) }

// Close implements [net.Listener].
func (r *Roaming) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open != nil {
		close(r.closed)
	}
	for _, listener := range r.open {
		listener.Close()
	}
	r.open = nil
	return nil
}
