package replicate

import (
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// A device that has heard of a removal goes on showing its target's last work until the verdict comes, and an open editor or a move
// under way can build on that work later still. Its user has decided nothing. So a new version names each removed writer whose work:
//
//  1. counts in its document with nobody's approval; or
//  2. is set aside in its past, unless the version is a person's decision on that.
//
// A device that has been let back in does not name itself, since it may write the same words anew.

// Reserves returns [item.Body.Reserves] and [item.Body.OnSetAside] for a new version.
func (n *Node) Reserves(space authority.SpaceID, parents []item.ID, decides bool) (writers []identity.DeviceID, onSetAside bool) {
	n.lock()
	defer n.unlock()
	s := n.spaces[space]
	if s == nil {
		return nil, false
	}
	next := entry{links: s.entries(parents)}
	if len(next.links) == 0 || next.links[0].doc == nil {
		return nil, false
	}
	for _, e := range next.links[0].doc.onTrust() {
		writers = append(writers, e.signer.device)
	}
	for e := range next.unsupportedPast() {
		if decides {
			writers = slices.DeleteFunc(writers, func(writer identity.DeviceID) bool { return writer == e.signer.device })
		} else if !e.signer.live && !e.own() {
			writers, onSetAside = append(writers, e.signer.device), true
		}
	}
	return codec.SortIDs(slices.DeleteFunc(writers, func(writer identity.DeviceID) bool { return writer == n.self })), onSetAside
}

// noteBuiltOnSetAside comes before a new version gives its support. A late edit that nobody saved has no verdict, and now needs one.
func (e *entry) noteBuiltOnSetAside() {
	sc, s := e.scope, e.scope.s
	if e.kind != item.Version || !e.signer.live || e.parentsSupported() || !s.judges() {
		return
	} else if it, err := s.n.readStoredItem(e.id, e.ref, e.rawSize); err != nil || !it.OnSetAside {
		return
	}
	for late := range e.unsupportedPast() {
		if !late.signer.live && !late.dormant && !late.ruledOut() {
			sc.verdicts.owed, s.recounts.ruled = append(sc.verdicts.owed, late.id), true
			s.wakeIn(0)
		}
	}
}

// onTrust returns the versions of rule 1, or enough of them to have each such writer.
func (d *document) onTrust() (list []*entry) {
	sc := d.scope
	if !slices.ContainsFunc(sc.signers, func(sg *signer) bool { return !sg.live }) {
		return nil
	}
	for _, versions := range [][]*entry{d.versions, sc.s.entries(slices.Collect(maps.Values(d.unleased))), sc.s.entries(slices.Collect(maps.Values(d.belated)))} {
		for _, e := range versions {
			if !e.signer.live && e.supported && (sc.heldOver || sc.keepsViewOf(e.signer) || e.unapproved()) {
				list = append(list, e)
			}
		}
	}
	return list
}

// AwaitsVerdict reports whether a document shows a removed writer's version that came here just ahead of the removal, and on which the hosts are about to rule.
func (rd *Reader) AwaitsVerdict(space authority.SpaceID, resource item.ResourceID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	d := n.openDocument(space, resource)
	if d == nil || d.scope.s.hostless() && !d.scope.staleSupport {
		return false
	}
	deadlinesOf, inTime := deadlines(), d.scope.inTime()
	return slices.ContainsFunc(d.onTrust(), func(e *entry) bool {
		return !e.archived && d.unleased[e.signer] == e.id && cameBefore(e, deadlinesOf(e)) && !inTime(e) && !e.namedInVouch() &&
			(d.scope.staleSupport || len(d.scope.verdicts.on[e.id]) == 0)
	})
}
