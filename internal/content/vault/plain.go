package vault

import (
	"math"
	"slices"

	"harborline/internal/content/document"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// No peer merges chunks that an application cut, or public versions, so a busy document of either sort gathers heads, and the
// more the later they arrive. If all are plain edits, the first of the greatest weight is shown, and the others need not be opened again.

// weight orders a document's plain heads as [scope.prefers] does.
type weight uint64

// notPlain is the weight of a head that takes the rules of [scope.show].
const notPlain weight = math.MaxUint64

func (s *scope) weigh(ver *version) weight {
	switch {
	case ver.Deleted, ver.Action == document.Renamed, ver.Action == document.Joined, ver.movedAway(), ver.Marks.Has(document.Unbased):
		return notPlain
	case s.public:
		return weight(ver.serial)
	case ver.Marks.Has(document.OwnChunks):
		return weight(ver.rank())
	}
	return notPlain
}

// showPlain is show for a document with many heads, all of them plain. It reports whether that is so.
func (s *scope) showPlain(doc replicate.Document, forPath bool) (view, bool) {
	if len(doc.Heads) <= fewHeads || len(doc.Unseen) > 0 || doc.Damaged {
		return view{}, false
	}
	weights, unknown := s.v.recent.weightsOf(doc)
	var leading []*version
	for _, i := range unknown {
		ver, err := s.version(doc.Resource, doc.Heads[i])
		if err != nil {
			return view{}, false
		}
		if weights[i] = s.weigh(ver); i < leadingHeads {
			leading = append(leading, ver)
		}
	}
	if len(unknown) > 0 {
		s.v.recent.noteWeights(doc, weights, unknown)
	}
	greatest := slices.Max(weights)
	if greatest == notPlain {
		return view{}, false
	}
	current, err := s.version(doc.Resource, doc.Heads[slices.Index(weights, greatest)])
	if err != nil {
		return view{}, false
	}
	s.v.recent.keepLeading(append(leading, current), doc.Heads[:min(len(doc.Heads), leadingHeads)])
	return view{version: current, doc: doc, forPath: forPath, edited: slices.Clip(doc.Heads), plain: true}, true
}

// weightsOf returns the weights of a document's heads, and the places of those that are not known.
func (r *recent) weightsOf(doc replicate.Document) (weights []weight, unknown []int) {
	r.lock()
	defer r.mu.Unlock()
	known, _ := r.weighed.Get(doc.Resource)
	weights = make([]weight, len(doc.Heads))
	for i, head := range doc.Heads {
		var found bool
		if weights[i], found = known[head]; !found {
			unknown = append(unknown, i)
		}
	}
	return weights, unknown
}

// noteWeights takes in the weights at some places. Once most of those that it has are of former heads, it starts afresh.
func (r *recent) noteWeights(doc replicate.Document, weights []weight, places []int) {
	r.lock()
	defer r.mu.Unlock()
	known, found := r.weighed.Get(doc.Resource)
	if found && len(known) <= 2*len(doc.Heads) {
		for _, i := range places {
			known[doc.Heads[i]] = weights[i]
		}
		return
	}
	known = make(map[item.ID]weight, len(doc.Heads))
	for i, head := range doc.Heads {
		known[head] = weights[i]
	}
	r.weighed.Add(doc.Resource, known)
}

// keepLeading is keepHeads for some heads of one document. Of its others, those that lead stay open.
func (r *recent) keepLeading(heads []*version, leading []item.ID) {
	r.lock()
	defer r.mu.Unlock()
	r.looks++
	for _, id := range leading {
		if e, kept := r.heads.Peek(id); kept {
			e.look = r.looks
		}
	}
	r.keepInLook(heads)
}
