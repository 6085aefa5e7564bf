package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/internal/ui/cluster"
	"harborline/tools/crashfs"
)

// member is a device inside the benchmark's process, for the parts that measure
// a host or a connection. It has the product's node and vault, and no directory or API.
type member struct {
	device *identity.Device
	node   *replicate.Node
	vault  *vault.Vault
	// stop ends it and closes its store.
	stop func() error
}

type memberConfig struct {
	// device defaults to a new person's, and storeDir to a store in memory.
	device   *identity.Device
	storeDir string
	hosts    hostBook
	// wrap may replace each connection once its handshake is over.
	wrap     func(gate.Transport) gate.Transport
	readable func(*member, vault.Event)
}

// hostBook has the cards of the peers that members can dial.
type hostBook map[identity.DeviceID]identity.Card

func bookOf(peers ...*cluster.Peer) (hostBook, error) {
	book := hostBook{}
	for _, p := range peers {
		card, err := identity.ParseCard(p.Card)
		if err != nil {
			return nil, err
		}
		book[card.Devices[0].Device()] = card
	}
	return book, nil
}

func startMember(ctx context.Context, config memberConfig) (*member, error) {
	m := &member{device: config.device}
	if m.device == nil {
		m.device = identity.NewDevice(identity.NewRecovery())
	}
	endpoint, err := wire.New(wire.Config{Device: m.device})
	if err != nil {
		return nil, err
	}
	fs, dir := store.FS(store.OS), config.storeDir
	if dir == "" {
		fs, dir = crashfs.New(0), "store"
	}
	log, err := store.Open(fs, dir)
	if err != nil {
		return nil, err
	}
	m.node, err = replicate.Open(replicate.Config{
		Device: m.device, Store: log, HostsOnly: true, Observe: func(e replicate.Event) { m.vault.Handle(e) },
		Dial: func(ctx context.Context, _ authority.SpaceID, host identity.DeviceID) (*gate.Port, error) {
			card, ok := config.hosts[host]
			if !ok {
				return nil, io.ErrClosedPipe
			}
			conn, err := endpoint.Dial(ctx, card.Address, wire.Sync, host)
			switch {
			case err != nil:
				return nil, err
			case config.wrap != nil:
				return gate.NewPort(config.wrap(conn)), nil
			}
			return gate.NewPort(conn), nil
		},
	})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	m.vault = vault.New(vault.Config{Device: m.device, Node: m.node, Observe: func(e vault.Event) {
		if e.Kind == vault.Readable && config.readable != nil {
			config.readable(m, e)
		}
	}})
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { m.node.Run(ctx) })
	running.Go(func() { m.vault.Run(ctx) })
	m.stop = sync.OnceValue(func() error {
		cancel()
		running.Wait()
		return log.Close()
	})
	return m, nil
}

// found makes a space on the given hosts.
func (m *member) found(hosts hostBook) (root vault.Scope, _ error) {
	genesis, err := authority.Genesis(m.device, nil, identity.NewSeed())
	if err != nil {
		return root, err
	}
	root = vault.Scope{Space: genesis.Space(), ID: genesis.Space().Root()}
	if err := m.node.AddRecords([]*authority.Record{genesis}); err != nil {
		return root, err
	}
	for _, card := range hosts {
		if err := m.grant(root, card, authority.Hold); err != nil {
			return root, err
		}
	}
	return root, nil
}

func (m *member) change(space authority.SpaceID, build func(*authority.Graph) ([]*authority.Record, error)) (err error) {
	var records []*authority.Record
	if missing := m.node.Graph(space, func(g *authority.Graph) { records, err = build(g) }); missing != nil || err != nil {
		return errors.Join(missing, err)
	}
	return m.node.AddRecords(records)
}

// grant must come before the scope's first write, whose key then goes to every reader.
func (m *member) grant(in vault.Scope, card identity.Card, level authority.Level) error {
	return m.change(in.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		_, records, err := g.GrantCard(m.device, card, authority.Terms{Scope: in.ID, Level: level})
		return records, err
	})
}

func (m *member) group(parent vault.Scope) (group vault.Scope, _ error) {
	err := m.change(parent.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		record, err := g.Group(m.device, parent.ID, identity.NewSeed())
		if err == nil {
			group = vault.Scope{Space: parent.Space, ID: authority.ScopeID(record.ID())}
		}
		return []*authority.Record{record}, err
	})
	return group, err
}

// synced fails unless the member has spaces, all of them in sync.
func (m *member) synced() error {
	spaces := m.node.Status()
	for _, s := range spaces {
		if s.State != replicate.Synced {
			return fmt.Errorf("a member is %v", s.State)
		}
	}
	if len(spaces) == 0 {
		return errors.New("a member has no space")
	}
	return nil
}

// crowd is members that stop together.
type crowd struct{ members []*member }

func (c *crowd) start(ctx context.Context, config memberConfig) (*member, error) {
	m, err := startMember(ctx, config)
	if err == nil {
		c.members = append(c.members, m)
	}
	return m, err
}

func (c *crowd) awaitSynced(ctx context.Context) error {
	waiting := c.members
	return poll(ctx, func() error {
		for ; len(waiting) > 0; waiting = waiting[1:] {
			if err := waiting[0].synced(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *crowd) stop() {
	for _, m := range c.members {
		_ = m.stop() // nothing is read from its store again
	}
}
