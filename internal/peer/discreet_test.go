package peer

import (
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/note"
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

// A source gets every note that was ever written, and not only the latest.
func TestNoNoteInASourcesSpaceEverHeldAnAddress(t *testing.T) {
	check := mustDo(t)
	host, p := startOnLoopback(t, InitOptions{Community: true}), startOnLoopback(t, InitOptions{Name: "reporter"})
	check(p.createSpace(t.Context(), client.SpaceRequest{Name: "tips", Hosts: []string{host.Card().String()}}, true))
	root := rootOf(p.node.Spaces()[0])

	epoch, err := p.node.Item(root.Space, p.node.Items(root.Space, root.ID, item.Epoch)[0])
	check(nil, err)
	sealed, err := seal.ParseEpoch(epoch.Sealed, 0)
	check(nil, err)
	secret, err := sealed.Open(seal.Domain{Purpose: seal.ForEpoch, Space: root.Space, Scope: root.ID}, p.device)
	check(nil, err)
	introductions := 0
	for _, id := range p.node.Items(root.Space, root.ID, item.Note) {
		it, err := p.node.Item(root.Space, id)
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
	check(laptop.CreateSpace(t.Context(), client.SpaceRequest{Name: "tips", NoHosts: true}))
	root := rootOf(laptop.node.Spaces()[0])
	check(nil, laptop.extendCard(phone.Card()))
	check(nil, laptop.enrolOwnDevices(root.Space))
	granted, err := laptop.Grant(t.Context(), client.GrantRequest{Who: source.Card().String(), Scope: "tips", Level: client.Write, Quiet: true})
	check(nil, err)
	check(source.Join(t.Context(), client.JoinRequest{Link: granted.Link}))

	// The oldest name is the source's, as it is if the source backdates it.
	check(nil, source.writeNote(root, note.Name{Path: []string{"chosen by the source"}}))
	time.Sleep(2 * time.Millisecond)
	check(nil, laptop.writeNote(root, note.Name{Path: []string{"tips"}, Discreet: true}))
	check(phone.Join(t.Context(), client.JoinRequest{Link: granted.Link}))
	phone.poll(t.Context(), 30*time.Second, func() bool {
		notes, _ := readNotes[note.Name](phone, root)
		return len(notes) == 2 && slices.ContainsFunc(notes, func(n authored[note.Name]) bool { return n.note.Discreet })
	})
	notice, err := reporter.Retire(laptop.device.Chain(), phone.device.ID())
	check(nil, err)
	check(nil, phone.change(root.Space, func(g *authority.Graph) ([]*authority.Record, error) { return one(g.Retire(phone.device, notice, nil)) }))

	if said := phone.introduction(root).Addresses; len(said) > 0 {
		t.Errorf("the phone would announce %v", said)
	}
	if heard := phone.membersOf(root.Space)[source.device.ID()].Addresses; len(heard) > 0 {
		t.Errorf("the phone would dial the source at %v", heard)
	}
	if name := phone.scopeNames(root.Space)[root.ID]; name != "tips" {
		t.Errorf("the space is called %q", name)
	}
}

func TestALinkToASourcesSpaceHasNoAddressWhileItsHostsAreDown(t *testing.T) {
	host, p := startOnLoopback(t, InitOptions{Community: true}), startOnLoopback(t, InitOptions{Name: "reporter"})
	card := host.Card().String()
	mustDo(t)(nil, host.Close())
	mustDo(t)(p.createSpace(t.Context(), client.SpaceRequest{Name: "tips", Hosts: []string{card}}, true))
	if said := p.linkTo(p.node.Spaces()[0]).Member.Addresses; len(said) > 0 {
		t.Errorf("a second grant would tell the source %v", said)
	}
}
