package guests

import (
	"cmp"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Any writer can delete a shared document, and only an admin can end its share. So an admin's device signs
// the revocation beforehand, and leaves it in the team's notes. A writer's device hands it in when the document ends.

// endTopic, with a group's ID, holds the revocations of its grants.
const endTopic = "share-end/"

// readyEnds returns, by grant, the revocations that are waiting, and whose signers could still make them.
func (s *Service) readyEnds(l link) map[authority.RecordID]*authority.Record {
	var signed []*authority.Record
	notes, _ := s.Vault.Notes(l.team, endTopic+l.group.ID.String()) // with none, it waits for an admin
	for _, n := range notes {
		var raws [][]byte
		_ = codec.Unmarshal(n.Value, &raws) // any reader can write a note
		for _, raw := range raws {
			if r, err := authority.Parse(raw); err == nil && r.Kind() == authority.KindRevoke && r.Signer() == n.Author && r.Space() == l.team.Space {
				signed = append(signed, r)
			}
		}
	}
	ready := map[authority.RecordID]*authority.Record{}
	_ = s.Node.Graph(l.team.Space, func(g *authority.Graph) { // an unknown space has no grants
		for _, r := range signed {
			if g.DeviceLevel(r.Signer(), l.team.ID) == authority.Admin && (r.Via() == authority.RecordID{} && g.IsOwner(r.Signer()) || g.Live(r.Via())) {
				ready[r.Target()] = r
			}
		}
	})
	return ready
}

// prepareEnd signs the revocations of a share's grants, unless they are waiting already.
func (s *Service) prepareEnd(l link, grants []authority.Grant) error {
	ready := s.readyEnds(l)
	if grants = grants[:min(len(grants), maxReadyEnds)]; !slices.ContainsFunc(grants, func(grant authority.Grant) bool { return ready[grant.ID] == nil }) {
		return nil
	}
	var raws [][]byte
	var failed error
	if err := s.Node.Graph(l.team.Space, func(g *authority.Graph) {
		for _, grant := range grants {
			cut, err := g.Revoke(s.Device, grant.ID, false)
			if failed = err; err != nil {
				return
			}
			raws = append(raws, cut.Bytes())
		}
	}); err != nil || failed != nil {
		return cmp.Or(err, failed)
	}
	_, err := s.Vault.SetNote(l.team, endTopic+l.group.ID.String(), codec.Marshal(raws))
	return err
}

// endAsWriter hands in a share's revocations if its document has been deleted, moved away or erased.
func (s *Service) endAsWriter(l link) error {
	current, _ := s.Vault.Stat(l.team, l.Resource, item.ID{}) // one that has yet to arrive has not ended
	if (!current.Deleted || !s.wasDeleted(l)) && s.Vault.Trail(l.original()).Fate != vault.FateErased {
		return nil
	}
	ready := s.readyEnds(l)
	return s.Ledger.Change(l.team.Space, func(g *authority.Graph) (cuts []*authority.Record, _ error) {
		for _, grant := range liveGrants(g, l) {
			if cut := ready[grant.ID]; cut != nil {
				cuts = append(cuts, cut)
			}
		}
		return cuts, nil
	})
}
