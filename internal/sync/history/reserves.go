package history

import (
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// A device that has heard of a removal goes on showing its target's last work until the verdict comes, and an open editor or a move
// under way can build on that work later still. Its user has decided nothing. So a new version names each removed writer whose work:
//
//  1. counts in its document with nobody's approval; or
//  2. is set aside in its past, unless the version is a person's decision on that.
//
// A device that has been let back in does not name itself, since it may write the same words anew.

// NoteBuiltOnSetAside comes before a new version gives its support. A late edit that nobody saved has no verdict, and now needs one.
func (e *Entry) NoteBuiltOnSetAside() {
	sc, s := e.Scope, e.Scope.Space
	if e.Kind != item.Version || !e.Signer.Live || e.parentsSupported() || !s.judges() {
		return
	} else if it, err := s.n.ReadStoredItem(e.ID, e.Ref, e.RawSize); err != nil || !it.OnSetAside {
		return
	}
	for late := range e.UnsupportedPast() {
		if !late.Signer.Live && !late.Dormant && !late.RuledOut() {
			sc.verdicts.owed, s.Recounts.ruled = append(sc.verdicts.owed, late.ID), true
			s.effects.WakeIn(0)
		}
	}
}

// OnTrust returns the versions of rule 1, or enough of them to have each such writer.
func (d *Document) OnTrust() (list []*Entry) {
	sc := d.Scope
	if !slices.ContainsFunc(sc.Signers, func(sg *Signer) bool { return !sg.Live }) {
		return nil
	}
	for _, versions := range [][]*Entry{d.Versions, sc.Space.Entries(slices.Collect(maps.Values(d.unleased))), sc.Space.Entries(slices.Collect(maps.Values(d.belated)))} {
		for _, e := range versions {
			if !e.Signer.Live && e.Supported && (sc.heldOver || sc.keepsViewOf(e.Signer) || e.Unapproved()) {
				list = append(list, e)
			}
		}
	}
	return list
}

// AwaitsVerdict reports whether a document shows a removed writer's version that came here just ahead of the removal, and on which the hosts are about to rule.
func (rd *Reader) AwaitsVerdict(space authority.SpaceID, resource item.ResourceID) bool {
	n := rd.node
	n.process.Lock()
	defer n.process.Unlock()
	d := n.OpenDocument(space, resource)
	if d == nil || d.Scope.Space.Hostless() && !d.Scope.StaleSupport {
		return false
	}
	deadlinesOf, inTime := Deadlines(), d.Scope.InTime()
	return slices.ContainsFunc(d.OnTrust(), func(e *Entry) bool {
		return !e.Archived && d.unleased[e.Signer] == e.ID && CameBefore(e, deadlinesOf(e)) && !inTime(e) && !e.namedInVouch() &&
			(d.Scope.StaleSupport || len(d.Scope.verdicts.on[e.ID]) == 0)
	})
}
