package sim

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"harborline/tools/slow"
)

// neighbours are busy spaces on one set of community peers. Each one's hosts are among the others' relays.
type neighbours []*trial

// TestSharedRelays is a benchmark like TestDelivery, of workloads/largest-spaces.json in small. Its writes take over half of the relays' uplinks.
func TestSharedRelays(t *testing.T) {
	slow.Test(t)
	defer debug.SetGCPercent(debug.SetGCPercent(30))
	w := newWorld(t, *trialSeed)
	spaces := newNeighbours(w)
	spaces.phase("first", 10*time.Second)
	spaces.phase("steady", 15*time.Second)
	spaces.each((*trial).reconnect)
	spaces.phase("wave", 15*time.Second)
	side := slices.DeleteFunc(slices.Clone(w.peers), func(p *peer) bool { return slices.Index(w.peers, p)%2 == 0 })
	spaces.each(func(tr *trial) { tr.split(side) })
	spaces.phase("split", 5*time.Second)
	spaces.phase("apart", 15*time.Second)
	spaces.each((*trial).heal)
	spaces.phase("healing", 10*time.Second)
	spaces.phase("after", 10*time.Second)
	spaces.each((*trial).drain)
	spaces.each((*trial).report)
	spaces.each((*trial).check)
}

// newNeighbours caps the uplinks only once all is set up, as the load tool does. The first trial counts the frames of all.
func newNeighbours(w *world) (spaces neighbours) {
	const hosts, uplink = 3, 25
	w.noArchives = true
	community := w.hostsNamed("peer", 2*hosts+scaled(16))
	for i, sc := range []scenario{{readers: 170, rate: 3.2}, {readers: 130, rate: 2.2}} {
		sc.readers, sc.rate, sc.hosts, sc.relays = scaled(sc.readers), sc.rate**trialRate, hosts, len(community)-hosts
		sc.away, sc.deviceUp, sc.deviceDown, sc.blobs, sc.blobBytes, sc.latest = 0.2, 2.5, 12.5, 4, 6700, *trialLatest
		spaces = append(spaces, preloadTrial(w, sc, community[i*hosts:(i+1)*hosts], func(s *space) {
			for _, relay := range slices.Concat(community[:i*hosts], community[(i+1)*hosts:]) {
				s.grantRelay(relay)
			}
		}))
	}
	w.run(15 * time.Second) // The first members joined a small space, and have only this long to spread over its hosts.
	for i, p := range community {
		p.uplink.rate, p.downlink.rate = mbit(payloadShare*uplink), mbit(payloadShare*uplink)
		if i < 2*hosts {
			p.uplink.rate *= *trialHosts
		} else if *trialMixed {
			p.uplink.rate *= 0.2 + 0.8*float64(i%3)
		}
	}
	w.net.loss = *trialLoss
	spaces[0].follow(w)
	spaces[1].tally = spaces[0].tally
	return spaces
}

func (spaces neighbours) each(do func(*trial)) {
	for _, tr := range spaces {
		do(tr)
	}
}

func (spaces neighbours) phase(name string, length time.Duration) {
	w := spaces[0].w
	for _, tr := range spaces {
		w.nextAction()
		ph, draw := tr.begin(name), w.rand
		docs := rand.NewZipf(draw, 1.01, 1, trialDocs-1)
		gap := func() time.Duration { return time.Duration(draw.ExpFloat64() / tr.rate * float64(time.Second)) }
		for at := gap(); at < length; at += gap() {
			w.after(at, func() { ph.edits = append(ph.edits, tr.drawEdit(draw, int(docs.Uint64()))) })
		}
	}
	w.nextAction()
	w.run(length)
}
