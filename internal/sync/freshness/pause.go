package freshness

import "time"

// pause stops stored content while a member has announced records that are not here, since
// one of them may be a cut. A host's announcement is believed. Devices could announce
// records for ever, so together they can stop a space for only a share of the time.
type pause struct {
	byHost, byDevice bool
	// spent is charged to devices, and starts afresh with each window.
	spent              time.Duration
	charged, windowEnd time.Time
}

// Announced says whose announced records are missing now.
func (c *Copy) Announced(now time.Time, byHost, byDevice bool) {
	p := &c.pause
	if p.byDevice {
		p.spent += now.Sub(p.charged)
	}
	if p.charged = now; now.After(p.windowEnd) {
		p.spent, p.windowEnd = 0, now.Add(pauseWindow)
	}
	p.byHost, p.byDevice = byHost, byDevice
}

// Paused reports whether this peer knows that it lacks records.
func (c *Copy) Paused() bool {
	return c.pause.byHost || c.pause.byDevice && c.pause.spent < pauseBudget
}

// end returns when the devices' share will be used up, or zero.
func (p *pause) end() time.Time {
	if !p.byDevice || p.spent >= pauseBudget {
		return time.Time{}
	}
	return p.charged.Add(pauseBudget - p.spent)
}
