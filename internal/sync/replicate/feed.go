package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

// A reader may take live versions from a carrier that its primary host names: a relay, or another
// host. All else stays with the primary, which also hints at each version that it does not push.
// So a carrier that fails or lies costs the reader time, and nothing more.

// nobody is the carrier of a reader whose primary pushes to it itself.
var nobody identity.DeviceID

// feed is one channel's part in passing live versions on through carriers.
type feed struct {
	channel *channel
	feeding feeding
	// askedAt is when the host last named another carrier.
	askedAt time.Time
	steered steered
	// taken is this host's booking of the other end as a carrier, and given the other end's of this node, or nil.
	taken booking
	given *booking
}

// feeding is what the two ends of a reader's channel to its primary have told each other.
type feeding struct {
	// asked is the carrier that the host has named, and using the one that the reader has.
	asked, using identity.DeviceID
}

// formerFeed is a carrier that is listened to a little longer, for the versions that are on their way.
type formerFeed struct {
	channel *channel
	until   time.Time
}

// awaitedMark is a time by which more than so many bytes should have come from the primary.
type awaitedMark struct {
	by       time.Time
	received uint64
}

// carrierDoubt is a carrier that has sent nothing since a version was hinted at. Its own copy may only be queued on the host.
type carrierDoubt struct {
	carrier       identity.DeviceID
	hinted, until time.Time
}

// goesByFeed reports whether an item is of the sort that carriers pass on.
func goesByFeed(m *protocol.Item) bool {
	return m.Flags&(protocol.Live|protocol.Bare) == protocol.Live && m.Item.Kind.Carried()
}

// fromCarrier reports whether this is a reader's channel to a carrier.
func (fd *feed) fromCarrier() bool {
	return fd.channel.mode == protocol.Feed && fd.channel.opener && !fd.channel.space.host
}

// withRelay reports whether the other end is a relay. Nobody takes records from one: while it is not
// in use it hears of no removal, so it would pass on whatever a removed member had given it.
func (c *channel) withRelay() bool {
	return c.space != nil && c.space.graph != nil && c.space.graph.IsRelay(c.link.peer)
}

// canCarry reports whether the other end would pass live versions on, if it were given them.
func (c *channel) canCarry() bool {
	return c != nil && !c.closed && c.link.well() && c.answered() && c.membership == authority.Member && c.theirs&protocol.Ready != 0
}

// usesRelay reports whether this is a reader's channel to a primary that has handed it to a relay.
func (fd *feed) usesRelay() bool {
	return fd.channel.opener && fd.channel.space.graph.IsRelay(fd.feeding.using)
}

// namesAFeed reports whether the other end is a primary whose carrier has sent versions since some time. Its own few bytes may be queued behind those.
func (l *Link) namesAFeed(since time.Time) bool {
	for _, c := range l.channels {
		if c.opener && c.feed.feeding.using != nobody && c.space.routes.fedAt.After(since) {
			return true
		}
	}
	return false
}

// supplier returns the channel on which to ask for what an item from this one needs.
func (fd *feed) supplier() *channel {
	if primary := fd.channel.space.routes.primary; primary != nil && fd.fromCarrier() {
		return primary
	}
	return fd.channel
}

// liveSource returns the channel on which a device expects live versions, or nil.
func (rt *routes) liveSource() *channel {
	primary := rt.primary
	if primary != nil && primary.feed.feeding.using != nobody {
		if c := rt.openedTo(primary.feed.feeding.using); c != nil {
			return c
		}
	}
	return primary
}

func (rt *routes) openedTo(peer identity.DeviceID) *channel {
	if i := slices.IndexFunc(rt.space.channels, func(c *channel) bool { return c.opener && c.link.peer == peer }); i >= 0 {
		return rt.space.channels[i]
	}
	return nil
}

func (fd *feed) onFeedFrom(m *protocol.FeedFrom) {
	c := fd.channel
	switch s := c.space; {
	case s.host && !c.opener:
		fd.onReadersFeed(m)
	case c.host && c.opener:
		fd.feeding.asked, fd.askedAt = m.Carrier, s.n.now
		s.reroute()
	}
}

// toCarrier moves a device to the carrier that its primary has asked for, once that is ready.
func (rt *routes) toCarrier() {
	for _, c := range slices.Clone(rt.space.channels) {
		if c == rt.primary {
			c.feed.useCarrier(rt.chooseCarrier())
		} else if c.opener {
			c.feed.feeding.asked = nobody
			c.feed.useCarrier(nobody, nobody)
		}
	}
	if former := rt.formerFeed.channel; former != nil && !former.closed && former != rt.primary && rt.awaitsFormerFeed() {
		rt.openFeed(former.link.peer)
		rt.chooseAt(pace.Later(rt.formerFeed.until, rt.space.n.now.Add(markEvery/2)))
	} else {
		rt.formerFeed = formerFeed{}
	}
}

// awaitsFormerFeed reports whether versions may still be on their way from the carrier that was left. The next one starts after them.
func (rt *routes) awaitsFormerFeed() bool {
	s, until := rt.space, rt.formerFeed.until
	return !s.n.reached(until) || !s.n.reached(until.Add(carrierPatience)) && s.asking.table.HintedBy(until, rt.primary)
}

// cameTwice follows a second copy of a live version. During a change of carriers that shows that their feeds have met, so nothing fell between them.
func (rt *routes) cameTwice(on *channel) {
	if former := rt.formerFeed.channel; former != nil && rt.primary != nil && rt.primary.feed.feeding.using != nobody && (on == former || on == rt.liveSource()) {
		rt.formerFeed, rt.space.asking.moving = formerFeed{}, false
		rt.space.reroute()
	}
}

// chooseCarrier returns the carrier to use. The one that was asked for has failed if it has stopped working, or has not begun in time.
func (rt *routes) chooseCarrier() (using, failed identity.DeviceID) {
	fd := &rt.primary.feed
	was, deadline := fd.feeding, fd.askedAt.Add(carrierPatience)
	if was.asked == nobody {
		return nobody, nobody
	}
	for _, carrier := range [...]identity.DeviceID{was.using, was.asked} {
		if rt.mayCarry(carrier) && rt.openFeed(carrier).canCarry() {
			using = carrier
		}
	}
	switch {
	case using == was.asked:
	case was.using == was.asked || rt.space.n.reached(deadline):
		failed = was.asked
	default:
		rt.chooseAt(deadline)
	}
	return using, failed
}

// mayCarry reports whether this device would take versions from a peer. One that talks only to hosts shows itself to no relay.
func (rt *routes) mayCarry(peer identity.DeviceID) bool {
	s := rt.space
	return peer != nobody && peer != rt.primary.link.peer && (s.graph.IsHost(peer) || s.graph.IsRelay(peer) && !s.n.cfg.HostsOnly)
}

// openFeed keeps a channel in Feed mode to a peer, or works towards one. No answer waits for it.
func (rt *routes) openFeed(peer identity.DeviceID) *channel {
	hopeful := rt.hopeful
	c, _ := rt.reach(peer, protocol.Feed, hostBackoff)
	if rt.hopeful = hopeful; c != nil {
		c.setMode(protocol.Feed)
	}
	return c
}

// useCarrier tells a host of a change in where this device takes its live versions from.
func (fd *feed) useCarrier(carrier, failed identity.DeviceID) {
	s, was := fd.channel.space, fd.feeding.using
	if carrier == was && failed == nobody {
		return
	}
	if fd.feeding.using = carrier; failed != nobody && failed == fd.feeding.asked {
		fd.feeding.asked = carrier
	}
	fd.channel.send(controlLane, &protocol.FeedFrom{Carrier: carrier, Failed: failed})
	if was != carrier && fd.channel == s.routes.primary {
		s.asking.moved(fd.channel)
	}
	if was != nobody && was != carrier {
		s.asking.leftCarrier(fd.channel, was, was == failed)
		s.routes.formerFeed = formerFeed{s.routes.openedTo(was), s.n.now.Add(feedOverlap)}
	}
}

// missedInFailover reports whether an item that a device has only been told of is probably a new write, which it missed as it changed hosts.
func (rt *routes) missedInFailover(e *history.Entry) bool {
	return rt.space.n.now.Sub(rt.failedOverAt) < deadAfter && e.Age() < 4*fewRepairs
}

// notePulse follows a live version's arrival on a device.
func (rt *routes) notePulse() {
	rt.lullAt, rt.beatAt = rt.pulse.Beat(rt.space.n.now), rt.space.n.now
	rt.space.wakeAt(rt.lullAt)
}

// expectMark follows a version that has come by a carrier before the primary has named it. A relay that other hosts feed too hides the loss of the primary.
func (rt *routes) expectMark() {
	if c := rt.primary; c != nil && rt.mark.by.IsZero() {
		rt.mark = awaitedMark{rt.space.wakeIn(markEvery + c.link.liveness.hedgeTime(feedPatience)), c.link.port.Received()}
	}
}

// missesMark reports, once, that the primary has said nothing since then.
func (rt *routes) missesMark() bool {
	was := rt.mark
	if !rt.space.due(was.by) {
		return false
	}
	rt.mark = awaitedMark{}
	return rt.primary != nil && rt.primary.link.port.Received() == was.received
}

// tickPulse tests a device's primary when a busy space falls silent, and its other sources if that is slow to answer.
// A partition may have taken every host that would say so.
func (rt *routes) tickPulse() {
	s := rt.space
	rt.tickDoubt()
	if rt.missesMark() || s.due(rt.lullAt) {
		if rt.lullAt = (time.Time{}); rt.primary != nil {
			rt.testOthersAt = s.wakeIn(rt.primary.link.liveness.hedgeTime(minHedge))
			rt.primary.link.liveness.ping(routinePingWait / 2)
		}
	}
	if !s.due(rt.testOthersAt) {
		return
	}
	rt.testOthersAt = time.Time{}
	for _, c := range s.channels {
		if lv := &c.link.liveness; rt.primary != nil && !rt.primary.link.liveness.pongBy.IsZero() && c.opener && c.mode != protocol.Quiet {
			lv.ping(routinePingWait/2 - minHedge)
			rt.chooseAt(lv.pingedAt.Add(lv.hedgeTime(minHedge)))
		}
	}
}

// mayBeCutOff reports whether as many hosts as a device keeps are slow to answer a test. It then dials all the others, without waiting to be sure.
func (rt *routes) mayBeCutOff() bool {
	slow := 0
	for _, c := range rt.space.channels {
		if lv := &c.link.liveness; c.host && !lv.pongBy.IsZero() && c.link.n.reached(lv.pingedAt.Add(lv.hedgeTime(minHedge))) {
			slow++
		}
	}
	return slow >= hostsPerDevice
}

// doubtCarrier follows a version that has not come in time, though the primary has hinted at it, and so has given it to the carrier.
// A carrier that has sent anything since is kept: the version fell into a change of carriers, or the carrier is only busy.
func (rt *routes) doubtCarrier(hinted time.Time) {
	if using := rt.primary.feed.feeding.using; using != nobody && rt.fedAt.Before(hinted) && (rt.doubt.carrier != using || !rt.fedAt.Before(rt.doubt.hinted)) {
		rt.doubt = carrierDoubt{using, hinted, rt.space.wakeIn(doubtFor)}
	}
}

// tickDoubt gives up on a carrier that has still sent nothing.
func (rt *routes) tickDoubt() {
	d := rt.doubt
	if !rt.space.due(d.until) {
		return
	}
	if rt.doubt = (carrierDoubt{}); rt.primary != nil && rt.primary.feed.feeding.using == d.carrier && rt.fedAt.Before(d.hinted) {
		rt.space.asking.askForNamed(rt.primary)
		rt.primary.feed.useCarrier(nobody, d.carrier)
		rt.space.reroute()
	}
}

// forwards reports whether readers wait for the other end to have a live write. Its copy goes
// first, so that it is sending while this node is.
func (fd *feed) forwards() bool {
	c := fd.channel
	s := c.space
	return c.host && (!s.host || s.routes.sharesHosts() || s.steering.width.Narrow()) || slices.Contains(s.steering.carrying, c.link.peer)
}

// class returns that of a small live write for the other end. The copy with the most hops to go is the most urgent.
func (fd *feed) class() uplink.Class {
	switch c := fd.channel; {
	case !fd.forwards():
		return uplink.Small
	case c.host && c.space.host:
		return uplink.Across
	}
	return uplink.Onward
}
