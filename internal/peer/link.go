package peer

import (
	"errors"
	"slices"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

const linkPrefix = "hllink1"

// Link says where a space can be fetched. It grants nothing and holds no name.
type Link struct {
	Space authority.SpaceID `cbor:"1,keyasint" json:"space"`
	Hosts []LinkHost        `cbor:"2,keyasint,omitempty" json:"hosts,omitempty"`
	// Member is a device that has the space, for when no host does.
	Member *LinkMember `cbor:"3,keyasint,omitempty" json:"member,omitempty"`
	// Grant is the grant that the link came with, so that joining can wait for it.
	Grant *authority.RecordID `cbor:"4,keyasint,omitempty" json:"-"`
}

// LinkHost is a host. Its address is empty if it was unknown.
type LinkHost struct {
	Key     identity.DeviceID `cbor:"1,keyasint" json:"key"`
	Address string            `cbor:"2,keyasint,omitempty" json:"address,omitempty"`
}

// LinkMember is a member's device.
type LinkMember struct {
	Person    identity.PersonID `cbor:"1,keyasint" json:"person"`
	Device    identity.DeviceID `cbor:"2,keyasint" json:"device"`
	Addresses []string          `cbor:"3,keyasint,omitempty" json:"addresses,omitempty"`
}

// String returns the link as one pasteable word.
func (l Link) String() string { return codec.Armor(linkPrefix, codec.Marshal(l)) }

// ParseLink reads a link, however it was wrapped or quoted on the way.
func ParseLink(text string) (Link, error) {
	if identity.IsCard(text) {
		return Link{}, client.Errorf(client.CodeInvalid, "that is a person's card, not a link to a space").
			WithHint("remember the person with `harborline contact add NAME CARD`")
	}
	var link Link
	raw, err := codec.Find(linkPrefix, text)
	if err == nil {
		link, err = unmarshalLink(raw)
	}
	if err != nil {
		return Link{}, client.Errorf(client.CodeInvalid, "the link is not valid: %v", err).
			WithHint("copy all of it again; it starts with %s", linkPrefix)
	}
	return link, nil
}

func unmarshalLink(raw []byte) (Link, error) {
	var link Link
	if err := codec.Unmarshal(raw, &link); err != nil {
		return Link{}, err
	}
	return link, link.check()
}

func (l Link) check() error {
	if len(l.Hosts) > maxLinkHosts || l.Member != nil && len(l.Member.Addresses) > maxAddresses {
		return errors.New("it has too many addresses")
	}
	badHost := slices.ContainsFunc(l.Hosts, func(h LinkHost) bool { return h.Address != "" && !isDialable(h.Address) })
	if badHost || l.Member != nil && !allDialable(l.Member.Addresses) {
		return errors.New("it has an address that cannot be dialled")
	}
	return nil
}

// hostsLink returns a link with the space's present hosts.
func (p *Peer) hostsLink(space authority.SpaceID) Link {
	link, _ := p.joined.Lookup(space)
	var hosts []identity.DeviceID
	if p.node.Graph(space, func(g *authority.Graph) { hosts = slices.Clone(g.Hosts()) }) != nil {
		return Link{Space: space, Hosts: link.Hosts}
	}
	link = Link{Space: space}
	for _, key := range hosts[:min(len(hosts), maxLinkHosts)] {
		address, _ := p.mesh.Address(key)
		if key == p.device.ID() && p.Card().Address != "" {
			address = p.Address()
		}
		if !isDialable(address) {
			address = ""
		}
		link.Hosts = append(link.Hosts, LinkHost{key, address})
	}
	return link
}

// linkTo returns the link to give to others. It says where this device is only
// while no host is in reach, because links get pasted into mail and chat.
func (p *Peer) linkTo(space authority.SpaceID) Link {
	link := p.hostsLink(space)
	if p.home.Settings.Get().Source || p.home.Settings.Get().Community {
		return link
	}
	link.Member = &LinkMember{Person: p.device.Person(), Device: p.device.ID()}
	if addresses := p.ownAddresses(); !slices.ContainsFunc(link.Hosts, p.seemsUp()) && allDialable(addresses) {
		if forSource, _ := p.forSource(space); !forSource {
			link.Member.Addresses = addresses
		}
	}
	return link
}

// seemsUp returns a test of whether the directory lists a host as live, and no dial has said otherwise.
func (p *Peer) seemsUp() func(LinkHost) bool {
	directory := p.mesh.Directory()
	return func(host LinkHost) bool {
		_, failed := p.unanswered.Load(host.Key)
		return !failed && slices.ContainsFunc(directory, func(entry mesh.Entry) bool { return entry.Key == host.Key && !entry.Down })
	}
}
