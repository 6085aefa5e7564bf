package ancestry

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/merge"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// stored is a history, oldest first, that counts what is read of it.
type stored struct {
	versions []replicate.Revision
	read     int
}

func idOf(number int) (id item.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(number)+1)
	return id
}

func (s *stored) add(parents ...item.ID) item.ID {
	s.versions = append(s.versions, replicate.Revision{ID: idOf(len(s.versions)), Parents: parents})
	return idOf(len(s.versions) - 1)
}

func (s *stored) index(id item.ID) int {
	return slices.IndexFunc(s.versions, func(r replicate.Revision) bool { return r.ID == id })
}

func (s *stored) HistoryBefore(_ authority.SpaceID, _ item.ResourceID, before item.ID, limit int) ([]replicate.Revision, error) {
	end := len(s.versions)
	if before != (item.ID{}) {
		if end = s.index(before); end < 0 {
			return nil, replicate.ErrNotFound
		}
	}
	s.read += min(limit, end)
	return s.versions[max(0, end-limit):end], nil
}

func (s *stored) Revisions(_ authority.SpaceID, _ item.ResourceID, id item.ID) []replicate.Revision {
	if i := s.index(id); i >= 0 {
		return s.versions[i : i+1]
	}
	return nil
}

func (s *stored) history() *History { return Of(s, authority.SpaceID{}, item.ResourceID{}) }

func chain(length int) (s *stored, last item.ID) {
	s = new(stored)
	for last = s.add(); len(s.versions) < length; {
		last = s.add(last)
	}
	return s, last
}

func labels(ids []item.ID) (list []string) {
	for _, id := range ids {
		list = append(list, id.String())
	}
	return list
}

func TestAnswersAgreeWithAWalkOfTheWholeHistory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		s, whole := new(stored), merge.History{Parents: map[string][]string{}}
		some := func(least int) (ids []item.ID) {
			for range min(len(s.versions), least+random.IntN(3)) {
				ids = append(ids, idOf(max(0, len(s.versions)-1-random.IntN(12))))
			}
			return codec.SortIDs(ids)
		}
		for range 60 {
			parents := some(0)
			whole.Parents[s.add(parents...).String()] = labels(parents)
		}
		a, b := some(1), some(1)
		if got, want := labels(codec.SortIDs(s.history().Bases(a, b))), whole.Bases(labels(a), labels(b)); !slices.Equal(got, want) {
			t.Fatalf("the bases are %v, want %v", got, want)
		}
		want := !slices.ContainsFunc(labels(b), func(v string) bool { return !slices.Equal(whole.Bases(labels(a), []string{v}), []string{v}) })
		if s.history().Includes(a, b) != want {
			t.Fatalf("Includes should be %v", want)
		}
	}
}

func TestQuestionsAboutRecentVersionsReadOnePage(t *testing.T) {
	s, last := chain(10_000)
	left, right := []item.ID{s.add(last)}, []item.ID{s.add(last)}
	h := s.history()
	_, found := h.Find(last)
	_, unknown := h.Find(idOf(1e6))
	if !found || unknown || h.Includes(left, right) || !h.Includes(left, []item.ID{last}) || !slices.Equal(h.Bases(left, right), []item.ID{last}) {
		t.Error("a wrong answer")
	}
	if s.read > firstPage {
		t.Errorf("%d versions were read", s.read)
	}
}

func TestReadingGoesOnPastAVersionThatWasErasedMeanwhile(t *testing.T) {
	s, last := chain(100)
	h := s.history()
	h.Find(last)
	s.versions = slices.Delete(s.versions, 100-firstPage, 100-firstPage+2)
	if count := len(slices.Collect(h.NewestFirst())); count != 100 || h.Oldest() != idOf(0) {
		t.Errorf("%d versions were listed", count)
	}
}
