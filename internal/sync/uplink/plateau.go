package uplink

// plateau keeps the capacity of a busy uplink near what really leaves it.
//
// When a hundred connections fill an uplink, TCP holds each one's writes for a time of its own. The echoes are then so uneven that
// some probes seem to pass, and each rise makes them more uneven still. But such an uplink needs no probe: it is measured by its traffic.
type plateau struct {
	// settled is the last capacity on which even echoes agreed, or zero.
	settled float64
}

// check takes back a rise that uneven echoes have made and the traffic does not bear out. Sending is in bytes a second.
func (p *plateau) check(g *gauge, sending float64) {
	uneven := g.jitter >= overrunGrowth/2
	switch {
	case !g.full:
	case !uneven && g.agreed > 0:
		p.settled = g.estimate
	case uneven && p.settled > 0 && sending >= hardestBrake*p.settled:
		most := max(p.settled, sending*plateauGain)
		g.estimate = min(g.estimate, most)
		for i, sample := range g.samples {
			g.samples[i] = min(sample, most)
		}
	}
}
