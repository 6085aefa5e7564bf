package clocks

import (
	"maps"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/identity"
)

// Meeting is a message from another device: when it was sent by that one's stopwatch, and when it came by this one's.
type Meeting struct {
	From       identity.DeviceID
	Sent, Came Moment
}

// MeetingSize is the length of its encoding.
const MeetingSize = len(identity.DeviceID{}) + 2*MomentSize

// AppendTo encodes it.
func (m Meeting) AppendTo(b []byte) []byte {
	return m.Came.AppendTo(m.Sent.AppendTo(flat.AppendKey(b, m.From)))
}

// ReadMeeting decodes one.
func ReadMeeting(r *flat.Reader) Meeting { return Meeting{r.Key(), ReadMoment(r), ReadMoment(r)} }

// Diary is a device's own word on its meetings, and on what its stopwatch read when it gave that.
type Diary struct {
	Now Moment
	Met []Meeting
}

// runs has, for each run that a diary names, the most that had been counted in it. A run that
// it does not name may have been lost in a crash, and the count have gone on from an earlier point.
type runs map[Run]time.Duration

func (d Diary) runs() runs {
	known := runs{d.Now.Run: d.Now.Counted}
	for _, m := range d.Met {
		known[m.Came.Run] = max(known[m.Came.Run], m.Came.Counted)
	}
	return known
}

// lead returns how long before another moment one of the diary's surely was. If it was later, that is negative. It reports false if there is no bound.
func (known runs) lead(own, other Moment) (time.Duration, bool) {
	const drift = 2 * worstDrift
	counted, missed := other.Counted-own.Counted, other.Missed-own.Missed
	if own.Run == other.Run && (counted < 0 || missed < 0) {
		most := max(-counted, 0) + max(-missed, 0)
		return -most - most/(drift-1), most > 0
	}
	return counted - counted/drift, own.Run == other.Run || known[other.Run] > own.Counted
}

// maxGoBetweens bounds the devices in a chain, other than its ends.
const maxGoBetweens = 3

// Chains orders other devices' moments against one of this device's, by messages that led here from there.
// Each may have been sent at any time: waiting between two of them adds to the lead, and going back takes from it.
type Chains struct {
	ours  Moment
	own   runs
	leads leads
}

// leads has, for moments at which each device sent a message, how long before ours they surely were.
type leads map[identity.DeviceID]map[Moment]time.Duration

// add reports whether a lead is better than what was known.
func (all leads) add(m Meeting, lead time.Duration) bool {
	if old, known := all[m.From][m.Sent]; known && old >= lead {
		return false
	} else if all[m.From] == nil {
		all[m.From] = map[Moment]time.Duration{}
	}
	all[m.From][m.Sent] = lead
	return true
}

// from returns the best lead of one of a device's moments.
func (all leads) from(device identity.DeviceID, known runs, at Moment) (best time.Duration, found bool) {
	for sent, rest := range all[device] {
		if lead, bounded := known.lead(at, sent); bounded && (!found || lead+rest > best) {
			best, found = lead+rest, true
		}
	}
	return best, found
}

// ChainsTo works them out from this device's diary, and those of the others that it trusts.
func ChainsTo(ours Moment, own Diary, others map[identity.DeviceID]Diary) Chains {
	c := Chains{ours, own.runs(), leads{}}
	c.own[ours.Run] = max(c.own[ours.Run], ours.Counted)
	for _, m := range own.Met {
		if lead, bounded := c.own.lead(m.Came, ours); bounded {
			c.leads.add(m, lead)
		}
	}
	for improved, round := true, 0; improved && round < maxGoBetweens; round++ {
		before := leads{}
		for device, sent := range c.leads {
			before[device] = maps.Clone(sent)
		}
		improved = false
		for device, diary := range others {
			known := diary.runs()
			for _, m := range diary.Met {
				if lead, found := before.from(device, known, m.Came); found && c.leads.add(m, lead) {
					improved = true
				}
			}
		}
	}
	return c
}

// ShowEarlier reports whether another device's moment was surely before ours. That device told of it in a meeting.
func (c Chains) ShowEarlier(theirs Moment, told Meeting) bool {
	known := Diary{Now: told.Sent}.runs()
	if rest, bounded := c.own.lead(told.Came, c.ours); bounded {
		if lead, bounded := known.lead(theirs, told.Sent); bounded && lead+rest > 0 {
			return true
		}
	}
	lead, found := c.leads.from(told.From, known, theirs)
	return found && lead > 0
}

// meetingsKept is how many meetings with one device are worth keeping, between the first and the last.
const meetingsKept = 14

// LeastTelling returns which of the meetings with one device to forget, once there are too many, or -1. It is the one
// whose neighbours are closest for their age, so those on either side of a long absence stay. So do those that are needed.
func LeastTelling(met []Meeting, needed func(i int) bool) (least int) {
	spare, leastShare := 0, 0.0
	for i := 1; i < len(met)-1; i++ {
		if needed(i) {
			continue
		}
		before, after := met[i-1].Came.Counted, met[i+1].Came.Counted
		if share := float64(after-before) / float64(met[len(met)-1].Came.Counted-before+1); spare == 0 || share < leastShare {
			least, leastShare = i, share
		}
		spare++
	}
	if spare <= meetingsKept {
		return -1
	}
	return least
}
