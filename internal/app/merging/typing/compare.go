package typing

import (
	"context"
	"slices"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// compare judges two versions by their texts. If those cannot be compared, they clash.
func (s *Story) compare(base, a, b *version) confined.Verdict {
	unknown := confined.Verdict{Clash: true}
	if s.settler.HasLostBase(s.Current.Scope, s.Current.Resource, s.history, a.ID, b.ID) {
		return unknown
	}
	var texts [3][]byte
	for i, v := range []*version{base, a, b} {
		var err error
		if v == nil {
			return unknown
		} else if texts[i], err = s.textOf(v); err != nil {
			return unknown
		}
	}
	return confined.Judge(context.Background(), s.Current.Path, texts[0], texts[1], texts[2])
}

func (s *Story) clash(a, b *version) bool { return s.compare(s.latestShared(a, b), a, b).Clash }

// moves reports whether a side has moved a passage since it parted from another. It leaves versions that cannot be read to [Story.clash].
func (s *Story) moves(side, other *version) bool {
	base := s.latestShared(side, other)
	if base == nil {
		return false
	}
	before, errBefore := s.textOf(base)
	now, errNow := s.textOf(side)
	if errBefore != nil || errNow != nil || !confined.Moves(context.Background(), s.Current.Path, before, now) {
		return false
	}
	shared, several := s.combinedBases(side, other)
	return !several || confined.Moves(context.Background(), s.Current.Path, shared, now)
}

// combinedBases returns the text of all the typing that two versions share, if no one version has that.
// Each of their bases then lacks some keys that both have, and the words that those form with its own. It is costly, so it only confirms a finding.
func (s *Story) combinedBases(a, b *version) (text []byte, ok bool) {
	bases := s.basesOf(a, b)
	if len(bases) < 2 || !s.shareOrigin(bases) {
		return nil, false
	}
	text, ok, _ = s.combined(context.Background(), bases) // Without it, the finding stands.
	return text, ok
}

// strays reports whether two versions were typed apart, at places where one's words could land in the other's paragraph.
// Of several bases, each lacks some keys that both have, which would look like typing at one point.
func (s *Story) strays(a, b *version) bool {
	return s.mayBeApart(a, b) && !slices.ContainsFunc(s.basesOf(a, b), func(base *version) bool { return !s.compare(base, a, b).Borders })
}

func (s *Story) basesOf(a, b *version) []*version {
	return s.find(s.history.Bases([]item.ID{a.ID}, []item.ID{b.ID}))
}

// revives reports whether two versions were typed apart, and one has added a word that the other cut, or a name that may stand for one.
func (s *Story) revives(a, b *version) bool {
	return s.mayBeApart(a, b) && (s.addsCutOf(a, b) || s.addsCutOf(b, a))
}

// addsCutOf leaves versions that cannot be read to [Story.clash].
func (s *Story) addsCutOf(side, cutter *version) bool {
	cuts, of := merge.Cuts{}, vault.Doc{Scope: s.Current.Scope, Resource: s.Current.Resource}
	var bases []string
	for _, base := range s.basesOf(side, cutter) {
		since, _ := s.settler.CutSince(context.Background(), of, base.ID, cutter.ID)
		text, _ := s.textOf(base)
		cuts.Add(since)
		bases = append(bases, string(text))
	}
	now, _ := s.textOf(side)
	kept, _ := s.textOf(cutter)
	adds := func(bases ...string) bool {
		return cuts.AddedTo(string(now), string(kept), bases...) || slices.ContainsFunc(bases, func(base string) bool {
			brought, _ := merge.NewNames(base, string(kept), string(now))
			return len(brought) > 0
		})
	}
	if !adds(bases...) {
		return false
	}
	shared, several := s.combinedBases(side, cutter)
	return !several || adds(string(shared))
}

// mayBeApart reports whether either of two versions has typing that the other's author may not have seen in time.
// It allows other devices' clocks no room, since a mistake costs only a merge of the texts.
func (s *Story) mayBeApart(a, b *version) (apart bool) {
	for _, sides := range [][2]*version{{a, b}, {b, a}} {
		s.walk(sides[:1], sides[1:], func(v *version) ancestry.Next {
			if apart = apart || s.open(v) == nil && v.record != nil && v.record.Since != 0 && (v.record.Alone || s.age(time.UnixMilli(v.record.Since)) > ownApart); apart {
				return ancestry.Stop
			}
			return ancestry.Follow
		})
	}
	return apart
}

func anyPair(heads []*version, are func(a, b *version) bool) bool {
	for i, head := range heads {
		if slices.ContainsFunc(heads[:i], func(other *version) bool { return are(head, other) }) {
			return true
		}
	}
	return false
}
