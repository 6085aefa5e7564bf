package machine

import (
	"slices"
	"testing"
	"time"

	"harborline/load/measure"
)

func TestASpellCountsIfItBeginsDuringTheLoadAndIsLateIfItNeverEnds(t *testing.T) {
	const end = time.Minute
	var s spells
	mended, stuck, gone, afterwards := new(pack), new(pack), new(pack), new(pack)
	s.note(mended, true, -time.Second, end)
	for _, p := range []*pack{mended, stuck, gone} {
		s.note(p, true, time.Second, end)
		s.note(p, true, 2*time.Second, end)
	}
	s.note(mended, false, end+time.Second, end)
	s.note(afterwards, true, end+time.Second, end)

	var got []measure.Value
	for _, point := range s.finish(func(p *pack) bool { return p == gone }).Points {
		got = append(got, point.Value)
	}
	if slices.Sort(got); !slices.Equal(got, []measure.Value{measure.Millis(end), measure.Late}) {
		t.Errorf("the spells are %v", got)
	}
}
