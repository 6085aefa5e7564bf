// Package observe has what a replicating node tells others: events for the layers above, and audits for a program that checks it.
package observe

import (
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Fail says that the observer could not do what the event asks of it. A nil error says nothing.
func (e Event) Fail(err error) {
	if err != nil && e.Failure != nil {
		*e.Failure = err
	}
}

// EventKind says what an Event reports.
type EventKind uint8

// The kinds of Event.
const (
	// RecordsAdded reports new Records. It also comes, with none, for each space found on disk.
	RecordsAdded EventKind = iota + 1
	// ItemAdded reports a new Item of a scope that this node may or could read, its own included. Blobs is nil for bulk traffic.
	// If Early is set it is a version whose blobs are on their way, and BlobsAdded or DocumentChanged follows.
	ItemAdded
	// DocumentChanged reports that a vouch or a revocation changed the heads of Resource.
	DocumentChanged
	// KeysWanted reports that Device, which may read Scope, lacks the keys of Epochs.
	KeysWanted
	// ScopeLost reports that this node may no longer hold Scope. Its items can be
	// read until the observer has exported the unsaved work. If it calls [Event.Fail], they are kept and it is told again.
	ScopeLost
	// ScopeErased reports that a lost scope has left the disk.
	ScopeErased
	// StateChanged reports that this node's Version of Resource is now saved or replicated.
	StateChanged
	// InSync reports that the space has been reconciled with Device, which may itself be behind.
	InSync
	// FreshnessChanged reports that the space has become current, or stopped being so, or has
	// another reason for not being so. It also reports a change in what is pending or held for review.
	FreshnessChanged
	// BecameCurrent follows a FreshnessChanged that makes every scope current. Device is a peer that it is in step with, if any.
	BecameCurrent
	// ItemsErased reports that items of Resource have been erased. Their blobs can be read
	// until the observer returns, so that it can salvage those that are in use.
	ItemsErased
	// BlobsAdded reports that the blobs that were written with an early Version are all here.
	BlobsAdded
	// SalvageWanted is ItemsErased for thinning, or for a version that turns out to build on an erased one.
	SalvageWanted
	// BlobsLacking reports a Version, Live if it has just been written, of a document that is not all here.
	// The observer names to Reader.Hurry the items that it reads from.
	BlobsLacking
	// WarningOwed asks for the notes that must go ahead of this node's unsaved versions.
	// If the observer calls [Event.Fail], those go on waiting and it is asked again.
	WarningOwed
	// NeighboursWanted reports that there is much to fetch, or no host. The observer may answer with Node.SetNeighbours.
	NeighboursWanted
)

// Event is something that the layers above may act on. What it points to is immutable.
type Event struct {
	Kind     EventKind
	Space    authority.SpaceID
	Scope    authority.ScopeID
	Item     *item.Item
	Blobs    []byte
	Early    bool
	Live     bool
	Resource item.ResourceID
	Version  item.ID
	Device   identity.DeviceID
	Epochs   []item.ID
	Records  []*authority.Record

	// Handled runs under the lock once the observer has returned.
	Handled func()
	// Failure is where Fail puts its error. Only a duty has one.
	Failure *error
}

// Size is about how much memory the event holds.
func (e *Event) Size() int {
	if e.Item == nil {
		return 256
	}
	return 512 + len(e.Item.Raw) + len(e.Blobs)
}
