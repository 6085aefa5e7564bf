package feed_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/feed"
	"harborline/internal/sync/item"
)

var noon = time.Unix(1_700_000_000, 0)

func TestOnlyARequestThatCrossedACopyIsIgnored(t *testing.T) {
	var had feed.Had
	sent, other := item.ID{1}, item.ID{2}
	had.Add(noon, sent)
	if got := had.Request(noon.Add(100*time.Millisecond), []item.ID{sent, other}); !slices.Equal(got, []item.ID{other}) || !had.Has(sent) {
		t.Errorf("at once, it lacks %v", got)
	}
	if got := had.Request(noon.Add(time.Second), []item.ID{sent}); len(got) != 1 || had.Has(sent) {
		t.Error("a reader that has lost its copy gets no other")
	}
}

func TestWhatAReaderHasHadIsForgotten(t *testing.T) {
	var had feed.Had
	first := item.ID{1}
	had.Add(noon, first)
	if had.Forget(noon.Add(time.Minute)); !had.Has(first) {
		t.Error("it forgot too soon")
	}
	if had.Forget(noon.Add(2 * time.Minute)); had.Has(first) {
		t.Error("it never forgets")
	}
	had.Add(noon, first)
	for i := range 1 << 16 {
		had.Add(noon, item.ID{2, byte(i), byte(i >> 8)})
	}
	if had.Has(first) {
		t.Error("a reader can make it keep any number")
	}
}

func TestReadersChangePlacesOnlyWithThoseOfAnIdleCarrier(t *testing.T) {
	// Readers 0 to 3 are at a, and 4 to 7 at b. Each has been asking for so many seconds.
	for name, c := range map[string]struct {
		asking [8]int
		barred bool
		want   string
	}{
		"nobody fetches":        {want: "aaaabbbb"},
		"one carrier is idle":   {asking: [8]int{5, 5, 5, 5}, want: "bbaaaabb"},
		"neither is":            {asking: [8]int{5, 5, 5, 5, 1}, want: "aaaabbbb"},
		"the backlog is short":  {asking: [8]int{2, 2, 2, 2}, want: "aaaabbbb"},
		"one has a slow link":   {asking: [8]int{50}, want: "aaaabbbb"},
		"the other failed them": {asking: [8]int{5, 5, 5, 5}, barred: true, want: "aaaabbbb"},
	} {
		var fetches [8]feed.Fetch
		places := map[int]byte{}
		for r, seconds := range c.asking {
			for places[r] = "aaaabbbb"[r]; seconds > 0; seconds-- {
				fetches[r].Note(noon.Add(-time.Duration(seconds) * time.Second))
			}
		}
		readers := slices.Sorted(maps.Keys(places))
		feed.Share(noon, readers, places, func(r int) *feed.Fetch { return &fetches[r] }, func(int, byte) bool { return !c.barred })
		var got []byte
		for _, r := range readers {
			got = append(got, places[r])
		}
		if string(got) != c.want {
			t.Errorf("%s: the places are %s, and should be %s", name, got, c.want)
		}
	}
}

func TestAHostTakesOverOnlyALongBacklogAndOnlyAFewAtOnce(t *testing.T) {
	var short, long feed.Fetch
	short.Note(noon)
	for seconds := 5; seconds >= 0; seconds-- {
		long.Note(noon.Add(-time.Duration(seconds) * time.Second))
	}
	takes := func(f *feed.Fetch, queued int) bool {
		return feed.TakesOver(noon, f, make([]struct{}, queued), func(struct{}) bool { return true })
	}
	if takes(&short, 0) || !takes(&long, 3) || takes(&long, 4) {
		t.Errorf("a short one: %v; a long one beside three: %v, and beside four: %v", takes(&short, 0), takes(&long, 3), takes(&long, 4))
	}
}
