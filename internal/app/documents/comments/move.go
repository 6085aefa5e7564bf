package comments

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// FollowMove makes this device's withheld remarks on a document again where that is now, and destroys them here. It can be repeated after a crash.
// A reply begins a thread there. What only resolves or decides a thread that stays behind has no words, and stays with it.
func (s *Service) FollowMove(ctx context.Context, from vault.Doc, there vault.Entry) error {
	to := locate.Document{Scope: there.Scope, Resource: there.Resource}
	old, errOld := s.margin(locate.Document{Scope: from.Scope, Resource: from.Resource})
	made, errMade := s.margin(to)
	if err := cmp.Or(errOld, errMade); err != nil {
		return err
	}
	was, _ := s.settings.get(from)
	m := &move{texts: s.texts(was.bases.Within(ctx)), eraser: &s.Node.Eraser, to: to, version: there.Version, remade: map[item.ID]item.ID{}}
	for _, r := range slices.Concat(made.everything...) {
		if r.Author == s.Catalog.Device.ID() && r.Was != (item.ID{}) {
			m.remade[r.Was] = r.ID
		}
	}
	var gone []item.ID
	for _, t := range old.everything {
		unsent := func(r remark) bool { return s.Node.Writes.Withheld(from.Scope.Space, r.shown()) }
		leaving := slices.DeleteFunc(slices.Clone(t), func(r remark) bool { return !unsent(r) || r.Act != says && !unsent(t[0]) })
		for i, r := range leaving {
			if gone = append(gone, r.shown()); r.Act == pins {
				continue
			} else if err := m.remake(t, r, i == 0); err != nil {
				return err
			} else if err := s.Node.Writes.Remake(r.shown(), replicate.Placed{Space: to.Scope.Space, Resource: to.Resource, Version: m.remade[r.ID]}); err != nil {
				return err
			}
		}
	}
	if len(gone) == 0 {
		return nil
	} else if err := s.Node.Sync(ctx); err != nil {
		return err
	}
	s.Node.Writes.Forget(from.Scope.Space, gone)
	return nil
}

// move takes remarks to a version of a document at another place.
type move struct {
	*texts
	eraser  *replicate.Eraser
	to      locate.Document
	version item.ID
	// remade has the remark there that stands for each.
	remade map[item.ID]item.ID
}

// remake writes one of a thread's remarks again, unless that has been done. The first to leave takes the thread's passage along.
func (m *move) remake(t thread, r remark, first bool) (err error) {
	if _, done := m.remade[r.ID]; done {
		return nil
	} else if erased, err := m.erasedStandIn(r); erased != (item.ID{}) || err != nil {
		m.remade[r.ID] = erased
		return err
	}
	e := r.entry
	e.Was, e.Thread, e.Pin, e.Settled, e.Replaces = r.ID, m.standIn(e.Thread), nil, nil, nil
	for _, id := range r.Settled {
		e.Settled = append(e.Settled, m.standIn(id))
	}
	if at, found := m.place(t, m.to, m.version); first && found {
		e.Pin = &pin{m.version, at}
	}
	if len(e.Edits) > 0 { // On its new pin nothing would show that it no longer fits, or brings back what was taken out.
		if _, admission := m.withSuggestion(t, m.to, m.version); !admission.IsFree() {
			e.becomeComment()
		}
	}
	if err := cmp.Or(vault.Overlooked(m.ctx), m.ctx.Err()); err != nil {
		return err
	}
	made, err := m.vault.Remark(m.to.Scope, m.to.Resource, codec.Marshal(e))
	if m.remade[r.ID] = made; err == nil {
		_, _ = m.vault.SetNote(m.to.Scope, remadeTopic+r.ID.String(), made[:]) // A commenter may have no room for it, and the remark must leave all the same.
	}
	return err
}

// remadeTopic, with the ID of a remark, names the one that stands for it. Unlike that one, it outlasts an erasure.
const remadeTopic = "remade-remark/"

// erasedStandIn returns zero unless a remark has been made again and then erased. A device that is put back from a backup has it unsent once more.
func (m *move) erasedStandIn(r remark) (item.ID, error) {
	notes, err := m.vault.Notes(m.to.Scope, remadeTopic+r.ID.String())
	for _, n := range notes {
		if n.Author != r.Author || len(n.Value) != len(item.ID{}) {
			continue
		} else if fate, _ := m.eraser.Fate(m.to.Scope.Space, m.to.Scope.ID, vault.MarginOf(m.to.Scope, m.to.Resource), item.ID(n.Value)); fate == replicate.Erased {
			return item.ID(n.Value), nil
		}
	}
	return item.ID{}, err
}

func (m *move) standIn(id item.ID) item.ID { return cmp.Or(m.remade[id], id) }

// becomeComment turns a suggestion into a comment that has its words. If they are too many for that, it only loses its passage.
func (e *entry) becomeComment() {
	if words := Summary(codec.Marshal(*e)); len(words) <= maxText {
		e.Text, e.Edits = words, nil
	} else {
		e.Pin = nil
	}
}
