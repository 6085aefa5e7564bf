package replicate

import (
	"harborline/internal/sync/history"
	"harborline/internal/sync/observe"
)

// This file has the names that the layers above use from the packages below, so that they need only this one.

// AuditKind is [observe.AuditKind].
type AuditKind = observe.AuditKind

// Audit is [observe.Audit].
type Audit = observe.Audit

// EventKind is [observe.EventKind].
type EventKind = observe.EventKind

// Event is [observe.Event].
type Event = observe.Event

// AuditRecord and the rest are defined in package observe.
const (
	AuditRecord      = observe.AuditRecord
	AuditItem        = observe.AuditItem
	AuditDurable     = observe.AuditDurable
	AuditErased      = observe.AuditErased
	AuditReceipt     = observe.AuditReceipt
	AuditListed      = observe.AuditListed
	AuditEvicted     = observe.AuditEvicted
	AuditDestroyed   = observe.AuditDestroyed
	AuditLapsed      = observe.AuditLapsed
	AuditForgotten   = observe.AuditForgotten
	AuditArrived     = observe.AuditArrived
	AuditRevised     = observe.AuditRevised
	AuditParked      = observe.AuditParked
	RecordsAdded     = observe.RecordsAdded
	ItemAdded        = observe.ItemAdded
	DocumentChanged  = observe.DocumentChanged
	KeysWanted       = observe.KeysWanted
	ScopeLost        = observe.ScopeLost
	ScopeErased      = observe.ScopeErased
	StateChanged     = observe.StateChanged
	InSync           = observe.InSync
	FreshnessChanged = observe.FreshnessChanged
	BecameCurrent    = observe.BecameCurrent
	ItemsErased      = observe.ItemsErased
	BlobsAdded       = observe.BlobsAdded
	SalvageWanted    = observe.SalvageWanted
	BlobsLacking     = observe.BlobsLacking
	WarningOwed      = observe.WarningOwed
	NeighboursWanted = observe.NeighboursWanted
)

// LooseParts is [history.LooseParts].
type LooseParts = history.LooseParts

// Unclaimed is [history.Unclaimed].
type Unclaimed = history.Unclaimed

// Peril is [history.Peril].
type Peril = history.Peril

// Fate is [history.Fate].
type Fate = history.Fate

// Progress is [history.Progress].
type Progress = history.Progress

// Revision is [history.Revision].
type Revision = history.Revision

// Support is [history.Support].
type Support = history.Support

// Untouched and the rest are defined in package history.
const (
	Untouched   = history.Untouched
	Thinned     = history.Thinned
	Erased      = history.Erased
	Supported   = history.Supported
	Unsupported = history.Unsupported
	InDispute   = history.InDispute
	Dormant     = history.Dormant
)

// ErrContentGone and the rest are defined in package history.
var (
	ErrContentGone = history.ErrContentGone
	ErrContentAway = history.ErrContentAway
	ErrErased      = history.ErrErased
	ErrNotAlone    = history.ErrNotAlone
	ErrNotFound    = history.ErrNotFound
	ErrForbidden   = history.ErrForbidden
	ErrDamaged     = history.ErrDamaged
	ErrNoRoom      = history.ErrNoRoom
	ErrClosed      = history.ErrClosed
)
