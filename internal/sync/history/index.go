package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// Entry is a held item as the index knows it. Its bytes are in the store.
// Whatever an entry needs has an entry too, with a lower seq. Each scope counts its own seqs.
type Entry struct {
	ID item.ID
	// Ref is its entry in the store, and apart that of its blobs if they are borrowed.
	Ref, apart store.Ref
	Seq        uint64
	Rank       uint64
	Scope      *Scope
	Signer     *Signer
	// Doc is set for a version or a part.
	Doc *Document
	// Links are a version's parents, or the versions that a vouch speaks for. An archived entry has none.
	Links []*Entry
	// RawSize is the item's size, and Size includes its blobs.
	RawSize, Size uint32
	depth         uint32
	Kind          item.Kind

	Supported bool // a version that may be current
	spoken    bool // its author or a vouch speaks for it
	builtOn   bool // one that is supported, and is no merge, descends from it
	merged    bool // see merges.go
	Dormant   bool
	Damaged   bool // the stored bytes are bad, so it is not in the digest
	Erased    bool
	Copies    Copies
	Direct    bool // one device gave it to another, so no host may have it
	Returned  bool // this device wrote it, and another peer has sent it back
	Counted   bool // its signer was live when it came, or this node wrote it with a peer in reach
	Early     bool // the observer is to hear of it again when its blobs come
	Stub      bool // see stubs.go
	Holding   layout.Holding
	Archived  bool // see past.go
	shared    bool // an archived order that has ghosts in common with another
	amended   bool // its record in the archive is yet to be brought up to date
}

// Copies is where else an item is known to be durable.
type Copies uint8

// The places, in ascending order.
const (
	OnlyHere Copies = iota
	OnAnother
	OnMostHosts
	OnEveryHost
)

// Saved reports whether the item is known to be durable on another peer.
func (e *Entry) Saved() bool { return e.Copies >= OnAnother }

// Replicated reports whether it is on every host.
func (e *Entry) Replicated() bool { return e.Copies == OnEveryHost }

// index finds a space's items.
type index struct {
	// Items are those in memory, and mostItems how many there have been. The method item finds the archived ones too.
	Items               map[item.ID]*Entry
	mostItems, Archived int
	Documents           map[item.ResourceID]*Document
	Envelopes           map[Address][]*Entry
	// overhead counts each author's bytes outside documents.
	overhead map[allowance]int
	// Stranded are items on disk that lack something they need, by what they lack.
	Stranded map[item.ID][]layout.Stored
	Blobs    SpaceBlobs
	// NewestVersion is the latest in the store.
	NewestVersion store.Ref
}

// allowance keeps the kinds apart, so that too many envelopes or notes never stop an author's next epoch.
type allowance struct {
	author identity.DeviceID
	kind   item.Kind
}

// Address is the epoch and addressee of an envelope.
type Address struct {
	Epoch *Entry
	To    identity.DeviceID
}

// Scope is the part of a space that a peer holds whole or not at all.
type Scope struct {
	Space *Space
	ID    authority.ScopeID
	// Held is set while this node may hold the scope.
	Held bool
	// EverReadable is set once it may also read it. An observer that is behind can miss a time when it may not.
	EverReadable bool
	Fresh        freshness.Scope
	// Main is reconciled by every holder, and Sealed, with the envelopes, by hosts.
	Main, Sealed *ItemSet
	contents
	// Seq is the last that was given out.
	Seq    uint64
	Recent Recent

	// Exporting counts the ScopeLost events that the observer has not finished with.
	Exporting int
}

// contents is what erasing a scope takes away.
type contents struct {
	// Entries are those in memory, in order of seq, with a few that have just been archived. KeysAndNotes belong to no document.
	Entries, KeysAndNotes []*Entry
	// Past is nil if nothing has been archived.
	Past      *ScopePast
	Hashes    *HashIndex
	Documents []*Document
	Signers   []*Signer
	bySigner  map[string]*Signer
	// OwnEnvelopes are addressed to this node.
	OwnEnvelopes  []*Entry
	damagedEpochs int
	// StaleSupport is set while versions may still count as supported that no longer are.
	StaleSupport bool
	// owesVouches is set while this node may have yet to vouch for some that were in time.
	owesVouches bool
	// heldOver is set while some count only because this device's own revocation is not confirmed yet.
	heldOver bool
	Erasures Erasures
	spent    spentEnvelopes
	KeyLinks KeyLinks
	stubs    stubs
	editions editionsRead
	verdicts verdicts
}

// ItemSet is the items that one digest covers.
type ItemSet struct {
	protocol.Set
	In *Scope
	// Slot is its place in the space's sets, and in each channel's views.
	Slot   int
	Digest digest.Set
}

// Scope returns one, which it makes if need be.
func (s *Space) Scope(id authority.ScopeID) *Scope {
	if sc := s.ByScope[id]; sc != nil {
		return sc
	}
	sc := &Scope{Space: s, ID: id, Seq: firstSeq}
	sc.Main = &ItemSet{Set: protocol.Set{Scope: id}, In: sc, Slot: len(s.Sets)}
	sc.Sealed = &ItemSet{Set: protocol.Set{Scope: id, Envelopes: true}, In: sc, Slot: len(s.Sets) + 1}
	s.Scopes, s.Sets = append(s.Scopes, sc), append(s.Sets, sc.Main, sc.Sealed)
	collect.Put(&s.ByScope, id, sc)
	s.effects.ScopeAdded()
	return sc
}

// Set returns the one whose digest covers the item.
func (e *Entry) Set() *ItemSet {
	if e.Kind == item.Envelope {
		return e.Scope.Sealed
	}
	return e.Scope.Main
}

// Own reports whether this device signed the item.
func (e *Entry) Own() bool { return e.Signer.Device == e.Scope.Space.n.self }

// Whole reports whether everything needed to read the item is intact, as far as is known.
func (e *Entry) Whole() bool {
	return !e.Damaged && !e.Erased && e.Scope.damagedEpochs == 0 && (e.Doc == nil || e.Doc.Damaged == 0 && e.Doc.Blobs.Absent == 0) &&
		!e.Scope.stubs.under(e)
}

var errBadLink = errors.New("an item names another of the wrong kind, scope or document")

// Lacking returns the items that one needs and that are not here. It fails if
// one that is here is not of a sort that the item may name.
func (s *Space) Lacking(it *item.Item) (missing []item.ID, err error) {
	need := func(list []item.ID, kinds ...item.Kind) {
		for _, id := range list {
			switch e := s.Item(id); {
			case e == nil:
				missing = append(missing, id)
			case e.Scope.ID != it.Scope, e.Kind != kinds[0] && e.Kind != kinds[len(kinds)-1],
				e.Doc != nil && it.Kind.OfDocument() && e.Doc.ID != it.Resource:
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

// Insert indexes a stored item that lacks nothing.
func (s *Space) Insert(st layout.Stored) *Entry {
	it, sc := st.Item, s.Scope(st.Item.Scope)
	if d := s.Documents[it.Resource]; it.Kind.OfDocument() && d.wasDestroyed(it.ID) {
		d.Thaw()
	}
	e := &Entry{ID: it.ID, Ref: st.Ref, Seq: sc.nextSeq(it.Kind), Rank: it.Rank, Scope: sc, Signer: sc.Signer(it),
		RawSize: st.RawSize, Size: st.Size, Kind: it.Kind, Holding: st.Holding, Direct: st.Direct, Counted: st.Counted, Returned: st.Returned, merged: it.Merged, Stub: it.Stub}
	if e.Stub {
		sc.stubs.list = append(sc.stubs.list, e)
	}
	sc.reviewStubs()
	if !e.Own() {
		e.Copies = OnAnother
	}
	collect.Put(&s.Items, e.ID, e)
	if sc.Entries = append(sc.Entries, e); !it.Kind.OfDocument() {
		sc.KeysAndNotes = append(sc.KeysAndNotes, e)
	}
	e.Set().Digest.AddNew(e.Rank, e.ID)

	switch it.Kind {
	case item.Part, item.Salvage:
		e.Doc = sc.document(it.Resource)
		e.Doc.Blobs.Parts = append(e.Doc.Blobs.Parts, e)
		e.Doc.addCarrier(e, it)
	case item.Version:
		e.Doc = sc.document(it.Resource)
		e.Doc.link(e, it.Parents)
		e.Doc.add(e)
		s.NewestVersion = max(s.NewestVersion, e.Ref)
		e.Doc.noteNeeds(e, it.Needs)
		e.Doc.judge(e)
		e.claimVouches()
		s.n.Archiver.News += min(len(it.Parents), 1)
	case item.Vouch:
		e.Links = s.Entries(it.Needs)
		if e.awaitVouched(it.Needs); !e.Signer.Live && s.judges() {
			sc.RecountSoon()
		}
	case item.Verdict:
		sc.noteVerdict(it)
	case item.Erasure, item.Erased, item.Refusal, item.Consent:
		sc.Erasures.index(e, it)
	case item.Envelope:
		key := Address{s.Items[it.Epoch], it.To}
		collect.Put(&s.Envelopes, key, append(s.Envelopes[key], e))
		if it.To == s.n.self {
			sc.OwnEnvelopes = append(sc.OwnEnvelopes, e)
		}
	case item.Epoch:
		sc.spent.addEpoch(e, it.Parents)
	case item.Note:
	}
	if e.Doc != nil && e.Doc.RefersTo == nil && e.Own() {
		e.Doc.RefersTo = it.RefersTo()
	}
	if it.Kind.OfKeys() {
		sc.KeyLinks.add(e, it)
	}
	sc.noteCited(e, it)
	s.account(e, 1)
	return e
}

// firstSeq leaves room below it for the keys and notes that a start finds. They must come before all that is archived.
const firstSeq = 1 << 32

func (sc *Scope) nextSeq(kind item.Kind) uint64 {
	if sc.Space.n.process.Opening() && sc.Past != nil && sc.Past.resumedAt != 0 && kind.OfKeys() {
		sc.Past.lastKey++
		return sc.Past.lastKey
	}
	if sc.Seq++; kind.Carried() {
		sc.Recent.add(sc.Seq)
	}
	return sc.Seq
}

// account adds an item's size to the totals, or with a sign of -1 takes it off.
func (s *Space) account(e *Entry, sign int) {
	size := sign*int(e.Size) - s.Blobs.account(e, sign)
	s.Bytes += int64(size)
	s.n.Bytes += int64(size)
	s.n.ItemCount += sign
	if !e.Kind.OfDocument() {
		a := allowance{e.Signer.Device, e.Kind}
		collect.Put(&s.overhead, a, s.overhead[a]+size)
	}
}

// OverAllowance reports whether an item's author has used up its room outside documents.
func (s *Space) OverAllowance(it *item.Item) bool {
	used, most := s.overhead[allowance{it.Author, it.Kind}]+len(it.Raw), cmp.Or(s.n.cfg.Overhead, maxOverheadBytes)
	switch {
	case it.Kind.OfDocument() || used <= most:
		return false
	case it.Kind == item.Note:
		return used-noteBytesPerVersion*s.documentItems() > most
	case it.Kind == item.Envelope:
		return used/envelopeBytesPerMember >= len(s.auth.Graph().Members())
	case it.Kind == item.Erasure, it.Kind == item.Erased && s.couldFill(it): // Thinning makes these without end.
		return !s.effects.Fits(len(it.Raw) - most)
	}
	return true
}

// couldFill reports whether an item's author is trusted with the space's room anyway, as a writer or as a host.
func (s *Space) couldFill(it *item.Item) bool {
	g := s.auth.Graph()
	return g.IsHost(it.Author) || slices.Contains(g.FormerHosts(), it.Author) || g.SeemedEntitled(it.Author, it.Scope, authority.Write, it.Grants, it.Heads)
}

// documentItems counts the versions and what goes with them.
func (s *Space) documentItems() int {
	n := len(s.Items) + s.Archived
	for _, sc := range s.Scopes {
		n -= len(sc.KeysAndNotes)
	}
	return n
}

// Entries returns the held items among ids.
func (s *Space) Entries(ids []item.ID) []*Entry {
	list := make([]*Entry, 0, len(ids))
	for _, id := range ids {
		if e := s.Item(id); e != nil {
			list = append(list, e)
		}
	}
	return list
}

// SetDamaged takes an item out of its digest, so that the next comparison
// brings it back, or returns it there once it has been.
func (e *Entry) SetDamaged(damaged bool) {
	if e.Damaged == damaged || e.Erased {
		return
	}
	e.Damaged = damaged
	e.Changed()
	change := -1
	if damaged {
		change = 1
		e.Set().Digest.Remove(e.Rank, e.ID)
		e.Scope.Space.effects.CompareAll(e.Set(), 0)
		e.Scope.Space.n.cfg.Log.Warn("a stored item is damaged and will be fetched again")
	} else {
		e.Set().Digest.Add(e.Rank, e.ID)
	}
	if e.Doc != nil {
		if e.Doc.Damaged += change; damaged {
			e.Scope.Space.Blobs.Orphans.noteDamage(e.Doc)
		}
	} else if e.Kind == item.Epoch {
		e.Scope.damagedEpochs += change
	}
}

// Readable returns an item that the local user may be shown.
func (n *Node) Readable(space authority.SpaceID, id item.ID) (*Entry, error) {
	if s := n.spaces[space]; s != nil {
		if e := s.Item(id); e != nil && e.Scope.open() && (e.Doc == nil || !e.Scope.Condemned()) {
			return e, nil
		}
	}
	return nil, fmt.Errorf("item %w", ErrNotFound)
}

// open reports whether the scope's items may be read locally.
func (sc *Scope) open() bool { return sc != nil && (sc.Held || sc.Exporting > 0) }

// Audited describes how an item is stored.
func (e *Entry) Audited() observe.Audit {
	a := observe.Audit{Kind: observe.AuditItem, Space: e.Scope.Space.id, Scope: e.Scope.ID, ID: e.ID, Ref: e.Ref}
	if e.Bare() {
		a.Kind = observe.AuditListed
	}
	return a
}

// BySeq orders the entries of one scope as they came.
func BySeq(a, b *Entry) int { return cmp.Compare(a.Seq, b.Seq) }

// Dispensable reports whether an item is another device's envelope, on a device. Nobody may send it here, and it is made again if it is asked for.
func (e *Entry) Dispensable() bool {
	return e.Kind == item.Envelope && !e.Scope.Space.auth.Host() && !slices.Contains(e.Scope.OwnEnvelopes, e)
}

// OffersBlobs reports whether an item has blobs that are here, and that count.
func (e *Entry) OffersBlobs() bool {
	return e.BlobSize() > 0 && e.Scope.Held && !e.Damaged && !e.Erased && !e.Bare() && e.Doc.Finished(e)
}

// ListedSize is what an item takes in a long backlog for a device.
func (e *Entry) ListedSize() int {
	if e.WorthListing() {
		return int(e.RawSize)
	}
	return int(e.Size)
}

// From returns those of some entries, which are in order, from a seq on.
func From(list []*Entry, seq uint64) []*Entry {
	at, _ := slices.BinarySearchFunc(list, &Entry{Seq: seq}, BySeq)
	return list[at:]
}

// Revoked reports whether an entry is a version that this device wrote under a grant that has since ended.
func (e *Entry) Revoked() bool { return e.Kind == item.Version && e.Own() && !e.Signer.Live }

// MayBeSetAside reports whether a receipt says nothing of an unsaved version's fate. Peers take such a version
// to keep it for review. Only a vouch makes it count, and none reaches a device that has lost the scope.
func (e *Entry) MayBeSetAside() bool {
	return !e.Saved() && e.Revoked() && (!e.Scope.Held || e.Scope.StaleSupport)
}
