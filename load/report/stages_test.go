package report

import (
	"slices"
	"testing"
	"time"

	"harborline/load/measure"
	"harborline/load/workload"
)

func TestAStageEndsWithItsSlowestMachineAndCountsUseUntilMostHaveFinished(t *testing.T) {
	p, pair := invent(t, "real-links-small")
	summaries := slices.Repeat(pair[:1], 10)
	for i := range summaries {
		s := &summaries[i]
		s.Machine, s.Machines, s.Vitals = i, len(summaries), measure.Vitals{}
		s.Roles = map[workload.Role]*Usage{workload.Device: {Peers: 1}}
		s.Vitals.Raise(measure.LastDelivery, 10*time.Second, 500)
		s.Vitals.Raise(measure.LastDelivery, 89*time.Second, int64(2000*(i+1)))
		for at := time.Duration(0); at < p.End; at += time.Second {
			busy := int64(0)
			if at >= 90*time.Second {
				busy = 1000
			}
			s.Vitals.Raise(measure.User, at, busy)
			s.Vitals.Raise(measure.PeersCPU, at, busy)
			s.Vitals.Raise(measure.Idle, at, 1000-busy)
		}
	}
	stages := merge(t, summaries).Stages
	first := stages[0]
	if want := (Finish{Half: 99, Most: 107, Last: 109, LastMachine: 9}); first.To != 90 || first.Delivered != want {
		t.Errorf("the first stage ends at %d s, and its machines at %#v; want 90 and %#v", first.To, first.Delivered, want)
	}
	if got, want := first.Uses[workload.Device]["% of cores: peers"].Max, 100*Number(17000)/107000; got != want {
		t.Errorf("the peers used %v%% of the cores, want %v%%", got, want)
	}
	for i, s := range stages[1:] {
		if s.From != stages[i].To || s.Delivered != (Finish{}) {
			t.Errorf("%+v follows a stage that ends at %d s", s, stages[i].To)
		}
	}
}
