package replicate

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
)

// offer is the records of a space that peers want this node to host. The channels
// that have shown its first record share it, so that it is verified and counted once.
type offer struct {
	graph    *authority.Graph
	bytes    int
	channels int
}

// Offer is what an operator's policy is told of a space that a peer wants this node to host.
type Offer struct {
	Space authority.SpaceID
	// Signers are those of the Owners who have made the space, granted in it or chosen its list. Anyone can name the others.
	Owners, Signers []identity.PersonID
	// By is the peer that offers it.
	By identity.DeviceID
}

func offerOf(g *authority.Graph, by identity.DeviceID) Offer {
	o := Offer{Space: g.Space(), Owners: slices.Clone(g.Owners()), By: by}
	for i := 0; i < g.Len() && len(o.Signers) < len(o.Owners); i++ {
		if r := g.At(i); r.Kind() == authority.KindGenesis || r.Kind() == authority.KindGrant || r.Kind() == authority.KindFollow {
			if person, _ := g.PersonOf(r.Signer()); slices.Contains(o.Owners, person) && !slices.Contains(o.Signers, person) {
				o.Signers = append(o.Signers, person)
			}
		}
	}
	return o
}

func allRecords(g *authority.Graph) []*authority.Record {
	list := make([]*authority.Record, g.Len())
	for i := range list {
		list[i] = g.At(i)
	}
	return list
}

// consider collects an offered space in memory, and adopts it once its records
// make this node a host, a learner or a relay, if the operator's policy allows.
func (a *admission) consider(records []*authority.Record) error {
	c := a.channel
	n := c.link.n
	if !n.cfg.Community {
		return nil
	}
	if a.offer == nil {
		if err := a.joinOffer(records); err != nil {
			return err
		}
	}
	o := a.offer
	for _, r := range records {
		if !o.graph.Has(r.ID()) {
			o.bytes, n.offered = o.bytes+len(r.Bytes()), n.offered+len(r.Bytes())
		}
	}
	if err := c.link.shedOffers(); err != nil {
		return err
	}
	for _, r := range records {
		if !slices.Contains(c.votes.marked, r.ID()) && o.graph.WouldRaise(r) > n.rules() {
			a.dropOffer()
			a.declined = true
			c.wake()
			return nil
		}
		if err := o.add(r, c.votes.marked); err != nil {
			return err
		}
	}
	g := o.graph
	if offered := offerOf(g, c.link.peer); !n.admits(offered) {
		a.dropOffer()
		a.declined, a.turnedAway = true, &offered
		a.countedOn = g.IsHost(n.self) || g.Membership(n.self) == authority.Stranger
		n.declined.add(c)
		c.wake()
		return nil
	}
	if !gate.IsHost(g, n.self) && !g.IsRelay(n.self) && !g.IsLearner(n.self) && !slices.Contains(g.FormerHosts(), n.self) { // One that is leaving has a vote on that.
		return nil
	}
	a.dropOffer()
	c.votes.marked = g.Void()
	return n.space(c.spaceID).apply(allRecords(g), c)
}

// add takes a record from a sender who calls some void. This graph only shows whether to adopt the space, so that word will do.
// An earlier sender may have left a succession in force that is void, and what the true owners have signed since then seems malformed.
func (o *offer) add(r *authority.Record, void []authority.RecordID) error {
	g := o.graph
	_, err := grow(&g, g.Space(), []*authority.Record{r}, slices.Contains(void, r.ID()))
	if !errors.Is(err, authority.ErrMalformed) || !slices.ContainsFunc(void, func(id authority.RecordID) bool {
		return g.Has(id) && !g.IsVoid(id) && g.Record(id).Kind() == authority.KindSuccession
	}) {
		return err
	}
	g, err = g.Revised(func(id authority.RecordID) bool { return o.graph.IsVoid(id) || slices.Contains(void, id) }, nil)
	if err == nil {
		_, err = grow(&g, g.Space(), []*authority.Record{r}, slices.Contains(void, r.ID()))
	}
	if err == nil {
		o.graph = g
	}
	return err
}

// admits reports whether the operator's policy and quota let this node take a space on.
func (n *Node) admits(o Offer) bool {
	full := n.cfg.Quota > 0 && n.history.Bytes >= n.cfg.Quota
	return !n.cfg.Dropped[o.Space] && (!full && (n.cfg.Admit == nil || n.cfg.Admit(o)) || n.cfg.Hosted != nil && n.cfg.Hosted(o.Space))
}

// declinedOffers are the channels on which this node has said no. The policy may change, and room may come.
type declinedOffers struct {
	channels []*channel
	checkAt  time.Time
}

func (d *declinedOffers) add(c *channel) {
	if d.channels = append(d.channels, c); len(d.channels) == 1 {
		d.checkAt = c.link.n.now.Add(diskRetry)
		c.link.n.wakeAt(d.checkAt)
	}
}

// Declined returns the owners of each space that this node declines, and that a peer in reach takes it for a host of.
// After a restore from an old backup, nothing here tells such a space from a new one.
func (n *Node) Declined() map[authority.SpaceID][]identity.PersonID {
	n.lock()
	defer n.unlock()
	spaces := map[authority.SpaceID][]identity.PersonID{}
	for _, c := range n.declined.channels {
		if !c.closed && c.admission.countedOn && n.spaces[c.spaceID] == nil && !n.cfg.Dropped[c.spaceID] {
			spaces[c.spaceID] = slices.Clone(c.admission.turnedAway.Owners)
		}
	}
	return spaces
}

// tick ends the connections whose offers would be taken now. Their records were dropped, and come again only on a new one.
func (d *declinedOffers) tick(n *Node) {
	if !n.reached(d.checkAt) {
		return
	}
	d.channels, d.checkAt = slices.DeleteFunc(d.channels, func(c *channel) bool { return c.closed }), time.Time{}
	for _, c := range d.channels {
		if d.checkAt = n.now.Add(diskRetry); n.spaces[c.spaceID] != nil || n.admits(*c.admission.turnedAway) {
			c.link.port.Close()
		}
	}
}

func (a *admission) joinOffer(records []*authority.Record) error {
	c := a.channel
	n, o := c.link.n, &offer{}
	if _, err := grow(&o.graph, c.spaceID, records[:1], false); err != nil || o.graph == nil {
		return cmp.Or(err, authority.ErrMissingPast)
	}
	if n.offers[c.spaceID] == nil {
		o.bytes = len(records[0].Bytes())
		n.offered += o.bytes
		collect.Put(&n.offers, c.spaceID, o)
	}
	a.offer = n.offers[c.spaceID]
	a.offer.channels++
	return nil
}

func (a *admission) dropOffer() {
	n, o := a.channel.link.n, a.offer
	if a.offer = nil; o == nil {
		return
	}
	if o.channels--; o.channels == 0 {
		n.offered -= o.bytes
		delete(n.offers, a.channel.spaceID)
	}
}

// shedOffers ends the greediest connection while the offers are over their limit,
// so that one that holds on to them keeps no other space out.
func (l *Link) shedOffers() error {
	return l.shed(func() bool { return l.n.offered > maxOfferedBytes }, func(other *Link) (bytes int) {
		for _, c := range other.channels {
			if c.admission.offer != nil {
				bytes += c.admission.offer.bytes
			}
		}
		return bytes
	})
}
