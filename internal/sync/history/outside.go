package history

import (
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/store"
	"harborline/internal/sync/votes"
)

// Process is the node that holds the histories: its lock, its clocks and those who watch it.
type Process interface {
	// Lock takes the lock under which all of this package runs. Only the methods of [Eraser] and [Reader], and those that say so, take it themselves.
	Lock()
	Unlock()
	// Now is the time as of taking the lock.
	Now() time.Time
	// Reached reports whether a deadline is set and has passed.
	Reached(t time.Time) bool
	// Clock is the time that votes and dates are given in.
	Clock() time.Time
	// ClockRun names this run of that clock.
	ClockRun() clocks.Run
	// WakeAt asks for a tick.
	WakeAt(t time.Time)
	// Opening is true while the store is read at the start.
	Opening() bool
	Closed() bool
	// Stop closes the node, since it no longer knows what it holds.
	Stop()
	// CheckKnown fails if a space's records are not here.
	CheckKnown(id authority.SpaceID) error
	Emit(e observe.Event)
	Audit(a observe.Audit)
	// Progressed wakes those who wait for the store or the archiver.
	Progressed()
	// ErasureAdvanced wakes those who wait for an erasure.
	ErasureAdvanced()
	// ItemsRemoved wakes those who wait for blobs.
	ItemsRemoved()
	// StateChanged wakes those who wait for an item to be saved.
	StateChanged(e *Entry)
	// SizeChanged follows a change in how much is held.
	SizeChanged()
}

// Disk is the store, as far as a history writes to it and reads single items back.
type Disk interface {
	// Append buffers an entry.
	Append(meta []byte, body ...[]byte) (store.Ref, error)
	// StoreMark appends a mark that no later record may be stored without.
	StoreMark(mark []byte)
	Remove(e Removal)
	// Discard removes an entry that a later one replaces.
	Discard(ref store.Ref)
	// WantSync asks for a prompt commit.
	WantSync()
	// WantsSweep reports whether the store has slow work due.
	WantsSweep(now time.Time) bool
	// Failing reports whether the store takes no items just now.
	Failing() bool
	// Last is the latest entry that has been appended.
	Last() store.Ref
	// Durable is the latest that has been committed.
	Durable() store.Ref
	// NoteRepair has every later receipt wait for an entry.
	NoteRepair(ref store.Ref)
	// ReadItem returns an item without its blobs, and notes any damage. It needs the lock free.
	ReadItem(at Location) (*item.Item, error)
	// ParseItem does the same for bytes that have been read.
	ParseItem(at Location, raw []byte) (*item.Item, error)
}

// Authority is what the node knows of one space's records, hosts and votes.
type Authority interface {
	// Graph is nil until the genesis arrives, and while the store is read.
	Graph() *authority.Graph
	// Host reports whether this node is one.
	Host() bool
	// Holds reports whether a device may hold a scope, and is meant to.
	Holds(device identity.DeviceID, sc *Scope) bool
	// LastRevocation is the latest that has been applied here.
	LastRevocation() authority.RecordID
	// MergeHeads merges a flood of heads, which every new item would otherwise have to cite.
	MergeHeads() error
	// Trust is how far this copy can be relied on.
	Trust() *freshness.Copy
	// State is what the observer was last told of that.
	State() freshness.State
	// Voters are the hosts among which a lease needs a majority.
	Voters() freshness.Voters
	// Doubts reports whether a host's appointment has yet to be confirmed.
	Doubts(host identity.DeviceID) bool
	// IsPending reports whether a record has.
	IsPending(id authority.RecordID) bool
	// AwaitsOwnRevocation reports whether one that this device made has.
	AwaitsOwnRevocation() bool
	// Relays reports whether a record carries a retirement that this device put off.
	Relays(r *authority.Record) bool
	Votes() *votes.Book
	// FormerTerms are those of the hosts that have been replaced.
	FormerTerms() []votes.Term
	// WasDismissedSince reports whether a host has been, since a record.
	WasDismissedSince(host identity.DeviceID, record authority.RecordID) bool
	// BelievesReplaced reports whether a receipt counts although its host has been replaced.
	BelievesReplaced(r *DatedReceipt, d Deadline) bool
	// Date gives a moment of this node's clock by the hosts' clocks.
	Date(now time.Time) clocks.Date
	// Offsets compares the hosts' clocks. It reports false while an answer is still to be expected.
	Offsets(since time.Time) (map[clocks.Host]clocks.Offset, bool)
	// Parted has the last comparisons with former hosts.
	Parted() map[clocks.Host]*clocks.Comparison
}

// Effects is what one space's history asks of delivery, and tells it. Each call takes effect before it returns.
type Effects interface {
	// WakeIn books a tick, and returns its time.
	WakeIn(d time.Duration) time.Time
	// Due reports whether a deadline has passed, and otherwise keeps a tick booked for it.
	Due(t time.Time) bool
	// Publish takes an item that this node has signed.
	Publish(it *item.Item, blobs []byte, bulk bool) error
	// Fits reports whether there is room for so many more bytes.
	Fits(size int) bool
	ScopeAdded()
	// Changed follows a change in a document's heads.
	Changed(d *Document)
	// Used makes a document the last to lose its blobs.
	Used(d *Document)
	// ReplanBlobs follows a change in which blobs the space should hold.
	ReplanBlobs()
	Recounted()
	// BroughtBack follows the return of one of this device's items from limbo.
	BroughtBack(e *Entry)
	// PlaceStranded follows an order that may link past what stranded items lack.
	PlaceStranded()
	// WithdrawCondemned stops the sending of what a scope's orders condemn. The next four do so for what they name.
	WithdrawCondemned(sc *Scope)
	WithdrawErased()
	WithdrawDestroyed()
	WithdrawScope(sc *Scope)
	WithdrawPreviews(o *Order)
	// Doubt says that items of a scope were turned away, and have to be offered again.
	Doubt(sc *Scope)
	// CompareAll has every peer offer what this node lacks of a set, after a while.
	CompareAll(only *ItemSet, in time.Duration)
	// FetchFromHosts has only the hosts do so.
	FetchFromHosts(set *ItemSet, in time.Duration)
	// Want asks for some items.
	Want(sc *Scope, list []item.ID)
	// OfferToKeepers asks those who can copy remnants to confirm some items.
	OfferToKeepers(sc *Scope, offer []item.ID)
	// RenewWithHosts has a host renew its lease soon.
	RenewWithHosts()
	// ShowEvidence sends the judges the receipts that are due.
	ShowEvidence(ev *Evidence)
	// Reroute chooses again whom to talk to.
	Reroute()
	// WakeChannels follows a change that may let waiting messages out.
	WakeChannels()
	// HeardSince returns this node, and the peers that have given it their records since some time.
	HeardSince(since time.Time) []identity.DeviceID
	// HasVouches reports whether those that go with a revocation can have arrived.
	HasVouches() bool
	ReachesAnyone() bool
	ReachesAnyOf(devices []identity.DeviceID) bool
	UsesRelays() bool
	// BeginsHandOver reports, once, that a scope is being handed over.
	BeginsHandOver(sc *Scope) bool
	// IsParked reports whether an item is here, and waits for one that it needs.
	IsParked(id item.ID) bool
	// WaitsLongFor reports whether the lack of an item has long kept another waiting.
	WaitsLongFor(id item.ID) bool
	// MaybeSaved returns this device's versions that have been offered, and have no receipt.
	MaybeSaved() []*Entry
	// Withheld reports whether one of this device's items must not be sent yet.
	Withheld(e *Entry) bool
	// Withholds does so for a document.
	Withholds(d *Document) bool
	// Unsettled says that this device's work on a document has to be merged first.
	Unsettled(d *Document)
}
