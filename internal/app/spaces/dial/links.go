package dial

import (
	"slices"

	"harborline/internal/app/local/links"
	"harborline/internal/authority"
	"harborline/internal/net/mesh"
)

// HostsLink returns a link with the space's present hosts.
func (s *Service) HostsLink(space authority.SpaceID) links.Link {
	link, _ := s.Joined.Lookup(space)
	hosts, err := s.Node.HostsToName(space)
	if err != nil {
		return links.Link{Space: space, Hosts: link.Hosts}
	}
	link = links.Link{Space: space}
	for _, key := range hosts[:min(len(hosts), links.MaxLinkHosts)] {
		address, _ := s.Mesh.Address(key)
		if key == s.Device.ID() && s.Self.Card().Address != "" {
			address = s.Self.Address()
		}
		if !links.IsDialable(address) {
			address = ""
		}
		link.Hosts = append(link.Hosts, links.Host{Key: key, Address: address})
	}
	return link
}

// LinkTo returns the link to give to others. It says where this device is only
// while no host is in reach, because links get pasted into mail and chat.
func (s *Service) LinkTo(space authority.SpaceID) links.Link {
	link := s.HostsLink(space)
	if s.Home.Settings.Get().Source || s.Home.Settings.Get().Community {
		return link
	}
	link.Member = &links.Member{Person: s.Device.Person(), Device: s.Device.ID()}
	if addresses := s.Self.OwnAddresses(); !slices.ContainsFunc(link.Hosts, s.SeemsUp()) && links.AllDialable(addresses) {
		forSource := false
		if s.Catalog.Vault.WithEveryRead(func() { forSource, _ = s.Catalog.ForSource(space) }) == nil && !forSource {
			link.Member.Addresses = addresses
		}
	}
	return link
}

// SeemsUp returns a test of whether the directory lists a host as live, and no dial has said otherwise.
func (s *Service) SeemsUp() func(links.Host) bool {
	directory := s.Mesh.Directory()
	return func(host links.Host) bool {
		return !s.LastDialFailed(host.Key) && slices.ContainsFunc(directory, func(entry mesh.Entry) bool { return entry.Key == host.Key && !entry.Down })
	}
}
