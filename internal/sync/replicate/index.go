package replicate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/reseal"
	"harborline/internal/sync/store"
)

// entry is a held item as the index knows it. Its bytes are in the store.
// Whatever an entry needs has an entry too, with a lower seq. Each scope counts its own seqs.
type entry struct {
	id item.ID
	// ref is its entry in the store, and apart that of its blobs if they are borrowed.
	ref, apart store.Ref
	seq        uint64
	rank       uint64
	scope      *scope
	signer     *signer
	// doc is set for a version or a part.
	doc *document
	// links are a version's parents, or the versions that a vouch speaks for. An archived entry has none.
	links []*entry
	// rawSize is the item's size, and size includes its blobs.
	rawSize, size uint32
	depth         uint32
	kind          item.Kind

	supported bool // a version that may be current
	spoken    bool // its author or a vouch speaks for it
	builtOn   bool // one that is supported, and is no merge, descends from it
	merged    bool // see merges.go
	dormant   bool
	damaged   bool // the stored bytes are bad, so it is not in the digest
	erased    bool
	copies    copies
	direct    bool // one device gave it to another, so no host may have it
	returned  bool // this device wrote it, and another peer has sent it back
	counted   bool // its signer was live when it came, or this node wrote it with a peer in reach
	early     bool // the observer is to hear of it again when its blobs come
	stub      bool // see stubs.go
	holding   holding
	archived  bool // see past.go
	shared    bool // an archived order that has ghosts in common with another
	amended   bool // its record in the archive is yet to be brought up to date
}

// copies is where else an item is known to be durable.
type copies uint8

const (
	onlyHere copies = iota
	onAnother
	onMostHosts
	onEveryHost
)

func (e *entry) saved() bool      { return e.copies >= onAnother }
func (e *entry) replicated() bool { return e.copies == onEveryHost }

// index finds a space's items.
type index struct {
	// items are those in memory, and mostItems how many there have been. The method item finds the archived ones too.
	items               map[item.ID]*entry
	mostItems, archived int
	documents           map[item.ResourceID]*document
	envelopes           map[address][]*entry
	// overhead counts each author's bytes outside documents.
	overhead map[allowance]int
	// stranded are items on disk that lack something they need, by what they lack.
	stranded map[item.ID][]stored
	blobs    spaceBlobs
}

// allowance keeps the kinds apart, so that too many envelopes or notes never stop an author's next epoch.
type allowance struct {
	author identity.DeviceID
	kind   item.Kind
}

// address is the epoch and addressee of an envelope.
type address struct {
	epoch *entry
	to    identity.DeviceID
}

// scope is the part of a space that a peer holds whole or not at all.
type scope struct {
	s  *space
	id authority.ScopeID
	// held is set while this node may hold the scope.
	held bool
	// everReadable is set once it may also read it. An observer that is behind can miss a time when it may not.
	everReadable bool
	fresh        freshness.Scope
	// main is reconciled by every holder, and sealed, with the envelopes, by hosts.
	main, sealed *itemSet
	contents
	// seq is the last that was given out.
	seq    uint64
	recent recent

	// exporting counts the ScopeLost events that the observer has not finished with.
	exporting    int
	handOver     *handOver
	keys         wantedKeys
	questions    reseal.Queue
	proofreading proofreading
}

// contents is what erasing a scope takes away.
type contents struct {
	// entries are those in memory, in order of seq, with a few that have just been archived. keysAndNotes belong to no document.
	entries, keysAndNotes []*entry
	// past is nil if nothing has been archived.
	past      *scopePast
	hashes    *hashIndex
	documents []*document
	signers   []*signer
	bySigner  map[string]*signer
	// ownEnvelopes are addressed to this node.
	ownEnvelopes  []*entry
	damagedEpochs int
	// staleSupport is set while versions may still count as supported that no longer are.
	staleSupport bool
	// owesVouches is set while this node may have yet to vouch for some that were in time.
	owesVouches bool
	// heldOver is set while some count only because this device's own cut is not confirmed yet.
	heldOver bool
	erasures erasures
	spent    spentEnvelopes
	keyLinks keyLinks
	stubs    stubs
	editions editionsRead
	verdicts verdicts
}

// itemSet is the items that one digest covers.
type itemSet struct {
	protocol.Set
	scope *scope
	// slot is its place in the space's sets, and in each channel's views.
	slot   int
	digest digest.Set
	// turn is the channel that fills it.
	turn turn
}

func (s *space) scope(id authority.ScopeID) *scope {
	if sc := s.byScope[id]; sc != nil {
		return sc
	}
	sc := &scope{s: s, id: id, seq: firstSeq}
	sc.main = &itemSet{Set: protocol.Set{Scope: id}, scope: sc, slot: len(s.sets)}
	sc.sealed = &itemSet{Set: protocol.Set{Scope: id, Envelopes: true}, scope: sc, slot: len(s.sets) + 1}
	s.scopes, s.sets = append(s.scopes, sc), append(s.sets, sc.main, sc.sealed)
	put(&s.byScope, id, sc)
	return sc
}

// put sets a key of a map that is made on first use, since most stay empty.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

func (e *entry) set() *itemSet {
	if e.kind == item.Envelope {
		return e.scope.sealed
	}
	return e.scope.main
}

func (e *entry) own() bool { return e.signer.device == e.scope.s.n.self }

// whole reports whether everything needed to read the item is intact, as far as is known.
func (e *entry) whole() bool {
	return !e.damaged && !e.erased && e.scope.damagedEpochs == 0 && (e.doc == nil || e.doc.damaged == 0 && e.doc.blobs.absent == 0) &&
		!e.scope.stubs.under(e)
}

var errBadLink = errors.New("an item names another of the wrong kind, scope or document")

// lacking returns the items that one needs and that are not here. It fails if
// one that is here is not of a sort that the item may name.
func (s *space) lacking(it *item.Item) (missing []item.ID, err error) {
	need := func(list []item.ID, kinds ...item.Kind) {
		for _, id := range list {
			switch e := s.item(id); {
			case e == nil:
				missing = append(missing, id)
			case e.scope.id != it.Scope, e.kind != kinds[0] && e.kind != kinds[len(kinds)-1],
				e.doc != nil && it.Kind.OfDocument() && e.doc.id != it.Resource:
				err = errBadLink
			}
		}
	}
	if it.Epoch != (item.ID{}) {
		need([]item.ID{it.Epoch}, item.Epoch)
	}
	if it.Kind.OfKeys() { // The other epochs that it names are of no use in opening it, and may follow.
		return missing, err
	}
	parents, needs := s.withoutGhosts(it)
	need(parents, it.Kind)
	if it.Kind == item.Vouch {
		need(needs, item.Version)
	} else {
		need(needs, item.Version, item.Part)
	}
	return missing, err
}

// insert indexes a stored item that lacks nothing.
func (s *space) insert(st stored) *entry {
	it, sc := st.item, s.scope(st.item.Scope)
	if d := s.documents[it.Resource]; it.Kind.OfDocument() && d.wasDestroyed(it.ID) {
		d.thaw()
	}
	e := &entry{id: it.ID, ref: st.ref, seq: sc.nextSeq(it.Kind), rank: it.Rank, scope: sc, signer: sc.signer(it),
		rawSize: st.rawSize, size: st.size, kind: it.Kind, holding: st.holding, direct: st.direct, counted: st.counted, returned: st.returned, merged: it.Merged, stub: it.Stub}
	if e.stub {
		sc.stubs.list = append(sc.stubs.list, e)
	}
	sc.reviewStubs()
	if !e.own() {
		e.copies = onAnother
	}
	put(&s.items, e.id, e)
	if sc.entries = append(sc.entries, e); !it.Kind.OfDocument() {
		sc.keysAndNotes = append(sc.keysAndNotes, e)
	}
	e.set().digest.AddNew(e.rank, e.id)

	switch it.Kind {
	case item.Part, item.Salvage:
		e.doc = sc.document(it.Resource)
		e.doc.blobs.parts = append(e.doc.blobs.parts, e)
		e.doc.addCarrier(e, it)
	case item.Version:
		e.doc = sc.document(it.Resource)
		e.doc.link(e, it.Parents)
		e.doc.add(e)
		s.ages.newest = max(s.ages.newest, e.ref)
		e.doc.noteNeeds(e, it.Needs)
		e.doc.judge(e)
		e.claimVouches()
		s.n.archiver.news += min(len(it.Parents), 1)
	case item.Vouch:
		e.links = s.entries(it.Needs)
		if e.awaitVouched(it.Needs); !e.signer.live && s.judges() {
			sc.recountSoon()
		}
	case item.Verdict:
		sc.noteVerdict(it)
	case item.Erasure, item.Erased, item.Refusal, item.Consent:
		sc.erasures.index(e, it)
	case item.Envelope:
		key := address{s.items[it.Epoch], it.To}
		put(&s.envelopes, key, append(s.envelopes[key], e))
		if it.To == s.n.self {
			sc.ownEnvelopes = append(sc.ownEnvelopes, e)
		}
	case item.Epoch:
		sc.spent.addEpoch(e, it.Parents)
	case item.Note:
	}
	if it.Kind.OfKeys() {
		sc.keyLinks.add(e, it)
	}
	sc.noteCited(e, it)
	s.account(e, 1)
	return e
}

// firstSeq leaves room below it for the keys and notes that a start finds. They must come before all that is archived.
const firstSeq = 1 << 32

func (sc *scope) nextSeq(kind item.Kind) uint64 {
	if sc.s.n.opening && sc.past != nil && sc.past.resumedAt != 0 && kind.OfKeys() {
		sc.past.lastKey++
		return sc.past.lastKey
	}
	if sc.seq++; kind.Carried() {
		sc.recent.add(sc.seq)
	}
	return sc.seq
}

// account adds an item's size to the totals, or with a sign of -1 takes it off.
func (s *space) account(e *entry, sign int) {
	size := sign*int(e.size) - s.blobs.account(e, sign)
	s.bytes += int64(size)
	s.n.bytes += int64(size)
	s.n.stats.Items += sign
	if !e.kind.OfDocument() {
		a := allowance{e.signer.device, e.kind}
		put(&s.overhead, a, s.overhead[a]+size)
	}
}

// overAllowance reports whether an item's author has used up its room outside documents.
func (s *space) overAllowance(it *item.Item) bool {
	used, most := s.overhead[allowance{it.Author, it.Kind}]+len(it.Raw), cmp.Or(s.n.cfg.Overhead, maxOverheadBytes)
	switch {
	case it.Kind.OfDocument() || used <= most:
		return false
	case it.Kind == item.Note:
		return used-noteBytesPerVersion*s.documentItems() > most
	case it.Kind == item.Envelope:
		return used/envelopeBytesPerMember >= len(s.graph.Members())
	case it.Kind == item.Erasure, it.Kind == item.Erased && s.couldFill(it): // Thinning makes these without end.
		return !s.room.fits(len(it.Raw) - most)
	}
	return true
}

// couldFill reports whether an item's author is trusted with the space's room anyway, as a writer or as a host.
func (s *space) couldFill(it *item.Item) bool {
	g := s.graph
	return g.IsHost(it.Author) || slices.Contains(g.FormerHosts(), it.Author) || g.SeemedEntitled(it.Author, it.Scope, authority.Write, it.Grants, it.Heads)
}

// documentItems counts the versions and what goes with them.
func (s *space) documentItems() int {
	n := len(s.items) + s.archived
	for _, sc := range s.scopes {
		n -= len(sc.keysAndNotes)
	}
	return n
}

// entries returns the held items among ids.
func (s *space) entries(ids []item.ID) []*entry {
	list := make([]*entry, 0, len(ids))
	for _, id := range ids {
		if e := s.item(id); e != nil {
			list = append(list, e)
		}
	}
	return list
}

// setDamaged takes an item out of its digest, so that the next comparison
// brings it back, or returns it there once it has been.
func (e *entry) setDamaged(damaged bool) {
	if e.damaged == damaged || e.erased {
		return
	}
	e.damaged = damaged
	e.changed()
	change := -1
	if damaged {
		change = 1
		e.set().digest.Remove(e.rank, e.id)
		e.scope.s.compareAll(e.set(), 0)
		e.scope.s.n.cfg.Log.Warn("a stored item is damaged and will be fetched again")
	} else {
		e.set().digest.Add(e.rank, e.id)
	}
	if e.doc != nil {
		if e.doc.damaged += change; damaged {
			e.scope.s.blobs.orphans.noteDamage(e.doc)
		}
	} else if e.kind == item.Epoch {
		e.scope.damagedEpochs += change
	}
}

// readable returns an item that the local user may be shown.
func (n *Node) readable(space authority.SpaceID, id item.ID) (*entry, error) {
	if s := n.spaces[space]; s != nil {
		if e := s.item(id); e != nil && e.scope.open() && (e.doc == nil || !e.scope.condemned()) {
			return e, nil
		}
	}
	return nil, fmt.Errorf("item %w", ErrNotFound)
}

// open reports whether the scope's items may be read locally.
func (sc *scope) open() bool { return sc != nil && (sc.held || sc.exporting > 0) }
