package replicate

import (
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// This file is a host's side of one reader's feed.

// steered is what a host remembers about moving one reader.
type steered struct {
	// listens is the carrier that it has said it uses. While that does not answer this host, the host pushes all the same.
	listens identity.DeviceID
	// kept is set if its place is with the host.
	kept bool
	// failed are the carriers that have lately not worked for it, and when it said so.
	failed map[identity.DeviceID]time.Time
}

// isReader reports whether the other end is a device whose primary this is.
func (fd *feed) isReader() bool {
	c := fd.channel
	return c.mode == protocol.Full && !c.opener && !c.host && c.membership == authority.Member
}

// onReadersFeed takes a reader's word for where it gets live versions from.
func (fd *feed) onReadersFeed(m *protocol.FeedFrom) {
	c := fd.channel
	f := &fd.feeding
	if m.Failed != nobody && (m.Failed == f.asked || m.Failed == fd.steered.listens) {
		collect.Put(&fd.steered.failed, m.Failed, c.link.n.now)
	}
	if f.using, fd.steered.listens = m.Carrier, m.Carrier; m.Failed != nobody && m.Failed == f.asked {
		f.asked = f.using
	}
	c.space.steering.lookIn(gatherAnswers)
	c.follower.wake()
	if fd.relay() != nil {
		c.leaveToRelay()
	}
}

// cover has the host push to a reader for as long as its carrier does not work, beginning with what may have been lost there.
func (fd *feed) cover(works bool) {
	c := fd.channel
	switch covered := fd.feeding.using == nobody; {
	case works && covered:
		if fd.feeding.using = fd.steered.listens; fd.relay() != nil {
			c.leaveToRelay()
		}
	case !works && !covered:
		fd.feeding.using = nobody
		c.follower.wake()
	}
}

// between reports whether a reader's place is with a relay, and it is fed by none just now.
func (fd *feed) between() bool {
	return fd.feeding.using == nobody && fd.channel.space.graph.IsRelay(fd.feeding.asked)
}

// spared reports whether the host sends a reader only listings, since it is one of a crowd that will soon have relays.
func (fd *feed) spared() bool {
	s := fd.channel.space
	return s != nil && s.n.now.Before(s.steering.spared[fd.channel])
}

// leaveBlobs turns a live write that is about to be queued into a listing. The reader is owed the blobs, and its relay takes that over.
func (fd *feed) leaveBlobs(o *outgoing) {
	c := fd.channel
	if !c.mayList(o) || !c.carries(o.entry) || o.flags&protocol.Live == 0 {
		return
	}
	if c.list(o); o.message != nil {
		o.message = &protocol.Item{Flags: o.flags, Item: o.item()}
	}
	if c.queue.add(storedLane, blobsOf(o.entry)); fd.relay() != nil {
		c.leaveToRelay()
	}
}

// spare starts or ends that. It lasts for spareFor at most, and not again until the reader has had a place.
func (fd *feed) spare(crowd bool) {
	c, s := fd.channel, fd.channel.space
	until := s.steering.spared[c]
	switch {
	case fd.spared() && !fd.steered.kept:
		s.steering.lookIn(until.Sub(s.n.now))
	case !until.IsZero():
		if c.wake(); !fd.between() {
			delete(s.steering.spared, c)
		}
	case crowd && fd.between():
		collect.Put(&s.steering.spared, c, s.n.now.Add(spareFor))
		s.steering.lookIn(spareFor)
	}
}

// carrier returns a host's working channel to the carrier that a reader uses, or nil.
func (fd *feed) carrier() *channel {
	if fd.feeding.using == nobody || !fd.channel.space.host {
		return nil
	}
	for _, other := range fd.channel.space.channels {
		if other.link.peer == fd.feeding.using && (other.opener || other.host) && other.canCarry() {
			return other
		}
	}
	return nil
}

func (fd *feed) askToUse(carrier identity.DeviceID) {
	if fd.feeding.asked != carrier && !fd.mayTry(carrier) {
		carrier = nobody
	}
	if fd.steered.kept = carrier == nobody; fd.feeding.asked != carrier {
		fd.feeding.asked, fd.askedAt = carrier, fd.channel.link.n.now
		fd.channel.send(controlLane, &protocol.FeedFrom{Carrier: carrier})
	}
}

func (fd *feed) mayTry(carrier identity.DeviceID) bool { return fd.steered.failed[carrier].IsZero() }
