package peer

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	vm "github.com/VictoriaMetrics/metrics"

	"harborline/internal/authority"
	"harborline/internal/await"
	"harborline/internal/gate"
	"harborline/internal/home"
	"harborline/internal/identity"
	"harborline/internal/mesh"
	"harborline/internal/replicate"
	"harborline/internal/store"
	"harborline/internal/vault"
	"harborline/internal/wire"
)

// Start runs the peer that lives in config.Home, until [Peer.Close]. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Peer, error) {
	config.ReviewEvery = cmp.Or(config.ReviewEvery, defaultReviewEvery)
	config.ReplaceAfter = cmp.Or(config.ReplaceAfter, defaultReplaceAfter)
	if config.interfaceIPs == nil {
		config.interfaceIPs = interfaceIPs
	}
	p := &Peer{config: config, started: time.Now(), log: cmp.Or(config.Log, slog.New(slog.DiscardHandler))}
	p.metrics.writes = vm.NewSet()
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
	p.Go(p.settling.Run)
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
	if p.device, err = p.home.Unlock(p.config.Passphrase); err != nil {
		return err
	}
	switch settings := p.home.Settings.Get(); {
	case settings.Community:
		p.role = mesh.RoleCommunity
	case settings.Source:
		p.role = mesh.RoleSource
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
	if p.store, err = store.Open(p.home.LogFS(fs), StoreDir(p.home.Dir())); err != nil {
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
		ExportKey: p.home.Key(), HideFileTimes: p.role == mesh.RoleSource,
	})
	p.settling = p.newSettleWatcher()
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
		Proxied:   settings.Proxy != "",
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
