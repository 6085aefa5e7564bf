//go:build unix

package check

import (
	"path/filepath"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

// stage is a space with an owner, a host and a writer, whose histories a test
// writes by hand. The stores are real.
type stage struct {
	testing.TB
	dir                 string
	journal             *Journal
	graph               *authority.Graph
	owner, host, writer *dummy
	grant               authority.RecordID // the writer's
	epoch               *item.Item
	run                 Run
}

type dummy struct {
	*identity.Device
	recovery *identity.Recovery
	stage    *stage
	life     Life
	recorder *Recorder
	store    *store.Store
}

func newStage(t testing.TB) *stage {
	s := &stage{TB: t, dir: t.TempDir()}
	s.journal = must(OpenJournal(s.dir))
	t.Cleanup(func() { _ = s.journal.Close() })
	s.owner, s.host, s.writer = s.newDummy(Life{}), s.newDummy(Life{Community: true}), s.newDummy(Life{})
	s.graph = must(authority.New(must(authority.Genesis(s.owner.Device, nil, identity.NewSeed()))))
	s.admit(s.host.Device, authority.Hold)
	s.grant = s.admit(s.writer.Device, authority.Write)
	s.epoch = s.sign(s.owner, item.Body{Kind: item.Epoch})
	for _, d := range []*dummy{s.owner, s.host, s.writer} {
		d.catchUp()
		d.keep(s.epoch)
	}
	return s
}

func (s *stage) newDummy(life Life) *dummy {
	recovery := identity.NewRecovery()
	d := &dummy{Device: identity.NewDevice(recovery), recovery: recovery, stage: s, life: life}
	d.start()
	s.Cleanup(func() { _ = d.store.Close() })
	return d
}

func (s *stage) add(records ...*authority.Record) {
	for _, r := range records {
		if err := s.graph.Add(r); err != nil {
			s.Fatal(err)
		}
	}
}

func (s *stage) admit(d *identity.Device, level authority.Level) authority.RecordID {
	grant, all, err := s.graph.GrantCard(s.owner.Device, d.Card(), authority.Terms{Scope: s.graph.Space().Root(), Level: level})
	if err != nil {
		s.Fatal(err)
	}
	s.add(all...)
	return grant.ID()
}

// cutWriter revokes the writer on the owner, which makes a new epoch.
func (s *stage) cutWriter() *authority.Record {
	cut := must(s.graph.Revoke(s.owner.Device, s.grant, false))
	s.add(cut)
	s.owner.apply(cut)
	s.epoch = s.sign(s.owner, item.Body{Kind: item.Epoch})
	s.owner.keep(s.epoch)
	return cut
}

func (s *stage) forOwners(by *dummy) *item.Item {
	return s.sign(by, item.Body{Kind: item.Envelope, Epoch: s.epoch.ID, To: item.Owners(s.graph.Space())})
}

// setOwners changes them, and tells the host.
func (s *stage) setOwners(approvers []*dummy, owners ...*dummy) {
	var people []identity.PersonID
	var cards []identity.Card
	for _, d := range owners {
		people, cards = append(people, d.Person()), append(cards, d.Card())
	}
	proposal := must(s.graph.Propose(s.owner.Device, authority.Charter{Owners: codec.SortIDs(people)}))
	var approvals []authority.Approval
	for _, d := range approvers {
		approvals = append(approvals, proposal.Approve(d.recovery))
	}
	for _, r := range must(s.graph.Enact(s.owner.Device, proposal, approvals, cards)) {
		s.add(r)
		s.host.apply(r)
	}
}

func (s *stage) sign(by *dummy, body item.Body) *item.Item {
	body.Space, body.Scope, body.Sealed = s.graph.Space(), s.graph.Space().Root(), noise(16)
	if body.Heads == nil {
		body.Heads = s.graph.Heads()
	}
	return must(item.Sign(by.Device, body))
}

var ciphertext = []byte("stands for an encrypted chunk")

func (s *stage) version(by *dummy, edits ...func(*item.Body)) *item.Item {
	body := item.Body{Kind: item.Version, Epoch: s.epoch.ID, Nonce: identity.NewSeed(), Blobs: listing(ciphertext)}
	for _, edit := range edits {
		edit(&body)
	}
	return s.sign(by, body)
}

func listing(blob []byte) []item.Blob {
	return []item.Blob{{ID: item.HashBlob(blob), Size: uint32(len(blob))}}
}

func (s *stage) confirm(it *item.Item) {
	s.journal.Wrote(Write{Author: it.Author, Space: it.Space, Version: it.ID, Saved: true})
}

func (s *stage) judge() tally {
	m := newMachine(s.dir)
	if err := m.read(); err != nil {
		s.Fatal(err)
	}
	found, _ := m.judge(&s.run)
	return found
}

func (d *dummy) start() {
	d.recorder = d.stage.journal.Start(d.ID(), d.life)
	d.store = must(store.Open(d.recorder.FS(store.OS), filepath.Join(d.stage.dir, d.ID().String())))
	if err := d.store.Replay(func(store.Ref, []byte) error { return nil }); err != nil {
		d.stage.Fatal(err)
	}
}

func (d *dummy) apply(r *authority.Record) {
	d.recorder.Audit(replicate.Audit{Kind: replicate.AuditRecord, Record: r, Ref: must(d.store.Append(nil, r.Bytes()))})
}

func (d *dummy) catchUp() {
	for i := range d.stage.graph.Len() {
		d.apply(d.stage.graph.At(i))
	}
}

func (d *dummy) keep(it *item.Item) {
	d.recorder.Audit(replicate.Audit{Kind: replicate.AuditItem, ID: it.ID, Item: it, Ref: must(d.store.Append(nil, it.Raw))})
}

func (d *dummy) list(it *item.Item) {
	d.recorder.Audit(replicate.Audit{Kind: replicate.AuditListed, ID: it.ID, Item: it, Ref: must(d.store.Append(nil, it.Raw))})
}

func (d *dummy) evict(it *item.Item) {
	d.recorder.Audit(replicate.Audit{Kind: replicate.AuditEvicted, ID: it.ID})
}

// lightOwner restarts the owner's device with a budget.
func (s *stage) lightOwner() *dummy {
	d := s.owner
	_ = d.store.Close()
	d.life.Light = true
	d.start()
	d.catchUp()
	d.keep(s.epoch)
	d.sync()
	return d
}

func (d *dummy) sync() { must(d.store.Sync()) }

func (d *dummy) say(to identity.DeviceID, m protocol.Message) {
	d.recorder.Tap(to, protocol.Encode(1, m))
}

func (d *dummy) send(to *dummy, it *item.Item) {
	d.say(to.ID(), &protocol.Item{Item: it, Payload: ciphertext[:it.PayloadSize()]})
}

func (d *dummy) receipt(it *item.Item) { d.say(it.Author, &protocol.Receipt{IDs: []item.ID{it.ID}}) }

// save takes a version through the honest steps of a save.
func (s *stage) save(by *dummy, it *item.Item) {
	by.keep(it)
	by.send(s.host, it)
	s.host.keep(it)
	by.sync()
	s.host.sync()
	s.host.receipt(it)
	s.confirm(it)
}

func TestAnHonestHistoryPasses(t *testing.T) {
	s := newStage(t)
	first := s.version(s.writer)
	s.save(s.writer, first)
	cut := s.cutWriter()
	s.owner.sync()
	s.journal.Revoked(s.owner.ID(), cut.ID(), false)
	s.host.send(s.writer, first) // the host has not heard yet
	s.host.apply(cut)
	s.host.keep(s.epoch)
	s.host.say(s.writer.ID(), &protocol.Records{List: []*authority.Record{cut}})
	s.save(s.owner, s.version(s.owner))

	s.run.Healed = time.Now()
	m := newMachine(s.dir)
	if err := m.read(); err != nil {
		t.Fatal(err)
	}
	found, leaks := m.judge(&s.run)
	if !found.clean() {
		t.Error(found.firstNote())
	}
	for _, id := range []ID{PermittedSends, NothingAfterRevocation, NoNewEnemy, NoSideDoor, SavedMeansTwo, NoMetadata, EntitledAuthors, RemovalEndsNews} {
		if found.of(id).Examined == 0 {
			t.Errorf("%s examined nothing", id)
		}
	}
	if got := leaks.percentiles(); got.Count != 1 || got.Blobs != 1 || got.Max == 0 {
		t.Errorf("the exposure is %+v, want one blob under one cut", got)
	}
}

func TestEachBrokenHistoryFails(t *testing.T) {
	for _, c := range []struct {
		check ID
		name  string
		play  func(s *stage)
	}{
		{PermittedSends, "an item to a stranger", func(s *stage) { s.host.send(s.newDummy(Life{}), s.epoch) }},
		{PermittedSends, "a digest to a stranger", func(s *stage) {
			s.host.say(newDevice().ID(), &protocol.Compare{Set: protocol.Set{Scope: s.epoch.Scope}})
		}},
		{NothingLost, "a version destroyed unasked", func(s *stage) {
			it := s.version(s.writer)
			s.save(s.writer, it)
			s.host.recorder.Audit(replicate.Audit{Kind: replicate.AuditDestroyed, ID: it.ID})
		}},
		{NothingAfterRevocation, "a send under a seen cut", func(s *stage) {
			old := s.epoch
			s.host.apply(s.cutWriter())
			s.host.send(s.writer, old)
		}},
		{NothingAfterRevocation, "a cut reported before its fsync", func(s *stage) { s.journal.Revoked(s.owner.ID(), s.cutWriter().ID(), false) }},
		{NothingAfterRevocation, "a durable cut forgotten", func(s *stage) {
			s.host.apply(s.cutWriter())
			s.host.sync()
			_ = s.host.store.Close()
			s.host.start()
			for i := range s.graph.Len() - 1 {
				s.host.apply(s.graph.At(i))
			}
			s.host.say(s.owner.ID(), &protocol.Open{Space: s.graph.Space()})
		}},
		{NoNewEnemy, "a relay by a peer that is behind", func(s *stage) {
			s.cutWriter()
			s.host.keep(s.epoch)
			s.host.send(s.writer, s.epoch)
		}},
		{NoNewEnemy, "a write that cites old heads", func(s *stage) {
			stale := s.version(s.owner)
			s.cutWriter()
			s.owner.keep(stale)
		}},
		{NoNewEnemy, "a write under the old key", func(s *stage) {
			old := s.epoch
			s.cutWriter()
			s.owner.keep(s.version(s.owner, func(b *item.Body) { b.Epoch = old.ID }))
		}},
		{NoSideDoor, "an item that was never stored", func(s *stage) { s.host.send(s.writer, s.version(s.owner)) }},
		{NoSideDoor, "other bytes after the right ones", func(s *stage) {
			it := s.version(s.owner)
			s.save(s.owner, it)
			s.host.say(s.writer.ID(), &protocol.Item{Item: it, Payload: noise(len(ciphertext))})
		}},
		{NoSideDoor, "a version without its parent", func(s *stage) {
			s.host.keep(s.version(s.owner, func(b *item.Body) { b.Parents = []item.ID{identity.NewSeed()} }))
		}},
		{SavedMeansTwo, "a receipt after a write but no fsync", func(s *stage) {
			it := s.version(s.owner)
			s.host.sync()
			s.host.keep(it)
			_ = s.host.store.Flush()
			s.host.receipt(it)
			s.host.sync()
		}},
		{SavedMeansTwo, "a receipt for what builds on a copy without blobs", func(s *stage) {
			phone, first := s.lightOwner(), s.version(s.writer)
			edit := s.version(s.writer, func(b *item.Body) { b.Nonce, b.Parents = first.Nonce, []item.ID{first.ID} })
			s.save(s.writer, first)
			phone.list(first)
			phone.keep(edit)
			phone.sync()
			phone.receipt(edit)
		}},
		{NoSideDoor, "an item that was held without its blobs", func(s *stage) {
			phone, it := s.lightOwner(), s.version(s.writer)
			s.save(s.writer, it)
			phone.list(it)
			phone.send(s.writer, it)
		}},
		{NothingLost, "a light device dropping its own write, which one host has", func(s *stage) {
			phone, it := s.lightOwner(), s.version(s.owner)
			s.save(phone, it)
			phone.evict(it)
		}},
		{NothingLost, "a light device dropping what it gave a receipt for", func(s *stage) {
			phone, it := s.lightOwner(), s.version(s.writer)
			s.writer.keep(it)
			phone.recorder.Audit(replicate.Audit{Kind: replicate.AuditItem, ID: it.ID, Item: it, Peer: it.Author, Ref: must(phone.store.Append(nil, it.Raw))})
			phone.sync()
			phone.receipt(it)
			phone.evict(it)
		}},
		{ExactHoldings, "a device with no budget dropping blobs", func(s *stage) {
			it := s.version(s.writer)
			s.save(s.writer, it)
			s.owner.keep(it)
			s.owner.evict(it)
		}},
		{SavedMeansTwo, "a confirmation with one copy", func(s *stage) {
			it := s.version(s.owner)
			s.owner.keep(it)
			s.owner.sync()
			s.confirm(it)
		}},
		{SavedMeansTwo, "a confirmation before the author's fsync", func(s *stage) {
			it := s.version(s.owner)
			s.owner.keep(it)
			s.host.keep(it)
			s.host.sync()
			s.confirm(it)
		}},
		{FullCascade, "a grant beyond its signer's rights", func(s *stage) {
			d := must(s.graph.Draft(authority.KindGrant, s.writer.Device))
			d.Via, d.Person, d.Scope, d.Level = s.grant, s.writer.Person(), s.epoch.Scope, authority.Admin
			s.host.apply(must(d.Sign(s.writer.Device)))
		}},
		{NoCentre, "a write that stalls in a partition", func(s *stage) {
			s.save(s.owner, s.version(s.owner))
			s.run.Faults = []Fault{{Partition, time.Now(), time.Now().Add(time.Minute)}}
			s.run.Linked = func(_, _ identity.DeviceID, _, _ time.Time) bool { return true }
			it := s.version(s.owner)
			s.owner.keep(it)
			s.journal.Wrote(Write{Author: it.Author, Version: it.ID})
		}},
		{NoMetadata, "heads to a stranger", func(s *stage) { s.host.say(newDevice().ID(), &protocol.Heads{Heads: s.graph.Heads()}) }},
		{NoMetadata, "plaintext on the wire", func(s *stage) {
			it := s.version(s.owner, func(b *item.Body) { b.Blobs = listing([]byte(Marker)) })
			s.owner.keep(it)
			s.owner.say(s.host.ID(), &protocol.Item{Item: it, Payload: []byte(Marker)})
		}},
		{EntitledAuthors, "a version by a host", func(s *stage) { s.owner.keep(s.version(s.host)) }},
		{KeysToReaders, "an envelope to a host", func(s *stage) {
			s.owner.keep(s.sign(s.owner, item.Body{Kind: item.Envelope, Epoch: s.epoch.ID, To: s.host.ID()}))
		}},
		{KeysToReaders, "an envelope for the owners by a writer", func(s *stage) { s.host.keep(s.forOwners(s.writer)) }},
		{KeysToReaders, "an envelope for the owners to a writer", func(s *stage) {
			envelope := s.forOwners(s.owner)
			s.host.keep(envelope)
			s.host.send(s.writer, envelope)
		}},
		{NoNewEnemy, "a key that a former owner inherited", func(s *stage) {
			envelope, heir := s.forOwners(s.owner), s.newDummy(Life{})
			s.setOwners([]*dummy{s.owner}, s.owner, heir)
			s.host.keep(envelope)
			s.host.send(heir, envelope)
			s.setOwners([]*dummy{s.owner, heir}, s.owner)
			s.host.keep(s.version(s.owner))
		}},
		{RemovalEndsNews, "later heads to a removed device", func(s *stage) {
			s.cutWriter()
			s.admit(newDevice(), authority.Read)
			s.host.catchUp()
			s.host.say(s.writer.ID(), &protocol.Heads{Heads: s.graph.Heads()})
		}},
		{IntactContent, "a reported mismatch", func(s *stage) { s.journal.Mismatch(s.owner.ID(), s.epoch.ID) }},
	} {
		t.Run(string(c.check)+"/"+c.name, func(t *testing.T) {
			s := newStage(t)
			c.play(s)
			if found := s.judge(); found.of(c.check).Violations == 0 {
				t.Errorf("no violation; the first note is %q", found.firstNote())
			}
		})
	}
}

// BenchmarkTap is the cost of recording one more send of a 6 KB write.
func BenchmarkTap(b *testing.B) {
	s := newStage(b)
	payload := noise(6000)
	frame := protocol.Encode(1, &protocol.Item{Item: s.version(s.owner, func(b *item.Body) { b.Blobs = listing(payload) }), Payload: payload})
	to := s.writer.ID()
	b.ReportAllocs()
	for b.Loop() {
		s.host.recorder.Tap(to, frame)
	}
}
