package observe

import (
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// AuditKind says what an Audit reports.
type AuditKind uint8

// The kinds of Audit.
const (
	// AuditRecord reports that Record is in force. Nothing that it forbids is
	// written to a connection afterwards. Records read from disk at the start
	// are reported too. Ref is zero if the disk refused it for now, and
	// it is reported again once the disk has taken it.
	AuditRecord AuditKind = iota + 1
	// AuditItem reports that the item ID and its blobs are in the store as Ref.
	// Peer sent it, or is this node for its own. For what is read from disk at the
	// start, Item is nil and Peer is zero.
	AuditItem
	// AuditDurable reports that the store is durable up to Ref.
	AuditDurable
	// AuditErased reports that the node no longer holds Scope.
	AuditErased
	// AuditReceipt reports that Peer's receipt for the item ID was accepted.
	AuditReceipt
	// AuditListed is AuditItem for an item that is stored without its blobs. AuditItem follows if they come.
	AuditListed
	// AuditEvicted reports that the blobs of the item ID have been dropped.
	AuditEvicted
	// AuditDestroyed reports that the node no longer holds the item ID, because of an erasure.
	AuditDestroyed
	// AuditLapsed reports that the erasure ID is no longer in force here, so that its targets may come back.
	AuditLapsed
	// AuditForgotten reports that the node no longer lists the item ID, whose content no host has.
	AuditForgotten
	// AuditArrived reports that Item, which was not here, has come from Peer with its blobs. It may have to wait for its parents.
	AuditArrived
	// AuditRevised reports that Record, which is held, has become void, or is so no longer.
	AuditRevised
	// AuditParked reports that the space is parked, or with Void that it is so no longer.
	AuditParked
)

// Audit is one change of a node's state, for a program that checks its history.
// It is delivered under the node's lock, so it is ordered with the gate's decisions.
type Audit struct {
	Kind   AuditKind
	Space  authority.SpaceID
	Scope  authority.ScopeID
	Record *authority.Record
	// Void is set if Record has no effect.
	Void bool
	ID   item.ID
	Item *item.Item
	Peer identity.DeviceID
	Ref  store.Ref
}
