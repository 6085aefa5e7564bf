package peer

import (
	"testing"

	"harborline/client"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
)

func TestASourcesSpaceHasNoAddressesEvenAfterARenaming(t *testing.T) {
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	check(Init(dir, InitOptions{Name: "reporter", NoSync: true}))
	p, err := Start(t.Context(), Config{Home: dir, Listen: "127.0.0.1:0"})
	check(nil, err)
	defer p.Close()
	check(p.Spaces.Create(t.Context(), client.SpaceRequest{Name: "tips", NoHosts: true}))
	space := p.node.Spaces()[0]
	root := catalog.RootOf(space)
	check(nil, p.catalog.WriteNote(root, p.Spaces.Introduction(root)))
	if len(p.catalog.MembersOf(space)[p.device.ID()].Addresses) == 0 {
		t.Fatal("an ordinary space has no addresses")
	}

	check(nil, p.catalog.WriteNote(root, note.Name{Path: []string{"tips"}, Discreet: true}))
	check(p.Spaces.Rename(t.Context(), client.RenameRequest{Scope: "tips", Name: "harbour"}))
	if said := p.Spaces.Introduction(root).Addresses; len(said) > 0 {
		t.Errorf("this device would announce %v", said)
	}
	if heard := p.catalog.MembersOf(space)[p.device.ID()].Addresses; len(heard) > 0 {
		t.Errorf("this device would dial %v", heard)
	}
}
