package feed

import (
	"slices"
	"time"
)

const (
	// A reader repeats its requests every second or so. One that has made none for askedAll has its backlog.
	askedAll = 2 * time.Second
	// longBacklog is how long one must have been asking before a move could pay.
	longBacklog = 3 * time.Second
	// fewQueued is enough to fill an uplink, though each answer waits a round trip for the next request.
	fewQueued = 4
	// LookEvery is how often to call Share while it finds a reader that is fetching.
	LookEvery = time.Second
)

// Fetch is a reader's run of requests for blobs, as its host sees it. The zero value has had none.
type Fetch struct {
	// RoundTrip is the reader's. It waits two more of those before it repeats a request.
	RoundTrip   time.Duration
	since, last time.Time
}

// Note follows a request.
func (f *Fetch) Note(now time.Time) {
	if !f.Going(now) {
		f.since = now
	}
	f.last = now
}

// Going reports whether the reader is still asking.
func (f *Fetch) Going(now time.Time) bool { return now.Sub(f.last) < askedAll+2*f.RoundTrip }

// Long reports whether it has been for so long that another uplink should help.
func (f *Fetch) Long(now time.Time) bool { return f.Going(now) && now.Sub(f.since) >= longBacklog }

// TakesOver reports whether a host whose uplink seems to have room should answer a request itself, and not by the reader's relay.
// It may overrate that uplink, and its relays need it too. So it does only while it has something queued for few of the space's peers.
func TakesOver[P any](now time.Time, f *Fetch, peers []P, queued func(P) bool) bool {
	if !f.Long(now) {
		return false
	}
	count := 0
	for _, p := range peers {
		if queued(p) {
			count++
		}
	}
	return count < fewQueued
}

// Share has readers change places, so that no carrier is idle while several readers have long been fetching from another.
// The idle one takes up to half of them, and gives as many of its own. So each keeps its share of the new writes.
// A reader is moved only to where may allows. Share reports whether any is fetching.
func Share[R, C comparable](now time.Time, readers []R, places map[R]C, fetchOf func(R) *Fetch, may func(R, C) bool) (fetching bool) {
	type carrier struct {
		id            C
		done, waiting []R
		busy          bool
	}
	var all []*carrier
	for _, r := range readers {
		at := slices.IndexFunc(all, func(k *carrier) bool { return k.id == places[r] })
		if at < 0 {
			at, all = len(all), append(all, &carrier{id: places[r]})
		}
		if k, fetch := all[at], fetchOf(r); !fetch.Going(now) {
			k.done = append(k.done, r)
		} else if k.busy, fetching = true, true; fetch.Long(now) {
			k.waiting = append(k.waiting, r)
		}
	}
	for _, idle := range all {
		if idle.busy {
			continue
		}
		full := slices.MaxFunc(all, func(a, b *carrier) int { return len(a.waiting) - len(b.waiting) })
		for _, done := range idle.done[:min(len(idle.done), len(full.waiting)/2)] {
			if waits := full.waiting[0]; may(waits, idle.id) && may(done, full.id) {
				places[waits], places[done], fetchOf(waits).since = idle.id, full.id, now
			}
			full.waiting = full.waiting[1:]
		}
	}
	return fetching
}
