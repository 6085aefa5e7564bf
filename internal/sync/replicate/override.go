package replicate

import (
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// When the hosts that would make a majority are gone for good, a person has to say so.

const overrideDomain = "override"

// Release is a host's operator saying so. The host serves the space by the records that it has.
func (n *Node) Release(id authority.SpaceID) error {
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err == nil {
		s.trust()
	}
	return err
}

// Override is an owner saying so, after removing those hosts. The others then count a majority
// without them. It takes the recovery key, or a stolen laptop could end the lease with it.
func (n *Node) Override(id authority.SpaceID, key *identity.Recovery) error {
	n.lock()
	defer n.unlock()
	s, err := n.known(id)
	if err != nil {
		return err
	}
	if !slices.Contains(s.graph.Owners(), key.Person()) {
		return fmt.Errorf("%w: it takes an owner's recovery key", ErrForbidden)
	}
	for _, p := range s.pending.list {
		if !p.change.IsZero() {
			o := protocol.Override{Record: p.id, Owner: key.Person(), Signature: key.Sign(overrideDomain, p.id[:])}
			if _, err := n.append(o.AppendTo(meta(tagOverride, id, 0))); err != nil {
				return err
			}
			s.pending.overrides = append(s.pending.overrides, o)
		}
	}
	n.wantSync()
	s.trust()
	return nil
}

// trust takes the records that are here to be all that were ever confirmed, and their hosts to be the voters.
func (s *space) trust() {
	s.fresh.Trust(s.n.now)
	for _, p := range slices.Clone(s.pending.list) {
		if !p.change.IsZero() {
			s.confirm(p)
		}
	}
	s.step()
}

func (s *space) overridesOf(ids []authority.RecordID) []protocol.Override {
	return slices.DeleteFunc(slices.Clone(s.pending.overrides), func(o protocol.Override) bool { return !slices.Contains(ids, o.Record) })
}

func (s *space) takeOverride(o protocol.Override) {
	if p := s.pending.find(o.Record); p != nil && !p.change.IsZero() && slices.Contains(s.graph.Owners(), o.Owner) &&
		identity.Verify(identity.DeviceID(o.Owner), overrideDomain, o.Record[:], o.Signature) {
		s.confirm(p)
	}
}
