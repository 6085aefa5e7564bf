package guests

import (
	"crypto/sha256"
	"slices"
	"strings"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

const (
	// shareTopic, with a group's ID, holds the terms of the share that the group was made for.
	shareTopic = "share/"
	// takenTopic, with a group's ID, holds the latest versions of its copy that have been taken into the original.
	takenTopic = "share-taken/"
)

// IsProgress reports whether a note only says how far a copy has been taken in, which no user is shown.
func IsProgress(topic string) bool { return strings.HasPrefix(topic, takenTopic) }

// terms say what is shared with whom. Any reader can write a note, so the nonce of the
// group's record is their SHA-256: only terms that an admin signed for are believed.
type terms struct {
	Resource item.ResourceID   `cbor:"1,keyasint"`
	Person   identity.PersonID `cbor:"2,keyasint"`
	// Name is what the admin calls the person.
	Name string `cbor:"3,keyasint"`
	// Salt keeps hosts from testing guesses at the rest.
	Salt [32]byte `cbor:"4,keyasint"`
	// Deletions are the IDs, run together, of the deletions that the document had been restored from. Any other ends the share.
	Deletions string `cbor:"5,keyasint,omitempty"`
}

func (t terms) nonce() [32]byte { return sha256.Sum256(codec.Marshal(t)) }

// link ties a document to its copy.
type link struct {
	terms
	team, group vault.Scope
	maker       identity.DeviceID
}

// copySeed makes every device mean the same document.
func (l link) copySeed() [32]byte { return l.group.ID }

func (l link) copyID() item.ResourceID {
	return item.AnchorOf(l.group.Space, l.group.ID).Resource(l.copySeed())
}

// linksIn returns the shares of a scope's documents, ended ones too.
func (s *Service) linksIn(team vault.Scope) (links []link) {
	for _, topic := range s.Vault.Topics(team, shareTopic) {
		id, err := authority.ParseScopeID(topic[len(shareTopic):])
		if err != nil {
			continue
		}
		var record *authority.Record
		_ = s.Node.Graph(team.Space, func(g *authority.Graph) { // an unknown space has no shares
			if parent, known := g.Parent(id); known && parent == team.ID {
				record = g.Record(authority.RecordID(id))
			}
		})
		notes, _ := s.Vault.Notes(team, topic) // the scope has just been read
		for _, note := range notes {
			var t terms
			if record != nil && codec.Unmarshal(note.Value, &t) == nil && t.nonce() == record.Nonce() {
				links = append(links, link{t, team, vault.Scope{Space: team.Space, ID: id}, record.Signer()})
				break
			}
		}
	}
	return links
}

// deletions returns the IDs of the versions that deleted a document or moved it away.
func (s *Service) deletions(in vault.Scope, resource item.ResourceID) (ids []string) {
	log, _ := s.Vault.Log(in, resource) // one that has yet to arrive is not deleted
	for _, v := range log {
		if v.Deleted && !v.SetAside {
			ids = append(ids, v.Version.String())
		}
	}
	return ids
}

// wasDeleted reports whether a document has been deleted since it was shared, even if it has been restored.
func (s *Service) wasDeleted(l link) bool {
	return slices.ContainsFunc(s.deletions(l.team, l.Resource), func(id string) bool { return !strings.Contains(l.Deletions, id) })
}

// liveGrants returns the grants that let someone read a share's copy. With none, the share has ended.
func liveGrants(g *authority.Graph, l link) []authority.Grant {
	return slices.DeleteFunc(g.Grants(), func(grant authority.Grant) bool { return grant.Scope != l.group.ID || grant.EndedBy != nil })
}

func (s *Service) grantsOf(l link) (grants []authority.Grant) {
	_ = s.Node.Graph(l.team.Space, func(g *authority.Graph) { grants = liveGrants(g, l) }) // an unknown space has none
	return grants
}

// revoke cuts a share's grants, but for one.
func (s *Service) revoke(l link, keep authority.RecordID) (cuts []*authority.Record, _ error) {
	err := s.Ledger.Change(l.team.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		for _, grant := range liveGrants(g, l) {
			if grant.ID == keep {
				continue
			}
			cut, err := g.Revoke(s.Device, grant.ID, false)
			if err != nil {
				return nil, err
			}
			cuts = append(cuts, cut)
		}
		return cuts, nil
	})
	return cuts, err
}

// taken returns the versions of a copy that admins say they have taken into the original. Their ancestors are taken too.
func (s *Service) taken(l link) map[item.ID]bool {
	taken := map[item.ID]bool{}
	notes, _ := s.Vault.Notes(l.team, takenTopic+l.group.ID.String()) // with none, nothing is
	for _, note := range notes {
		var heads []item.ID
		if s.administers(note.Author, l.team) && codec.Unmarshal(note.Value, &heads) == nil {
			for _, head := range heads {
				taken[head] = true
			}
		}
	}
	return taken
}

func (s *Service) markTaken(l link, heads []item.ID) error {
	_, err := s.Vault.SetNote(l.team, takenTopic+l.group.ID.String(), codec.Marshal(heads))
	return err
}

// administers goes by the device's person, so that a note outlives the device that wrote it.
func (s *Service) administers(device identity.DeviceID, in vault.Scope) (admin bool) {
	_ = s.Node.Graph(in.Space, func(g *authority.Graph) { // an unknown space gives no rights
		person, known := g.PersonOf(device)
		admin = known && g.Level(person, in.ID) == authority.Admin
	})
	return admin
}
