package operator

import (
	"context"
	"errors"
	"slices"
	"strings"

	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// Network is an operator's say in who belongs to the network.
type Network struct {
	Settings *home.File[home.Settings]
	Mesh     *mesh.Mesh
	Contacts *contacts.Book
}

// Describe lists the community peers that this peer knows of.
func (n *Network) Describe() schema.Network {
	out := schema.Network{MembersOnly: n.Settings.Get().MembersOnly, Peers: []schema.NetworkPeer{}}
	for _, e := range n.Mesh.Directory() {
		state := schema.PeerUp
		switch {
		case e.Expelled:
			state = schema.PeerExpelled
		case e.WrittenOff:
			state = schema.PeerWrittenOff
		case e.Down:
			state = schema.PeerDown
		}
		peer := schema.NetworkPeer{Device: e.Key.String(), Address: e.Address, State: state, Provider: string(e.Provider), Against: e.Against, GivenUpBy: e.GivenUpBy}
		peer.Name, _ = cleanLabel("name", e.Name, mesh.MaxOperatorName) // What this peer would refuse is left out.
		peer.Contact, _ = cleanLabel("contact", e.Contact, mesh.MaxOperatorContact)
		if peer.Full = e.Full; n.Settings.Get().Community {
			peer.Free = e.Free
		}
		out.Peers = append(out.Peers, peer)
	}
	for _, peer := range n.Mesh.Awaited() {
		out.Peers = append(out.Peers, schema.NetworkPeer{Device: peer.Key.String(), Address: peer.Address, State: schema.PeerAdmitted})
	}
	return out
}

func (n *Network) needCommunity() error {
	if n.Settings.Get().Community {
		return nil
	}
	return schema.Errorf(schema.CodeInvalid, "only a community peer has a say in who joins the network").
		WithHint("run this on a community peer that is a member, or ask its operator to")
}

// Admit makes another community peer a member. It takes a card, since a bare address does not say whom it admits.
func (n *Network) Admit(_ context.Context, req schema.AdmitRequest) (schema.NetworkPeer, error) {
	if err := n.needCommunity(); err != nil {
		return schema.NetworkPeer{}, err
	}
	card, err := n.Contacts.Resolve(req.Card)
	if err != nil {
		return schema.NetworkPeer{}, err
	}
	peer, err := mesh.ParseSeed(card.String())
	if err != nil {
		return schema.NetworkPeer{}, schema.Errorf(schema.CodeInvalid, "cannot admit %q: %v", input.Clip(req.Card), err).
			WithHint("start the new peer with `harborline serve`, and take its card afterwards")
	}
	if err := n.Mesh.AdmitPeer(peer); errors.Is(err, mesh.ErrRosterFull) || errors.Is(err, mesh.ErrExpelled) {
		return schema.NetworkPeer{}, schema.Errorf(schema.CodeInvalid, "%v", err)
	} else if err != nil {
		return schema.NetworkPeer{}, err
	}
	return schema.NetworkPeer{Device: peer.Key.String(), Address: peer.Address, State: schema.PeerAdmitted}, nil
}

// Expel signs for putting a member out of the network.
func (n *Network) Expel(_ context.Context, req schema.ExpelRequest) (schema.NetworkPeer, error) {
	if err := n.needCommunity(); err != nil {
		return schema.NetworkPeer{}, err
	}
	wanted := strings.TrimSpace(req.Peer)
	if seed, err := mesh.ParseSeed(wanted); err == nil && identity.IsCard(wanted) {
		wanted = seed.Key.String()
	}
	find := func() []schema.NetworkPeer {
		return slices.DeleteFunc(n.Describe().Peers, func(p schema.NetworkPeer) bool {
			return p.State == schema.PeerAdmitted || wanted != p.Address && (len(wanted) < input.MinIDPrefix || !strings.HasPrefix(p.Device, wanted))
		})
	}
	found := find()
	if len(found) != 1 {
		return schema.NetworkPeer{}, schema.Errorf(schema.CodeNotFound, "%q is not one member of this network", input.Clip(req.Peer)).
			WithHint("give its ID from `harborline network list`")
	}
	key, _ := identity.ParseDeviceID(found[0].Device) // Describe wrote it
	if err := n.Mesh.Expel(key); errors.Is(err, mesh.ErrNotSigned) {
		return schema.NetworkPeer{}, schema.Errorf(schema.CodeInvalid, "%v", err)
	} else if err != nil {
		return schema.NetworkPeer{}, err
	}
	return append(find(), found...)[0], nil
}

// WriteOff signs that those of a provider's peers which are down are gone for good, and returns them.
func (n *Network) WriteOff(_ context.Context, req schema.WriteOffRequest) ([]schema.NetworkPeer, error) {
	if err := n.needCommunity(); err != nil {
		return nil, err
	}
	provider, err := mesh.ParseProvider(req.Provider)
	if err != nil {
		return nil, schema.Errorf(schema.CodeInvalid, "%v", err)
	}
	if err := n.Mesh.WriteOff(provider); errors.Is(err, mesh.ErrNotSigned) {
		return nil, schema.Errorf(schema.CodeInvalid, "%v", err)
	} else if err != nil {
		return nil, err
	}
	peers := slices.DeleteFunc(n.Describe().Peers, func(p schema.NetworkPeer) bool { return p.Provider != string(provider) || p.GivenUpBy == 0 })
	if len(peers) == 0 {
		return nil, schema.Errorf(schema.CodeNotFound, "no community peer at the provider %q is down", provider).
			WithHint("`harborline network list` shows each peer's provider, and after about a minute whether it is down")
	}
	return peers, nil
}

// SetPolicy chooses whether this peer takes in only community peers that a member has admitted.
func (n *Network) SetPolicy(_ context.Context, policy schema.NetworkPolicy) (schema.Network, error) {
	if err := n.needCommunity(); err != nil {
		return schema.Network{}, err
	}
	err := n.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.MembersOnly = !policy.Open
		return s, nil
	})
	return n.Describe(), err
}
