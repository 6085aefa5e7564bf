package revival

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// story is what the questions need of a document's log. Once it is in a [Memory] it is not modified.
type story struct {
	// turn is that of the memory as the reading began.
	turn     int
	newest   item.ID
	versions int
	paths    map[string]bool
	// lacking is set if the log has a gap, or could not all be read.
	movedHere, lacking bool
	// changed has when each device last did more than rename it. What was mirrored counts as the zero device's.
	changed map[identity.DeviceID]time.Time
}

// with returns a story that goes on with more of the log.
func (st story) with(log []vault.Revision) story {
	st.paths, st.changed = maps.Collect(maps.All(st.paths)), maps.Collect(maps.All(st.changed))
	for _, r := range log {
		st.newest, st.versions = r.Version, st.versions+1
		st.movedHere, st.lacking = st.movedHere || r.Action == document.MovedHere, st.lacking || r.AfterGap || r.Locked
		if r.Standing.Admitted() && !r.Locked {
			st.paths[r.Path] = true
		}
		if r.Action == document.Mirrored {
			r.Author = identity.DeviceID{}
		}
		if r.Action != document.Renamed && r.Written.After(st.changed[r.Author]) {
			st.changed[r.Author] = r.Written
		}
	}
	return st
}

// overtakes reports whether another than some device has changed the document after a time.
func (st story) overtakes(dated time.Time, device identity.DeviceID) bool {
	for author, at := range st.changed {
		if author != device && dated.Before(at) {
			return true
		}
	}
	return false
}

// storyOf reads only the versions that have come since it was last asked, if all that has happened is that they were added on top.
func (s Scope) storyOf(resource item.ResourceID) story {
	doc, _ := s.Node.Reader.Document(s.In.Space, resource)
	known, plain := s.Memory.story(resource), doc.SetAside == 0 && len(doc.Heads) == 1 && !doc.Damaged
	var log []vault.Revision
	var err error
	if plain && known.versions > 0 && known.versions <= doc.Versions {
		log, err = s.Vault.LogBefore(s.In, resource, item.ID{}, doc.Versions-known.versions+1)
	}
	if len(log) > 0 && log[0].Version == known.newest && buildsOnFirst(log) {
		log = log[1:]
	} else {
		known = story{turn: known.turn}
		log, err = s.Vault.Log(s.In, resource)
	}
	known = known.with(log)
	if err != nil {
		known.lacking = true
	} else if plain && known.versions == doc.Versions && !slices.ContainsFunc(log, func(r vault.Revision) bool { return r.Locked || r.Standing.SetAside() }) {
		s.Memory.keepStory(resource, known)
	}
	return known
}

func buildsOnFirst(log []vault.Revision) bool {
	within := map[item.ID]bool{log[0].Version: true}
	for _, r := range log[1:] {
		if within[r.Version] = true; r.AfterGap || slices.ContainsFunc(r.Parents, func(parent item.ID) bool { return !within[parent] }) {
			return false
		}
	}
	return true
}
