package report

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"harborline/load/measure"
	"harborline/load/plan"
	"harborline/load/workload"
	"harborline/tools/slow"
)

// invent returns the summaries of two machines that both saw every write of a
// workload. The second got each one 3 to 6 ms after it was due, or 700 ms during the kill.
func invent(t testing.TB, name string) (*plan.Plan, []Summary) {
	t.Helper()
	w, err := workload.Load("../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	w.Name = "<script>\x1b[31m"
	p, r := plan.New(w), rand.New(rand.NewPCG(1, 1))
	summaries := make([]Summary, 2)
	for i := range summaries {
		summaries[i] = Summary{Format: Format, Workload: w, Plan: p.Fingerprint(), Machine: i, Machines: 2, Cores: 1, Series: measure.Set{}}
	}
	for id, write := range p.Writes {
		if !write.Timed() {
			continue
		}
		slow := 3 + 3*r.Float64()
		if len(p.Faults) > 0 && p.Faults[0].Contains(write.At) {
			slow = 700
		}
		summaries[0].Series.Get(measure.Saved).Add(int32(id), measure.ValueOf(2))
		summaries[0].Series.Get(measure.Delivered).Add(int32(id), measure.ValueOf(1))
		summaries[1].Series.Get(measure.Delivered).Add(int32(id), measure.ValueOf(slow))
	}
	return p, summaries
}

func merge(t *testing.T, summaries []Summary) *Report {
	t.Helper()
	r, err := Merge(summaries)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestEachWriteCountsOnceInItsPhase(t *testing.T) {
	_, summaries := invent(t, "smoke")
	r := merge(t, summaries)
	count, phases := 0, map[string]Figure{}
	for _, phase := range r.Phases {
		count, phases[phase.Name] = count+phase.Saved.Count, phase.Delivered
	}
	if count != r.Saved.Count {
		t.Errorf("the phases hold %d of %d writes", count, r.Saved.Count)
	}
	if f := phases["steady"]; f.P50 < 3 || f.Max > 6.1 || f.Target != 50 || !*f.Met {
		t.Errorf("steady is %+v", f)
	}
	if f := phases["kill host at 4 s"]; f.P99 < 700 || f.P99 > 707 || f.Target != 2000 {
		t.Errorf("the kill is %+v", f)
	}
	if r.Passed {
		t.Error("summaries without any checks passed")
	}
}

func TestABacklogAfterAnEventIsSteadyButNotBeforeEvents(t *testing.T) {
	// The host is down for 20 s, and its phase lasts 5.
	_, summaries := invent(t, "real-links-small")
	r := merge(t, summaries)
	if steady, early := r.Phases[0].Delivered, r.BeforeEvents.Delivered; steady.P99 < 700 || early.Count == 0 || early.Max > 6.1 {
		t.Errorf("steady is %+v, and before the events %+v", steady, early)
	}
}

func TestABurstInOneSpaceLeavesTheOthersTheirSteadyTargets(t *testing.T) {
	_, summaries := invent(t, "overload")
	r := merge(t, summaries)
	others, burst := r.OtherSpaces.Delivered, r.Phases[1].Delivered
	if others.Target != 250 || others.Count == 0 || others.Count+burst.Count/2 > r.Delivered.Count-r.BeforeEvents.Delivered.Count {
		t.Errorf("the other spaces have %+v, and the burst %+v", others, burst)
	}
}

func TestLinksHaveTargetsOfTheirOwn(t *testing.T) {
	_, summaries := invent(t, "real-links-small")
	for factor, steady := range map[float64][2]Number{1: {150, 250}, 2: {250, 500}} {
		summaries[0].RateFactor = factor
		got := map[string][2]Number{}
		for _, phase := range merge(t, summaries).Phases {
			got[phase.Name] = [2]Number{phase.Saved.Target, phase.Delivered.Target}
		}
		for name, want := range map[string][2]Number{
			"steady": steady, "kill host at 90 s": {1000, 2000}, "reconnect at 120 s": {300, 1000}, "partition at 160 s": {}, "healing at 205 s": {300, 1000},
		} {
			if got[name] != want {
				t.Errorf("at %v times the rate, %s has the targets %v, want %v", factor, name, got[name], want)
			}
		}
	}
}

func TestALostWriteIsInfiniteInJSONToo(t *testing.T) {
	_, summaries := invent(t, "smoke")
	summaries[0].Series[measure.Saved].Points[0].Value = measure.Late
	text, err := json.Marshal(merge(t, summaries))
	if err != nil {
		t.Fatal(err)
	}
	var got struct {
		Saved struct{ Max, Late float64 } `json:"saved_ms"`
	}
	if err := json.Unmarshal(text, &got); err != nil || got.Saved.Max < 1e300 || got.Saved.Late != 1 {
		t.Errorf("got %+v: %v", got, err)
	}
}

func TestLargeSummariesShrinkAndKeepTheirFigures(t *testing.T) {
	slow.Test(t)
	_, summaries := invent(t, "full-scale")
	summaries[1].Series[measure.Delivered].Points[12345].Value = measure.ValueOf(5000)
	exact := merge(t, summaries).Delivered
	for i := range summaries {
		packed, err := summaries[i].Encode()
		if err != nil || len(packed) > MaxSummary {
			t.Fatalf("%d bytes: %v", len(packed), err)
		}
		if summaries[i], err = Decode(bytes.NewReader(packed)); err != nil {
			t.Fatal(err)
		}
	}
	got := merge(t, summaries).Delivered
	if got.OneIn == 0 || got.Max != exact.Max || math.Abs(float64(got.P99/exact.P99)-1) > 0.02 || math.Abs(float64(got.Count)/float64(exact.Count)-1) > 0.02 {
		t.Errorf("the sample gives %+v, and everything %+v", got, exact)
	}
}

func TestSummariesOfDifferentRunsAreRefused(t *testing.T) {
	_, summaries := invent(t, "smoke")
	summaries[1].RoundTrip = time.Second
	if _, err := Merge(summaries); err == nil || !strings.Contains(err.Error(), "machine 1") {
		t.Errorf("got %v", err)
	}
}

func TestAWorkloadsNameStaysText(t *testing.T) {
	_, summaries := invent(t, "smoke")
	r := merge(t, summaries)
	var page, text bytes.Buffer
	if err := r.WriteHTML(&page); err != nil || strings.Contains(page.String(), "<script>") || !strings.Contains(page.String(), "&lt;script&gt;") {
		t.Errorf("the page does not escape the name: %v", err)
	}
	if err := r.WriteText(&text); err != nil || strings.Contains(text.String(), "\x1b") {
		t.Errorf("the text has a control character: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	_, summaries := invent(f, "smoke")
	packed, err := summaries[0].Encode()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(packed)
	f.Fuzz(func(t *testing.T, packed []byte) {
		if s, err := Decode(bytes.NewReader(packed)); err == nil {
			if _, err := s.Encode(); err != nil {
				t.Errorf("a summary that was read cannot be written: %v", err)
			}
		}
	})
}
