package peer

import "time"

// AgeExpectations makes every link and notice so far seem older.
func (p *Peer) AgeExpectations(by time.Duration) {
	p.expected.spaces.Range(func(space, value any) bool {
		e := *value.(*expectation)
		e.since = e.since.Add(-by)
		p.expected.spaces.Store(space, &e)
		return true
	})
}
