// Package peer is one running Harborline peer. It wires the store, replication,
// the vault and the mesh together, and turns what a user asks for, in names and
// links, into records and items.
//
// Its operations take and return the types of package client. [Explain] turns
// any of their errors into one with a code and a next step.
package peer

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/app/folder"
	"harborline/internal/app/home"
	"harborline/internal/app/settle"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

const (
	// Off is the address in a [Config] that turns a listener or a proxy off.
	Off = "off"
	// Auto is the Listen of a device that forgets the address that it was given, and picks its own again.
	Auto = "auto"
)

// Config says how to run a peer. Only Home is required.
type Config struct {
	Home string
	// Listen, Advertise and Metrics are remembered for the next start, and
	// left as they were if empty. By default a community peer listens on a
	// free port, and a device roams: see [wire.Roaming].
	Listen, Advertise, Metrics string
	// Gateway is where to serve public documents over HTTP. It is remembered, and off by default.
	Gateway string
	// Proxy is a SOCKS5 proxy for every connection, and SourceProxy one for those
	// of sources' spaces alone. They are remembered, and off by default.
	Proxy, SourceProxy string
	// Peers are the cards or addresses of community peers. They are remembered too.
	Peers []string

	// Passphrase opens a protected device key.
	Passphrase home.Passphrase

	// ReviewEvery is how often an owner's device reviews its spaces' hosts, and
	// ReplaceAfter how long a host must be dead to be replaced.
	ReviewEvery, ReplaceAfter time.Duration

	// Network and FS default to the real ones.
	Network wire.Network
	FS      store.FS
	// Folders lets a test stand between synced folders and their disk.
	Folders folder.Options
	// Tap and Audit let a checker watch what the peer sends and stores.
	Tap   func(to identity.DeviceID, frame [][]byte)
	Audit func(replicate.Audit)
	// Log never receives a name, a path, an ID of a person or space, or content.
	Log *slog.Logger

	// opened is a home to use in place of Home, and cover makes the peer an alias.
	opened *home.Home
	cover  cover
	// visit is set by [StartSource].
	visit Visit
	// interfaceIPs lets a test move a device between networks.
	interfaceIPs func() []netip.Addr
}

// Peer is a running peer. Its methods are safe for concurrent use.
type Peer struct {
	config  Config
	log     *slog.Logger
	home    *home.Home
	device  *identity.Device
	role    mesh.Role
	started time.Time
	// addresses are where this peer can be reached, the best first.
	addresses atomic.Pointer[[]string]
	// roaming is the listener of a device that was given no address.
	roaming *wire.Roaming
	// registered is set once a home peer has had this person's card and list.
	registered atomic.Bool
	// unanswered holds the community peers whose last dial failed, as keys.
	unanswered sync.Map
	// mismatch is the latest dial that met another version of the protocol.
	mismatch atomic.Pointer[mismatch]
	// syncedBefore is from earlier runs, and never changes.
	syncedBefore syncTimes

	card        *home.File[*identity.Card]
	contacts    home.Table[identity.PersonID, contact]
	joined      home.Table[authority.SpaceID, Link]
	cancelled   home.Table[authority.SpaceID, bool]
	pending     home.Table[string, pendingNotice]
	invitations home.Table[invitationID, invitation]

	endpoint *wire.Endpoint
	store    *store.Store
	node     *replicate.Node
	vault    *vault.Vault
	mesh     *mesh.Mesh
	folders  *folder.Manager
	settling *settle.Watcher

	catalog  catalog
	expected expected
	watchers *watchers
	upkeep   upkeep
	writing  await.Locks[documentKey]
	metrics  metrics

	following following
	aliases   aliases
	cover     cover
	// changing makes each change of authority see the one before it.
	changing sync.Mutex

	ctx     context.Context
	stop    context.CancelFunc
	restart await.Bell
	tasksMu sync.Mutex
	tasks   sync.WaitGroup
	// closers are run in reverse once the tasks have ended.
	closers []func() error
	closed  func() error
}

// Go runs task in the background. Its context ends when the peer closes, and
// Close waits for it. After Close it does nothing.
func (p *Peer) Go(task func(context.Context)) {
	p.tasksMu.Lock()
	defer p.tasksMu.Unlock()
	if p.ctx.Err() == nil {
		p.tasks.Go(func() { task(p.ctx) })
	}
}

// Close stops the peer and releases its home. Calling it again does nothing.
func (p *Peer) Close() error { return p.closed() }

func (p *Peer) shutDown() (err error) {
	if p.mesh != nil { // while the connections are still open
		p.saveSyncTimes()
	}
	p.tasksMu.Lock()
	p.stop()
	p.tasksMu.Unlock()
	p.tasks.Wait()
	for i := len(p.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, p.closers[i]())
	}
	return err
}

// bound returns a context that also ends after timeout, or when the peer closes.
func (p *Peer) bound(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	forget := context.AfterFunc(p.ctx, cancel)
	return ctx, func() {
		forget()
		cancel()
	}
}

// Home returns the peer's home.
func (p *Peer) Home() *home.Home { return p.home }

// logFailure records a background failure by its code alone, since a message
// may hold a name or a path.
func (p *Peer) logFailure(doing string, err error) {
	if err != nil && p.ctx.Err() == nil {
		p.log.Warn("background work failed", "doing", doing, "code", Explain(err).Code)
	}
}
