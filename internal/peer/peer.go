// Package peer is one running Harborline peer. It wires the store, replication,
// the vault and the mesh together, and turns what a user asks for, in names and
// links, into records and items.
//
// Its operations take and return the types of package client. [Explain] turns
// any of their errors into one with a code and a next step.
package peer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/authority"
	"harborline/internal/await"
	"harborline/internal/folder"
	"harborline/internal/gate"
	"harborline/internal/home"
	"harborline/internal/identity"
	"harborline/internal/mesh"
	"harborline/internal/replicate"
	"harborline/internal/store"
	"harborline/internal/vault"
	"harborline/internal/wire"
)

// Off is the address in a [Config] that turns a listener off.
const Off = "off"

// Config says how to run a peer. Only Home is required.
type Config struct {
	Home string
	// Listen, Advertise and Metrics are remembered for the next start, and
	// left as they were if empty. A peer listens on a free port by default.
	Listen, Advertise, Metrics string
	// Gateway is where to serve public documents over HTTP. It is remembered, and off by default.
	Gateway string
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
}

// Peer is a running peer. Its methods are safe for concurrent use.
type Peer struct {
	config Config
	log    *slog.Logger
	home   *home.Home
	device *identity.Device
	role   mesh.Role
	// addresses are where this peer can be reached, the best first.
	addresses atomic.Pointer[[]string]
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

	catalog  catalog
	watchers watchers
	upkeep   upkeep
	writing  await.Locks[documentKey]
	metrics  metrics

	following following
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

// Start runs the peer that lives in config.Home, until [Peer.Close]. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Peer, error) {
	config.ReviewEvery = cmp.Or(config.ReviewEvery, defaultReviewEvery)
	config.ReplaceAfter = cmp.Or(config.ReplaceAfter, defaultReplaceAfter)
	p := &Peer{config: config, log: cmp.Or(config.Log, slog.New(slog.DiscardHandler))}
	p.metrics.writes = newWriteHistogram()
	p.upkeep.wake, p.restart = await.NewBell(), await.NewBell()
	p.ctx, p.stop = context.WithCancel(context.WithoutCancel(ctx))
	p.closed = sync.OnceValue(p.shutDown)
	for _, step := range []func() error{p.openHome, p.openStore, p.loadSyncTimes, p.openFolders, p.openNetwork, p.startFollowing, ctx.Err} {
		if err := step(); err != nil {
			_ = p.Close() // the first failure is the one to report
			return nil, err
		}
	}
	p.rejoin()
	p.Go(func(ctx context.Context) { p.node.Run(ctx) })
	p.Go(func(ctx context.Context) { p.logFailure("running the mesh", p.mesh.Run(ctx)) })
	p.Go(p.vault.Run)
	p.Go(p.register)
	p.folders.Start(p.ctx)
	if p.role != mesh.RoleCommunity {
		p.Go(p.runUpkeep)
	}
	p.log.Info("peer started", "community", p.role == mesh.RoleCommunity, "spaces", len(p.node.Spaces()))
	return p, nil
}

func (p *Peer) openHome() (err error) {
	if p.home, err = home.Open(p.config.Home); err != nil {
		return err
	}
	if err := p.home.Lock(); err != nil {
		return err
	}
	p.closers = append(p.closers, p.home.Close)
	switch settings := p.home.Settings.Get(); {
	case settings.Community:
		p.role = mesh.RoleCommunity
	case settings.Source:
		p.role = mesh.RoleSource
	}
	if p.device, err = p.home.Device(p.config.Passphrase); err != nil {
		return err
	}
	return p.loadTables()
}

func (p *Peer) loadTables() (err error) {
	if p.invitations, err = home.LoadTable[invitationID, invitation](p.home, "invitations.json"); err != nil {
		return err
	}
	if p.card, err = loadCard(p.home); err != nil {
		return err
	}
	if p.contacts, err = home.LoadTable[identity.PersonID, contact](p.home, "contacts.json"); err != nil {
		return err
	}
	if p.joined, err = home.LoadTable[authority.SpaceID, Link](p.home, "spaces.json"); err != nil {
		return err
	}
	if p.cancelled, err = home.LoadTable[authority.SpaceID, bool](p.home, "cancelled.json"); err != nil {
		return err
	}
	p.pending, err = home.LoadTable[string, pendingNotice](p.home, "notices.json")
	return err
}

func (p *Peer) openStore() (err error) {
	fs := p.config.FS
	if fs == nil {
		fs = store.OS
	}
	if p.store, err = store.Open(fs, StoreDir(p.home.Dir())); err != nil {
		return err
	}
	p.closers = append(p.closers, p.store.Close)
	policy := p.home.Settings.Get().Policy
	p.node, err = replicate.Open(replicate.Config{
		Device:    p.device,
		Community: p.role == mesh.RoleCommunity,
		HostsOnly: p.role == mesh.RoleSource,
		Store:     p.store,
		Dial: func(ctx context.Context, space authority.SpaceID, device identity.DeviceID) (gate.Transport, error) {
			conn, err := p.dial(ctx, space, device)
			if err != nil {
				return nil, err
			}
			return conn, nil
		},
		Admit:      p.admits,
		Quota:      policy.Quota,
		SpaceQuota: policy.SpaceQuota,
		Retired:    p.isRetired,
		Observe:    p.observeNode,
		Audit:      p.config.Audit,
		Log:        p.log,
	})
	if err != nil {
		return err
	}
	p.vault = vault.New(vault.Config{
		Device: p.device, Node: p.node, Observe: p.observeVault, ExportDir: p.home.Path(home.UnsavedDir), Log: p.log,
	})
	return nil
}

func (p *Peer) openNetwork() error {
	settings, err := p.config.apply(p.home.Settings.Get())
	if err != nil {
		return err
	}
	network := p.config.Network
	if network == nil {
		network = wire.TCP{}
	}
	if settings.Proxy != "" {
		if network, err = wire.SOCKS5(settings.Proxy, network); err != nil {
			return err
		}
	}
	if p.endpoint, err = wire.New(wire.Config{Device: p.device, Network: network, Tap: p.config.Tap, OnMismatch: p.noteMismatch}); err != nil {
		return err
	}
	listener, err := p.listen(&settings)
	if err != nil {
		return err
	}
	if listener != nil {
		p.addresses.Store(new(reachableAt(settings)))
		p.closers = append(p.closers, func() error {
			_ = listener.Close() // the mesh has closed it, if it ever ran
			return nil
		})
	}
	if err := p.home.Settings.Update(func(home.Settings) (home.Settings, error) { return settings, nil }); err != nil {
		return err
	}
	return p.openMesh(settings, listener)
}

func (p *Peer) openMesh(settings home.Settings, listener net.Listener) (err error) {
	config := mesh.Config{
		Device:    p.device,
		Endpoint:  p.endpoint,
		Role:      p.role,
		Listener:  listener,
		Advertise: p.Address(),
		Dir:       p.home.Path(home.StoreDir, "mesh"),
		OutboxDir: p.home.Path(home.OutboxDir),
		Card:      p.Card(),
		Policy:    p.hostingOffer,
		Admit:     p.admits,
		OnSync:    func(conn *wire.Conn) { p.node.Serve(conn) },
		OnNotice:  p.receiveNotice,
		OnCard:    p.learnOwnCard,
		OnList:    p.learnListEntry,
		Log:       p.log,
	}
	for _, seed := range settings.Peers {
		config.Bootstrap = append(config.Bootstrap, mesh.Seed(seed))
	}
	p.mesh, err = mesh.Open(config)
	return err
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
