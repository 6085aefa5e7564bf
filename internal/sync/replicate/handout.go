package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// This file is a host's side of one reader's feed.

// steered is what a host remembers about moving one reader.
type steered struct {
	askedAt time.Time
	// failed is the last carrier that did not work for it, at failedAt.
	failed   identity.DeviceID
	failedAt time.Time
	// laggedAt is when its carrier was last far behind.
	laggedAt time.Time
}

// isReader reports whether the other end is a device whose primary this is.
func (c *channel) isReader() bool {
	return c.mode == protocol.Full && !c.opener && !c.host && c.membership == authority.Member
}

// onReadersFeed takes a reader's word for where it gets live versions from.
func (c *channel) onReadersFeed(using identity.DeviceID) {
	f := &c.feeding
	if using == nobody && f.using != nobody && f.using == f.asked {
		c.giveUpCarrier()
	}
	f.using = using
	c.space.steerIn(gatherAnswers)
	if carrier := c.carrier(); carrier != nil {
		c.drop(func(o *outgoing) bool { // What has yet to reach the carrier will come that way.
			twice := o.pushed && o.entry != nil && o.entry.kind == item.Version && len(c.hints) < protocol.MaxIDs && carrier.carries(o.entry)
			if twice {
				c.hint(o.entry, o.flags, false)
			}
			return twice
		})
	}
}

// carrier returns a host's working channel to the carrier that a reader uses, or nil.
func (c *channel) carrier() *channel {
	if c.feeding.using == nobody || !c.space.host {
		return nil
	}
	for _, other := range c.space.channels {
		if other.link.peer == c.feeding.using && other.canCarry() {
			return other
		}
	}
	return nil
}

func (c *channel) giveUpCarrier() {
	c.steered.failed, c.steered.failedAt = c.feeding.asked, c.link.n.now
	c.askToUse(nobody)
}

func (c *channel) askToUse(carrier identity.DeviceID) {
	if c.feeding.asked != carrier {
		c.feeding.asked, c.steered.askedAt = carrier, c.link.n.now
		c.send(controlLane, &protocol.FeedFrom{Carrier: carrier})
	}
}

// lagCarried is items that have waited long on their way to a reader's carrier.
const lagCarried = lagWithheld << 1

// hintsDue counts a reader's first hints whose items have reached its carrier. Told of the rest,
// it would blame the carrier, and ask for one more copy from a host that is already behind.
func (c *channel) hintsDue() int {
	carrier := c.carrier()
	if carrier == nil {
		return len(c.hints)
	}
	due := slices.IndexFunc(c.hints, carrier.carries)
	if due < 0 {
		return len(c.hints)
	}
	carrier.link.suspect() // It may be out of reach, and then the hints are all that the reader will get.
	if carrier.lag&lagQueued != 0 {
		c.steered.laggedAt = c.link.n.now
		c.setLag(lagCarried, true)
	}
	return due
}

// inspectCarriedLag ends the lag once the last hints have surely arrived.
func (c *channel) inspectCarriedLag() {
	if c.lag&lagCarried != 0 {
		c.setLag(lagCarried, c.link.n.now.Sub(c.steered.laggedAt) < freshness.LagAfter)
		c.space.steerIn(steerEvery)
	}
}

// resting reports whether a reader has only just been failed by a carrier.
func (c *channel) resting() bool { return c.link.n.now.Sub(c.steered.failedAt) < readerRest }

func (c *channel) mayTry(carrier identity.DeviceID) bool {
	return !c.resting() && (c.steered.failed != carrier || c.link.n.now.Sub(c.steered.failedAt) >= 2*shunFor)
}
