package workload

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func example(t testing.TB, name string) []byte {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", "..", "workloads", name+".json"))
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestBadFilesNameTheirFault(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{`"devices": 24`, `"devices": 3`, "devices (each person has one) is 3; it must be from 16"},
		{`"devices": 24`, `"devcies": 24`, `unknown field "devcies"`},
		{`"spaces": 8`, `"spaces": "8"`, "line 8"},
		{`"kind": "kill"`, `"kind": "melt"`, `events[0].kind is "melt"`},
		{`"role": "community"`, `"role": "host"`, `events[0].role is "host"`},
		{`"count": 1`, `"count": 5`, "events[0].count is 5; it must be from 1 to 4"},
		{`"space_rank": 1`, `"space_rank": 9`, "events[2].space_rank is 9"},
		{`"at_s": 4`, `"at_s": 21`, "events[0].at_s is 21"},
		{`"online_fraction": 0.8`, `"online_fraction": 80`, "online_fraction is 80"},
		{`"blobs_per_s": 40`, `"blobs_per_s": 1e7`, "lower the rates"},
		{`"events"`, `"links": {"device": [{"share": 1, "up_mbit": 10}]}, "events"`, "links.device[0].down_mbit is 0"},
		{`"events"`, `"links": {"community": [{"up_mbit": 1, "down_mbit": 1}]}, "events"`, "links.community has no class with a share"},
		{`"events"`, `"links": {"loss_percent": 100}, "events"`, "links.loss_percent is 100"},
	} {
		_, err := Parse([]byte(strings.Replace(string(example(t, "smoke")), c.from, c.to, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.to, err, c.want)
		}
	}
}

func TestScalingKeepsTheLoadOnEachPeer(t *testing.T) {
	full, err := Parse(example(t, "full-scale"))
	if err != nil {
		t.Fatal(err)
	}
	meanSize := func(w Workload) (mean float64) {
		for rank := 1; rank <= w.Spaces; rank++ {
			mean += float64(w.SpaceSize.Of(rank)) / float64(w.Spaces)
		}
		return mean
	}
	small := full.Scaled(0.1)
	if err := small.Validate(); err != nil {
		t.Fatal(err)
	}
	if small.CommunityPeers != 35 || small.Devices != 6000 || small.Writes.BlobsPerSecond != 400 || small.Churn != 10 {
		t.Errorf("a tenth is %+v", small)
	}
	if a, b := meanSize(full), meanSize(small); math.Abs(a-b) > 0.05*a {
		t.Errorf("the mean space has %.2f people, and %.2f at a tenth", a, b)
	}
	if got := len(full.Lasting(130 * time.Second).Events); got != 2 || len(full.Events) != 4 {
		t.Errorf("%d of %d events fall in 130 s, want 2 of 4", got, len(full.Events))
	}
}

func FuzzParse(f *testing.F) {
	for _, name := range []string{"smoke", "peak", "storm", "split", "full-scale", "real-links"} {
		f.Add(example(f, name))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if w, err := Parse(text); err == nil {
			if err := w.Scaled(0.5).Validate(); err != nil {
				t.Errorf("half of a valid workload is invalid: %v", err)
			}
		}
	})
}
