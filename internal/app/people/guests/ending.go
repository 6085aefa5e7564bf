package guests

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Any writer can delete a shared document, and only an admin can end its share. So an admin's device signs
// the revocation beforehand, and leaves it in the team's notes. A writer's device hands it in when the document ends.

// endTopic, with a group's ID, holds the revocations of its grants.
const endTopic = "share-end/"

// endWait is how long a deletion that could not end a share waits for a later try, or an admin's device, to do so.
const endWait = 5 * time.Second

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

// hasEnded reports whether a share's document has been deleted, moved away or erased. It returns any version that deleted it.
func (s *Service) hasEnded(l link) (deletion item.ID, ended bool) {
	if current, _ := s.Vault.Stat(l.team, l.Resource, item.ID{}); current.Deleted && s.wasDeleted(l) { // one that has yet to arrive has not ended
		return current.Version, true
	}
	return item.ID{}, s.Vault.Trail(l.original()).Fate == vault.FateErased
}

// awaitEnd waits until the hosts have what ended a document, and this device has every removal that could void it.
func (s *Service) awaitEnd(ctx context.Context, l link, deletion item.ID) error {
	if !s.Node.Freshness(l.team.Space, l.team.ID).State.Current() {
		return errNotCurrent
	}
	ctx, cancel := context.WithTimeout(ctx, cutsWait)
	defer cancel()
	if deletion != (item.ID{}) {
		if _, err := s.Node.Writes.Await(ctx, l.team.Space, deletion, replicate.Saved); err != nil {
			return errNotCurrent
		}
	}
	decided := func(p replicate.Progress) bool { return p.Confirmed || p.Refused || p.Disputed }
	for _, p := range s.Node.Eraser.Erasures(l.team.Space) {
		if p.Scope == l.team.ID && p.Resource == l.Resource {
			if p, _ := s.Node.Eraser.AwaitErasure(ctx, l.team.Space, p.Scope, p.Erasure, decided); !decided(p) {
				return errNotCurrent
			}
		}
	}
	if s.Node.AwaitCuts(ctx, l.team.Space, l.team.ID) != nil {
		return errNotCurrent
	}
	return nil
}

// endAsWriter hands in a share's revocations once its document has ended for everyone. They cannot be taken back.
func (s *Service) endAsWriter(ctx context.Context, l link) error {
	deletion, ended := s.hasEnded(l)
	if !ended || len(s.grantsOf(l)) == 0 {
		return nil
	} else if err := s.awaitEnd(ctx, l, deletion); err != nil {
		return err
	}
	if level, _ := s.Catalog.LevelIn(l.team); level < authority.Write { // an unknown space gives no rights
		return nil
	} else if still, ended := s.hasEnded(l); !ended || still != deletion { // The change is an event.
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

// ConfirmEnds follows a deletion or a move that ended with failure. If that was waited for, it ends
// the document's shares as far as this device can, and waits until that is confirmed.
func (s *Service) ConfirmEnds(ctx context.Context, at vault.Doc, opts schema.WriteOptions, failure error) error {
	if failure != nil || opts.Check(schema.Local) == nil {
		return failure
	}
	var cuts []*authority.Record
	for _, l := range s.linksOf(locate.Document{Scope: at.Scope, Resource: at.Resource}) {
		var err error
		if _, ended := s.hasEnded(l); !ended {
			continue
		} else if s.mayTend(l.team) {
			_, err = s.revoke(l, authority.RecordID{})
		} else {
			err = s.endAsWriter(ctx, l)
		}
		over := func() bool { return len(s.grantsOf(l)) == 0 }
		switch s.Life.Poll(ctx, min(cmp.Or(opts.Timeout, endWait), endWait), over); {
		case over():
		case err != nil:
			return schema.Errorf(schema.CodeTimeout, "it is gone here, but a guest still has it: %s", apitypes.Error(err).Message).WithHint("keep the peer running, and the share will end")
		default: // Whoever left a revocation is no admin now, or nobody did.
			return schema.Errorf(schema.CodeTimeout, "it is gone here, but a guest still has it: ending that share takes an admin").
				WithHint("the next admin's device to come online ends it")
		}
		_ = s.Node.Graph(l.team.Space, func(g *authority.Graph) { // it has just given the link
			for _, grant := range g.Grants() {
				if grant.Scope == l.group.ID && grant.EndedBy != nil && g.Record(grant.EndedBy.ID).IsCut() {
					cuts = append(cuts, g.Record(grant.EndedBy.ID))
				}
			}
		})
	}
	if len(cuts) == 0 {
		return nil
	}
	_, err := s.Ledger.ConfirmRecords(ctx, at.Scope, schema.Waiting{Timeout: schema.Duration(opts.Timeout)}, cuts...)
	return err
}
