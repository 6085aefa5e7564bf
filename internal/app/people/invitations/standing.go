package invitations

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"harborline/internal/app/local/input"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/people/access"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// This device's file may have been put back from a backup. So that an invitation is spent is in
// the space's records, and that it is withdrawn is in the person's list. Both outrank the file.
// A withdrawal that was made offline is in neither, so a restore pauses every open invitation until the person keeps it.
// An alias's withdrawals are also in the everyday list, which is kept with the main store: what loses that list pauses the link.

// errPaused has an acceptance wait.
var errPaused = errors.New("the invitation is paused after a restore")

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
	if i.State != schema.InvitationAdmitted && (s.Mesh.Get(id.listKey()) != nil || s.MainMesh.Get(id.listKey()) != nil) {
		i.State, i.Person = schema.InvitationWithdrawn, identity.PersonID{}
	}
	return i
}

// ListWithdrawals puts every withdrawal that this device's file has in the person's list. It is due at each start.
func (s *Service) ListWithdrawals() error {
	for id, i := range s.Table.Get() {
		if i.Received || i.State != schema.InvitationWithdrawn {
			continue
		}
		for _, list := range []*mesh.Mesh{s.MainMesh, s.Mesh} {
			if list.Get(id.listKey()) != nil {
				continue
			}
			if err := list.Set(id.listKey(), []byte{}); err != nil {
				return err
			}
			list.SaveProfile()
		}
	}
	return nil
}

// announceWithdrawals lists them, and gives the list a moment to reach a home peer.
func (s *Service) announceWithdrawals(ctx context.Context) error {
	if err := s.ListWithdrawals(); err != nil {
		return err
	}
	s.Life.Poll(ctx, listWait, s.Mesh.Published)
	if !s.Mesh.Published() {
		return schema.Errorf(schema.CodeTimeout, "withdrawn on this device, but no other peer has heard of that yet").
			WithHint("go online before you put this device back from a snapshot, or the invitation could work again")
	}
	return nil
}

func nameOf(st *store.Store) string { return fmt.Sprintf("%x", st.Incarnation()) }

// storeName goes by the home's main store. An alias's own passes for a copy after a change of passphrase, which rewrites its file.
func (s *Service) storeName() string { return nameOf(s.MainStore) }

// paused reports whether this device has been put back from a backup since an open invitation was made or kept.
func (s *Service) paused(i Invitation) bool { return !i.Received && i.Store != s.storeName() }

// AdoptEarlier names the store in the open invitations that have none, or an alias's. It is due at each start.
func (s *Service) AdoptEarlier() error {
	name := s.storeName()
	if found := s.Store.Recovery(); found.Created || found.Restored {
		name = "unknown"
	}
	for id, i := range s.Table.Get() {
		if unnamed := i.Store == "" || s.Store != s.MainStore && i.Store == nameOf(s.Store); unnamed && !i.Received && i.State == schema.InvitationOpen {
			if _, err := s.editInvitation(id, func(i *Invitation) { i.Store = name }); err != nil {
				return err
			}
		}
	}
	return nil
}

// Keep is the person's word, after a restore, that they had not withdrawn an invitation.
func (s *Service) Keep(_ context.Context, req schema.InvitationRequest) (schema.Invitation, error) {
	id, err := s.resolveInvitation(req.ID)
	if err != nil {
		return schema.Invitation{}, err
	}
	i, err := s.editInvitation(id, func(i *Invitation) { i.Store = s.storeName() })
	out := s.describeInvitation(id, s.asItStands(id, i))
	if err == nil && (out.State == schema.InvitationWithdrawn || out.State == schema.InvitationExpired || out.State == schema.InvitationFailed) {
		err = schema.Errorf(schema.CodeConflict, "the invitation is not open, but %s", out.State).WithHint("make a new one with `harborline invite`")
	}
	return out, err
}

// Paused counts a space's paused invitations.
func (s *Service) Paused(space authority.SpaceID) (count int) {
	for id, i := range s.Table.Get() {
		if i.Space == space && i.State == schema.InvitationOpen && s.paused(i) && s.describeInvitation(id, s.asItStands(id, i)).Paused {
			count++
		}
	}
	return count
}
