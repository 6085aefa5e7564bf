package check

import (
	"testing"

	"harborline/load/check/model"
)

func TestAPeerIsAskedAgainOnlyIfItHasTakenARecordSince(t *testing.T) {
	for _, c := range []struct {
		name                     string
		takesRecord, rightAtLast bool
		questions, violations    int64
	}{
		{"it had the same records", false, true, 0, 1},
		{"it had a newer record", true, true, 1, 0},
		{"it is wrong by that one too", true, false, 1, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t)
			m, before, first, found := newMachine(s.dir), s.graph.Len(), tally{}, tally{}
			if err := m.read(); err != nil {
				t.Fatal(err)
			}
			if first.fail(SameAnswers, "it differs"); c.takesRecord {
				s.host.apply(s.cutWriter())
			}
			var questions int64
			err := m.settleDisputes([]dispute{{m.spaces[keyOf(s.graph.Space())], s.host.ID(), before, first, func(view *model.View, _ []string) tally {
				questions++
				again := tally{}
				again.expect(c.rightAtLast && view.Len() == before+1, SameAnswers, "it still differs")
				return again
			}}}, found)
			if got := found.of(SameAnswers); err != nil || questions != c.questions || got.Violations != c.violations || got.Examined != 1 {
				t.Errorf("after %d more questions: %+v, %v", questions, got, err)
			}
		})
	}
}
