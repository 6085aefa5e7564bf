package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
)

// What a device writes apart may be made from documents that others change meanwhile. Once it has caught up, whoever settles gets both, to compare them.
// If someone has been let in meanwhile, even its new documents wait for that.

// Absence is a time in which this device wrote in a scope with no peer in reach, and others wrote there too.
type Absence struct {
	Space authority.SpaceID
	Scope authority.ScopeID
	// Written has this device's versions, and News those of others that have come since the first of them. Both are oldest first.
	Written, News map[item.ResourceID][]item.ID
}

// noteAbsence follows a return with an unsaved version.
func (w *ownWork) noteAbsence(e *history.Entry) {
	if since, noted := w.absences[e.Scope]; !e.Signer.Remarks && (!noted || e.Seq < since) {
		collect.Put(&w.absences, e.Scope, e.Seq)
		spaceOf(e.Scope.Space).wakeIn(0)
	}
}

func (w *ownWork) isAbsent(from *history.Scope) bool {
	_, is := w.absences[from]
	return is
}

// withholdFromNewcomers follows the arrival of others' records.
func (w *ownWork) withholdFromNewcomers(s *space, added []*authority.Record) {
	if len(added) == 0 || !s.Settles() {
		return
	}
	w.noteReach(s)
	for sc := range w.absences {
		if !slices.ContainsFunc(added, func(r *authority.Record) bool { return r.Kind() == authority.KindHorizon && r.Scope() == sc.ID }) {
			continue
		}
		for _, e := range s.outbox.list {
			if e.Scope == sc && e.Kind == item.Version && !e.Saved() && !e.Erased && !e.Signer.Remarks {
				u := w.add(e.Doc)
				u.withheld, u.awaitsAbsence = true, true
			}
		}
	}
}

// endAbsences hands them over if the device has caught up. It returns the scopes that have something to compare.
func (w *ownWork) endAbsences(s *space) (compared []*history.Scope) {
	if !s.standing.told.state.Current() {
		return nil
	}
	for sc, since := range w.absences {
		if away := absenceSince(sc, since); sc.Held && len(away.News) > 0 {
			settling := &s.n.Writes.settling
			settling.absences, compared = append(settling.absences, away), append(compared, sc)
			settling.ringer().Ring()
		}
	}
	w.absences = nil
	return compared
}

func absenceSince(sc *history.Scope, seq uint64) Absence {
	away := Absence{spaceOf(sc.Space).id, sc.ID, map[item.ResourceID][]item.ID{}, map[item.ResourceID][]item.ID{}}
	first, _ := slices.BinarySearchFunc(sc.Entries, &history.Entry{Seq: seq}, history.BySeq)
	for _, e := range sc.Entries[first:] {
		switch {
		case e.Kind != item.Version || e.Erased || e.Signer.Remarks:
		case e.Own():
			away.Written[e.Doc.ID] = append(away.Written[e.Doc.ID], e.ID)
		default:
			away.News[e.Doc.ID] = append(away.News[e.Doc.ID], e.ID)
		}
	}
	return away
}

// TakeAbsences returns each once. The documents that wait for one are among [Writes.Unsettled] no earlier than it is here.
func (ws *Writes) TakeAbsences() []Absence {
	ws.node.lock()
	defer ws.node.unlock()
	taken := ws.settling.absences
	ws.settling.absences = nil
	return taken
}

// AwaitsAbsence reports whether a scope has documents that do.
func (ws *Writes) AwaitsAbsence(space authority.SpaceID, scope authority.ScopeID) bool {
	ws.node.lock()
	defer ws.node.unlock()
	if s := ws.node.spaces[space]; s != nil {
		for d, u := range s.outbox.ownWork.docs {
			if u.awaitsAbsence && d.Scope.ID == scope {
				return true
			}
		}
	}
	return false
}
