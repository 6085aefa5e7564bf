package redacting

import (
	"crypto/sha256"
	"maps"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Late work is cleared without a preview, so it has stricter rules than a yes:
//
//  1. Words that someone has put back knowingly stay. In the story itself, that ends it all.
//  2. An edit that its author's device may yet merge is waited for, and so is the calling off of a move.
//  3. No last text is lost. If it cannot be blanked where it is, it waits for review with blanks.

// covered is what a redaction has dealt with.
type covered struct {
	story locate.Document
	// shown are the documents of its yes, and clean the texts that it left.
	shown []item.ResourceID
	clean map[item.ID]bool
	// open is set while it is under way. It then reaches all of those documents, and colleagues' comments on them.
	open bool
	// copiesOnly leaves the story itself out.
	copiesOnly bool
}

// unaware returns the steps for only the work that had not seen a redaction, and reports whether more is waited for.
func (s *survey) unaware(c covered) (intent Intent, waits bool, _ error) {
	if s.isPutBack(s.member(c.story.Doc()), c) { // 1
		return Intent{}, false, nil
	}
	intent.Shown = s.intent.Shown
	for _, each := range s.intent.Steps {
		m := s.member(each.Doc)
		switch {
		case !slices.Contains(c.shown, m.Resource):
			if first := slices.IndexFunc(m.log, func(r vault.Revision) bool { return !r.Deleted }); m.relation == schema.RelationNamesake || first < 0 || !s.has[m.log[first].Version] {
				continue
			} else if m.relation == schema.RelationMoved && !m.isPublic() && !leftovers.MayBe(s.Vault, m.Doc(), leftovers.Copy) { // 2
				waits = true
				continue
			}
		case !c.open && m.Document != c.story, c.copiesOnly, s.isPutBack(m, c):
			continue
		default:
			knowing := func(remark item.ID) bool { return !c.open || s.ownRemarks[remark] }
			each.Remarks = slices.DeleteFunc(slices.Clone(each.Remarks), knowing)
			each.StandIns = slices.DeleteFunc(slices.Clone(each.StandIns), func(r standIn) bool { return knowing(r.Remark) })
			if s.awaitsMerge(m) { // 2
				each, waits = step{Doc: each.Doc, StandIns: each.StandIns, Remarks: each.Remarks}, true
			}
		}
		if !each.isEmpty() {
			intent.Steps = append(intent.Steps, each)
		}
	}
	return intent, waits, s.keepLastTexts(intent.Steps, c.story.Scope) // 3
}

func (s *survey) member(doc vault.Doc) member {
	return s.family[slices.IndexFunc(s.family, func(m member) bool { return m.Doc() == doc })]
}

// isPutBack reports whether a version that builds on a clean text has brought the words in. A colleague's may have had them from an erased parent.
func (s *survey) isPutBack(m member, c covered) bool {
	aware := maps.Clone(c.clean)
	for _, r := range m.log {
		if slices.ContainsFunc(r.Parents, func(id item.ID) bool { return aware[id] }) {
			inherited := slices.ContainsFunc(r.Parents, func(id item.ID) bool { return s.has[id] }) ||
				s.Node.Eraser.FollowsErased(m.Scope.Space, m.Scope.ID, m.Resource, r.Version)
			if aware[r.Version] = true; s.has[r.Version] && !inherited {
				return true
			}
		}
	}
	return false
}

func (s *survey) awaitsMerge(m member) bool {
	return len(s.texts[m.Resource]) > 0 && slices.ContainsFunc(s.places, func(p place) bool { return p.at == m.Document && p.part == schema.PartUnreviewed })
}

// keepLastTexts has some steps keep each last text that they erase, unless another document has it or will. Of two alike it keeps the one at home.
func (s *survey) keepLastTexts(steps []step, home vault.Scope) error {
	away := func(m member) bool { return m.Scope != home }
	family := slices.Concat(slices.DeleteFunc(slices.Clone(s.family), away), slices.DeleteFunc(slices.Clone(s.family), func(m member) bool { return !away(m) }))
	kept := map[[sha256.Size]byte]bool{}
	for _, texts := range s.texts {
		for _, text := range texts {
			kept[sha256.Sum256([]byte(text))] = true
		}
	}
	for _, going := range []bool{false, true} {
		for _, m := range family {
			at := slices.IndexFunc(steps, func(each step) bool { return each.Doc == m.Doc() })
			for _, id := range s.lastTexts(m) {
				if goes := at >= 0 && (steps[at].Whole || slices.Contains(steps[at].Versions, id)); goes != going {
					continue
				}
				last, err := s.read(m, id)
				if err != nil {
					return err
				}
				sum := sha256.Sum256([]byte(s.words.Blanked(last.text)))
				if going && last.text == "" && last.Size > 0 { // Blanks cannot be put into it.
					steps[at].Whole, steps[at].Versions = false, slices.DeleteFunc(slices.Clone(steps[at].Versions), func(v item.ID) bool { return v == id })
				} else if going && !kept[sum] {
					steps[at].Kept = append(steps[at].Kept, blanking{Base: id, Text: s.words.Find(last.text), Title: s.words.Find(last.Path), Number: s.number})
				}
				kept[sum] = true
			}
		}
	}
	return nil
}

// lastTexts returns the versions of a team's private document that no text builds on, and that someone may still want.
func (s *survey) lastTexts(m member) (last []item.ID) {
	if m.isPublic() || m.relation == schema.RelationGuest {
		return nil
	}
	builtOn := map[item.ID]bool{}
	for _, r := range slices.Backward(m.log) {
		for _, parent := range r.Parents {
			builtOn[parent] = builtOn[parent] || builtOn[r.Version] || !r.Deleted
		}
		if !r.Deleted && !r.Locked && !builtOn[r.Version] && r.Standing != standing.Declined && !s.repeatsErased(r.Version) {
			last = append(last, r.Version)
		}
	}
	return last
}

// repeatsErased reports whether a move made a version of one that somebody has erased.
func (s *survey) repeatsErased(version item.ID) bool {
	return slices.ContainsFunc(s.family, func(original member) bool {
		return slices.ContainsFunc(s.links.moved[original.Resource], func(link movedTo) bool {
			fate, _ := s.Node.Eraser.Fate(original.Scope.Space, original.Scope.ID, original.Resource, s.links.sources[link.Resource])
			return link.made == version && fate == replicate.Erased
		})
	})
}
