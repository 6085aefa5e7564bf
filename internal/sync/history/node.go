// Package history knows which items a space has, which of them count, and which are erased. It sees only ciphertext.
//
//   - The index finds a held item's [Entry], by its [Scope] and its [Document]: index.go and blobs.go. Old entries leave
//     memory for the archive, and come back when they are needed: past.go, shelving.go, archiver.go and recall.go.
//   - Judging decides whether a version counts once its author's right has been revoked: support.go, approval.go
//     and verdict.go have the rules, and arrival.go, evidence.go, judging.go and witness.go find out what came first.
//   - Erasing decides when an [Order] comes into force, and what it leaves behind: erasure.go, ghosts.go, doubt.go and remnant.go.
//
// The package has no connection, file, goroutine or clock of its own. It reaches the rest of the node only through
// the interfaces in outside.go, and reads stored items and the archive through [Store] and [ArchiveFile].
// Everything runs under the node's lock.
package history

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Config is what a [Node] needs to know of the peer. The fields are as in replicate's Config.
type Config struct {
	Device *identity.Device
	Store  Store
	Log    *slog.Logger
	// Born is when the peer was opened.
	Born   time.Time
	Uptime func() (boot string, since time.Duration)

	Community, HostsOnly, Settles bool
	ArchiveBatch, Overhead        int
	MustRestart                   func()
	// Audited is set if anyone hears of [Process.Audit].
	Audited bool
}

// Store reads back what a [Disk] was given. [store.Store] has the meaning of each method.
type Store interface {
	ReadAt(ref store.Ref, off, n int) ([]byte, error)
	ReadRun(refs []store.Ref) ([][]byte, error)
	Commit() (store.Ref, error)
	Last() store.Ref
}

// Node is what the histories of one peer's spaces share.
type Node struct {
	cfg     Config
	self    identity.DeviceID
	born    time.Time
	process Process
	disk    Disk

	spaces map[authority.SpaceID]*Space
	order  []*Space // as first seen
	// Bytes is the size of all items and records, and Absent that of the blobs that are listed and not here.
	Bytes, Absent int64
	ItemCount     int
	// leaders are the orders that lead others, in all spaces.
	leaders  map[ledOrder]*Order
	Archiver Archiver
	// notices has those of retirement that this device has made, by their hashes.
	notices map[[32]byte]notice
}

// Init readies a zero Node, which must not be copied afterwards.
func (n *Node) Init(cfg Config, process Process, disk Disk) {
	n.cfg, n.self, n.born, n.process, n.disk = cfg, cfg.Device.ID(), cfg.Born, process, disk
	n.Archiver.node = n
	n.Archiver.batch = cmp.Or(cfg.ArchiveBatch, n.Archiver.fullBatch())
}

// Reader answers questions about a node's documents. Its methods take the lock.
type Reader struct{ node *Node }

// Eraser answers the questions that erasing raises. An erasure itself is an item, and is published like any other. Its methods take the lock.
type Eraser struct{ node *Node }

// Reader returns the node's.
func (n *Node) Reader() Reader { return Reader{n} }

// Eraser returns the node's.
func (n *Node) Eraser() Eraser { return Eraser{n} }

// OpenScope returns a scope whose items may be read locally, or nil.
func (n *Node) OpenScope(space authority.SpaceID, scope authority.ScopeID) *Scope {
	if s := n.spaces[space]; s != nil && s.ByScope[scope].open() {
		return s.ByScope[scope]
	}
	return nil
}

// OpenDocument returns one that has a version and may be read locally, or nil.
func (n *Node) OpenDocument(space authority.SpaceID, resource item.ResourceID) *Document {
	if s := n.spaces[space]; s != nil {
		if d := s.Documents[resource]; d != nil && d.Scope.open() && len(d.Versions) > 0 {
			return d
		}
	}
	return nil
}

// Errors that callers tell apart.
var (
	ErrNotFound  = errors.New("not found")
	ErrForbidden = errors.New("this device does not have that access")
	ErrDamaged   = errors.New("the stored copy is damaged, and is being fetched again from other peers")
	ErrNoRoom    = errors.New("the disk or the quota is full")
	ErrClosed    = errors.New("the peer is shutting down")
)
