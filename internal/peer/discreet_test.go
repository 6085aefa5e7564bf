package peer

import (
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

func mustDo(t *testing.T) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
}

func startOnLoopback(t *testing.T, opts InitOptions) *Peer {
	t.Helper()
	dir := t.TempDir()
	opts.NoSync = true
	mustDo(t)(Init(dir, opts))
	p, err := Start(t.Context(), Config{Home: dir, Listen: "127.0.0.1:0"})
	mustDo(t)(nil, err)
	t.Cleanup(func() { _ = p.Close() })
	return p
}

// AnyHosts accepts all hosts for a source's space.
func AnyHosts([]identity.Card) error { return nil }

// A source gets every note that was ever written, and not only the latest.
func TestNoNoteInASourcesSpaceEverHeldAnAddress(t *testing.T) {
	check := mustDo(t)
	host, p := startOnLoopback(t, InitOptions{Community: true}), startOnLoopback(t, InitOptions{Name: "reporter"})
	check(p.Spaces.CreateWith(t.Context(), client.SpaceRequest{Name: "tips", Hosts: []string{host.Self.Card().String()}}, AnyHosts))
	root := catalog.RootOf(p.node.Spaces()[0])

	epoch, err := p.node.Reader.Item(root.Space, p.node.Reader.Items(root.Space, root.ID, item.Epoch)[0])
	check(nil, err)
	sealed, err := seal.ParseEpoch(epoch.Sealed, 0)
	check(nil, err)
	secret, err := sealed.Open(seal.Domain{Purpose: seal.ForEpoch, Space: root.Space, Scope: root.ID}, p.device)
	check(nil, err)
	introductions := 0
	for _, id := range p.node.Reader.Items(root.Space, root.ID, item.Note) {
		it, err := p.node.Reader.Item(root.Space, id)
		check(nil, err)
		opened, err := secret.OpenNote(it.Author, it.Sealed)
		check(nil, err)
		if opened.Topic != (note.Member{}).Topic() {
			continue
		}
		introductions++
		if member, err := note.Unmarshal[note.Member](opened.Value); err != nil || len(member.Addresses) > 0 {
			t.Errorf("the source can read %+v (%v)", member, err)
		}
	}
	if introductions == 0 {
		t.Error("the reporter is not introduced")
	}
}

func TestASourcesSpaceStaysDiscreetOnceTheDeviceThatMadeItIsRetired(t *testing.T) {
	check := mustDo(t)
	reporter := identity.NewRecovery()
	laptop := startOnLoopback(t, InitOptions{Name: "reporter", Recovery: reporter})
	phone := startOnLoopback(t, InitOptions{Name: "reporter", Recovery: reporter})
	source := startOnLoopback(t, InitOptions{Name: "source"})
	check(laptop.Spaces.Create(t.Context(), client.SpaceRequest{Name: "tips", NoHosts: true}))
	root := catalog.RootOf(laptop.node.Spaces()[0])
	check(nil, laptop.Devices.ExtendCard(phone.Self.Card()))
	check(nil, laptop.ledger.EnrolOwnDevices(root.Space))
	granted, err := laptop.Access.Grant(t.Context(), client.GrantRequest{Who: source.Self.Card().String(), Scope: "tips", Level: client.Write, Quiet: true})
	check(nil, err)
	check(source.Invitations.Join(t.Context(), client.JoinRequest{Link: granted.Link}))

	// The oldest name is the source's, as it is if the source backdates it.
	check(nil, source.catalog.WriteNote(root, note.Name{Path: []string{"chosen by the source"}}))
	time.Sleep(2 * time.Millisecond)
	check(nil, laptop.catalog.WriteNote(root, note.Name{Path: []string{"tips"}, Discreet: true}))
	check(phone.Invitations.Join(t.Context(), client.JoinRequest{Link: granted.Link}))
	phone.life.Poll(t.Context(), 30*time.Second, func() bool {
		notes, _ := catalog.ReadNotes[note.Name](phone.vault, root)
		return len(notes) == 2 && slices.ContainsFunc(notes, func(n catalog.Authored[note.Name]) bool { return n.Note.Discreet })
	})
	notice, err := reporter.Retire(laptop.device.Chain(), phone.device.ID())
	check(nil, err)
	check(nil, phone.ledger.Change(root.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		return records.One(g.Retire(phone.device, notice, nil))
	}))

	if said := phone.Spaces.Introduction(root).Addresses; len(said) > 0 {
		t.Errorf("the phone would announce %v", said)
	}
	if heard := phone.catalog.MembersOf(root.Space)[source.device.ID()].Addresses; len(heard) > 0 {
		t.Errorf("the phone would dial the source at %v", heard)
	}
	if name := phone.catalog.ScopeNames(root.Space)[root.ID]; name != "tips" {
		t.Errorf("the space is called %q", name)
	}
}

func TestALinkToASourcesSpaceHasNoAddressWhileItsHostsAreDown(t *testing.T) {
	host, p := startOnLoopback(t, InitOptions{Community: true}), startOnLoopback(t, InitOptions{Name: "reporter"})
	card := host.Self.Card().String()
	mustDo(t)(nil, host.Close())
	mustDo(t)(p.Spaces.CreateWith(t.Context(), client.SpaceRequest{Name: "tips", Hosts: []string{card}}, AnyHosts))
	if said := p.reach.LinkTo(p.node.Spaces()[0]).Member.Addresses; len(said) > 0 {
		t.Errorf("a second grant would tell the source %v", said)
	}
}
