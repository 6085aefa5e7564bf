package proofs

import (
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/protocol"
)

// maxOwnRuns bounds a line of processes. An earlier one is known by its age alone.
const maxOwnRuns = 1024

// runs names processes, this host's and other hosts'.
type runs struct {
	// own are those that have handed the note on, with this one last.
	own []clocks.Run
	// met has the last two of each other host's, the later one first.
	met map[identity.DeviceID][2]meeting
}

// meeting is when a process first answered. Its age is read from the monotonic clock, so that no step of the wall clock adds to it.
type meeting struct {
	run clocks.Run
	at  time.Time
}

func (m meeting) told(now time.Time) protocol.Meeting {
	if m.run == 0 {
		return protocol.Meeting{}
	}
	return protocol.Meeting{Run: m.run, Age: max(0, now.Sub(m.at))}
}

// notedRuns are the runs as the note has them.
type notedRuns struct {
	Own []clocks.Run                              `cbor:"1,keyasint"`
	Met map[identity.DeviceID][2]protocol.Meeting `cbor:"2,keyasint"`
	// At is when they had those ages, in Unix nanoseconds.
	At int64 `cbor:"3,keyasint"`
}

func (b *Book) notedRuns() notedRuns {
	noted := notedRuns{b.runs.own, map[identity.DeviceID][2]protocol.Meeting{}, b.now.UnixNano()}
	for host := range b.runs.met {
		noted.Met[host] = b.Met(host, b.now)
	}
	return noted
}

// followedBy returns the runs for a process that starts now.
func (noted notedRuns) followedBy(now time.Time) runs {
	r := runs{append(noted.Own[max(0, len(noted.Own)+1-maxOwnRuns):], clocks.RunOf(now)), map[identity.DeviceID][2]meeting{}}
	since := now.Sub(time.Unix(0, noted.At))
	recall := func(m protocol.Meeting) meeting { return meeting{m.Run, now.Add(-since - m.Age)} }
	for host, last := range noted.Met {
		r.met[host] = [2]meeting{recall(last[0]), recall(last[1])}
	}
	return r
}

// Meet follows an answer from a host's process.
func (b *Book) Meet(host identity.DeviceID, run clocks.Run, now time.Time) {
	if last := b.runs.met[host][0]; last.run != run {
		b.runs.met[host], b.now, b.due = [2]meeting{{run, now}, last}, now, true
	}
}

// Met returns the last two of a host's processes that have answered.
func (b *Book) Met(host identity.DeviceID, now time.Time) [2]protocol.Meeting {
	last := b.runs.met[host]
	return [2]protocol.Meeting{last[0].told(now), last[1].told(now)}
}

// Recognises takes what another peer has [Book.Met] of this host. It returns the last
// process before this one, or zero, and whether that was one of those that have handed the note on.
func (b *Book) Recognises(met [2]protocol.Meeting) (last protocol.Meeting, own bool) {
	if last = met[0]; last.Run == b.runs.own[len(b.runs.own)-1] {
		last = met[1]
	}
	return last, slices.Contains(b.runs.own, last.Run)
}
