package report

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"harborline/load/measure"
)

func TestATraceGivesWayToTheEvidenceWithinAMachinesShare(t *testing.T) {
	const machines = 500
	const share = allSummaries / machines
	for _, evidence := range []int{0, share / 2, share * 2 / 3} {
		_, summaries := invent(t, "real-links-small")
		s, random := summaries[1], rand.NewChaCha8([32]byte{})
		s.Machines, s.Check.Digests = machines, make([]byte, evidence)
		_, _ = random.Read(s.Check.Digests) // It never fails.
		for key := range int32(20_000) {
			s.Series.Get(measure.Fsync).Add(key, measure.Value(random.Uint64()%5000))
		}
		for range 3000 {
			s.Trace.Steps = append(s.Trace.Steps, measure.Step{Item: measure.Tag(random.Uint64() >> 33), At: time.Duration(random.Uint64() >> 25)})
		}
		packed, err := s.Encode()
		if err != nil || len(packed) > share {
			t.Fatalf("with %d bytes of evidence, the summary takes %d of %d: %v", evidence, len(packed), share, err)
		}
		if got, err := Decode(bytes.NewReader(packed)); err != nil || !bytes.Equal(got.Check.Digests, s.Check.Digests) || len(got.Trace.Steps) == 0 {
			t.Errorf("with %d bytes of evidence, %d came back, and %d steps: %v", evidence, len(got.Check.Digests), len(got.Trace.Steps), err)
		}
	}
}

func TestAFigureHasItsPercentiles(t *testing.T) {
	var values []measure.Value
	for v := range measure.Value(100) {
		values = append(values, 100-v)
	}
	at := func(v measure.Value) Number { return Number(v.Float()) }
	if f := describe(values, 0); f.P50 != at(50) || f.P90 != at(90) || f.P99 != at(99) || f.Max != at(100) {
		t.Errorf("got %+v", f)
	}
}
