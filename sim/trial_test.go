package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

const (
	trialDocs, docChunks = 50, 12
	// One reader in groupEvery is in a closed group, as is one document in so many.
	groupEvery = 5
	// catchUpTime is how long a device that has connected is not waited for, as in the load tool.
	catchUpTime = 10 * time.Second
	// giveUpAfter is how long a trial waits for anything.
	giveUpAfter = 3 * time.Minute
	// payloadShare is what the packets' headers leave of a link.
	payloadShare = 0.93
)

// trial is a scenario as it is played. It sees only what users see, the nodes' audits and the frames.
type trial struct {
	scenario
	*space
	tally
	closed  authority.ScopeID
	devices []*trialDevice
	byPeer  map[*peer]*trialDevice
	edits   []*timedEdit
	// chunks has those of each version.
	chunks map[item.ID][]madeChunk
	// apartUntil is when the sides of the last partition are waited for again.
	apartUntil time.Time
}

// trialDevice is a person's device. What it may read is kept here, and not worked out from the records.
type trialDevice struct {
	*peer
	member, inGroup bool
	// removal is the record that ended its membership.
	removal authority.RecordID
	// cutOff tells the sides of the last partition apart.
	cutOff bool
	// since is when it connected, or zero if it always was.
	since    time.Time
	readable map[item.ID]time.Time
	unsaved  []*write
}

// madeChunk is a chunk, and the version that added it.
type madeChunk struct {
	data []byte
	by   item.ID
}

// timedEdit is one scheduled write. It has no version until its author's peer has accepted it.
type timedEdit struct {
	*write
	size int
	// awaited are the devices that its delivery is timed to, and barred those that must never get it.
	awaited, barred []*trialDevice
}

func newTrial(w *world, sc scenario) *trial {
	w.noArchives = true
	tr := preloadTrial(w, sc, w.hostsNamed("host", sc.hosts), func(s *space) { s.addRelays(sc.relays, 0) })
	for i, p := range w.peers {
		if p.community {
			p.restartWith(0) // It forgets what it took its uplink to be.
			p.uplink.rate, p.downlink.rate = mbit(payloadShare*sc.community), mbit(payloadShare*sc.community)
		}
		if slices.Contains(tr.appointed, p) {
			p.uplink.rate *= *trialHosts
		} else if *trialMixed && p.community {
			p.uplink.rate *= 0.2 + 0.8*float64(i%3)
		}
	}
	w.run(15 * time.Second)
	w.net.loss = *trialLoss
	tr.follow(w)
	return tr
}

func (w *world) hostsNamed(name string, count int) (hosts []*peer) {
	for i := range count {
		hosts = append(hosts, w.host(fmt.Sprint(name, i)))
	}
	return hosts
}

// preloadTrial makes a trial's space and its documents, and then stops the devices that begin offline.
func preloadTrial(w *world, sc scenario, hosts []*peer, addRelays func(*space)) *trial {
	tr := &trial{scenario: sc, byPeer: map[*peer]*trialDevice{}, chunks: map[item.ID][]madeChunk{}}
	others := w.onReadable
	w.onReadable = func(p *peer, version item.ID) {
		if d := tr.byPeer[p]; d != nil {
			d.readable[version] = cmp.Or(d.readable[version], w.now)
		} else if others != nil {
			others(p, version)
		}
	}
	tr.populate(w, hosts, addRelays)
	for doc := range trialDocs {
		w.must(tr.commit(&write{author: tr.owner}, doc, slices.Repeat([]vault.Chunk{{Data: []byte("first")}}, docChunks)))
	}
	w.run(5 * time.Second)
	for _, d := range tr.devices[sc.readers-int(sc.away*float64(sc.readers)) : sc.readers] {
		d.node.Commit()
		d.crash()
	}
	return tr
}

// populate makes the space, its readers, and a stranger who knows where it is.
func (tr *trial) populate(w *world, hosts []*peer, addRelays func(*space)) {
	tr.space = w.space(w.person("owner"), hosts...)
	tr.closed = tr.group(tr.owner)
	addRelays(tr.space)
	for i := range tr.readers {
		d := tr.addDevice(fmt.Sprint("reader", i))
		d.member, d.inGroup = true, i%groupEvery == 0
		w.must(tr.grant(tr.owner, d.peer, tr.root, authority.Write))
		if d.inGroup {
			w.must(tr.grant(tr.owner, d.peer, tr.closed, authority.Write))
		}
	}
	tr.converge(30 * time.Second)
	tr.invite(tr.owner, tr.addDevice("stranger").peer)
	tr.capDevice(tr.owner)
}

func (tr *trial) addDevice(name string) *trialDevice {
	d := &trialDevice{peer: tr.w.person(name), readable: map[item.ID]time.Time{}}
	d.onRest = func() { d.unsaved = slices.DeleteFunc(d.unsaved, (*write).isSaved) }
	tr.capDevice(d.peer)
	tr.devices, tr.byPeer[d.peer] = append(tr.devices, d), d
	return d
}

func (tr *trial) capDevice(p *peer) {
	p.uplink.rate, p.downlink.rate = mbit(payloadShare*tr.deviceUp), mbit(payloadShare*tr.deviceDown)
}

// counts reports whether a device has been a member, running and in reach of another for long enough to be waited for.
func (tr *trial) counts(d, with *trialDevice) bool {
	return d.member && d.running() && tr.w.now.Sub(d.since) >= catchUpTime && (d.cutOff == with.cutOff || tr.w.now.After(tr.apartUntil))
}

// phase makes edits at random times for a while. A few people make most of them, and a few documents get most.
func (tr *trial) phase(name string, length time.Duration) {
	w, ph := tr.w, tr.begin(name)
	w.nextAction()
	draw := w.rand
	w.nextAction() // Nothing else draws from the edits' generator.
	docs := rand.NewZipf(draw, 1.01, 1, trialDocs-1)
	for end := w.now.Add(length); ; {
		if w.run(min(end.Sub(w.now), time.Duration(draw.ExpFloat64()/tr.rate*float64(time.Second)))); !w.now.Before(end) {
			return
		}
		ph.edits = append(ph.edits, tr.drawEdit(draw, int(docs.Uint64())))
	}
}

func (tr *trial) drawEdit(draw *rand.Rand, doc int) *timedEdit {
	authors := slices.DeleteFunc(slices.Clone(tr.devices), func(d *trialDevice) bool { return !tr.counts(d, d) || !d.mayRead(tr.isClosed(doc)) })
	author := authors[int(math.Pow(draw.Float64(), 3)*float64(len(authors)))]
	return tr.edit(author, doc, tr.drawChunks(draw))
}

func (*trial) isClosed(doc int) bool { return doc%groupEvery == groupEvery-1 }

func (d *trialDevice) mayRead(closed bool) bool { return d.member && (d.inGroup || !closed) }

func (tr *trial) drawChunks(draw *rand.Rand) []vault.Chunk {
	chunks, from := make([]vault.Chunk, docChunks), draw.IntN(docChunks-tr.blobs+1)
	if !tr.latest {
		from = 0
	}
	for i := range chunks {
		if chunks[i] = (vault.Chunk{Keep: true, Index: i}); from <= i && i < from+tr.blobs {
			size := int(min(tr.blobBytes*math.Exp(draw.NormFloat64()), 200_000))
			chunks[i] = vault.Chunk{Data: bytes.Repeat(binary.BigEndian.AppendUint64(nil, draw.Uint64()), 1+size/8)}
		}
	}
	return chunks
}

// edit starts a write. Its time runs on while its author's peer is not ready for it.
func (tr *trial) edit(author *trialDevice, doc int, chunks []vault.Chunk) *timedEdit {
	e := &timedEdit{write: &write{author: author.peer, madeAt: tr.w.now}}
	for _, chunk := range chunks {
		e.size += len(chunk.Data)
	}
	for _, d := range tr.devices {
		switch closed := tr.isClosed(doc); {
		case d != author && d.mayRead(closed) && tr.counts(d, author):
			e.awaited = append(e.awaited, d)
		case closed && !d.inGroup, author.graphs[tr.id].Has(d.removal):
			e.barred = append(e.barred, d)
		}
	}
	tr.edits, author.unsaved = append(tr.edits, e), append(author.unsaved, e.write)
	var try func()
	try = func() {
		if author.vault.KeyIsComing(tr.scopeOf(doc)) {
			author.settle()
			tr.w.after(5*time.Millisecond, try)
		} else if err := tr.commit(e.write, doc, chunks); errors.Is(err, replicate.ErrHistoryToCome) {
			tr.w.after(50*time.Millisecond, try)
		} else {
			tr.w.must(err)
		}
	}
	try()
	return e
}

func (tr *trial) scopeOf(doc int) vault.Scope {
	if tr.isClosed(doc) {
		return vault.Scope{Space: tr.id, ID: tr.closed}
	}
	return vault.Scope{Space: tr.id, ID: tr.root}
}

func (tr *trial) commit(wr *write, doc int, chunks []vault.Chunk) (err error) {
	defer wr.author.settle()
	if wr.entry, err = wr.author.vault.Commit(tr.w.t.Context(), tr.scopeOf(doc), vault.Write{Path: fmt.Sprint("doc", doc)}, chunks); err != nil {
		return err
	}
	id := wr.entry.Version
	for i, chunk := range chunks {
		made := madeChunk{chunk.Data, id}
		if chunk.Keep {
			made = tr.chunks[tr.w.items[id].Parents[0]][i]
		}
		tr.chunks[id] = append(tr.chunks[id], made)
	}
	return nil
}

// readableAt returns when a device had an edit and every chunk that it keeps, if it has.
func (tr *trial) readableAt(d *trialDevice, e *timedEdit) (last time.Time, ok bool) {
	for _, chunk := range tr.chunks[e.entry.Version] {
		at, has := d.readable[chunk.by]
		if !has {
			return time.Time{}, false
		}
		if at.After(last) {
			last = at
		}
	}
	return last, !last.IsZero()
}

// excuse stops timing the deliveries that a partition or a removal has just interrupted.
func (tr *trial) excuse() {
	for _, e := range tr.edits {
		e.awaited = slices.DeleteFunc(e.awaited, func(d *trialDevice) bool {
			if tr.counts(d, tr.byPeer[e.author]) {
				return false
			}
			_, has := tr.readableAt(d, e)
			return !has
		})
	}
}

func (tr *trial) split(side []*peer) {
	tr.w.net.split(side...)
	for _, d := range tr.devices {
		d.cutOff = slices.Contains(side, d.peer)
	}
	tr.apartUntil = tr.w.now.Add(year)
	tr.excuse()
}

func (tr *trial) heal() {
	tr.w.net.heal()
	tr.apartUntil = tr.w.now.Add(catchUpTime)
	tr.timeCatchUp()
}

func (tr *trial) admit(d *trialDevice) {
	d.member, d.since = true, tr.w.now
	tr.w.must(tr.grant(tr.owner, d.peer, tr.root, authority.Write))
	tr.time("a newcomer has a first document", func() bool { return len(d.readable) > 0 })
}

// removeOne removes a member who is online. All that they wrote is saved, so everyone must still get it.
func (tr *trial) removeOne(draw int) {
	for i := range tr.devices {
		if d := tr.devices[(draw+i)%len(tr.devices)]; tr.counts(d, d) && len(d.unsaved) == 0 {
			tr.w.must(tr.remove(tr.owner, d.peer, tr.root))
			g := tr.owner.graphs[tr.id]
			cut := g.At(g.Len() - 1)
			d.member, d.removal = false, cut.ID()
			tr.timeRecord("everyone has a removal", cut)
			tr.excuse()
			return
		}
	}
	tr.w.t.Fatal("there is nobody to remove")
}

// everyone returns a test of whether something has come true for each member that is online now.
func (tr *trial) everyone(has func(*trialDevice) bool) func() bool {
	left := slices.DeleteFunc(slices.Clone(tr.devices), func(d *trialDevice) bool { return !d.running() || !d.member })
	return func() bool {
		for len(left) > 0 && (!left[0].member || has(left[0])) {
			left = left[1:]
		}
		return len(left) == 0
	}
}

func (tr *trial) timeRecord(what string, r *authority.Record) *stopwatch {
	return tr.time(what, tr.everyone(func(d *trialDevice) bool { return d.everHeld[r.ID()] }))
}

func (tr *trial) timeCatchUp() { tr.timeEdits("everyone has the backlog") }

// timeEdits times how long it takes until everyone has the edits so far.
func (tr *trial) timeEdits(what string) *stopwatch {
	edits := tr.edits
	return tr.time(what, tr.everyone(func(d *trialDevice) bool { return tr.firstLacking(d, edits) == nil }))
}

func (tr *trial) firstLacking(d *trialDevice, edits []*timedEdit) *timedEdit {
	for _, e := range edits {
		if _, has := d.readable[e.entry.Version]; !has && d.mayRead(e.entry.Scope.ID == tr.closed) {
			return e
		}
	}
	return nil
}

// await lets time pass without writes until something is so, or the trial gives up.
func (tr *trial) await(done func() bool) {
	tr.begin("idle")
	for end := tr.w.now.Add(giveUpAfter); !done() && tr.w.now.Before(end); {
		tr.w.run(time.Second)
	}
}

// drain waits until all writes are saved and everyone has them.
func (tr *trial) drain() {
	have := tr.timeEdits("everyone has everything, after the last write")
	tr.await(func() bool {
		return have.done && !slices.ContainsFunc(tr.devices, func(d *trialDevice) bool { return len(d.unsaved) > 0 })
	})
}

// check requires that each edit is saved, that all who may read it can, and that nobody else was sent it.
// To decrypt every copy would take longer than the trial, so each edit is compared on one device, and each device compares some.
func (tr *trial) check() {
	t := tr.w.t
	for _, d := range tr.devices {
		if e := tr.firstLacking(d, tr.edits); e != nil {
			t.Fatalf("%s never got %.6s, which %s wrote at %v", d, e.entry.Version, e.author, e.madeAt.Sub(epoch))
		}
		for _, scope := range []authority.ScopeID{tr.root, tr.closed} {
			if id, found := tr.withoutBlobs(d.peer, scope); found && d.member {
				t.Fatalf("%s lacks the blobs of %.6s", d, id)
			}
		}
	}
	for i := range max(len(tr.edits), len(tr.devices)) {
		e := tr.edits[i%len(tr.edits)]
		readers := slices.DeleteFunc(slices.Clone(tr.devices), func(d *trialDevice) bool { return !d.mayRead(e.entry.Scope.ID == tr.closed) })
		whole := write{entry: e.entry}
		for _, chunk := range tr.chunks[e.entry.Version] {
			whole.content = append(whole.content, chunk.data...)
		}
		tr.w.must(whole.readBy(readers[i%len(readers)].peer))
	}
	strangers := slices.DeleteFunc(slices.Clone(tr.devices), func(d *trialDevice) bool { return d.member || d.removal != authority.RecordID{} })
	for _, e := range tr.edits {
		if !e.saved {
			t.Fatalf("%.6s of %s was never saved", e.entry.Version, e.author)
		}
		for _, d := range slices.Concat(e.barred, strangers) {
			if tr.reached[copyOn{e.entry.Version, d.peer}] {
				t.Fatalf("%s got %.6s, which it may not read", d, e.entry.Version)
			}
		}
	}
}
