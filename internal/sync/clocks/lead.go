package clocks

import (
	"slices"
	"time"

	"harborline/internal/identity"
)

// Lead says how long before a moment of one device a message of another's was surely sent. It is negative if that may have been later.
type Lead struct {
	Sent Moment
	By   time.Duration
}

// LeadsOf returns what a diary shows of one other device's messages, against a moment of its own.
func (d Diary) LeadsOf(device identity.DeviceID, ours Moment) (all []Lead) {
	leads := ChainsTo(ours, d, nil).leads[device]
	for _, m := range d.Met {
		if by, known := leads[m.Sent]; known && m.From == device {
			all = append(all, Lead{m.Sent, by})
		}
	}
	return all
}

// ShownEarlier reports whether the leads of this device's messages put one of its moments before the other device's. now is its latest.
func ShownEarlier(at, now Moment, leads []Lead) bool {
	known := Diary{Now: now}.runs()
	return slices.ContainsFunc(leads, func(l Lead) bool {
		lead, bounded := known.lead(at, l.Sent)
		return bounded && lead+l.By > 0
	})
}

// Before returns what the stopwatch would have read at an earlier sample, if that is from the boot of its latest.
func (w *Stopwatch) Before(s Sample) (Moment, bool) {
	passed, then := w.last.Uptime-s.Uptime, w.now
	then.Counted -= passed
	if ahead := time.Duration(w.last.Wall-s.Wall) - passed; ahead > wallSlack {
		then.Missed -= ahead
	}
	return then, w.now.Run != 0 && s.Boot == w.last.Boot && passed >= 0
}
