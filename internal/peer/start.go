package peer

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	vm "github.com/VictoriaMetrics/metrics"

	"harborline/internal/app/home"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/internal/sync/store/scratchfs"
)

// Start runs the peer that lives in config.Home, until [Peer.Close]. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Peer, error) {
	config.ReviewEvery = cmp.Or(config.ReviewEvery, defaultReviewEvery)
	config.ReplaceAfter = cmp.Or(config.ReplaceAfter, defaultReplaceAfter)
	if config.interfaceIPs == nil {
		config.interfaceIPs = interfaceIPs
	}
	p := &Peer{config: config, cover: config.cover, started: time.Now(), log: cmp.Or(config.Log, slog.New(slog.DiscardHandler))}
	p.metrics.writes = vm.NewSet()
	p.watchers = cmp.Or(p.everyday().watchers, new(watchers))
	p.upkeep.wake, p.aliases.wake, p.restart = await.NewBell(), await.NewBell(), await.NewBell()
	p.ctx, p.stop = context.WithCancel(context.WithoutCancel(ctx))
	p.closed = sync.OnceValue(p.shutDown)
	for _, step := range []func() error{p.openHome, p.openStore, p.loadSyncTimes, p.openShared, p.openNetwork, p.startFollowing, p.startAliases, p.beginVisit, ctx.Err} {
		if err := step(); err != nil {
			_ = p.Close() // the first failure is the one to report
			return nil, err
		}
	}
	p.rejoin()
	p.Go(func(ctx context.Context) { p.node.Run(ctx) })
	p.Go(func(ctx context.Context) { p.logFailure("running the mesh", p.mesh.Run(ctx)) })
	p.Go(p.vault.Run)
	p.Go(p.settling.Run)
	p.Go(p.register)
	if !p.isAlias() {
		p.folders.Start(p.ctx)
	}
	if p.isEveryday() {
		p.Go(p.tendAliases)
	}
	if p.role != mesh.RoleCommunity {
		p.Go(p.runUpkeep)
	}
	if !p.isAlias() { // a log should not count someone's sources
		p.log.Info("peer started", "community", p.role == mesh.RoleCommunity, "spaces", len(p.node.Spaces()))
	}
	return p, nil
}

func (p *Peer) openHome() (err error) {
	if p.home = p.config.opened; p.home == nil {
		if p.home, err = home.Open(p.config.Home); err != nil {
			return err
		}
	}
	if err := p.home.Lock(); err != nil {
		return err
	}
	p.closers = append(p.closers, p.home.Close)
	if p.device, err = p.home.Unlock(p.config.Passphrase); err != nil {
		return err
	}
	switch settings := p.home.Settings.Get(); {
	case settings.Community:
		p.role = mesh.RoleCommunity
	case settings.Source:
		p.role = mesh.RoleSource
	}
	if p.config.visit.Link != "" && p.role != mesh.RoleSource {
		return errNotASource(p.home.Dir())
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
	if p.aliases.table, err = home.LoadTable[identity.PersonID, keptAlias](p.home, "aliases.json"); err != nil {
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
	if scratch, ok := fs.(*scratchfs.FS); ok {
		p.closers = append(p.closers, scratch.Close)
	}
	if p.store, err = store.Open(p.home.LogFS(fs), StoreDir(p.home.Dir())); err != nil {
		return err
	}
	p.closers = append(p.closers, p.store.Close)
	policy := p.home.Settings.Get().Policy
	p.node, err = replicate.Open(replicate.Config{
		Device:    p.device,
		Community: p.role == mesh.RoleCommunity,
		HostsOnly: p.role == mesh.RoleSource || p.isAlias(),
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
	exportDir := p.everyday().home.Path(home.UnsavedDir)
	if p.isForgetful() {
		exportDir = ""
	}
	p.vault = vault.New(vault.Config{
		Device: p.device, Node: p.node, Observe: p.observeVault, ExportDir: exportDir, Log: p.log,
		ExportKey: p.everyday().home.Key(), HideFileTimes: p.role == mesh.RoleSource,
	})
	p.settling = p.newSettleWatcher()
	return nil
}

// openShared opens what a person has once, however many aliases they have.
func (p *Peer) openShared() error {
	if p.isAlias() {
		p.contacts, p.folders = p.everyday().contacts, p.everyday().folders
		return nil
	}
	p.closers = append(p.closers, p.aliases.close) // after the folders, which use them
	return p.openFolders()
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
		FileKey:   p.home.Key(),
		Forgetful: p.isForgetful(),
		Proxied:   settings.Proxy != "",
		Card:      p.Card(),
		Policy:    p.hostingOffer,
		Admit:     p.admits,
		OnSync:    func(conn *wire.Conn) { p.node.Serve(conn) },
		OnNotice:  p.receiveNotice,
		OnCard: func(card identity.Card) {
			p.learnOwnCard(card)
			p.pokeAliases()
		},
		OnList: p.learnListEntry,
		Log:    p.log,
	}
	if p.isAlias() { // it takes no calls, and keeps to peers that do not know the person
		config.OnSync, config.Avoid = nil, p.circle
	}
	for _, seed := range settings.Peers {
		config.Bootstrap = append(config.Bootstrap, mesh.Seed(seed))
	}
	p.mesh, err = mesh.Open(config)
	return err
}
