package operator

import (
	"context"
	"errors"

	"harborline/internal/app/contacts"
	"harborline/internal/app/home"
	"harborline/internal/app/input"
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
		if e.Down {
			state = schema.PeerDown
		}
		out.Peers = append(out.Peers, schema.NetworkPeer{Device: e.Key.String(), Address: e.Address, State: state})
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
	if err := n.Mesh.AdmitPeer(peer); errors.Is(err, mesh.ErrRosterFull) {
		return schema.NetworkPeer{}, schema.Errorf(schema.CodeInvalid, "%v", err)
	} else if err != nil {
		return schema.NetworkPeer{}, err
	}
	return schema.NetworkPeer{Device: peer.Key.String(), Address: peer.Address, State: schema.PeerAdmitted}, nil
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
