package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// keptViews lets a restart change nothing on a device that keeps its view after a cut, until the vouches can have arrived.
// For each such scope it has the signers that were cut, by their keys, and how far the store had got by then.
type keptViews struct {
	byScope map[authority.ScopeID]map[string]store.Ref
}

// keepViews goes before the storing of new cuts, so that no crash leaves a cut without its marks. A mark without its cut changes nothing.
func (s *space) keepViews(revoker bool) {
	suspect := s.recounts.suspects()
	for _, sc := range s.scopes {
		if !sc.recountsAtOnce(revoker) {
			sc.keepView(sc.silenced(suspect))
		}
	}
}

// keepView stores that what some signers supported until now stays in view until the next recount.
func (sc *scope) keepView(retired []*signer) {
	s := sc.s
	for _, sg := range retired {
		key := sg.appendKey(nil)
		s.n.disk.storeMark(append(flat.AppendKey(meta(tagViewKept, s.id, 32+len(key)), sc.id), key...)) // While it waits for room, no item is stored.
		s.recounts.kept.note(sc.id, key, s.n.disk.last)
	}
}

func (sc *scope) keepsViewOf(sg *signer) bool {
	return sc.s.recounts.kept.byScope[sc.id][string(sg.appendKey(nil))] != 0
}

func (k *keptViews) note(scope authority.ScopeID, signerKey []byte, ref store.Ref) {
	signers := k.byScope[scope]
	put(&signers, string(signerKey), ref)
	put(&k.byScope, scope, signers)
}

// endKeptView stores that the view is over, so that no restart brings back what has been set aside.
func (sc *scope) endKeptView() {
	if s := sc.s; s.recounts.kept.byScope[sc.id] != nil {
		delete(s.recounts.kept.byScope, sc.id)
		s.n.disk.storeMark(flat.AppendKey(meta(tagViewEnded, s.id, 32), sc.id))
	}
}

// resumeKeptView follows the recount at a start. It gives back the support that was being kept, and signs nothing.
func (sc *scope) resumeKeptView() {
	s := sc.s
	kept := s.recounts.kept.byScope[sc.id]
	if kept == nil || !sc.held || s.host {
		sc.endKeptView()
		return
	}
	hosts := slices.Concat(s.graph.Hosts(), s.graph.FormerHosts())
	for _, e := range sc.entries {
		switch sg := e.signer; {
		case sg.live || e.ref > kept[string(sg.appendKey(nil))]:
		case e.kind == item.Vouch:
			for _, version := range e.links {
				version.doc.speakFor(version)
			}
		case e.kind == item.Version && !slices.Contains(hosts, sg.device): // A host's word counted only in a vouch.
			e.doc.speakFor(e)
		}
	}
	sc.staleSupport, s.recounts.at = true, s.wakeIn(recountAfter)
}
