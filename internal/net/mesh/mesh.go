// Package mesh is how peers find each other, with no coordinator. It keeps the gossiped directory of
// community peers, proposes hosts for spaces, gives each person a mailbox on a few home peers, and
// splices connections between devices.
//
// It carries only signed addresses, cards and sealed boxes. It knows nothing of spaces, and hands
// sync connections to its user unread.
package mesh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/base/atrest"
	"harborline/internal/base/await"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/wire"
)

// Role says what part a peer plays in the network.
type Role uint8

const (
	// RoleDevice dials out, is in no directory, and takes spliced calls.
	RoleDevice Role = iota
	// RoleCommunity is listed in the directory, keeps mailboxes and relays splices.
	RoleCommunity
	// RoleSource never listens, takes no calls and publishes no card.
	RoleSource
)

// Config describes a Mesh. Device, Endpoint, Dir and OutboxDir are required.
type Config struct {
	Device   *identity.Device
	Endpoint *wire.Endpoint
	Role     Role
	// Listener is required of a community peer and refused of a source. Run serves and closes it.
	Listener net.Listener
	// Advertise is the host and port that a community peer publishes. The default is the listener's.
	Advertise string
	// Bridge, if set, has a community peer take WebSockets too. Run serves and closes its listener.
	Bridge Bridge
	// UseBridges lets a device reach community peers through bridges, which then see whom it calls.
	UseBridges bool
	// Proxied says that connections go through a proxy, which may be slow.
	Proxied bool
	// Bootstrap are community peers to join through. Any one is enough.
	Bootstrap []Seed
	// Dir holds what can be fetched again, and OutboxDir the notices that are not yet sent.
	Dir, OutboxDir string
	// Files is where those are kept. The default is the disk, in the clear.
	Files atrest.Files
	// Card is the person's card as last known here. The caller keeps it: see OnCard.
	Card identity.Card
	// Minor, if set, says which entries of the list give way to the others when home peers have no room for all.
	Minor func(key string) bool
	// ResealEvery, if set, has the list sent again at random times that are this far apart on average, whether or not it has changed.
	ResealEvery time.Duration

	// Policy is polled for a community peer's offer. The default is to host anyone, without limit.
	Policy func() Policy
	// MembersOnly says whether a community peer takes in only those that a member has admitted. The default is no.
	// It needs a RosterFile, which is where the members are remembered.
	MembersOnly func() bool
	RosterFile  string
	// Admit says whether a community peer would host a space of these owners. The default is yes.
	Admit func(owners []identity.PersonID) bool
	// Credentials, if set, returns what a device shows to the peers that it asks to host a space: its person's listing, or a voucher.
	Credentials func(ctx context.Context, space [32]byte) (listing []byte, voucher *Voucher)
	// NetworkHealth, if set, returns what a community peer tells a keeper about the whole network.
	NetworkHealth func(context.Context) []byte
	// Health, if set, returns what a community peer reports about itself to another.
	Health func() []byte
	// Releases, if set, is what a community peer passes on.
	Releases Releases
	// AnswerInquiries and PublicUnder, if set, answer [Mesh.AskForSpaces] and [Mesh.AskForPublic].
	AnswerInquiries func(inquiries [][]byte) [][16]byte
	PublicUnder     func(prefix [2]byte) [][16]byte
	// ShowRosters, if set, answers [Mesh.AskForRosters].
	ShowRosters func(queries [][]byte) (pages [][]byte)
	// OnShown, if set, is told of each community peer that has been shown this device's key, other than under cover.
	OnShown func(identity.DeviceID)
	// Caution, if set, says how to call a community peer under this device's key. The default is [Openly].
	Caution func(identity.DeviceID) Caution
	// KnowsDevice goes with Caution, and says which peers see this device's address anyway. They are the first to carry its calls.
	KnowsDevice func(identity.DeviceID) bool
	// BeforeSync, if set, may delay or refuse each [Mesh.Dial] of a peer whose address is known.
	BeforeSync func(context.Context, identity.DeviceID) error
	// Avoid, if set, says which community peers to propose as hosts last, or not at all.
	Avoid func() Circle
	// Shunned, if set, returns community peers that should not learn this device's key. It attaches to none
	// that is not one of its person's home peers, and proposes them as hosts last.
	Shunned func() []identity.DeviceID
	// MailQuota caps the bytes of all mailboxes on a community peer. The default is 256 MiB.
	MailQuota int64

	// Exposure, if set, says what a suspended person still has in a community peer's spaces.
	Exposure func(list memberlist.ID, person identity.PersonID, suspension uint64) Exposure
	// Serves, if set, says whom a device serves in the spaces that follow its list, and none of whose hosts reports to a keeper.
	Serves func(reports func(host identity.DeviceID) bool) []Served
	// EndedPlaces, if set, answers [Mesh.AskAboutPlaces].
	EndedPlaces func(team [32]byte, places [][32]byte) (ended [][32]byte, hosted bool)
	// OnMembers, if set, is told when the charters or the suspensions of the list of members may have changed. It must not wait.
	OnMembers func()

	// OnSync serves an inbound sync connection, direct or spliced, which is closed when it returns.
	OnSync func(*wire.Conn)
	// OnNotice receives each notice at least once. If it fails, the notice comes again later.
	// It, OnCard and OnList run one at a time, and may call the Mesh.
	OnNotice func(Notice) error
	// OnCard receives the person's card when the network has added to it.
	OnCard func(identity.Card)
	// OnSeed receives the key of a peer that Bootstrap names by address alone. The caller keeps it, so that no other can pass as that peer later.
	OnSeed func(Seed)
	// OnList receives each change that the network makes to the person's list. A nil value is a deletion.
	OnList func(key string, value []byte)

	Log *slog.Logger

	timing timing // the zero value means defaultTiming
}

func (c *Config) check() error {
	switch {
	case c.Device == nil || c.Endpoint == nil || c.Dir == "" || c.OutboxDir == "":
		return errors.New("a mesh needs a device, an endpoint and its two folders")
	case c.Role > RoleSource || c.MailQuota < 0:
		return errors.New("a mesh needs a known role and a quota that is not negative")
	case c.Role == RoleSource && c.Listener != nil:
		return errors.New("a source never listens: remove the listen address")
	case c.Role == RoleCommunity && c.Listener == nil:
		return errors.New("a community peer must listen: give --listen")
	case c.Role == RoleCommunity:
		c.Advertise = cmp.Or(c.Advertise, c.Listener.Addr().String())
		if err := checkAddress(c.Advertise); err != nil {
			return fmt.Errorf("cannot advertise %q (set --advertise): %w", c.Advertise, err)
		}
	}
	for _, seed := range c.Bootstrap {
		if err := checkAddress(seed.Address); err != nil {
			return fmt.Errorf("peer address %q: %w", seed.Address, err)
		}
	}
	return nil
}

// Mesh is one peer's place in the network. It is safe for concurrent use.
type Mesh struct {
	config Config
	timing timing
	log    *slog.Logger
	tasks  tasks
	disk   *turnstile
	ran    atomic.Bool

	directory     *directory
	saveDirectory job
	savedView     *view         // what the file holds
	listed        chan struct{} // closed once the directory has an entry
	listedOnce    sync.Once
	seeds         seeds
	outcasts      *outcasts
	refresher     refresher
	uncarried     atomic.Pointer[uncarried] // the latest

	members   *members
	declarant *declarant
	profile   *profile
	resident  *resident
	inbox     *inbox
	outbox    *outbox
	calls     atomic.Int32  // splices taken
	ringing   *rate.Limiter // paces the splices made

	// Only a community peer has these.
	roster     *roster
	vouchers   *vouchers
	expulsions *expulsions
	writeOffs  *writeOffs
	guests     *guests
	gossiper   *gossiper
	minter     *minter
	vouched    *vouched
	custody    *custody
	callbacks  *callbacks
	office     *postOffice
	relay      *relay
	pool       *pool
	handouts   handouts
}

// Open reads the peer's saved state. Nothing happens in the background until Run.
func Open(config Config) (_ *Mesh, err error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	config.Files = cmp.Or[atrest.Files](config.Files, atrest.Disk{})
	m := &Mesh{
		ringing: rate.NewLimiter(splicesPerSec, spliceBurst),
		config:  config,
		timing:  cmp.Or(config.timing, defaultTiming),
		log:     cmp.Or(config.Log, slog.New(slog.DiscardHandler)),
		listed:  make(chan struct{}),
		disk:    newTurnstile(),
	}
	if config.Proxied {
		m.timing.attempt *= proxyPatience
		m.timing.hedge *= proxyPatience
	}
	m.directory = newDirectory(readCache[[]listing](m, m.directoryPath()), m.directoryChanged)
	m.savedView = m.directory.view()
	m.noteListed(m.savedView)
	m.saveDirectory = m.saving(m.writeDirectory)
	m.profile, m.outcasts, m.members = openProfile(m), openOutcasts(m), openMembers(m)
	m.declarant = openDeclarant(m)
	m.resident = &resident{mesh: m, wake: await.NewBell(), ready: make(chan struct{}), searching: rate.NewLimiter(rate.Every(m.timing.retry/2), homeCount)}
	m.inbox = &inbox{mesh: m}
	m.inbox.work = job{tasks: &m.tasks, work: m.inbox.drain}
	if m.outbox, err = openOutbox(m); err != nil {
		return nil, err
	}
	m.seeds.added = m.resident.wake
	if config.Role == RoleCommunity {
		m.minter, m.vouched, m.custody = openMinter(m), openVouched(m), openCustody(m)
		if err := m.openCommunity(); err != nil {
			return nil, err
		}
	}
	for _, seed := range config.Bootstrap {
		m.seeds.add(seed)
		if i := slices.IndexFunc(m.savedView.listings, func(l listing) bool { return l.seed().Address == seed.Address }); i >= 0 {
			m.pin(seed, m.savedView.listings[i].seed().Key)
		}
	}
	if config.UseBridges {
		config.Endpoint.UseBridges(m.bridges)
	}
	m.tasks.start(m.resident.run)
	if config.Role == RoleDevice {
		m.tasks.start(m.resident.lookOut)
	}
	return m, nil
}

func (m *Mesh) openCommunity() (err error) {
	m.seeds.added = await.NewBell()
	if m.roster, err = openRoster(m); err != nil {
		return err
	}
	m.vouchers, m.guests = openVouchers(m), openGuests(m)
	if m.expulsions, err = openExpulsions(m); err != nil {
		return err
	}
	m.writeOffs = &writeOffs{mesh: m, list: readCache[[]writeOff](m, m.writeOffsFile())}
	m.handouts = newHandouts()
	m.pool, m.relay = &pool{mesh: m}, newRelay(m)
	if m.office, err = openPostOffice(m); err != nil {
		return err
	}
	m.gossiper = newGossiper(m, m.config.Advertise)
	m.gossiper.advertise()
	m.callbacks = &callbacks{mesh: m, pace: rate.NewLimiter(callbacksPerSec, callbackBurst)}
	m.tasks.start(m.callbacks.run)
	m.tasks.start(m.gossiper.spread)
	m.tasks.start(m.gossiper.search)
	m.tasks.start(m.office.sweep)
	return nil
}

// Run takes part in the network until ctx ends or the listener fails. When it returns, every
// goroutine and connection of the Mesh has ended. It can be called once.
func (m *Mesh) Run(ctx context.Context) (err error) {
	if m.ran.Swap(true) {
		return errors.New("the mesh has already run")
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if listener := m.config.Listener; listener != nil {
		m.tasks.start(func(ctx context.Context) {
			defer stop()
			err = m.config.Endpoint.Serve(ctx, listener, func(c *wire.Conn) { m.accept(ctx, c) })
		})
	}
	var bridgeErr error
	if m.config.Bridge.Listener != nil {
		m.tasks.start(func(ctx context.Context) {
			defer stop()
			bridgeErr = m.serveBridge(ctx)
		})
	}
	m.tasks.run(ctx)
	if m.pool != nil {
		m.pool.trim(0)
		m.guests.write()
	}
	m.writeDirectory()
	m.profile.write()
	return errors.Join(err, bridgeErr)
}

// Ready returns once the peer has attached to a home peer, handled its mailbox and published its card.
// With no community peer in reach, that is never.
func (m *Mesh) Ready(ctx context.Context) error {
	select {
	case <-m.resident.ready:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("no community peer has answered: %w", ctx.Err())
	}
}

// Status is a summary of a Mesh. It names nobody.
type Status struct {
	Peers, Live int  // community peers in the directory, and those not known to be down
	Attached    bool // to a home peer
	Bridged     bool // the latest connection to a community peer needed a bridge
	// Unadmitted is set on a community peer that its network turns away.
	Unadmitted bool
	// Unreachable is set on one that the others have tried to dial, and could not.
	Unreachable bool
	// BadCertificate says why no device can use this peer's bridge, if that is so.
	BadCertificate error
	// Expelled is set on one that its network has put out.
	Expelled  bool
	Outbox    int // notices not yet acknowledged
	Mailboxes int // kept for others
	Splices   int // relayed for others, or taken by this device
}

// Status returns the present state.
func (m *Mesh) Status() Status {
	listings := m.directory.view().listings
	s := Status{Peers: len(listings), Attached: m.resident.current() != nil, Outbox: m.outbox.count(0), Splices: int(m.calls.Load())}
	s.Bridged = m.config.Endpoint.Bridged()
	if bridge := m.config.Bridge; bridge.Certificate != nil {
		s.BadCertificate = bridge.Certificate.Problem(bridge.Address)
	}
	for i := range listings {
		if !listings[i].down() {
			s.Live++
		}
	}
	if m.office != nil {
		s.Expelled = m.expulsions.expelled(m.config.Device.ID())
		s.Unadmitted = m.roster.turnedAway.Load() && !s.Expelled
		s.Unreachable = m.callbacks.unreachable()
		m.office.mu.Lock()
		s.Mailboxes = len(m.office.boxes)
		m.office.mu.Unlock()
		m.relay.mu.Lock()
		s.Splices = m.relay.total
		m.relay.mu.Unlock()
	}
	return s
}

func (m *Mesh) person() identity.PersonID { return m.config.Device.Person() }

func (m *Mesh) policy() Policy {
	if m.config.Policy == nil {
		return Policy{Room: -1}
	}
	return m.config.Policy()
}

func (m *Mesh) noteListed(v *view) {
	if len(v.listings) > 0 {
		m.listedOnce.Do(func() { close(m.listed) })
	}
}

func (m *Mesh) directoryChanged(before, after *view) {
	m.noteListed(after)
	m.saveDirectory.kick()
	reshaped := before.digests[outline] != after.digests[outline]
	if reshaped {
		m.resident.wake.Ring()
	}
	if m.gossiper != nil {
		m.gossiper.warm()
		m.office.reroute.kick()
		m.custody.handingOn.kick()
		if reshaped {
			m.office.announce.kick()
		}
	}
}

// saving returns a job that writes a file, at a pace that gathers changes.
func (m *Mesh) saving(write func()) job {
	return job{tasks: &m.tasks, work: func(context.Context) { write() }, rest: 4 * m.timing.settle}
}

func (m *Mesh) directoryPath() string { return filepath.Join(m.config.Dir, "directory") }

func (m *Mesh) writeDirectory() {
	if v := m.directory.view(); v != m.savedView {
		m.savedView = v
		m.saveCache(m.directoryPath(), v.listings)
	}
	if m.roster != nil {
		m.roster.enrolListed()
	}
}

func (m *Mesh) saveCache(path string, value any) {
	if err := m.writeState(path, value, osfile.Cached); err != nil {
		m.log.Warn("cannot save network state: check the disk", "file", filepath.Base(path), "error", osfile.Cause(err))
	}
}
