package invitations

import (
	"context"
	"crypto/sha256"

	"harborline/internal/app/access"
	"harborline/internal/app/input"
	"harborline/internal/app/ownlist"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/schema"
)

// This device's file may have been put back from a backup. So that an invitation is spent is in
// the space's records, and that it is withdrawn is in the person's list. Both outrank the file.

// withdrawnEntry is the kind of entry in the person's list that withdraws an invitation.
const withdrawnEntry = "withdrawn"

// nonce stands for an invitation in the records and in the list.
func (id ID) nonce() [32]byte { return sha256.Sum256([]byte(id)) }

func (id ID) listKey() string { return ownlist.Key(withdrawnEntry, id.nonce()) }

func (i Invitation) offer(id ID) access.Offer {
	return access.Offer{Offer: authority.Offer{Nonce: id.nonce(), Seen: i.Seen}, Source: i.Source}
}

// asItStands brings an invitation that this device made up to date with the records and the list.
func (s *Service) asItStands(id ID, i Invitation) Invitation {
	if i.Received || i.State != schema.InvitationOpen && i.State != schema.InvitationWaiting {
		return i
	}
	offer := i.offer(id)
	level, _ := input.ParseLevel(i.Level) // it was checked when the invitation was made
	_ = s.Node.Graph(i.Space, func(g *authority.Graph) {
		if grant, spent := offer.Redemption(g, s.Device.ID()); spent {
			i.State, i.Person, i.Grant = schema.InvitationAdmitted, grant.To.Person, &grant.ID
		} else if g.Lapsed(offer.Offer, s.Device.Person(), authority.Terms{Scope: i.Scope, Level: level}) {
			i.State = schema.InvitationFailed
		}
	})
	if i.State != schema.InvitationAdmitted && s.Mesh.List()[id.listKey()] != nil {
		i.State, i.Person = schema.InvitationWithdrawn, identity.PersonID{}
	}
	return i
}

// ListWithdrawals puts every withdrawal that this device's file has in the person's list. It is due at each start.
func (s *Service) ListWithdrawals() error {
	for id, i := range s.Table.Get() {
		if !i.Received && i.State == schema.InvitationWithdrawn {
			if err := s.Mesh.Set(id.listKey(), []byte{}); err != nil {
				return err
			}
		}
	}
	return nil
}

// announceWithdrawals lists them, and gives the list a moment to reach a home peer.
func (s *Service) announceWithdrawals(ctx context.Context) error {
	if err := s.ListWithdrawals(); err != nil {
		return err
	}
	s.Mesh.SaveProfile()
	s.Life.Poll(ctx, listWait, func() bool { return s.Mesh.Published() || !s.Mesh.Status().Attached })
	return nil
}
