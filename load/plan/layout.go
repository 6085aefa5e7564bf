package plan

import (
	"net"
	"strconv"
)

// Layout deals peers out to machines, and gives each an address.
type Layout struct {
	hosts []string
	port  int
	// The first apart peers each have the machine of that index to themselves.
	apart int
	// order lists the other machines in the order of dealing. turn gives each host's first peer.
	order []int
	turn  map[string]int
}

// NewLayout lays peers out on hosts. Each machine uses port for its clock and
// the ports after it for its peers. The first apart machines run one peer each.
func NewLayout(hosts []string, port, apart int) *Layout {
	n := len(hosts) - apart
	// Dealing in steps of the golden ratio spreads the community peers, who come
	// first, evenly over a list in which neighbours share a site.
	step := max(n*618/1000, 1)
	for gcd(step, n) != 1 {
		step++
	}
	l := &Layout{hosts: hosts, port: port, apart: apart, order: make([]int, n), turn: make(map[string]int, len(hosts))}
	for id, host := range hosts[:apart] {
		l.turn[host] = id
	}
	for turn := range n {
		l.order[turn] = apart + turn*step%n
		l.turn[hosts[l.order[turn]]] = apart + turn
	}
	return l
}

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// Machine returns the index of the machine that runs a peer.
func (l *Layout) Machine(id PeerID) int {
	if int(id) < l.apart {
		return int(id)
	}
	return l.order[(int(id)-l.apart)%len(l.order)]
}

// Share returns the peers of one machine, out of a total.
func (l *Layout) Share(machine, total int) []PeerID {
	if machine < l.apart {
		return []PeerID{PeerID(machine)}
	}
	var peers []PeerID
	for id := l.turn[l.hosts[machine]]; id < total; id += len(l.order) {
		peers = append(peers, PeerID(id))
	}
	return peers
}

// Port returns the port on which a peer listens.
func (l *Layout) Port(id PeerID) int { return l.port + 1 + max(int(id)-l.apart, 0)/len(l.order) }

// Address returns where others reach a peer.
func (l *Layout) Address(id PeerID) string {
	return net.JoinHostPort(l.hosts[l.Machine(id)], strconv.Itoa(l.Port(id)))
}

// Listen returns the address to bind for a peer.
func (l *Layout) Listen(id PeerID) string { return l.bind(l.Machine(id), l.Port(id)) }

// Clock returns where a machine tells the time, and the address that it binds to do so.
func (l *Layout) Clock(machine int) (address, listen string) {
	return net.JoinHostPort(l.hosts[machine], strconv.Itoa(l.port)), l.bind(machine, l.port)
}

// bind keeps a run on loopback to loopback. Elsewhere a machine's name need not
// be the address of one of its interfaces, so it listens on all of them.
func (l *Layout) bind(machine, port int) string {
	host := l.hosts[machine]
	if host != "localhost" && !net.ParseIP(host).IsLoopback() {
		host = "0.0.0.0"
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// PeerAt is the inverse of Address.
func (l *Layout) PeerAt(address string) (int, bool) {
	host, text, err := net.SplitHostPort(address)
	if err != nil {
		return 0, false
	}
	port, err := strconv.Atoi(text)
	turn, known := l.turn[host]
	return (port-l.port-1)*len(l.order) + turn, err == nil && known && port > l.port
}
