package beacon

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"strings"
)

// Port is the UDP port to which every beacon goes.
const Port = 28417

// Network is a local IPv4 network that a machine is on.
type Network struct {
	Interface string
	// Address is the machine's own, with the network's length.
	Address netip.Prefix
	// Router is the hardware address of the network's router, where the system tells it.
	Router string
}

// Name returns what a user's approval of the network is kept under.
func (n Network) Name() string {
	if n.Router == "" {
		return n.Address.String()
	}
	return n.Address.Masked().String() + "@" + n.Router
}

// IsLasting reports whether a name tells its network from others. Many have the same addresses, so only a router does.
func IsLasting(name string) bool { return strings.Contains(name, "@") }

// LAN is a machine's way to its local networks.
type LAN interface {
	Networks() []Network
	// Listen receives the broadcasts of one network.
	Listen(Network) (Listener, error)
	Broadcast(on Network, packet []byte) error
}

// Listener is the part of a [net.UDPConn] that receives.
type Listener interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	Close() error
}

// System is the machine's own [LAN].
type System struct{}

// Networks implements [LAN]. It leaves out tunnels, which lead elsewhere.
func (System) Networks() (networks []Network) {
	const wanted = net.FlagUp | net.FlagRunning | net.FlagBroadcast
	interfaces, _ := net.Interfaces()           // On failure there is none to use.
	routes, _ := os.ReadFile("/proc/net/route") // Only Linux has these.
	neighbours, _ := os.ReadFile("/proc/net/arp")
	for _, each := range interfaces {
		if each.Flags&(wanted|net.FlagPointToPoint|net.FlagLoopback) != wanted {
			continue
		}
		addresses, _ := each.Addrs() // It may just have gone.
		for _, address := range addresses {
			if own, err := netip.ParsePrefix(address.String()); err == nil && own.Addr().Is4() && own.Addr().IsGlobalUnicast() && own.Bits() <= 30 {
				networks = append(networks, Network{each.Name, own, routerOf(each.Name, own, string(routes), string(neighbours))})
			}
		}
	}
	return networks
}

// routerOf reads Linux's tables of routes and of neighbours.
func routerOf(name string, own netip.Prefix, routes, neighbours string) string {
	for route := range strings.Lines(routes) {
		r := strings.Fields(route)
		if len(r) < 3 || r[0] != name || r[1] != "00000000" {
			continue
		}
		number, _ := strconv.ParseUint(r[2], 16, 32) // What is no number is in no network.
		gateway := netip.AddrFrom4([4]byte(binary.NativeEndian.AppendUint32(nil, uint32(number))))
		for neighbour := range strings.Lines(neighbours) {
			if n := strings.Fields(neighbour); len(n) == 6 && own.Contains(gateway) && n[0] == gateway.String() && n[5] == name && n[3] != "00:00:00:00:00:00" {
				return n[3]
			}
		}
	}
	return ""
}

// Listen implements [LAN].
func (System) Listen(on Network) (Listener, error) {
	at := everyone(on.Address)
	if runtime.GOOS == "windows" { // It gives broadcasts to a socket at the interface's own address.
		at = on.Address.Addr()
	}
	return net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(at, Port)))
}

// Broadcast implements [LAN]. Each packet leaves from a new port.
func (System) Broadcast(on Network, packet []byte) error {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: on.Address.Addr().AsSlice()})
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.WriteToUDPAddrPort(packet, netip.AddrPortFrom(everyone(on.Address), Port))
	return err
}

// everyone returns a network's broadcast address.
func everyone(network netip.Prefix) netip.Addr {
	last := binary.BigEndian.Uint32(network.Addr().AsSlice()) | ^uint32(0)>>network.Bits()
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, last)))
}
