package peer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"harborline/internal/app/local/alias"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/events"
	"harborline/internal/app/people/invitations"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// cover is what makes a Peer an alias. It is zero in any other.
type cover struct {
	everyday *Peer
	// space is the only one that the alias is in.
	space authority.SpaceID
}

// keptAlias is an alias as this device keeps it. It only ever gains keys: a stolen
// device can rewrite the list, and must not undo what it takes to retire it.
type keptAlias struct {
	alias.Alias
	Keys  alias.Keys  `json:"keys"`
	Terms alias.Terms `json:"terms,omitzero"`
	// Home names its home on this device. It says nothing, since a log may show it.
	Home string `json:"home"`
}

func newKeptAlias(a alias.Alias, keys alias.Keys) keptAlias {
	return keptAlias{Alias: a, Keys: keys, Home: rand.Text()}
}

// Aliases starts, tends and stops the peers nested in an everyday one, and has the operations that concern them all.
type Aliases struct {
	everyday *Peer
	// nest has their homes and the table. It is nil unless the peer is an everyday one.
	nest  *home.Nest
	table home.Table[identity.PersonID, keptAlias]
	peers atomic.Pointer[[]*Peer]
	// mu is held while the table changes, and while peers start or stop.
	mu await.Mutex
	// due counts the pokes that tending has yet to answer.
	due  atomic.Int32
	wake await.Bell
	// deleting counts the deletions that are waiting to be confirmed. No alias closes under one.
	deleting atomic.Int32
}

// running returns a slice that is never modified.
func (as *Aliases) running() []*Peer {
	if peers := as.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

// peerOf returns nil for an alias that is not running.
func (as *Aliases) peerOf(person identity.PersonID) *Peer {
	running := as.running()
	if i := slices.IndexFunc(running, func(q *Peer) bool { return q.device.Person() == person }); i >= 0 {
		return running[i]
	}
	return nil
}

// install puts q in the place of any earlier peer of its alias.
func (as *Aliases) install(q *Peer) {
	old := as.peerOf(q.device.Person())
	as.peers.Store(new(append(slices.DeleteFunc(slices.Clone(as.running()), func(other *Peer) bool { return other == old }), q)))
}

// owns reports whether a space is an alias's, even one that this device cannot run yet.
func (as *Aliases) owns(space authority.SpaceID) bool {
	for _, kept := range as.table.Get() {
		if kept.Space == space {
			return true
		}
	}
	return false
}

// pokeAliases asks for a round of tending.
func (p *Peer) pokeAliases() {
	if p = p.everyday(); p.Self.IsEveryday() {
		p.Aliases.due.Add(1)
		p.Aliases.wake.Ring()
	}
}

func (as *Aliases) changing() bool { return as.due.Load() > 0 }

func (as *Aliases) close() (err error) {
	as.mu.Lock()
	defer as.mu.Unlock()
	as.unseen(func() {
		for _, q := range as.running() {
			err = errors.Join(err, q.Close())
		}
	})
	return err
}

// startAll runs those that this device has a key of. One that fails does not hold up the others.
func (as *Aliases) startAll() (err error) {
	as.mu.Lock()
	defer as.mu.Unlock()
	as.unseen(func() {
		if err = as.accountForHomes(); err != nil {
			return
		}
		for _, kept := range as.table.Get() {
			failure := as.run(kept)
			if errors.Is(failure, store.ErrBadSector) { // Start mends that.
				err = failure
			}
			as.everyday.life.LogFailure("starting an alias", failure)
			if kept.Terms.Equal(alias.Terms{}) && len(as.everyday.mesh.Directory()) > 0 { // The everyday key has yet to dial.
				as.everyday.life.LogFailure("keeping an alias apart", as.keep(as.withTerms(kept)))
			}
		}
	})
	return err
}

// run starts an alias, or starts it again if this device has been given a better key of it.
func (as *Aliases) run(kept keptAlias) error {
	old := as.peerOf(kept.Person)
	var card identity.Card
	if old != nil {
		card = old.Self.Card()
	}
	var device *identity.Device
	for _, key := range kept.Keys.Live(as.everyday.device.ID(), card) {
		if device, _ = key.Open(as.everyday.device); device != nil {
			break
		}
	}
	switch {
	case old == nil:
	case old.life.Ctx.Err() == nil && (device == nil || device.ID() == old.device.ID() || as.isKeptOff(kept, old)):
		return nil
	case old.life.Ctx.Err() == nil:
		if err := old.handOver(device); err != nil {
			return err
		}
	}
	q, err := as.start(kept, device)
	if q != nil {
		as.install(q)
		as.everyday.watchers.Publish(events.Happening{Kind: schema.EventAccess, Scope: catalog.RootOf(kept.Space)})
	}
	return err
}

// handOver leaves an alias's home to another of its keys, and stops its peer.
func (p *Peer) handOver(successor *identity.Device) error {
	// Their acceptances would be sealed to the old key.
	withdrawing := p.Invitations.CloseInvitations(schema.InvitationWithdrawn, func(invitations.Invitation) bool { return true })
	if err := cmp.Or(withdrawing, p.enrol(successor.Card())); err != nil {
		return err
	}
	p.vault.Drain()
	if err := cmp.Or(p.node.Sync(p.life.Ctx), p.Devices.ListPendingErasures()); err != nil {
		return err
	}
	return errors.Join(p.home.SetDevice(successor), p.Close())
}

// enrol adds devices or retirements to an alias's card, and to its space.
func (p *Peer) enrol(addition identity.Card) error {
	return cmp.Or(p.Devices.ExtendCard(addition), p.ledger.EnrolOwnDevices(p.cover.space))
}

// start starts the peer in an alias's home. If there is none it makes one for device, or with no device returns nil.
func (as *Aliases) start(kept keptAlias, device *identity.Device) (*Peer, error) {
	h, err := as.nest.OpenHome(kept.Home)
	if schema.CodeOf(err) == schema.CodeNotFound {
		if device == nil {
			return nil, nil
		}
		if err := as.table.Rewrite(); err != nil { // See accountForHomes.
			return nil, err
		}
		contents := home.Contents{Device: device, Settings: home.Settings{Peers: links.HomePeers(as.everyday.reach.SeedsOutside(as.everyday.circle()))}}
		if err = as.nest.CreateHome(kept.Home, contents); err == nil {
			h, err = as.nest.OpenHome(kept.Home)
		}
	}
	if err != nil {
		return nil, err
	}
	shared := as.everyday.config
	return Start(as.everyday.life.Ctx, Config{
		Listen: Off, Proxy: cmp.Or(as.proxy(), Off),
		ReviewEvery: shared.ReviewEvery,
		Network:     as.networkOf(kept.Person), Tap: shared.Tap, Audit: shared.Audit, Log: shared.Log,
		opened: h, cover: cover{as.everyday, kept.Space},
	})
}

// redirect gives an alias that has lost the network some more peers, chosen as its first were. Those that it knows may all have moved.
func (as *Aliases) redirect(q *Peer) {
	if q == nil || q.mesh.Status().Attached || !as.everyday.mesh.Status().Attached {
		return
	}
	for _, seed := range as.everyday.reach.SeedsOutside(as.everyday.circle()) {
		q.mesh.AddSeed(mesh.Seed(seed))
	}
}

// proxy returns the proxy for this person's aliases, if they have one.
func (as *Aliases) proxy() string {
	settings := as.everyday.home.Settings.Get()
	return cmp.Or(settings.SourceProxy, settings.Proxy)
}

// tendAll keeps the aliases in step with the person's devices and list.
func (as *Aliases) tendAll(ctx context.Context) {
	for as.wake.Wait(ctx, as.everyday.config.ReviewEvery) {
		due := as.due.Load()
		as.mu.Lock()
		as.everyday.life.LogFailure("learning of aliases", as.learn())
		for _, kept := range as.table.Get() {
			as.everyday.life.LogFailure("tending an alias", as.tend(kept))
		}
		as.mu.Unlock()
		as.due.Add(-due)
		as.tendNest()
	}
}

// learn adds to the table what the person's list has.
func (as *Aliases) learn() error {
	if as.everyday.device.Chain().BeganInBrowser() { // Only a thief could have listed one.
		return nil
	}
	return as.table.Edit(func(table map[identity.PersonID]keptAlias) error {
		as.addListed(table)
		return nil
	})
}

func (as *Aliases) addListed(table map[identity.PersonID]keptAlias) {
	var (
		listed []alias.Alias
		keys   alias.Keys
	)
	for name, value := range as.everyday.mesh.List() {
		var a alias.Alias
		var key alias.Key
		switch kind, _, _ := strings.Cut(name, "/"); {
		case kind == ownlist.AliasEntry && codec.Unmarshal(value, &a) == nil:
			listed = append(listed, a)
		case kind == ownlist.AliasKeyEntry && codec.Unmarshal(value, &key) == nil:
			keys = append(keys, key)
		}
	}
	for _, a := range listed {
		if _, known := table[a.Person]; !known && len(table) < alias.MaxAliases {
			table[a.Person] = newKeptAlias(a, nil)
		}
	}
	for person, kept := range table {
		var terms alias.Terms
		if codec.Unmarshal(as.everyday.mesh.Get(ownlist.Key(ownlist.AliasTermsEntry, person)), &terms) == nil {
			kept.Terms = kept.Terms.Merge(terms)
			table[person] = kept
		}
	}
	for _, key := range keys {
		if kept, known := table[key.Chain.Person()]; known {
			kept.Keys = kept.Keys.With(key)
			table[kept.Person] = kept
		}
	}
}

// tend runs an alias, gives keys of it to new devices, and takes them from retired ones. It closes one that has ended.
func (as *Aliases) tend(kept keptAlias) error {
	if err := as.run(kept); err != nil {
		return err
	}
	q, own := as.peerOf(kept.Person), as.everyday.Self.Card()
	as.redirect(q)
	if as.everyday.Self.Registered.Load() {
		kept = as.withTerms(kept)
	}
	switch ending := q != nil && q.isEnding(); {
	case ending && q.hasEnded() && as.deleting.Load() == 0:
		return as.forget(kept, q)
	case ending, as.everyday.Self.CheckManagesDevices() != nil:
		return nil
	}
	if q == nil || q.Self.CheckManagesDevices() != nil {
		return as.keep(kept)
	}
	if as.wasKeptOff(kept, q) && q.catalog.Membership(kept.Space) == authority.Member {
		return as.giveUpKey(kept, q)
	}
	var retirements []identity.Retirement
	for _, key := range kept.Keys.Lapsed(own, q.Self.Card()).Topmost() {
		if notice, err := q.device.Retire(key.Chain, q.device.ID()); err == nil && !notice.Retires(q.device.Chain()) {
			retirements = append(retirements, notice)
		}
	}
	if as.everyday.Self.Registered.Load() { // until then another device may have issued them unseen
		for _, holder := range as.owedKeys(kept, q) {
			key, err := alias.Issue(q.device.Certify, holder)
			if err != nil {
				as.everyday.life.LogFailure("issuing a key of an alias", err)
				continue
			}
			kept.Keys = kept.Keys.With(key)
		}
	}
	// The table goes first: a key that it lacked could not be retired with its holder.
	if err := as.keep(kept); err != nil {
		return errors.Join(err, q.enrol(identity.Card{Retirements: retirements}))
	}
	return q.enrol(identity.Card{Devices: kept.Keys.Chains(), Retirements: retirements})
}

// keep durably stores an alias, and puts it on the person's list.
func (as *Aliases) keep(kept keptAlias) error {
	old, _ := as.table.Lookup(kept.Person)
	kept.Terms = kept.Terms.Merge(alias.Terms{Proxied: as.proxy() != ""})
	if len(old.Keys) != len(kept.Keys) || !old.Terms.Equal(kept.Terms) {
		if err := as.table.Put(kept.Person, kept); err != nil {
			return err
		}
	}
	as.guard(kept.Terms.Guarded...)
	as.everyday.ownList.Publish(ownlist.AliasTermsEntry, kept.Person, kept.Terms)
	as.everyday.ownList.Publish(ownlist.AliasEntry, kept.Person, kept.Alias)
	for _, key := range kept.Keys {
		as.everyday.ownList.Publish(ownlist.AliasKeyEntry, key.Chain.Device(), key)
	}
	return nil
}
