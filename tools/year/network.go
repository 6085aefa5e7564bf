package main

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/internal/app/spaces/replacehosts"
	"harborline/internal/net/mesh"
)

const (
	month = 730 * time.Hour
	// Outages and the sizes of spaces are log-normal, with this deviation.
	sigma = 1.5
	// fillRate is what a learner gets of the others' uplinks, in bytes a second.
	fillRate = 2e6
)

// scenario is a network and its settings.
type scenario struct {
	peers, spaces, owners, hosts int
	waits                        replacehosts.Waits
	// A peer is down for this share of the time, in outages of this mean length. So many leave each month, and others join in their place.
	downShare, leaveShare float64
	outage                time.Duration
	meanBytes             float64
	length                time.Duration
	// blackout, if set, is how long a third of the peers are down together, from the start.
	blackout time.Duration
	// providers are the shares of the peers that each has. Placement knows them unless it is blind.
	providers []float64
	blind     bool
	// providerDown, if set, is how long the first provider is down, from halfway. writeOffAfter, if set, is when operators give it up.
	providerDown, writeOffAfter time.Duration
}

var cooperative = scenario{peers: 350, spaces: 9000, owners: 3000, hosts: 5, waits: replacehosts.DefaultWaits,
	downShare: 0.03, leaveShare: 0.03, outage: 2 * time.Hour, meanBytes: 2e12 / 9000, length: 12 * month}

// unevenProviders leaves a tenth of the peers on their own.
var unevenProviders = []float64{0.4, 0.25, 0.15, 0.1}

// outcome sums up a run. Times are in hours.
type outcome struct {
	// stuck spaces have lost their majority for good, and lost ones every copy.
	stuck, lost, recruits, saw int
	// paused sums the time without a majority of the spaces that are not stuck, and worst is the longest of them.
	paused, worst float64
	copied        float64
}

type peer struct {
	key      uint64
	provider mesh.Provider
	// exposed is set if it is at the first provider, and dark while that is down.
	exposed, dark          bool
	down, left, writtenOff bool
	since                  time.Duration
	spaces                 []*space
	// withManyUntil is until when it counts as having gone down with many.
	withManyUntil time.Duration
}

type space struct {
	owner, salt uint64
	bytes       float64
	hosts       []*peer
	learner     *peer
	// The learner was recruited at recruited, and is filled at filled.
	recruited, filled time.Duration
	saw               map[*peer]bool
	// pausedAt is set while isPaused is.
	isPaused         bool
	pausedAt, paused time.Duration
}

type event struct {
	at time.Duration
	do func()
}

type events []event

func (q events) Len() int           { return len(q) }
func (q events) Less(i, j int) bool { return q[i].at < q[j].at }
func (q events) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *events) Push(x any)        { *q = append(*q, x.(event)) }

func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type network struct {
	scenario
	outcome
	rand    *rand.Rand
	now     time.Duration
	queue   events
	members []*peer
}

func (n *network) after(d time.Duration, do func()) { heap.Push(&n.queue, event{n.now + d, do}) }

func (n *network) logNormal(mean float64) float64 {
	return mean * math.Exp(sigma*n.rand.NormFloat64()-sigma*sigma/2)
}

func play(s scenario, seed uint64) outcome {
	n := &network{scenario: s, rand: rand.New(rand.NewPCG(seed, 0))}
	for range s.peers {
		n.join()
	}
	spaces := make([]*space, s.spaces)
	for i := range spaces {
		sp := &space{owner: uint64(n.rand.IntN(s.owners)), salt: n.rand.Uint64(), bytes: n.logNormal(s.meanBytes), saw: map[*peer]bool{}}
		for _, p := range n.ranking(sp)[:s.hosts] {
			sp.hosts, p.spaces, sp.saw[p] = append(sp.hosts, p), append(p.spaces, sp), true
		}
		spaces[i] = sp
	}
	for i := 0; s.blackout > 0 && i < s.peers/3; i++ {
		p := n.members[i]
		n.setDown(p, true)
		n.after(s.blackout, func() { n.setDown(p, false) })
	}
	if s.providerDown > 0 {
		n.after(s.length/2, n.loseProvider)
	}
	for len(n.queue) > 0 && n.queue[0].at < s.length {
		e := heap.Pop(&n.queue).(event)
		n.now = e.at
		e.do()
	}
	for _, sp := range spaces {
		n.saw += len(sp.saw)
		switch left := count(sp.hosts, func(p *peer) bool { return p.left }); {
		case left == len(sp.hosts):
			n.lost++
		case 2*left >= len(sp.hosts):
			n.stuck++
		default:
			n.paused, n.worst = n.paused+sp.paused.Hours(), max(n.worst, sp.paused.Hours())
		}
	}
	return n.outcome
}

func count(peers []*peer, test func(*peer) bool) (n int) {
	for _, p := range peers {
		if test(p) {
			n++
		}
	}
	return n
}

func isDown(p *peer) bool { return p.down }

func (n *network) join() {
	p := &peer{key: n.rand.Uint64()}
	n.rent(p)
	n.members = append(n.members, p)
	if n.downShare > 0 {
		n.planOutage(p)
	}
	if stays := n.rand.ExpFloat64() * float64(month) / n.leaveShare; stays < float64(n.length) {
		n.after(time.Duration(stays), func() { n.leave(p) })
	}
}

func (n *network) leave(p *peer) {
	if !p.left {
		n.setDown(p, true)
		p.left, n.members = true, slices.DeleteFunc(n.members, func(o *peer) bool { return o == p })
		n.join()
	}
}

func (n *network) planOutage(p *peer) {
	n.after(time.Duration(n.rand.ExpFloat64()*float64(n.outage)*(1-n.downShare)/n.downShare), func() {
		n.setDown(p, true)
		n.after(time.Duration(n.logNormal(float64(n.outage))), func() {
			if n.setDown(p, false); !p.left {
				n.planOutage(p)
			}
		})
	})
}

func (n *network) setDown(p *peer, down bool) {
	if p.left || p.down == down || p.dark && !down {
		return
	}
	n.noteCrowds()
	p.down, p.since, p.withManyUntil = down, n.now, 0
	for _, sp := range slices.Clone(p.spaces) {
		n.review(sp)
	}
	for _, wait := range []time.Duration{n.waits.Urgent, n.waits.Usual} {
		if since := n.now; down {
			n.after(wait, func() { n.waited(p, since) })
		}
	}
}

// waited follows the end of one of the waits for a peer that went down.
func (n *network) waited(p *peer, since time.Duration) {
	if !p.down || p.since != since {
		return
	}
	n.noteCrowds()
	for _, sp := range slices.Clone(p.spaces) {
		n.review(sp)
	}
}

// noteCrowds finds the members that went down with many others. As for a keeper, that lasts a while after the others are back.
func (n *network) noteCrowds() {
	var down []*peer
	var downFor []time.Duration
	for _, p := range n.members {
		if p.down {
			down, downFor = append(down, p), append(downFor, n.now-p.since)
		}
	}
	for i, p := range down {
		if replacehosts.WentDownWithMany(downFor[i], downFor, len(n.members), n.waits) {
			p.withManyUntil = n.now + n.waits.Urgent
		}
	}
}

func mix(a, b uint64) uint64 {
	x := (a ^ b*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return (x ^ x>>29) * 0x94d049bb133111eb
}

// ranking is the head of [mesh.RankHosts], with a cheaper hash.
func (n *network) ranking(sp *space) (best []*peer) {
	by := func(subject uint64) func(a, b *peer) int {
		return func(a, b *peer) int { return cmp.Compare(mix(a.key, subject), mix(b.key, subject)) }
	}
	const most = mesh.SpreadWindow
	for _, p := range n.members {
		if !p.down && (len(best) < most || mix(p.key, sp.owner) < mix(best[most-1].key, sp.owner)) {
			at, _ := slices.BinarySearchFunc(best, p, by(sp.owner))
			best = slices.Insert(best, at, p)[:min(len(best)+1, most)]
		}
	}
	providerOf := func(p *peer) mesh.Provider { return p.provider }
	mesh.Spread(best, providerOf)
	slices.SortFunc(best[:mesh.OwnerPool], by(sp.salt))
	mesh.Spread(best[:mesh.OwnerPool], providerOf)
	return best
}

// review takes the steps that are due in a space, for as long as it has a majority.
func (n *network) review(sp *space) {
	for {
		down := count(sp.hosts, isDown)
		if paused := 2*down >= len(sp.hosts); paused && !sp.isPaused {
			sp.isPaused, sp.pausedAt = true, n.now
		} else if !paused && sp.isPaused {
			sp.isPaused, sp.paused = false, sp.paused+n.now-sp.pausedAt
		}
		overdue := func(p *peer) bool { return p.down && n.now-p.since >= n.waits.Urgent }
		if sp.isPaused || sp.learner == nil && len(sp.hosts) == n.hosts && count(sp.hosts, overdue) == 0 {
			return
		}
		steps := n.describe(sp).Steps(n.waits)
		if len(steps) == 0 {
			return
		}
		n.take(sp, steps[0])
	}
}

func (n *network) describe(sp *space) replacehosts.Space {
	described := replacehosts.Space{Want: n.hosts}
	for _, p := range append(slices.Clip(sp.hosts), sp.learner) {
		if p == nil {
			continue
		}
		h := replacehosts.Host{Learner: p == sp.learner, For: n.now - p.since, Provider: p.provider, WrittenOff: p.writtenOff}
		binary.BigEndian.PutUint64(h.ID[:], p.key)
		if p.down {
			h.Condition, h.WithMany = replacehosts.Silent, n.now < p.withManyUntil
		} else if h.Learner && n.now < sp.filled {
			h.Condition, h.For = replacehosts.Filling, n.now-sp.recruited
		}
		described.Hosts = append(described.Hosts, h)
	}
	return described
}

func (n *network) take(sp *space, step replacehosts.Step) {
	switch step.Action {
	case replacehosts.Promote:
		sp.hosts, sp.learner = append(sp.hosts, sp.learner), nil
	case replacehosts.Dismiss:
		gone := sp.learner
		if i := slices.IndexFunc(sp.hosts, func(p *peer) bool { return p.key == binary.BigEndian.Uint64(step.Peer[:]) }); i >= 0 {
			gone = sp.hosts[i]
			sp.hosts = slices.Delete(sp.hosts, i, i+1)
		} else {
			sp.learner = nil
		}
		gone.spaces = slices.DeleteFunc(gone.spaces, func(o *space) bool { return o == sp })
	default:
		p := n.recruit(sp)
		takes := time.Duration(sp.bytes / fillRate * float64(time.Second))
		sp.learner, sp.recruited, sp.filled, sp.saw[p], p.spaces = p, n.now, n.now+takes, true, append(p.spaces, sp)
		n.recruits, n.copied = n.recruits+1, n.copied+sp.bytes
		n.after(takes, func() { n.review(sp) })
	}
}
