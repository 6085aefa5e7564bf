package check

import (
	"testing"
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
			m, before, first := newMachine(s.dir), s.graph.Len(), tally{}
			if err := m.read(); err != nil {
				t.Fatal(err)
			}
			if first.fail(SameAnswers, "it differs"); c.takesRecord {
				s.host.apply(s.cutWriter())
			}
			questions := int64(-1)
			asked := &exam{Peer: Peer{Device: s.host.ID()}, space: m.spaces[keyOf(s.graph.Space())], opinion: &opinion{records: before}, found: first}
			found, err := m.examine([]*exam{asked}, func(x *exam) {
				if questions++; questions > 0 {
					x.found = tally{}
					x.found.expect(c.rightAtLast && x.records == before+1, SameAnswers, "it still differs")
				}
			})
			if got := found.of(SameAnswers); err != nil || questions != c.questions || got.Violations != c.violations || got.Examined != 1 {
				t.Errorf("after %d more questions: %+v, %v", questions, got, err)
			}
		})
	}
}
