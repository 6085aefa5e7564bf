// Package peer starts and stops one Harborline peer. It opens the home, the store, replication, the vault and
// the mesh, and connects to them the packages under internal/app, which do what a user asks for.
//
// A person who talks to sources runs one more peer for each, under an alias. Those are started and stopped
// here too, and [Combined] shows them all as one.
package peer

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"harborline/internal/app/documents/foldersync"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/metrics"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/events"
	"harborline/internal/app/merging/moves"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/app/spaces/neighbours"
	"harborline/internal/base/await"
	"harborline/internal/base/bootmem"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/beacon"
	"harborline/internal/net/mesh"
	"harborline/internal/net/release"
	"harborline/internal/net/wire"
	"harborline/internal/sync/gate"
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
	// GatewayForAll, unless it is nil, says whether that also has those which others host. It is remembered.
	GatewayForAll *bool
	// Proxy is a SOCKS5 proxy for every connection, and SourceProxy one for those
	// of sources' spaces alone. They are remembered, and off by default.
	Proxy, SourceProxy string
	// Bridge has a community peer take WebSockets, and HTTPProxy is a device's way to those that do.
	// They are remembered, and off by default.
	Bridge    home.Bridge
	HTTPProxy string
	// Peers are the cards or addresses of community peers. They are remembered too.
	Peers []string

	// Passphrase opens a protected device key.
	Passphrase home.Passphrase

	// OnDemand is for a peer that starts whenever its user looks at it, as on a phone.
	// Until it has reached a home peer, it lists spaces and documents from its own copy.
	OnDemand bool

	// Version and Rules let a test have the peer pass for a later release, which knows and starts that rule set.
	Version string
	Rules   uint64

	// LevelsAhead lets a test have it read and write later levels, and Program have another file pass for its own.
	LevelsAhead release.Level
	Program     string

	// ReviewEvery is how often a peer reviews its spaces' hosts. ReplaceAfter, if set, is how
	// long a fellow host may be down before a community peer agrees to replace it.
	ReviewEvery, ReplaceAfter time.Duration

	// Network, LAN, FS, Memory and Uptime default to the real ones.
	Network wire.Network
	LAN     beacon.LAN
	FS      store.FS
	Memory  bootmem.Note
	Uptime  func() (boot string, since time.Duration)
	// Folders lets a test stand between synced folders and their disk.
	Folders foldersync.Options
	// ArchiveBatch lets a test have old versions archived before there are thousands.
	ArchiveBatch int
	// TypingSlack lets a test on a slow machine have edits count as made together for this much longer.
	TypingSlack time.Duration
	// ClockError lets a test have versions and links dated by a clock that is so far ahead.
	ClockError time.Duration
	// NoSettling lets a test have a writer send its work and be gone before it merges anything unasked.
	NoSettling bool
	// GuestPauseSlack lets a test lengthen the pause in typing that a share waits for.
	GuestPauseSlack time.Duration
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
	parts

	config Config
	log    *slog.Logger
	home   *home.Home
	logs   home.Logs
	device *identity.Device
	role   mesh.Role
	// listening is the address of the peer's listener, unless it roams or has none.
	listening string
	// roaming is the listener of a device that was given no address.
	roaming *wire.Roaming

	endpoint   *wire.Endpoint
	store      *store.Store
	node       *replicate.Node
	vault      *vault.Vault
	mesh       *mesh.Mesh
	neighbours *neighbours.Service
	folders    *foldersync.Manager
	settling   *resolve.Watcher
	departures moves.Departures

	watchers *events.Watchers
	upkeep   *upkeep.Queue
	counters *metrics.Counters

	Aliases *Aliases
	cover   cover

	restart await.Bell
	// hostedChanged is rung when a community peer may have taken a space on, or lost one.
	hostedChanged await.Bell
	// closers are run in reverse once the tasks have ended.
	closers []func() error
	closed  func() error
}

// Close stops the peer and releases its home. Calling it again does nothing.
func (p *Peer) Close() error { return p.closed() }

func (p *Peer) shutDown() (err error) {
	if p.mesh != nil { // while the connections are still open
		p.Arrival.SaveSyncTimes()
		ctx, cancel := context.WithTimeout(context.Background(), partingWait)
		defer cancel()
		p.node.Part()
		p.node.AwaitExcused(ctx)
	}
	p.life.StopTasks()
	for i := len(p.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, p.closers[i]())
	}
	return err
}

// Home returns the peer's home.
func (p *Peer) Home() *home.Home { return p.home }

// Restart receives when the home has a new device key, has gained or lost its passphrase, has a damaged archive, or was rolled back.
// Whoever runs the peer then closes it and starts it again, with [home.Home.Passphrase].
func (p *Peer) Restart() <-chan struct{} { return p.restart }

// Window returns what an outsider may see of the peer.
func (p *Peer) Window() gate.Window { return p.node.Window() }
