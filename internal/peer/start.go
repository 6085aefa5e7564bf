package peer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/documents/comments"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/metrics"
	"harborline/internal/app/local/self"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/events"
	"harborline/internal/app/lookup/hostclock"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/merging/typing"
	"harborline/internal/app/status/operator"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/bootmem"
	"harborline/internal/base/osfile"
	"harborline/internal/base/uptime"
	"harborline/internal/content/public"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/net/wire"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/connect"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/internal/sync/store/scratchfs"
)

// Start runs the peer that lives in config.Home, until [Peer.Close]. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Peer, error) {
	p, err := start(ctx, config)
	if !errors.Is(err, store.ErrBadSector) || config.opened != nil {
		return p, err
	}
	mended, mendErr := home.MendLogs(config.Home, cmp.Or[store.FS](config.FS, store.OS))
	if mended == 0 {
		return nil, errors.Join(err, mendErr)
	}
	if p, err = start(ctx, config); err == nil {
		p.log.Warn("the disk could not read some sectors, which now count as damaged; it may be failing", "sectors", mended)
	}
	return p, err
}

func start(ctx context.Context, config Config) (*Peer, error) {
	config.ReviewEvery = cmp.Or(config.ReviewEvery, defaultReviewEvery)
	if config.interfaceIPs == nil {
		config.interfaceIPs = interfaceIPs
	}
	p := &Peer{parts: newParts(config.GuestPauseSlack), config: config, cover: config.cover, log: cmp.Or(config.Log, slog.New(slog.DiscardHandler))}
	p.life, p.counters, p.upkeep = lifetime.Begin(ctx, p.log), metrics.New(), upkeep.NewQueue()
	p.watchers = cmp.Or(p.everyday().watchers, new(events.Watchers))
	p.Aliases, p.restart = &Aliases{everyday: p, wake: await.NewBell()}, await.NewBell()
	p.hostedChanged = await.NewBell()
	p.closed = sync.OnceValue(p.shutDown)
	loadCommented := func() error { return p.Redacting.LoadCommented(p.home) }
	for _, step := range []func() error{p.open, p.Arrival.LoadSyncTimes, p.openShared, p.Following.Start, p.Aliases.startAll, p.upgradeHandouts, p.beginVisit, loadCommented, ctx.Err} {
		if err := step(); err != nil {
			_ = p.Close() // the first failure is the one to report
			return nil, err
		}
	}
	p.life.LogFailure("holding back earlier updates", p.Publishing.DeferEarlierUpdates(ctx))
	p.Comments.NoteUnsaved(ctx)
	p.Joining.Rejoin()
	p.life.Go(func(ctx context.Context) { p.node.Run(ctx) })
	p.life.Go(func(ctx context.Context) { p.life.LogFailure("running the mesh", p.mesh.Run(ctx)) })
	p.life.Go(p.vault.Run)
	if !p.config.NoSettling {
		p.life.Go(p.settling.Run)
	}
	p.life.Go(p.Retention.Run)
	p.life.LogFailure("adopting earlier invitations", p.Invitations.AdoptEarlier())
	p.life.Go(p.register)
	p.life.Go(p.successors.Run)
	p.runMembers()
	if !p.Self.IsAlias {
		p.folders.Start(p.life.Ctx)
		p.searching.Resume()
		p.life.Go(p.Releases.Run)
	}
	if p.Self.IsEveryday() || p.role == mesh.RoleCommunity {
		p.life.Go(func(ctx context.Context) { p.Access.WatchRetirements(ctx, config.ReviewEvery) })
	}
	if p.Self.IsEveryday() {
		p.life.Go(p.Aliases.tendAll)
		p.life.Go(p.Aliases.blurTimes)
	}
	if p.role != mesh.RoleCommunity {
		p.life.Go(p.Operator.Budget.Run)
		p.life.Go(p.Documents.Moves().Run)
		p.life.Go(p.runUpkeep)
	} else {
		p.noteHosted()
		p.life.Go(func(ctx context.Context) {
			for p.hostedChanged.Wait(ctx, time.Hour) {
				p.noteHosted()
			}
		})
		p.life.Go(p.announceMoves)
		p.life.Go(p.Monitor.Run)
		p.life.Go(p.keeper.Run)
	}
	if !p.Self.IsAlias { // a log should not count someone's sources
		p.log.Info("peer started", "community", p.role == mesh.RoleCommunity, "spaces", len(p.node.Spaces()))
	}
	return p, nil
}

func (p *Peer) noteHosted() {
	p.life.LogFailure("noting the hosted spaces", operator.NoteHosted(p.home.Settings, p.node))
}

// open opens the layers from the disk up to the network, and connects the parts to them.
func (p *Peer) open() error {
	if err := p.openHome(); err != nil {
		return err
	}
	kept, err := loadTables(p.home)
	if err != nil {
		return err
	}
	visit := p.config.visit
	*p.Self = self.Self{
		Device: p.device, Home: p.home, Role: p.role, Stored: kept.card,
		IsAlias: p.cover.everyday != nil, Forgetful: visit.Device != nil, Fleeting: visit.Device != nil && visit.First, OnDemand: p.config.OnDemand,
	}
	p.hostClock = &hostclock.Clock{Table: kept.leads, Own: p.ownClock, Failed: func(err error) { p.life.LogFailure("storing how far the clock is off", err) }}
	if err := p.openStore(); err != nil {
		return err
	}
	if err := p.Aliases.openNest(); err != nil {
		return err
	}
	if err := p.openReleases(); err != nil {
		return err
	}
	if err := p.openNetwork(); err != nil {
		return err
	}
	p.wireParts(kept)
	p.wireNeighbours()
	if err := p.wireMembers(kept.members); err != nil {
		return err
	}
	return p.adoptGuards()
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
	p.life.LogFailure("marking the home as this release's", p.home.MarkRelease())
	switch settings := p.home.Settings.Get(); {
	case settings.Community:
		p.role = mesh.RoleCommunity
	case settings.Source:
		p.role = mesh.RoleSource
	}
	if p.config.visit.Link != "" && p.role != mesh.RoleSource {
		return errNotASource(p.home.Dir())
	}
	return nil
}

func (p *Peer) openStore() (err error) {
	fs := p.config.FS
	if fs == nil {
		fs = store.OS
	}
	if scratch, ok := fs.(*scratchfs.FS); ok {
		p.closers = append(p.closers, scratch.Close)
	}
	_, gone := os.Stat(StoreDir(p.home.Dir()))
	p.openSearchIndex()
	if err := p.openHandouts(); err != nil {
		return err
	}
	open := store.Open
	if p.role != mesh.RoleCommunity { // A device has the only copy of what it has yet to send.
		open = func(disk store.FS, dir string) (*store.Store, error) { return store.OpenSole(disk, dir, false) }
	}
	if p.store, err = open(p.home.LogFS(fs), StoreDir(p.home.Dir())); err != nil {
		return err
	}
	p.closers = append(p.closers, p.store.Close)
	p.home.AcceptSettings()
	p.home.KeepRoom()
	p.life.LogFailure("noting a restore", operator.NoteRestored(p.home.Settings, p.store.Recovery(), gone != nil))
	var old *archive.Archive
	if _, leavesNoTrace := fs.(*scratchfs.FS); archive.Available && !leavesNoTrace && !p.Self.IsAlias { // an archive is a file of its own
		old = archive.New(StoreDir(p.home.Dir()), p.home.Key())
		p.closers = append(p.closers, old.Close)
	}
	policy := p.home.Settings.Get().Policy
	memory := p.config.Memory
	if memory == nil && p.role == mesh.RoleCommunity {
		memory = bootmem.Open(p.device.ID().String())
	}
	readUptime := p.everyday().config.Uptime
	if readUptime == nil {
		readUptime = uptime.Read
	}
	p.node, err = replicate.Open(replicate.Config{
		Device:       p.device,
		Community:    p.role == mesh.RoleCommunity,
		HostsOnly:    p.role == mesh.RoleSource || p.Self.IsAlias,
		Alias:        p.Self.IsAlias,
		Rules:        p.everyday().config.Rules,
		Settles:      !p.config.NoSettling,
		Store:        p.store,
		Memory:       memory,
		Uptime:       readUptime,
		Archive:      old,
		ArchiveBatch: p.config.ArchiveBatch,
		MustRestart:  p.everyday().restart.Ring,
		Dial:         p.cleared(p.reach.Dial),
		DialDirectly: p.cleared(p.reach.DialDirectly),
		Admit:        p.takesOn,
		Hosted:       func(space authority.SpaceID) bool { return slices.Contains(p.home.Settings.Get().Hosted, space) },
		FailTogether: func(a, b identity.DeviceID) bool {
			return p.mesh != nil && p.mesh.ProviderOf(a).Shares(p.mesh.ProviderOf(b))
		},
		Budget:       p.home.Settings.Get().Budget,
		Quota:        policy.Quota,
		SpaceQuota:   policy.SpaceQuota,
		Refused:      operator.Refused(policy),
		Dropped:      p.home.Settings.Get().DroppedIDs(),
		Free:         p.freeBytes,
		Retired:      p.Contacts.IsRetired,
		OwnCard:      p.Self.Card,
		AnswerPublic: public.Answer,
		Observe:      p.observeNode,
		Audit:        p.config.Audit,
		ReceiptTook:  p.counters.Receipts.Observe,
		UplinkWaited: p.counters.UplinkWaits.Observe,
		Log:          p.log,
	})
	if err != nil {
		return err
	}
	exportDir := p.home.UnsavedPath()
	if p.Self.Forgetful {
		exportDir = ""
	}
	p.hostClock.Node, p.hostClock.Uptime = p.node, readUptime
	p.vault = vault.New(vault.Config{
		Device: p.device, Node: p.node, Observe: p.observeVault, ExportDir: exportDir, Exporting: p.noteUnsent, Log: p.log,
		ExportKey: p.everyday().home.Key(), RemarkWords: comments.Words, HideFileTimes: p.role == mesh.RoleSource || p.Self.IsAlias,
		Now: p.ownClock, Lead: p.hostClock.Lead,
		Harm: func(of vault.Doc, head, other item.ID) (vault.Harm, error) {
			return p.settler().Harm(p.life.Ctx, of, head, other)
		},
		Foresee: func(of vault.Doc, heads []item.ID) ([]byte, []item.ID, error) {
			return p.settler().Foresee(p.life.Ctx, of, heads)
		},
		Undecided: func(file vault.Entry) bool { return p.settler().Undecided(p.life.Ctx, file) },
		Duplicated: func(file []byte, parents []vault.Entry, doubted vault.Doubted) (*vault.NewAsk, []item.ID, error) {
			return p.settler().Duplicated(p.life.Ctx, file, parents, doubted)
		},
	})
	p.settling = p.newSettleWatcher()
	return nil
}

func (p *Peer) ownClock() time.Time { return time.Now().Add(p.config.ClockError) }

// sideDisk is for the files that are kept beside the store. They end with the process if that does.
func (p *Peer) sideDisk() store.FS {
	if scratch, ok := p.config.FS.(*scratchfs.FS); ok {
		return scratch
	}
	return store.OS
}

// freeBytes returns the room for the store, if it is on the system's own disk.
func (p *Peer) freeBytes() (bytes int64, known bool) {
	if p.Self.IsAlias {
		return p.everyday().Aliases.nest.Room()
	}
	bytes, known = osfile.Free(p.home.Dir())
	return bytes, known && p.config.FS == nil
}

// openShared opens what a person has once, however many aliases they have.
func (p *Peer) openShared() error {
	if p.Self.IsAlias {
		p.folders, p.disclosure.Synced = p.everyday().folders, p.findSynced
		return nil
	}
	p.closers = append(p.closers, p.Aliases.close) // after the folders, which use them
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
	httpProxy, err := parseHTTPProxy(settings.HTTPProxy)
	if err != nil {
		return err
	}
	if p.endpoint, err = wire.New(wire.Config{
		Device: p.device, Network: network, HTTPProxy: httpProxy, NoHTTPProxy: settings.HTTPProxy == Off,
		Tap: p.config.Tap, OnMismatch: p.reach.NoteMismatch, MayShow: p.mayShow,
		Release: p.release(), OnMatch: p.upgrading.Meet,
	}); err != nil {
		return err
	}
	listener, err := p.listen(&settings)
	if err != nil {
		return err
	}
	if listener != nil {
		p.closeAtEnd(listener)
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
		Advertise: p.Self.Address(),
		Dir:       p.home.Path(home.StoreDir, "mesh"),
		OutboxDir: p.home.Path(home.OutboxDir),
		Files:     p.home.Files(),
		Proxied:   settings.Proxy != "",
		Card:      p.Self.Card(),
		Policy: func() mesh.Policy {
			return operator.OnDisk(operator.HostingOffer(p.home.Settings.Get().Policy, p.store.Size(), p.store.Refusing()), p.freeBytes)
		},
		Admit:    p.hostsFor,
		OnSync:   connect.Accept(p.serveCaller),
		OnNotice: p.receiveNotice,
		OnCard: func(card identity.Card) {
			p.Devices.LearnOwnCard(card)
			p.pokeAliases()
		},
		Minor:  isMinorEntry,
		OnList: p.learnListEntry,
		OnSeed: p.rememberSeed,
		Log:    p.log,
	}
	config.MembersOnly = func() bool { return p.home.Settings.Get().MembersOnly }
	config.Health, config.Releases = p.Monitor.Answer, p.Releases
	config.Exposure, config.EndedPlaces, config.OnMembers = p.enforcer.Exposure, p.Teams.EndedPlaces, p.heardOfMembers
	config.Credentials, config.NetworkHealth, config.Serves = p.credentials, p.healthForKeeper, p.Members.Serves
	config.AnswerInquiries = func(inquiries [][]byte) []gate.Fingerprint { return p.node.Window().Answer(inquiries, p.device.ID()) }
	config.ShowRosters = func(queries [][]byte) [][]byte { return p.node.Window().Rosters(queries, p.device.ID()) }
	config.PublicUnder = func(prefix gate.Prefix) []gate.Fingerprint { return p.node.Window().Under(prefix, p.device.ID()) }
	config.RosterFile = p.home.Path(home.NetworkDir, "members")
	if p.Self.IsAlias { // it takes no calls, and keeps to peers that do not know the person
		config.OnSync, config.Avoid, config.ResealEvery = nil, p.circle, aliasListEvery
		config.BeforeSync = p.claimHost
	} else if p.role == mesh.RoleDevice {
		config.OnShown, config.Shunned, config.BeforeSync = p.noteShown, p.unawareHosts, p.awaitGuards
		config.Caution = p.caution
		config.KnowsDevice = func(key identity.DeviceID) bool { return p.wasShown(key) || p.wasGiven(key) }
		config.UseBridges = settings.Proxy == "" // One that carried an alias too could tell whose it is.
	}
	if config.Bridge, err = p.openBridge(settings.Bridge); err != nil {
		return err
	}
	for _, seed := range settings.Peers {
		config.Bootstrap = append(config.Bootstrap, mesh.Seed(seed))
	}
	p.mesh, err = mesh.Open(config)
	return err
}

// hostsFor reports whether the operator hosts a space with these owners.
func (p *Peer) hostsFor(owners []identity.PersonID) bool {
	return operator.Admits(p.home.Settings.Get().Policy, owners)
}

// newSettleWatcher returns what settles this device's work in the background.
func (p *Peer) newSettleWatcher() *resolve.Watcher {
	current := func(in vault.Scope) bool { return p.node.Freshness(in.Space, in.ID).State.Current() }
	leaving := func(doc item.ResourceID) bool { return p.Documents.Moves().IsLeaving(doc) }
	return resolve.NewWatcher(p.settler(), current, leaving, func(err error) { p.life.LogFailure("settling concurrent versions", err) })
}

// serveCaller syncs with a peer that dialled this one, until the connection ends.
func (p *Peer) serveCaller(port *gate.Port) {
	p.reach.NoteMatch(port.Peer())
	if p.enforcer.Clear(p.life.Ctx, port.Peer()) == nil {
		p.node.Serve(port)
	}
}

func (p *Peer) settler() resolve.Settler {
	return typing.Combining(resolve.Settler{Vault: p.vault, Node: p.node, Device: p.device.ID()}, p.config.TypingSlack)
}
