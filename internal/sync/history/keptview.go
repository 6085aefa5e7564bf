package history

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/store"
)

// KeptViews lets a restart change nothing on a device that keeps its view after a revocation, until the vouches can have arrived.
// For each such scope it has the signers that were revoked, by their keys, and how far the store had got by then.
type KeptViews struct {
	ByScope map[authority.ScopeID]map[string]store.Ref
}

// KeepViews goes before the storing of new revocations, so that no crash leaves a revocation without its marks. A mark without its revocation changes nothing.
func (s *Space) KeepViews(revoker bool) {
	suspect := s.Recounts.Suspects()
	for _, sc := range s.Scopes {
		if !sc.recountsAtOnce(revoker) {
			sc.keepView(sc.silenced(suspect))
		}
	}
}

// keepView stores that what some signers supported until now stays in view until the next recount.
func (sc *Scope) keepView(retired []*Signer) {
	s := sc.Space
	for _, sg := range retired {
		key := sg.appendKey(nil)
		s.n.disk.StoreMark(append(flat.AppendKey(layout.Meta(layout.TagViewKept, s.id, 32+len(key)), sc.ID), key...)) // While it waits for room, no item is stored.
		s.Recounts.Kept.Note(sc.ID, key, s.n.disk.Last())
	}
}

func (sc *Scope) keepsViewOf(sg *Signer) bool {
	return sc.Space.Recounts.Kept.ByScope[sc.ID][string(sg.appendKey(nil))] != 0
}

// Note records how far the store had got when a signer was revoked.
func (k *KeptViews) Note(scope authority.ScopeID, signerKey []byte, ref store.Ref) {
	signers := k.ByScope[scope]
	collect.Put(&signers, string(signerKey), ref)
	collect.Put(&k.ByScope, scope, signers)
}

// endKeptView stores that the view is over, so that no restart brings back what has been set aside.
func (sc *Scope) endKeptView() {
	if s := sc.Space; s.Recounts.Kept.ByScope[sc.ID] != nil {
		delete(s.Recounts.Kept.ByScope, sc.ID)
		s.n.disk.StoreMark(flat.AppendKey(layout.Meta(layout.TagViewEnded, s.id, 32), sc.ID))
	}
}

// resumeKeptView follows the recount at a start. It gives back the support that was being kept, and signs nothing.
func (sc *Scope) resumeKeptView() {
	s := sc.Space
	kept := s.Recounts.Kept.ByScope[sc.ID]
	if kept == nil || !sc.Held || s.auth.Host() {
		sc.endKeptView()
		return
	}
	hosts := slices.Concat(s.auth.Graph().Hosts(), s.auth.Graph().FormerHosts())
	for _, e := range sc.Entries {
		switch sg := e.Signer; {
		case sg.Live || e.Ref > kept[string(sg.appendKey(nil))]:
		case e.Kind == item.Vouch:
			for _, version := range e.Links {
				version.Doc.speakFor(version)
			}
		case e.Kind == item.Version && !slices.Contains(hosts, sg.Device): // A host's word counted only in a vouch.
			e.Doc.speakFor(e)
		}
	}
	sc.StaleSupport, s.Recounts.At = true, s.effects.WakeIn(RecountAfter)
}
