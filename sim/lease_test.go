package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/replicate"
)

// pastLease is long enough for every lease to have run out.
const pastLease = 2 * time.Minute

// bureau is a newsroom whose owner has a recovery key and a second device, with two community peers to spare.
type bureau struct {
	newsroom
	recovery *identity.Recovery
	laptop   *peer
	spare    []*peer
}

// newBureau leaves the laptop unlinked.
func newBureau(t *testing.T, hosts int) (*world, bureau) {
	t.Helper()
	w, n := foundBureau(t, hosts)
	n.create()
	n.staff(n.ada, n.ben, n.cam)
	n.save(n.owner, n.root, "first")
	n.converge(10 * time.Second)
	w.run(5 * time.Second)
	return w, n
}

// foundBureau starts the peers, and makes no space yet.
func foundBureau(t *testing.T, hosts int) (*world, bureau) {
	t.Helper()
	w := newWorld(t, 1)
	n := bureau{recovery: identity.NewRecovery(), spare: []*peer{w.host("spare0"), w.host("spare1")}}
	for i := range hosts {
		n.hosts = append(n.hosts, w.host(fmt.Sprint("host", i)))
	}
	n.space = &space{w: w, owner: w.addPeer("owner", n.recovery, false)}
	n.ada, n.ben, n.cam = w.person("ada"), w.person("ben"), w.person("cam")
	return w, n
}

// create makes the space together with its hosts, as the command does.
func (n bureau) create() {
	w, owner := n.w, n.owner
	genesis, err := authority.Genesis(owner.device, nil, identity.NewSeed())
	w.must(err)
	g, err := authority.New(genesis)
	w.must(err)
	n.id, n.root = genesis.Space(), genesis.Space().Root()
	all := []*authority.Record{genesis}
	for _, h := range n.hosts {
		card := identity.Card{Person: h.device.Person(), Devices: []identity.Chain{h.device.Chain()}}
		_, records, err := g.GrantCard(owner.device, card, authority.Terms{Scope: n.root, Level: authority.Hold})
		w.must(err)
		for _, r := range records {
			w.must(g.Add(r))
		}
		all = append(all, records...)
	}
	w.must(owner.node.AddRecords(all))
	owner.node.Commit()
	owner.settle()
	n.invite(owner, owner)
}

func (n *bureau) linkLaptop() {
	n.laptop = n.w.addPeer("laptop", n.recovery, false)
	n.invite(n.owner, n.laptop)
	n.w.run(15 * time.Second)
}

func (n bureau) nothingPending() bool {
	defer n.owner.settle()
	return len(n.status(n.owner).Pending) == 0
}

func (n bureau) awaitConfirmed() {
	n.w.t.Helper()
	n.w.within(30*time.Second, "the owner's change is confirmed", n.nothingPending)
}

// cut has the owner remove someone, and waits until that is confirmed.
func (n bureau) cut(p *peer) {
	n.w.t.Helper()
	n.w.must(n.remove(n.owner, p, n.root))
	n.awaitConfirmed()
}

func (n bureau) retireLaptop() {
	n.signRetirement()
	n.awaitConfirmed()
}

func (n bureau) signRetirement() {
	notice, err := n.recovery.Retire(n.laptop.device.Chain(), n.owner.id)
	n.w.must(err)
	_, err = n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		r, err := g.Retire(n.owner.device, notice, nil)
		return []*authority.Record{r}, err
	})
	n.w.must(err)
}

func (n bureau) setLease(by *peer, length authority.LeaseSeconds) {
	_, err := n.change(by, func(g *authority.Graph) ([]*authority.Record, error) {
		r, err := g.SetLease(by.device, length)
		return []*authority.Record{r}, err
	})
	n.w.must(err)
}

// withholds requires that a new write is not sent to a peer.
func (n bureau) withholds(by, from *peer) {
	n.w.t.Helper()
	secret := n.write(by, n.root, "secret")
	n.w.run(20 * time.Second)
	if from.received[secret.entry.Version] > 0 {
		n.w.t.Errorf("%s was sent a write that was made minutes after the cut was confirmed", from)
	}
}

// delivers requires that a new write reaches a peer.
func (n bureau) delivers(by, to *peer) {
	n.w.t.Helper()
	n.w.within(10*time.Second, "a write is delivered", n.write(by, n.root, "later").reaches(to))
}

func TestARetiredOwnersLaptopCannotGetRoundTheLease(t *testing.T) {
	for name, try := range map[string]func(bureau){
		"by waiting":          func(bureau) {},
		"by ending the lease": func(n bureau) { n.setLease(n.laptop, authority.NoLease) },
		"by lengthening it":   func(n bureau) { n.setLease(n.laptop, authority.MaxLease) },
		"with its own host":   func(n bureau) { n.w.must(n.grant(n.laptop, n.spare[0], n.root, authority.Hold)) },
		"by giving up hosts": func(n bureau) {
			n.w.must(n.remove(n.laptop, n.hosts[1], n.root))
			n.w.must(n.remove(n.laptop, n.hosts[2], n.root))
			n.w.must(n.laptop.node.Cuts.Release(n.id))
			n.laptop.settle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.linkLaptop()
			w.net.split(n.hosts[0], n.laptop, n.ben, n.spare[0])
			n.retireLaptop()
			w.run(pastLease)
			try(n)
			w.run(30 * time.Second)
			secret, backdated := n.write(n.ben, n.root, "secret"), n.write(n.laptop, n.root, "first")
			w.run(20 * time.Second)
			if id := secret.entry.Version; n.laptop.received[id]+n.spare[0].received[id] > 0 {
				t.Error("a new write reached the laptop, or its host")
			}
			w.net.heal()
			w.run(time.Minute)
			if backdated.currentOn(n.owner) {
				t.Error("its edit became current")
			}
		})
	}
}

func TestAHostThatCanReadGetsNothingWithoutALease(t *testing.T) {
	w, n := newBureau(t, 3)
	host := n.hosts[2]
	w.must(n.grant(n.owner, host, n.root, authority.Read))
	w.run(5 * time.Second)
	w.net.split(host, n.ben)
	n.cut(host)
	w.run(pastLease)
	n.withholds(n.ben, host)
}

func TestAnOwnerOverridesAMajorityThatIsGone(t *testing.T) {
	w, n := newBureau(t, 3)
	for _, gone := range n.hosts[1:] {
		gone.crash()
		w.must(n.remove(n.owner, gone, n.root))
	}
	w.run(pastLease)
	if n.owner.node.Cuts.Override(n.id, identity.NewRecovery()) == nil {
		t.Error("a stranger's key overrode the hosts")
	}
	if n.nothingPending() || n.status(n.hosts[0]).Serving {
		t.Fatal("one host of three counted as a majority")
	}
	w.must(n.owner.node.Cuts.Override(n.id, n.recovery))
	n.owner.settle()
	w.run(30 * time.Second)
	n.delivers(n.ada, n.ben)
}

func TestAWriteSavedOnAHostWithNoLeaseOutlivesItsAuthor(t *testing.T) {
	w, n := newBureau(t, 3)
	n.hosts[1].crash()
	n.hosts[2].crash()
	w.run(pastLease)
	work := n.save(n.ada, n.root, "interview")
	w.run(time.Minute)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(5 * time.Second)
	n.hosts[1].start()
	n.hosts[2].start()
	w.run(time.Minute)
	if !work.currentOn(n.owner) {
		t.Error("a write that was saved before the cut existed is set aside")
	}
}

func TestAWriteSavedOnAColleagueOutlivesItsAuthor(t *testing.T) {
	for _, retired := range []bool{false, true} {
		t.Run(fmt.Sprint("retired ", retired), func(t *testing.T) {
			w, n := newBureau(t, 3)
			author, cut := n.ada, func() { n.cut(n.ada) }
			if retired {
				n.linkLaptop()
				author, cut = n.laptop, n.retireLaptop
			}
			w.net.split(author, n.ben)
			work := n.write(author, n.root, "interview")
			w.within(30*time.Second, "it is saved on the colleague", work.isSaved)
			author.crash()
			n.ben.restart()
			cut()
			w.run(pastLease)
			w.net.heal()
			w.run(time.Minute)
			if !work.currentOn(n.owner) || !work.currentOn(n.ben) {
				t.Error("the saved write is not current")
			}
		})
	}
}

func TestAReadersReceiptSavesNothingWhereThereAreHosts(t *testing.T) {
	w, n := newBureau(t, 3)
	reader := w.person("reader")
	w.must(n.grant(n.owner, reader, n.root, authority.Read))
	w.run(15 * time.Second)
	w.net.split(n.ada, reader)
	work := n.write(n.ada, n.root, "interview")
	w.within(30*time.Second, "the reader has it", work.reaches(reader))
	if w.until(10*time.Second, work.isSaved) {
		t.Error("it is saved on a device that could not vouch for it")
	}
}

func TestAFullDeviceSaysSoDownloadsNothingTwiceAndCanErase(t *testing.T) {
	t.Run("disk", func(t *testing.T) { playFull(t, func(p *peer) { p.disk.SetCapacity(p.disk.Used()) }) })
	t.Run("quota", func(t *testing.T) { playFull(t, func(p *peer) { p.node.SetQuota(100_000, 0) }) })
	t.Run("a space's quota", func(t *testing.T) { playFull(t, func(p *peer) { p.node.SetQuota(0, 100_000) }) })
}

func playFull(t *testing.T, fill func(*peer)) {
	w, n := newBureau(t, 3)
	fill(n.ada)
	n.ada.filled = true
	n.write(n.ben, n.root, "buffered") // A disk is found to be full only when this is synced.
	w.run(10 * time.Second)
	n.ada.node.Commit()
	large, err := n.tryWrite(n.ben, n.root, "large", 200_000)
	w.must(err)
	w.run(70 * time.Second)
	if got := n.ada.node.Freshness(n.id, n.root).State; got != freshness.Full || n.status(n.ada).State == replicate.Synced {
		t.Errorf("it calls itself %v", got)
	}
	if sent := n.ada.received[large.entry.Version]; sent > 1 {
		t.Errorf("it was sent what it cannot keep %d times", sent)
	}
	n.cut(n.ada)
	w.within(time.Minute, "it erases the space", func() bool {
		st := n.status(n.ada)
		return st.Membership == authority.Former && !st.HandingOver
	})
}
