package vault

import (
	"errors"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// The Node knows only whether a version has support, and a declined one has. So the linter lets no other file ask it.

// Standings says what has become of one document's versions, or of a margin's remarks.
// It reads the history from its newest end, only as far as it is asked, and lasts for one request.
type Standings struct {
	// s is nil for a scope that cannot be read.
	s        *scope
	resource item.ResourceID
	tally    *standing.Tally
	// read has children before their parents. The tally has the first added of them.
	read  []replicate.Revision
	added int
	ended bool
	// edited are the versions on which something other than a decline builds.
	edited     map[item.ID]bool
	leftBehind []item.ID
}

// Standings returns those of a resource.
func (v *Vault) Standings(in Scope, resource item.ResourceID) *Standings {
	s, err := v.scope(in)
	if err != nil {
		return &Standings{}
	}
	return s.standings(resource)
}

func (s *scope) standings(resource item.ResourceID) *Standings {
	st := &Standings{s: s, resource: resource, tally: standing.NewTally(), edited: map[item.ID]bool{}}
	if doc, _ := s.v.node.Reader.Document(s.Space, resource); len(doc.Heads) > 1 || len(doc.Unseen) > 0 {
		shown, _ := s.showOwn(doc) // One that cannot be shown has left nothing behind.
		st.leftBehind = shown.leftBehind
	}
	return st
}

// startingWith gives it the newest end of the history, so that it agrees with a caller who has read that.
func (st *Standings) startingWith(history []replicate.Revision) *Standings {
	st.read = slices.Clone(history)
	slices.Reverse(st.read)
	return st
}

// Of returns the standing of one version.
func (st *Standings) Of(id item.ID) standing.Standing {
	if st.s == nil {
		return standing.Unknown
	}
	for {
		if is, added := st.tally.Of(id); added {
			return is
		} else if st.added == len(st.read) && !st.readMore() {
			break
		}
		if _, again := st.tally.Of(st.read[st.added].ID); !again {
			st.tally.Add(st.facts(st.read[st.added]))
		}
		st.added++
	}
	if fate, _ := st.s.v.node.Eraser.Fate(st.s.Space, st.s.ID, st.resource, id); fate == replicate.Erased || fate == replicate.Thinned {
		return standing.Erased
	}
	return standing.Unknown
}

// readMore doubles what has been read, and reports whether there was more.
func (st *Standings) readMore() bool {
	had := len(st.read)
	for last := had - 1; !st.ended && len(st.read) == had; last-- {
		var before item.ID
		if last >= 0 {
			before = st.read[last].ID
		}
		limit := max(standingsPage, had)
		page, err := st.s.v.node.Reader.HistoryBefore(st.s.Space, st.resource, before, limit)
		if errors.Is(err, replicate.ErrNotFound) && last >= 0 { // It has been erased since it was read.
			continue
		}
		slices.Reverse(page)
		st.read, st.ended = append(st.read, page...), len(page) < limit
	}
	return len(st.read) > had
}

// facts opens a version only if it can be a decision. With one parent, that is one on a remark or a whole document, on which no edit builds.
func (st *Standings) facts(r replicate.Revision) standing.Version {
	v := standing.Version{ID: r.ID, Own: bySupport(r), Takes: r.Parents}
	if v.Own.SetAside() {
		return v
	} else if slices.Contains(st.leftBehind, r.ID) {
		v.Own = standing.LeftBehind
	}
	if len(r.Parents) > 1 || len(r.Parents) == 1 && (r.AfterGap || !st.edited[r.ID]) {
		ver, err := st.s.version(st.resource, r.ID)
		kept := 1
		if errors.Is(err, errMargin) {
			kept = 0
			ver, err = st.s.decisionInMargin(r.ID)
		}
		switch {
		case err == nil && ver.Action == document.Declined && len(ver.item.Parents) > 0:
			v.Takes, v.Declines, v.Passes = ver.partsOfDecline(r.Parents)
			return v
		case err == nil:
			v.Chosen = ver.Action == document.Accepted
		case errors.Is(err, ErrNoKey) && !errors.Is(err, ErrWithheld) || isAwaited(err):
			v.Takes, v.Unsure = r.Parents[:kept], r.Parents[kept:]
		}
	}
	for _, parent := range r.Parents {
		st.edited[parent] = true
	}
	return v
}

func (s *scope) decisionInMargin(id item.ID) (*version, error) {
	it, err := s.item(item.Version, id)
	if err != nil {
		return nil, err
	}
	return s.openVersion(it)
}

// partsOfDecline sorts the parents that a decline has now. Of those that it was signed with, the first
// is what it left as it was, unless the document had no text. The others are declined.
func (ver *version) partsOfDecline(parents []item.ID) (takes, declines, passes []item.ID) {
	kept, named := ver.item.Parents[:1], ver.item.Parents[1:]
	if len(named) == 0 && ver.Deleted {
		kept, named = nil, kept
	}
	rest := without(parents, named)
	if len(without(kept, parents)) > 0 { // It has been erased, and its own parents stand in.
		kept = rest
	}
	return kept, named, without(rest, kept)
}

func bySupport(r replicate.Revision) standing.Standing {
	switch r.Support {
	case replicate.Supported:
		return standing.Counts
	case replicate.Unsupported:
		return standing.Late
	case replicate.InDispute:
		return standing.Disputed
	case replicate.Dormant:
		return standing.Dormant
	}
	return standing.Unknown
}
