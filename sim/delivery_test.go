package sim

import (
	"flag"
	"fmt"
	"math"
	"runtime/debug"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/slow"
)

var (
	trialSeed   = flag.Uint64("seed", 1, "the seed of TestDelivery")
	trialScale  = flag.Float64("scale", 0.1, "the share of its readers, relays and grants to play; 1 for a benchmark")
	trialRate   = flag.Float64("rate", 1, "multiplies its rates of writes")
	trialLoss   = flag.Float64("loss", 0, "the share of its packets that need a retransmission")
	trialLatest = flag.Bool("latest", false, "have its writes keep the chunks of the latest version")
	trialPool   = flag.Bool("pool", false, "give it a full pool, of a relay for every six readers")
	trialHosts  = flag.Float64("hosts-uplink", 1, "multiplies the uplinks of its hosts")
	trialBorrow = flag.Bool("neighbours", false, "have its devices borrow backlogs from each other")
	trialMixed  = flag.Bool("mixed", false, "give its relays uplinks of 0.2, 1 and 1.8 times the usual")
)

// scenario is one busy space on capped links, and what happens to it.
type scenario struct {
	name                   string
	hosts, relays, readers int
	// away is the share of the readers that are offline at the start.
	away float64
	// The links are in Mbit/s. A community peer's is the same both ways.
	community, deviceUp, deviceDown float64
	// There are rate writes a second, each of some new blobs whose median size is blobBytes.
	rate      float64
	blobs     int
	blobBytes float64
	// latest makes a write keep the chunks of its author's current version, and not of the first.
	latest bool
	play   func(*trial)
}

// scenarios take their links and sizes from workloads/largest-spaces.json, or with small writes from people who type.
var scenarios = []scenario{
	{name: "cold", hosts: 5, relays: 15, readers: 200, community: 25, deviceUp: 2.5, deviceDown: 12.5, rate: 2.7, blobs: 4, blobBytes: 6700, play: playColdStart},
	{name: "burst", hosts: 3, relays: 3, readers: 60, community: 100, deviceUp: 10, deviceDown: 50, rate: 20, blobs: 2, blobBytes: 600, play: playBurst},
	{name: "wave", hosts: 3, relays: 5, readers: 100, away: 0.2, community: 100, deviceUp: 10, deviceDown: 50, rate: 10, blobs: 4, blobBytes: 6700, play: playWave},
	{name: "heal", hosts: 3, relays: 5, readers: 80, community: 100, deviceUp: 10, deviceDown: 50, rate: 10, blobs: 4, blobBytes: 6700, play: playHeal},
	{name: "wide", hosts: 5, relays: 7, readers: 300, away: 0.2, community: 100, deviceUp: 10, deviceDown: 50, rate: 10, blobs: 2, blobBytes: 1200, latest: true, play: playWideSpace},
	{name: "join", hosts: 5, readers: 80, away: 0.625, community: 100, deviceUp: 10, deviceDown: 50, rate: 2, blobs: 4, blobBytes: 6700, play: playJoin},
	{name: "grants", hosts: 3, relays: 9, readers: 24, community: 40, deviceUp: 10, deviceDown: 50, rate: 2, blobs: 2, blobBytes: 1200, play: playGrants},
}

// TestDelivery plays each scenario in virtual time, with no TCP and no CPU time, and logs its figures. Every permitted device
// must get every write, and no other any. It is a test because only a test can seed the keys, so that a run replays exactly.
func TestDelivery(t *testing.T) {
	slow.Test(t)
	defer debug.SetGCPercent(debug.SetGCPercent(100)) // A trial holds gigabytes.
	for _, sc := range scenarios {
		t.Run(sc.name, func(t *testing.T) {
			sc.readers, sc.relays = scaled(sc.readers), scaled(sc.relays)
			if *trialPool {
				sc.relays = sc.readers / 6
			}
			sc.rate, sc.latest = sc.rate**trialRate, sc.latest || *trialLatest
			tr := newTrial(newWorld(t, *trialSeed), sc)
			if *trialBorrow {
				tr.announceAddresses()
			}
			sc.play(tr)
			tr.drain()
			tr.report()
			tr.check()
		})
	}
}

func scaled(n int) int { return int(math.Ceil(float64(n) * *trialScale)) }

// playColdStart begins at the full rate, before any peer has measured its uplink or carried a write.
func playColdStart(tr *trial) {
	tr.phase("first", 10*time.Second)
	tr.phase("next", 15*time.Second)
	tr.phase("steady", 25*time.Second)
}

func (tr *trial) warmUp(steady time.Duration) {
	tr.phase("first", 5*time.Second)
	tr.phase("steady", steady)
}

func playBurst(tr *trial) {
	tr.warmUp(10 * time.Second)
	tr.rate *= 10
	tr.phase("burst", 10*time.Second)
	tr.rate /= 10
	tr.phase("after", 10*time.Second)
}

func playWave(tr *trial) {
	tr.warmUp(25 * time.Second)
	tr.reconnect()
	tr.phase("wave", 10*time.Second)
	tr.phase("after", 10*time.Second)
}

func (tr *trial) reconnect() {
	for _, d := range tr.devices {
		if d.node == nil {
			d.start()
			d.since = tr.w.now
		}
	}
	tr.timeCatchUp()
}

// playJoin brings in fifty devices that lack a whole archive.
func playJoin(tr *trial) {
	tr.begin("import")
	tr.owner.uplink.rate = 0
	archive := tr.importPhotos(tr.owner, scaled(20))
	hasArchive := func(d *trialDevice) bool { return wholeOn(archive, d.peer)() }
	tr.await(tr.everyone(hasArchive))
	tr.warmUp(5 * time.Second)
	tr.reconnect()
	have := tr.time("everyone has the archive", tr.everyone(hasArchive))
	tr.phase("join", 10*time.Second)
	tr.await(func() bool { return have.done })
}

// announceAddresses lets every device call the 32 that would announce themselves. Half of those cannot be reached.
func (tr *trial) announceAddresses() {
	var book []identity.DeviceID
	for n, i := range tr.w.rand.Perm(tr.readers)[:min(32, tr.readers)] {
		tr.devices[i].hidden, book = n%2 == 0, append(book, tr.devices[i].id)
	}
	for _, d := range tr.devices {
		d.lend(2e6, book...)
	}
}

func playHeal(tr *trial) {
	tr.warmUp(5 * time.Second)
	var side []*peer
	for i, p := range tr.w.peers {
		if i%2 == 0 {
			side = append(side, p)
		}
	}
	tr.split(side)
	tr.phase("split", 5*time.Second)
	tr.phase("apart", 20*time.Second)
	tr.heal()
	tr.phase("healing", 10*time.Second)
	tr.phase("after", 15*time.Second)
}

// playWideSpace grants or removes someone every second, and ends with a wave.
func playWideSpace(tr *trial) {
	w := tr.w
	tr.warmUp(5 * time.Second)
	const changes = 15
	for i := range changes {
		if draw := w.rand.Int(); i%5 == 0 || i%5 == 2 {
			w.after(time.Duration(i)*time.Second, func() { tr.removeOne(draw) })
		} else {
			newcomer := tr.addDevice(fmt.Sprint("newcomer", i))
			w.after(time.Duration(i)*time.Second, func() { tr.admit(newcomer) })
		}
	}
	tr.phase("removals", changes*time.Second)
	tr.reconnect()
	tr.phase("wave", 10*time.Second)
}

// playGrants gives the hosts 30,000 grants at once, all under one editor. When everyone has them, the owner removes the editor.
func playGrants(tr *trial) {
	w := tr.w
	tr.warmUp(10 * time.Second)
	editor := identity.NewDevice(identity.NewRecovery())
	grants := tr.grantsUnder(editor, scaled(30_000))
	for _, host := range tr.appointed {
		w.must(host.node.AddRecords(grants))
		host.settle()
	}
	have := tr.timeRecord("everyone has the grants", grants[len(grants)-1])
	tr.phase("grants", 10*time.Second)
	tr.await(func() bool { return have.done })
	cut, err := tr.change(tr.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		return g.Remove(tr.owner.device, authority.Audience{Person: editor.Person()}, tr.root, false)
	})
	w.must(err)
	tr.timeRecord("everyone has the cut", cut[len(cut)-1])
	tr.phase("cut", 10*time.Second)
}

// grantsUnder returns a grant to an editor, and many from the editor to people who have no devices.
func (s *space) grantsUnder(editor *identity.Device, count int) (records []*authority.Record) {
	w, own := s.w, s.owner.graphs[s.id]
	g, err := own.Revised(own.IsVoid, nil)
	w.must(err)
	grant := func(by *identity.Device, to identity.Card) {
		_, all, err := g.GrantCard(by, to, authority.Terms{Scope: s.root, Level: authority.Write, CanShare: true})
		w.must(err)
		for _, r := range all {
			w.must(g.Add(r))
		}
		records = append(records, all...)
	}
	grant(s.owner.device, editor.Card())
	for range count {
		grant(editor, identity.Card{Person: identity.NewRecovery().Person()})
	}
	return records
}
