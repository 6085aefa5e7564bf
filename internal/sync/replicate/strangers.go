package replicate

import (
	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
)

// A stranger that dials in must not learn whether a space is held, change the
// space, or keep much in memory. So its channel does the same for a space that
// is here as for one that is not, until its records show that it is no stranger.

// admitted is how far the other end of a channel has been let in.
type admitted uint8

const (
	// known is a present or former member, or a peer that this node called.
	known admitted = iota
	// unintroduced is a stranger whose records are held back.
	unintroduced
	// introduced is a stranger who has shown a record that ties it to the space.
	introduced
)

// admission lets in a channel that the other end opened.
type admission struct {
	channel *channel
	stage   admitted
	// held are its records, until it has been introduced.
	held []*authority.Record
	// offer is the space that it wants this node to host, and declined is set once the operator's policy has refused that.
	offer    *offer
	declined bool
	// turnedAway is a space that the operator's policy has declined.
	turnedAway *Offer
	// countedOn is set if that space may have this node among its hosts. It is declined by its first records, which may not say.
	countedOn bool
}

// strangeLoad is the channels that strangers have opened, and the bytes of records held back on them.
type strangeLoad struct{ channels, bytes int }

func (l *Link) countStrange(change strangeLoad) {
	for _, load := range []*strangeLoad{&l.strange, &l.n.strange} {
		load.channels += change.channels
		load.bytes += change.bytes
	}
}

func (a *admission) strange() bool { return a.stage != known }

// setStrange counts the channel among the strangers', or stops doing so.
func (a *admission) setStrange(strange bool) {
	change, stage := 1, unintroduced
	if !strange {
		change, stage = -1, known
	}
	if a.strange() != strange {
		a.stage = stage
		a.channel.link.countStrange(strangeLoad{channels: change})
	}
}

// mayOpen reports whether there is room for one more channel of a stranger's.
// A few on each connection always fit, so that a flood shuts nobody out.
func (l *Link) mayOpen() bool {
	return len(l.channels) < maxChannels && (l.n.strange.channels < maxStrangeChannels || l.strange.channels < fewStrangeChannels)
}

// introduce holds a stranger's records back until one of them is the genesis, or
// is signed for a person whom the space knows. Anyone who has the space's ID can
// make the other sorts without end. It returns the records that may now be applied.
func (a *admission) introduce(records []*authority.Record) ([]*authority.Record, error) {
	if a.stage != unintroduced {
		return append(a.takeHeld(), records...), nil
	}
	l, size := a.channel.link, sizeOfRecords(records)
	a.held = append(a.held, records...)
	l.countStrange(strangeLoad{bytes: size})
	if a.showsTies(a.held) {
		a.stage = introduced
		return a.takeHeld(), nil
	}
	if sizeOfRecords(a.held) > maxHeldBack {
		return nil, errOverBudget
	}
	return nil, l.shed(func() bool { return l.n.strange.bytes > maxAllHeldBack }, func(other *Link) int { return other.strange.bytes })
}

func (a *admission) takeHeld() []*authority.Record {
	held := a.held
	a.held = nil
	a.channel.link.countStrange(strangeLoad{bytes: -sizeOfRecords(held)})
	return held
}

func (a *admission) showsTies(records []*authority.Record) bool {
	c := a.channel
	var g *authority.Graph
	if c.space != nil {
		g = c.space.graph
	}
	var enrolled map[identity.DeviceID]bool
	for _, r := range records {
		switch {
		case r.Space() != c.spaceID:
		case isGenesis(r):
			return true
		case g == nil:
		case r.Kind() == authority.KindDevice:
			if g.Knows(r.Chain().Person()) {
				collect.Put(&enrolled, r.Chain().Device(), true)
			}
		case enrolled[r.Signer()] || g.Membership(r.Signer()) != authority.Stranger:
			return true
		}
	}
	return false
}

// tick applies what was held back from a device that has turned out to be known.
func (a *admission) tick() {
	if len(a.held) > 0 && !a.strange() && a.channel.records.onRecords(nil) != nil {
		a.channel.link.port.Close()
	}
}

// shed closes the connection that holds the most for as long as there is too much.
// It fails if that is this one.
func (l *Link) shed(tooMuch func() bool, holds func(*Link) int) error {
	for tooMuch() {
		greediest, most := l, holds(l)
		for _, other := range l.n.links {
			if held := holds(other); held > most {
				greediest, most = other, held
			}
		}
		if greediest == l {
			return errOverBudget
		}
		greediest.detach()
	}
	return nil
}
