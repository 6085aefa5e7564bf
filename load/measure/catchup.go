package measure

import (
	"slices"
	"time"

	"harborline/load/plan"
)

// catchUps times each occasion on which the device had something to fetch.
func (d *device) catchUps() {
	p := d.plan
	grants := map[time.Duration]bool{}
	for _, spans := range d.access {
		for _, span := range spans {
			grants[span.From] = true
		}
	}
	delete(grants, plan.SetUp)
	for at := range grants {
		if base, ok := d.granted[at]; ok {
			d.catchUp(Grant, at, &base)
		} else {
			d.catchUp(Grant, at, nil)
		}
	}
	for _, run := range d.running {
		switch {
		case run.From == plan.SetUp:
		case slices.ContainsFunc(p.Peers[d.id].Sessions, func(s plan.Span) bool { return s.From == run.From }):
			d.catchUp(Reconnect, run.From, &Observation{})
		default:
			d.catchUp(Recovery, run.From, nil)
		}
	}
	for _, part := range p.Partitions {
		d.catchUp(Heal, part.To, nil)
	}
}

// catchUp times the arrival of what the device lacked at start. base has its
// byte counts at that moment, if they are known.
func (d *device) catchUp(cause Cause, start time.Duration, base *Observation) {
	p := d.plan
	run, running := plan.Find(d.running, start)
	if !running {
		return
	}
	until := run.To
	for _, part := range p.Partitions {
		if part.From > start {
			until = min(until, part.From)
		}
	}
	stopped := plan.SetUp
	for _, earlier := range d.running {
		if earlier.To <= start && !slices.Contains(d.wipes, start) {
			stopped = earlier.To
			if at, ok := d.stopped[int32(earlier.To.Milliseconds())]; ok {
				stopped = at
			}
		}
	}
	arrivals := d.arrivalsAt(start)
	first, last := plan.Forever, &Observation{At: plan.SetUp}
	link, limited := p.Links.Of(d.id)
	var backlog time.Duration
	for scope, spans := range d.access {
		permitted, ok := plan.Find(spans, start)
		if !ok || cause == Grant && permitted.From != start {
			continue
		}
		for _, id := range p.Scopes[scope].Writes {
			if p.Writes[id].At >= start {
				break
			}
			o := arrivals[id]
			if o != nil && o.At < start || !d.available(id, start) {
				continue
			}
			if o == nil && p.Writes[id].Kind == plan.Preloaded && spans[0].From == plan.SetUp && len(d.wipes) == 0 {
				continue // It was loaded in bulk, and so never arrived.
			}
			if o == nil || o.At >= permitted.To {
				// A write that was not seen to come may never have been made, which only its
				// author's machine knows, or may have come as the device was stopping.
				if permitted.To != plan.Forever || !d.local[p.Writes[id].Author] || cause != Grant && p.Writes[id].At < stopped {
					continue
				}
				o = &Observation{At: plan.Forever}
			}
			if limited {
				backlog += time.Duration(float64(d.content.AddedSize(id)) / link.Down.BytesPerSecond() * float64(time.Second))
			}
			if first = min(first, o.At); o.At > last.At {
				last = o
			}
		}
	}
	if last.At == plan.SetUp {
		return
	}

	key := int32(start.Milliseconds())
	d.mu.Lock()
	defer d.mu.Unlock()
	if v, counts := waited(start, first, until); counts {
		d.set.Get(cause.FirstDocument()).Add(key, v)
	}
	if v, counts := waited(start, last.At, until); counts {
		d.set.Get(cause.Current()).Add(key, v)
		d.vitals.finish(LastCatchUp, start, v)
		if limited {
			beyond, _ := waited(start+backlog, last.At, until)
			d.set.Get(cause.Backlog()).Add(key, Millis(backlog))
			d.set.Get(cause.BeyondLink()).Add(key, beyond)
		}
	}
	if base != nil && last.At < until {
		d.set.Get(cause.Bytes()).Add(key, ValueOf(float64(last.Received-base.Received)/float64(last.Allowed-base.Allowed+baseAllowance)))
	}
}

// available reports whether the device could have fetched a write at time t.
func (d *device) available(id plan.WriteID, t time.Duration) bool {
	w := d.plan.Writes[id]
	if w.Kind == plan.Preloaded {
		return true
	}
	for _, part := range d.plan.Partitions {
		if part.Contains(t) && part.Contains(w.At) && part.CutOff[d.id] != part.CutOff[w.Author] {
			return false
		}
	}
	switch {
	case w.Kind == plan.Unaware, w.Author == d.id && len(d.wipes) == 0:
		return false
	case d.local[w.Author]:
		return d.savedAt[id] < t
	}
	return w.Kind == plan.Scheduled && !d.plan.Isolated(id)
}
