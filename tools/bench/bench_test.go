package bench

import (
	"bytes"
	"testing"
	"time"

	"harborline/internal/ui/cluster"
)

func TestPercentilesAreNearestRank(t *testing.T) {
	var times []time.Duration
	for ms := 200; ms > 0; ms-- {
		times = append(times, time.Duration(ms)*time.Millisecond)
	}
	if got, want := summarise(times), (Latency{P50: 100, P99: 198, Max: 200, Count: 200}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestBlobsFollowTheSeedAndTheMean(t *testing.T) {
	if !bytes.Equal(newSource(1, "a", 0).blob(), newSource(1, "a", 0).blob()) || bytes.Equal(newSource(1, "a", 0).blob(), newSource(2, "a", 0).blob()) {
		t.Error("the seed does not decide the content")
	}
	const n = 5000
	total, data := 0, newSource(1, "mean", 0)
	for range n {
		total += len(data.blob())
	}
	if mean := total / n; mean < 10300 || mean > 11700 {
		t.Errorf("the mean blob has %d bytes", mean)
	}
}

func TestLeaksAreRecognised(t *testing.T) {
	owner, member := new(cluster.Peer), new(cluster.Peer)
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	visits := []visit{{at(10), at(20)}, {at(40), at(50)}}
	for _, c := range []struct {
		name              string
		author            *cluster.Peer
		written, received int64
		allowed           bool
	}{
		{"before any grant", member, 1, 2, false},
		{"history, once granted", owner, 1, 11, true},
		{"in flight at the revocation", owner, 19, 21, true},
		{"by a member who may not know yet", member, 21, 22, true},
		{"by the revoker, afterwards", owner, 21, 22, false},
		{"the same, once granted again", owner, 21, 41, true},
	} {
		w := write{space: &space{members: []*cluster.Peer{owner, member}}, author: c.author, started: at(c.written)}
		if got := w.mayReach(visits, at(c.received)); got != c.allowed {
			t.Errorf("%s: allowed = %v", c.name, got)
		}
	}
}
