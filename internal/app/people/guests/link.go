package guests

import (
	"crypto/sha256"
	"slices"
	"strings"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// IsProgress reports whether a note only says how far a copy is in step, which gives no work but a [Keeper]'s.
func IsProgress(topic string) bool {
	return slices.ContainsFunc([]string{note.TakenTopic, note.HeldTopic, note.PassedTopic, askedTopic, answeredTopic}, func(kind string) bool { return strings.HasPrefix(topic, kind) })
}

// link ties a document to its copy.
type link struct {
	note.Share
	team, group vault.Scope
	maker       identity.DeviceID
}

// nonce is that of the group's record, which thus vouches for the terms.
func (l link) nonce() [32]byte { return sha256.Sum256(codec.Marshal(l.Share)) }

func (l link) copyID() item.ResourceID { return vault.GuestCopyOf(l.group) }

func (l link) original() vault.Doc { return vault.Doc{Scope: l.team, Resource: l.Resource} }

// linksOf returns the shares of one document, ended ones too.
func (s *Service) linksOf(at locate.Document) []link {
	return slices.DeleteFunc(s.linksIn(at.Scope), func(l link) bool { return l.Resource != at.Resource })
}

// linksIn returns the shares of a scope's documents, ended ones too.
func (s *Service) linksIn(team vault.Scope) (links []link) {
	for _, topic := range s.Vault.Topics(team, note.ShareTopic) {
		id, err := authority.ParseScopeID(topic[len(note.ShareTopic):])
		group := vault.Scope{Space: team.Space, ID: id}
		if terms, record, found := s.Catalog.ShareTerms(group); err == nil && found && record.Scope() == team.ID {
			links = append(links, link{terms, team, group, record.Signer()})
		}
	}
	return links
}

// deletions returns the IDs of the versions that deleted a document or moved it away.
func (s *Service) deletions(in vault.Scope, resource item.ResourceID) (ids []string) {
	log, _ := s.Vault.Log(in, resource) // one that has yet to arrive is not deleted
	for _, v := range log {
		if v.Deleted && v.Standing.Admitted() {
			ids = append(ids, v.Version.String())
		}
	}
	return ids
}

// wasDeleted reports whether a document has been deleted since it was shared, even if it has been restored.
func (s *Service) wasDeleted(l link) bool {
	later := slices.DeleteFunc(s.deletions(l.team, l.Resource), func(id string) bool { return strings.Contains(l.Deletions, id) })
	if len(later) == 0 {
		return false
	}
	before := s.pastOf(l)
	return slices.ContainsFunc(later, func(id string) bool { return !before[id] })
}

// pastOf returns the IDs of the versions that the shared one builds on. Its sharer may have been unable to read some.
func (s *Service) pastOf(l link) map[string]bool {
	_, nearest := s.Node.Eraser.Fate(l.team.Space, l.team.ID, l.Resource, l.Version)
	past := map[string]bool{l.Version.String(): true, nearest.String(): true}
	for _, v := range slices.Backward(s.Node.Reader.History(l.team.Space, l.Resource)) {
		for _, parent := range v.Parents {
			if past[v.ID.String()] {
				past[parent.String()] = true
			}
		}
	}
	return past
}

// tellOfOthers lets a share's guest know how many other guests read the document, given all its shares.
func (s *Service) tellOfOthers(l link, all []link) error {
	told := s.Catalog.GuestGroup(l.group)
	if told == nil || !told.Hidden || len(all) < 2 || len(s.grantsOf(l)) == 0 {
		return nil
	}
	others := map[identity.PersonID]bool{}
	_ = s.Node.Graph(l.team.Space, func(g *authority.Graph) { // it has just given the grants
		for _, other := range all {
			for _, a := range g.Who(other.group.ID) {
				if a.Level >= authority.Read && max(g.Level(a.Person, l.team.ID), g.Level(a.Person, l.group.ID)) < authority.Read {
					others[a.Person] = true
				}
			}
		}
	})
	if told.OtherGuests == len(others) {
		return nil
	}
	return s.Catalog.WriteNote(l.group, note.OtherGuests{Count: uint32(len(others)), Revision: told.Revision + 1})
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

// taken returns the versions of a copy that those who were admins then say they took into the original. Their ancestors are taken too.
func (s *Service) taken(l link) map[item.ID]bool {
	taken := map[item.ID]bool{}
	for _, head := range slices.Concat(catalog.ShareNotes[[]item.ID](s.Catalog, l.team, note.TakenTopic, l.group.ID)...) {
		taken[head] = true
	}
	return taken
}

// markTaken tells the guest too, whose device then stops showing that work as its own.
func (s *Service) markTaken(l link, heads []item.ID) error {
	for _, in := range []vault.Scope{l.group, l.team} {
		if _, err := s.Vault.SetNote(in, note.TakenTopic+l.group.ID.String(), codec.Marshal(heads)); err != nil {
			return err
		}
	}
	return nil
}
