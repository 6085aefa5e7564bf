package sim

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/bootmem"
	"harborline/internal/content/public"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	index "harborline/internal/sync/archive"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

// peer is one machine, and the process on it while that runs.
type peer struct {
	w         *world
	name      string
	device    *identity.Device
	recovery  *identity.Recovery
	id        identity.DeviceID
	community bool
	// rentedFrom is its provider, or zero.
	rentedFrom int
	// hosted, if set, is its home's list of the spaces that it has taken on, which outlives its disk.
	hosted func(authority.SpaceID) bool
	// hidden devices cannot be dialled.
	hidden        bool
	quota, budget int64
	// overhead, if set, is the room that it gives each device for erasures.
	overhead      int
	disk          *crashfs.Mem
	noDescriptors bool
	// memory, if set, outlives its crashes, which then kill only the process.
	memory bootmem.Note
	// onOpen, if set, is called whenever its store opens a file.
	onOpen func()
	// onRest, if set, is called whenever it comes to rest.
	onRest func()
	// archive, if it has one, takes its old versions so many at a time. It is a real file, which outlives a change of disk.
	archive      *index.Archive
	archiveBatch int
	archiveDir   string
	// mustRestart is set once its node has asked for that. It fails the test unless mayRestart is set.
	mustRestart, mayRestart bool
	// capacity is what it takes its uplink to be, from its next start, if that is set.
	capacity float64
	// lendRate is what it may send its neighbours, from its next start, and addressBook has those that it may call.
	lendRate    int64
	addressBook []identity.DeviceID
	// unannounced is set if it has told its colleagues no address.
	unannounced bool
	// previews makes it preview every catch-up, from its next start.
	previews bool
	// invitations are what its home peers would keep for it.
	invitations []invitation
	// card is what it knows of its own person.
	card identity.Card
	// hostile peers may be refused without the test failing.
	hostile bool
	// stalled keeps the node's events from its observer.
	stalled bool
	// drift is the share by which its clock runs fast, and slept how long that has stood still.
	drift float64
	slept time.Duration
	// steadyFor is how long after the epoch the drift began. A process's clock never jumps.
	steadyFor time.Duration
	// diskSize, if set, is what the peer is told of its disk.
	diskSize int64
	// skew is how far its clock has been set ahead.
	skew  time.Duration
	boots []boot
	past  history
	// everFilled is set once its disk has been full.
	everFilled bool
	// compared says when each other peer has told this process the time.
	compared map[identity.DeviceID]time.Time
	// uplink and downlink are what all its connections share.
	uplink, downlink line
	// dials counts its attempts to connect.
	dials int
	// disks counts the times that its disk has been replaced or put back.
	disks int

	node  *replicate.Node
	vault *vault.Vault
	ends  []*end
	// life counts its starts, so that what a dead process had planned does not happen.
	life       int
	paused     bool
	filled     bool
	tickAt     time.Time
	committing bool
	fsync      time.Duration

	// What the test has seen it do, through Audit and on the wire.
	graphs map[authority.SpaceID]*authority.Graph
	stored map[item.ID]store.Ref
	// everHeld has its records, over all its lives.
	everHeld map[authority.RecordID]bool
	// sentTo has the records that this process has sent each former member, which may still be on their way.
	sentTo map[*peer][]authority.RecordID
	// listed has the items that it holds, or has held, without their blobs.
	// reliedOn has what it wrote or gave a receipt for, over all its lives on one disk.
	reliedOn map[item.ID]bool
	// announced are the versions that its vault has called readable.
	announced map[item.ID]bool
	hadBudget bool
	listed    map[item.ID]bool
	durable   store.Ref
	received  map[item.ID]int
	bytesIn   int
	// successors have shown this process their lineage.
	successors map[*peer]bool
	// upsets counts the changes of its state that could have cost it an item.
	upsets int
	// destroyed has the scope of each item that this process has destroyed for an erasure.
	destroyed map[item.ID]authority.ScopeID
}

// machine is a peer's disk, on a system that can run out of file descriptors.
type machine struct {
	*crashfs.Mem
	p *peer
}

func (m machine) Open(name string) (store.File, error) {
	if m.p.noDescriptors {
		return nil, syscall.EMFILE
	}
	if m.p.onOpen != nil {
		m.p.onOpen()
	}
	return m.Mem.Open(name)
}

type invitation struct {
	space authority.SpaceID
	hosts []identity.DeviceID
}

func (w *world) addPeer(name string, person *identity.Recovery, community bool) *peer {
	p := &peer{w: w, name: name, device: identity.NewDevice(person), recovery: person, community: community,
		disk: crashfs.New(w.rand.Uint64()), fsync: 2 * time.Millisecond, received: map[item.ID]int{}, reliedOn: map[item.ID]bool{}, announced: map[item.ID]bool{}}
	p.id, p.everHeld, p.past = p.device.ID(), map[authority.RecordID]bool{}, newHistory()
	if p.archiveBatch = int(w.seed+uint64(len(w.peers))) % 4; p.archiveBatch > 0 && !w.noArchives {
		p.giveArchive()
	}
	w.peers, w.byID[p.id] = append(w.peers, p), p
	p.start()
	return p
}

func (w *world) host(name string) *peer   { return w.addPeer(name, identity.NewRecovery(), true) }
func (w *world) person(name string) *peer { return w.addPeer(name, identity.NewRecovery(), false) }

func (p *peer) running() bool { return p.node != nil && !p.paused }

func (p *peer) start() {
	w := p.w
	w.logf("%s starts", p.name)
	p.disk.SetCapacity(-1)
	log, err := store.Open(machine{p.disk, p}, "store")
	w.must(err)
	p.life, p.filled = p.life+1, false
	p.upsets++
	p.boots = append(p.boots, boot{w.now, p.skew})
	p.graphs, p.stored, p.durable = map[authority.SpaceID]*authority.Graph{}, map[item.ID]store.Ref{}, 0
	p.listed, p.successors = map[item.ID]bool{}, map[*peer]bool{}
	p.destroyed, p.sentTo = map[item.ID]authority.ScopeID{}, map[*peer][]authority.RecordID{}
	p.tickAt, p.committing, p.paused = time.Time{}, false, false
	p.compared, p.past.run, p.past.witness = map[identity.DeviceID]time.Time{}, 0, false
	p.past.watches = map[*peer]*clockWatch{}
	p.slept = 0 // A start reads the wall clock, which ran on.
	now := p.clock
	p.node, err = replicate.Open(replicate.Config{AnswerPublic: public.Answer, Device: p.device, Store: log, Community: p.community, Quota: p.quota, Capacity: p.capacity,
		FailTogether: func(a, b identity.DeviceID) bool {
			return w.byID[a].rentedFrom != 0 && w.byID[a].rentedFrom == w.byID[b].rentedFrom
		},
		Free:   func() (int64, bool) { return p.diskSize - p.disk.Used(), p.diskSize > 0 },
		Memory: p.memory, Hosted: p.hosted, Budget: p.budget, Overhead: p.overhead, NeverWait: true, AlwaysPreview: p.previews,
		Archive: p.archive, ArchiveBatch: p.archiveBatch, MustRestart: p.noteMustRestart, OwnCard: func() identity.Card { return p.card },
		Now: now, Uptime: p.uptime, Slept: func() time.Duration { return p.slept }, Audit: p.audit, Observe: p.observe})
	w.must(err)
	p.node.SetLending(p.lendRate)
	p.vault = vault.New(vault.Config{Device: p.device, Node: p.node, Now: now, NeverWait: true, ExportDir: filepath.Join(w.exports, fmt.Sprint(p.name, "-", p.life)), Observe: p.checkAnnounced})
	for _, in := range p.invitations {
		w.must(p.node.Join(in.space, in.hosts))
	}
	p.settle()
}

func (p *peer) observe(e replicate.Event) {
	if p.vault.Handle(e); e.Kind == replicate.NeighboursWanted {
		p.node.SetNeighbours(e.Space, p.addresses())
	}
}

// crash cuts the power: unsynced writes may be lost, and no connection is closed.
func (p *peer) crash() {
	p.w.logf("%s crashes", p.name)
	p.disk.Crash()
	for _, e := range p.ends {
		e.closed, e.link = true, nil
	}
	p.node, p.vault, p.ends, p.paused = nil, nil, nil, false
	p.life++
}

func (p *peer) restart() {
	p.crash()
	p.start()
}

// replaceDisk restarts the peer on another disk: an empty one, or a backup.
func (p *peer) replaceDisk(disk *crashfs.Mem) {
	if p.node != nil {
		p.crash()
	}
	p.w.logf("%s gets another disk", p.name)
	p.disk = disk
	p.disks++
	clear(p.reliedOn)
	p.start()
}

// restoreInPlace restarts the peer with a backup copied over its files.
func (p *peer) restoreInPlace(backup *crashfs.Mem) {
	if p.node != nil {
		p.crash()
	}
	p.disk.Restore(backup)
	p.replaceDisk(p.disk)
}

// clock is the peer's own idea of the time.
func (p *peer) clock() time.Time {
	return p.w.now.Add(time.Duration(p.drift*float64(p.w.now.Sub(epoch)-p.steadyFor)) - p.slept + p.skew)
}

// uptime is its machine's boot clock.
func (p *peer) uptime() (boot string, since time.Duration) {
	if boot = "kept up"; p.memory == nil {
		boot = fmt.Sprint(len(p.boots))
	}
	return boot, p.clock().Add(p.slept - p.skew).Sub(epoch)
}

// sleep is a pause in which the clock stands still too, as a laptop's does.
func (p *peer) sleep(d time.Duration) {
	life := p.life
	p.w.after(d, func() {
		if p.life == life && p.paused {
			p.slept += d - time.Second
		}
	})
	p.pause(d)
}

func (p *peer) pause(d time.Duration) {
	p.w.logf("%s freezes for %v", p.name, d)
	p.paused = true
	life := p.life
	p.w.after(d, func() {
		if p.life == life {
			p.paused = false
			p.settle()
		}
	})
}

// later runs something in this process, unless it has died by then.
func (p *peer) later(d time.Duration, do func()) {
	life := p.life
	p.w.after(d, func() {
		switch {
		case p.life != life:
		case p.paused:
			p.later(100*time.Millisecond, do)
		default:
			do()
			p.settle()
		}
	})
}

// settle does what Node.Run's goroutines would, until there is nothing more to do at this instant.
func (p *peer) settle() {
	if !p.running() {
		return
	}
	w, n := p.w, p.node
	var next time.Time
	for round := 0; ; round++ {
		if round > 10_000 {
			w.t.Fatalf("%s never comes to rest", p.name)
		}
		before := w.count
		p.vault.Drain()
		n.Sweep()
		next = w.now
		if wait := n.Tick().Sub(p.clock()); wait > 0 {
			next = next.Add(time.Duration(math.Ceil(float64(wait) / (1 + p.drift))))
		}
		busy := !p.stalled && n.Dispatch()
		for _, d := range n.Dials() {
			w.net.dial(p, w.byID[d.Peer])
		}
		p.ends = slices.DeleteFunc(p.ends, func(e *end) bool { return e.closed })
		for _, e := range p.ends {
			for more := !e.narrow && (len(e.outbound) < 16 || !e.other.deaf) && e.link.PumpWanted(); more; busy = true {
				w.step()
				var err error
				if more, err = e.link.Pump(); err != nil {
					e.link.Close()
				}
			}
		}
		if !busy && w.count == before && next.After(w.now) {
			break
		}
	}
	if p.onRest != nil {
		p.onRest()
	}
	if !p.committing && n.CommitWanted() {
		p.committing = true
		p.later(drawBetween(w.traffic, p.fsync/2, p.fsync), func() { p.committing = false; n.Commit() })
	}
	if p.tickAt.After(next) || !p.tickAt.After(w.now) {
		p.tickAt = next
		p.later(next.Sub(w.now), func() {})
	}
}

func (p *peer) audit(a replicate.Audit) {
	if p.w.onAudit != nil {
		p.w.onAudit(p, a)
	}
	p.noteHistory(a)
	switch a.Kind {
	case replicate.AuditItem, replicate.AuditArrived, replicate.AuditDurable, replicate.AuditReceipt:
	default:
		p.upsets++
	}
	switch a.Kind {
	case replicate.AuditRecord:
		p.everHeld[a.Record.ID()] = true
		if g := p.graphs[a.Space]; g != nil {
			if !g.Has(a.Record.ID()) && a.Void {
				p.w.must(g.AddVoid(a.Record))
			} else if !g.Has(a.Record.ID()) {
				p.w.must(g.Add(a.Record))
			}
			return
		}
		g, err := authority.New(a.Record)
		p.w.must(err)
		p.graphs[a.Space] = g
	case replicate.AuditRevised:
		p.w.logf("%s finds %.6s void: %v", p, a.Record.ID(), a.Void)
		old := p.graphs[a.Space]
		g, err := old.Revised(func(id authority.RecordID) bool {
			return id == a.Record.ID() && a.Void || id != a.Record.ID() && old.IsVoid(id)
		}, nil)
		p.w.must(err)
		p.graphs[a.Space] = g
	case replicate.AuditItem:
		p.stored[a.ID] = a.Ref
		p.noteStored(a)
		p.checkNotDestroyed(a)
	case replicate.AuditDestroyed:
		p.destroyed[a.ID] = a.Scope
	case replicate.AuditLapsed:
		p.checkLapse(a)
	case replicate.AuditForgotten:
		if p.stored[a.ID] != 0 {
			p.w.t.Fatalf("%s forgot %.6s, and had its blobs", p, a.ID)
		}
	case replicate.AuditListed:
		p.checkNotDestroyed(a)
		p.listed[a.ID] = true
		delete(p.stored, a.ID)
	case replicate.AuditEvicted:
		p.checkEviction(a.ID)
		p.listed[a.ID] = true
		delete(p.stored, a.ID)
	case replicate.AuditDurable:
		p.durable = a.Ref
	case replicate.AuditErased: // It has handed over all that rested on it.
		maps.DeleteFunc(p.reliedOn, func(id item.ID, _ bool) bool { return p.w.items[id].Scope == a.Scope })
		maps.DeleteFunc(p.destroyed, func(_ item.ID, scope authority.ScopeID) bool { return scope == a.Scope })
	case replicate.AuditReceipt:
		if it := p.w.items[a.ID]; it != nil && it.Author == p.id && p.w.savers[a.ID].peer == nil {
			p.w.savers[a.ID] = saver{peer: p.w.byID[a.Peer]}
		}
	}
}

// sent checks a frame as it is written, against the records that the sender has been seen to apply.
func (p *peer) sent(to *peer, frame []byte) {
	w := p.w
	number, m, err := protocol.Decode(frame)
	w.must(err)
	if w.history != nil {
		fmt.Fprintf(w.history, "%d %s %s %d ", w.now.UnixNano(), p.name, to.name, len(frame))
		w.history.Write(frame)
	}
	if to.bytesIn += len(frame); w.onFrame != nil {
		w.onFrame(p, to, m, len(frame))
	}
	p.noteStanding(m)
	p.checkScope(to, m)
	if lineage, ok := m.(*protocol.Lineage); ok {
		p.checkLineage(to, lineage)
	} else {
		p.checkNamed(to, m, frame)
	}
	if piece, ok := m.(*protocol.Piece); ok {
		m = p.checkPiece(to, piece)
	}
	if w.onSend != nil {
		w.onSend(p, to, m)
	}
	switch m := m.(type) {
	case *protocol.Item:
		p.checkItem(to, m.Item)
		if m.Flags&(protocol.Bare|protocol.Ahead) == 0 {
			to.received[m.Item.ID]++
		}
	case *protocol.Envelopes:
		for _, it := range m.List {
			p.checkItem(to, it)
			to.received[it.ID]++
		}
	case *protocol.Blob:
		p.checkItem(to, m.Item)
	case *protocol.RawRecords:
		for _, raw := range m.List {
			p.checkRecord(to, raw)
		}
	case *protocol.Receipt:
		for _, id := range m.IDs {
			if m.Copies == protocol.Gone || m.Copies == protocol.Short {
				break
			} else if ref := p.stored[id]; ref == 0 || ref > p.durable {
				w.t.Fatalf("%s gave a receipt for %.6s before it was durable", p.name, id)
			}
			p.checkReceipt(id)
		}
	case *protocol.Renew:
		p.noteAsked(to, m)
	case *protocol.Renewed:
		to.noteCompared(p, m)
	case *protocol.Votes:
		p.noteVotes(m)
	case *protocol.Beat:
		return
	}
	if *trace {
		w.logf("%s > %s #%d %s %s (%d B)", p.name, to.name, number, describe(m), details(m), len(frame))
	}
}

// details is what a trace shows of a message.
func details(m protocol.Message) string {
	switch m := m.(type) {
	case *protocol.Item:
		return fmt.Sprintf("%.6s kind %d flags %04b", m.Item.ID, m.Item.Kind, m.Flags)
	case *protocol.RawRecords:
		return fmt.Sprint(len(m.List))
	case *protocol.Receipt:
		return fmt.Sprintf("%.6s copies %02b", m.IDs, m.Copies)
	case *protocol.Heads:
		return fmt.Sprintf("%.6s standing %05b", m.Heads, m.Standing)
	case *protocol.Open:
		return fmt.Sprintf("mode %d standing %05b", m.Mode, m.Standing)
	case *protocol.Update, *protocol.SetMode, *protocol.Same, *protocol.Renewed:
		return fmt.Sprintf("%+v", m)
	case *protocol.Check, *protocol.Checked:
		return fmt.Sprintf("%.6s", m)
	case *protocol.Want:
		return fmt.Sprintf("%.6s", m.IDs)
	case *protocol.Confirm:
		return fmt.Sprintf("%.6s", m.IDs)
	}
	return ""
}

func (p *peer) checkItem(to *peer, it *item.Item) {
	g := p.graphs[it.Space]
	switch {
	case p.destroyed[it.ID] == it.Scope:
		p.w.t.Fatalf("%s sent an item that it had destroyed", p.name)
	case p.handsOverTo(to, g):
	case g == nil || g.Membership(to.id) != authority.Member || !mayHold(g, to.id, it.Scope):
		p.w.t.Fatalf("%s sent %s an item that its own records forbid", p.name, to.name)
	case slices.ContainsFunc(it.Heads, func(head authority.RecordID) bool { return !g.Has(head) }):
		p.w.t.Fatalf("%s sent an item whose heads it lacks", p.name)
	case g.IsRelay(to.id) && it.Kind != item.Version && it.Kind != item.Part:
		p.w.t.Fatalf("%s sent the relay %s something other than a version or its parts", p.name, to.name)
	case it.Kind == item.Envelope && it.To != to.id && !g.IsHost(to.id):
		p.w.t.Fatalf("%s sent %s another device's envelope", p.name, to.name)
	}
}

// mustUnlessFull accepts a refusal for want of room, but only from a process whose disk did fill.
func (p *peer) mustUnlessFull(err error) {
	p.w.t.Helper()
	if !p.filled || !errors.Is(err, replicate.ErrNoRoom) {
		p.w.must(err)
	}
}

func (p *peer) checkRecord(to *peer, raw []byte) {
	r, err := authority.ParseTrusted(raw)
	p.w.must(err)
	g := p.graphs[r.Space()]
	if g.Membership(to.id) != authority.Member && !g.Covers(g.Removal(to.id), r.ID()) && !p.handsOverTo(to, g) {
		p.w.t.Fatalf("%s sent %s a record from after its removal", p.name, to.name)
	}
	if g.Membership(to.id) == authority.Former {
		p.sentTo[to] = append(p.sentTo[to], r.ID())
	}
}

// refused reports a frame that made this peer drop a connection. Honest peers never send one.
func (p *peer) refused(from *peer, err error) {
	if !from.hostile && !p.hostile && !errors.Is(err, replicate.ErrClosed) {
		p.w.t.Fatalf("at %v: %s refused a frame from %s: %v", p.w.now.Sub(epoch), p.name, from.name, err)
	}
}
