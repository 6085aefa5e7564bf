//go:build unix

package check

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/model"
)

// mishap is a version by the owner, which builds on another, and which the writer cannot read.
type mishap struct {
	*stage
	parent, version *item.Item
	err             error
	// The host may be down or destroyed, or list no blobs.
	down, destroyed, unlisted bool
	// meanwhile happens while the peers are questioned.
	meanwhile func()
}

func newMishap(t *testing.T) *mishap {
	x := &mishap{stage: newStage(t), err: &client.Error{Code: client.CodeUnavailable}}
	x.parent = x.stage.version(x.owner)
	x.version = x.stage.version(x.owner, func(b *item.Body) { b.Nonce, b.Parents = x.parent.Nonce, []item.ID{x.parent.ID} })
	return x
}

func (x *mishap) storeOn(peers ...*dummy) {
	for _, d := range peers {
		d.keep(x.parent)
		d.keep(x.version)
		d.sync()
	}
}

func (d *dummy) wipe() { d.stage.journal.Start(d.ID(), Life{Community: d.life.Community, Wiped: true}) }

// summary is that of a machine with some of the peers, as another machine gets it.
func (x *mishap) summary(machine, machines int, peers ...*dummy) (received Summary) {
	m := newMachine(x.dir)
	if err := m.read(); err != nil {
		x.Fatal(err)
	}
	s := m.spaces[keyOf(x.version.Space)]
	s.build()
	truth := s.rules.NewView()
	for _, r := range s.records {
		truth.Add(r.node)
	}
	maps.DeleteFunc(m.peers, func(_ key, p *peerHistory) bool {
		return !slices.ContainsFunc(peers, func(d *dummy) bool { return d.ID() == p.device })
	})
	e := &ending{run: &Run{Machines: machines}, machine: m, byDevice: map[identity.DeviceID]*witness{}, truths: map[*space]*model.View{s: truth}}
	for _, d := range peers {
		w := &witness{Peer: Peer{Device: d.ID()}}
		if !x.unlisted {
			w.blobs = []key{keyOf(item.HashBlob(ciphertext))}
		}
		if d != x.host || !x.destroyed {
			e.run.Peers = append(e.run.Peers, w.Peer)
		}
		if d != x.host || !x.destroyed && !x.down {
			e.byDevice[d.ID()] = w
		}
	}
	summary := Summary{Machine: machine, Machines: machines, Checks: tally{}}
	if slices.Contains(peers, x.writer) {
		e.failUnread(summary.Checks, failedRead{m.items[keyOf(x.version.ID)], e.byDevice[x.writer.ID()], x.err})
	}
	if x.meanwhile != nil {
		if x.meanwhile(); m.read() != nil {
			x.Fatal("the histories cannot be read")
		}
		x.meanwhile = nil
	}
	summary.Whereabouts = e.whereabouts()
	summary.pack()
	if err := json.Unmarshal(must(json.Marshal(summary)), &received); err != nil {
		x.Fatal(err)
	}
	return received
}

func TestAnUnreadVersionFailsAndItsFateIsTold(t *testing.T) {
	keyless := func(x *mishap) { x.storeOn(x.owner, x.host, x.writer); x.owner.wipe() }
	for name, c := range map[string]struct {
		play func(*mishap)
		want Unread
	}{
		"on its author and a host": {func(x *mishap) { x.storeOn(x.owner, x.host) }, Unread{Fate: Late, Hosts: 1, Disks: 2}},
		"a reader too busy to answer": {func(x *mishap) { x.storeOn(x.owner, x.host); x.err = context.DeadlineExceeded },
			Unread{Fate: Late, Hosts: 1, Disks: 2}},
		"a reader that says there is none": {func(x *mishap) { x.storeOn(x.owner, x.host); x.err = &client.Error{Code: client.CodeNotFound} },
			Unread{Fate: Refused, Hosts: 1, Disks: 2}},
		"only on a reader": {func(x *mishap) { x.storeOn(x.writer) }, Unread{Fate: AtRisk, Disks: 1, HostsLack: "the item"}},
		"a record that comes during the questions": {func(x *mishap) { x.storeOn(x.owner, x.host); x.meanwhile = func() { x.cutWriter() } },
			Unread{Fate: Late, Hosts: 1, Disks: 2}},
		"a host that is down": {func(x *mishap) { x.storeOn(x.owner, x.host); x.down = true }, Unread{Fate: AtRisk, Disks: 2, HostsLack: "the item"}},
		"a destroyed host":    {func(x *mishap) { x.storeOn(x.host); x.destroyed = true }, Unread{Fate: Lost, HostsLack: "the item"}},
		"a wiped host":        {func(x *mishap) { x.storeOn(x.owner, x.host); x.host.wipe() }, Unread{Fate: AtRisk, Disks: 1, HostsLack: "the item"}},
		"a removed peer":      {func(x *mishap) { x.storeOn(x.writer, x.host); x.cutWriter() }, Unread{Fate: AtRisk, Hosts: 1, Disks: 1}},
		"unlisted blobs":      {func(x *mishap) { x.storeOn(x.owner, x.host); x.unlisted = true }, Unread{Fate: AtRisk, Disks: 2, HostsLack: "a blob"}},
		"nobody's fsync": {func(x *mishap) {
			x.owner.keep(x.parent)
			x.owner.list(x.version)
			x.owner.sync()
			x.owner.keep(x.version)
		}, Unread{Fate: Lost, HostsLack: "the item"}},
		"no ancestor": {func(x *mishap) {
			for _, d := range []*dummy{x.owner, x.host} {
				d.keep(x.version)
				d.sync()
			}
		}, Unread{Fate: Lost, HostsLack: "an ancestor"}},
		"an ancestor without its blobs": {func(x *mishap) {
			x.storeOn(x.owner, x.host)
			x.owner.evict(x.parent)
			x.host.evict(x.parent)
		}, Unread{Fate: Lost, HostsLack: "a blob"}},
		"nobody has the key": {keyless, Unread{Fate: Locked, Hosts: 1, Disks: 2, HostsLack: "its reader's key"}},
		"a host has the envelope of a later key": {func(x *mishap) {
			keyless(x)
			later := x.sign(x.owner, item.Body{Kind: item.Epoch, Parents: []item.ID{x.epoch.ID}})
			x.host.keep(later)
			x.host.keep(x.sign(x.owner, item.Body{Kind: item.Envelope, Epoch: later.ID, To: x.writer.ID()}))
		}, Unread{Fate: Late, Hosts: 1, Disks: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			x := newMishap(t)
			c.play(x)
			together := []Summary{x.summary(0, 1, x.owner, x.host, x.writer)}
			apart := []Summary{x.summary(0, 3, x.owner), x.summary(1, 3, x.host), x.summary(2, 3, x.writer)}
			for _, summaries := range [][]Summary{together, apart} {
				r := Merge(summaries).Checks[NothingLost]
				if r.Verdict != Fail || r.Violations != 1 || len(r.Unread) != 1 || (r.Late == 1) != (c.want.Fate == Late) {
					t.Fatalf("%d machines give %+v", len(summaries), r)
				}
				got := r.Unread[0]
				if got.Version, got.Problem = "", ""; got != c.want || !strings.HasPrefix(r.Notes[len(r.Notes)-1], string(c.want.Fate)) {
					t.Errorf("%d machines say %q, not %q, and note %q", len(summaries), got, c.want, r.Notes)
				}
			}
			if r := Merge(apart[2:]).Checks[NothingLost]; r.Verdict != Fail || len(r.Unread) > 0 {
				t.Errorf("without the other machines' summaries: %+v", r)
			}
		})
	}
}

func TestALostVersionIsNotedHoweverManyAreLate(t *testing.T) {
	misses := append(slices.Repeat([]Miss{{Version: 1}}, 2*maxNotes), Miss{Version: 2})
	stock := newStock()
	stock.bin(0).add(Set{Sketch: sketch{1}, Hosts: 2, Disks: 2})
	var r Result
	r.noteFates(newInventory([]Summary{{Whereabouts: Whereabouts{misses, stock}}}).findFates(misses))
	if r.Late != 2*maxNotes || len(r.Notes) != 2 || !strings.HasPrefix(r.Notes[0], "lost") {
		t.Errorf("%d are late, and the notes are %q", r.Late, r.Notes)
	}
}
