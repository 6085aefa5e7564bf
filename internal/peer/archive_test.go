package peer_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func archives(p *testnet.Peer) []string {
	paths, _ := filepath.Glob(filepath.Join(peer.StoreDir(p.Config.Home), "*.db")) // The pattern is sound.
	for i, path := range paths {
		paths[i] = filepath.Base(path)
	}
	return paths
}

func TestALongHistoryIsArchivedAndSealedWithItsHome(t *testing.T) {
	t.Parallel()
	const documents, versions = 5, 60
	host := testnet.Community(t, 1)[0]
	ana := testnet.Device(t, "ana", host)
	for _, p := range []*testnet.Peer{host, ana} {
		p.Stop()
		p.Config.ArchiveBatch = 16
		p.Start()
	}
	space := newSpace(t, ana, "desk", host).Space
	files := func(yield func(client.File, error) bool) {
		for i := range documents * versions {
			if !yield(client.File{Path: fmt.Sprint("d", i%documents), Size: 8, Content: strings.NewReader(fmt.Sprintf("%08d", i))}, nil) {
				return
			}
		}
	}
	must(ana.Import(t.Context(), space, files, client.WriteOptions{Wait: client.Replicated}))(t)
	want := must(ana.Log(t.Context(), testnet.Doc("desk:d0")))(t)
	awaitArchive := func(p *testnet.Peer, name string) {
		testnet.Eventually(t, "the archive", func() error {
			if found := archives(p); !slices.Equal(found, []string{name}) {
				return fmt.Errorf("it has %v", found)
			}
			return nil
		})
	}
	awaitArchive(host, "archive.db")
	awaitArchive(ana, "archive.db")

	const words = "seven lanterns drift over quiet harbour water"
	if err := ana.SetPassphrase(t.Context(), client.PassphraseRequest{New: words}); err != nil {
		t.Fatal(err)
	}
	ana.Stop()
	ana.Config.Passphrase = words
	awaitArchive(ana.Start(), "archive-sealed.db")
	got := must(ana.Log(t.Context(), testnet.Doc("desk:d0")))(t)
	if len(got) != versions || !slices.EqualFunc(got, want, func(a, b client.Version) bool { return a.Version == b.Version }) {
		t.Errorf("its history has %d versions, and had %d", len(got), len(want))
	}
}
