package links

import (
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"harborline/internal/app/local/home"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// SplitKnock reads a device's address, [KNOCK@]HOST:PORT. Without one of its own it has the knock of its key.
func SplitKnock(address string, device identity.DeviceID) (wire.Knock, string) {
	text, rest, _ := strings.Cut(address, "@")
	if raw, err := hex.DecodeString(text); err == nil && len(raw) == len(wire.Knock{}) {
		return wire.Knock(raw), rest
	}
	return wire.KnockOf(device), address
}

// AllDialable is isDialable for the addresses of a device.
func AllDialable(addresses []string) bool {
	return !slices.ContainsFunc(addresses, func(address string) bool {
		_, address = SplitKnock(address, identity.DeviceID{})
		return !IsDialable(address)
	})
}

// IsDialable reports whether an address from a link, a card or a hint may be
// dialled. Link-local addresses, where cloud metadata services live, may not.
func IsDialable(address string) bool {
	host, portText, err := net.SplitHostPort(address)
	if err != nil || host == "" || len(address) > identity.MaxAddressLength {
		return false
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return false
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.Zone() == "" && (ip.IsGlobalUnicast() || ip.IsLoopback())
	}
	for _, r := range host {
		if (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && r != '.' && r != '-' && r != '_' {
			return false
		}
	}
	return true
}

// CheckSeeds refuses a list of community peers that is too long, or has an address that may not be dialled.
func CheckSeeds(seeds []Host) error {
	if len(seeds) > MaxTicketSeeds || slices.ContainsFunc(seeds, func(s Host) bool { return !IsDialable(s.Address) || s.Bridge != "" && !IsDialable(s.Bridge) }) {
		return errors.New("it has too many addresses, or one that cannot be dialled")
	}
	return nil
}

// HomePeers returns community peers in the form in which a home keeps them.
func HomePeers(seeds []Host) (peers []home.Peer) {
	for _, seed := range seeds {
		peers = append(peers, home.Peer(seed))
	}
	return peers
}
