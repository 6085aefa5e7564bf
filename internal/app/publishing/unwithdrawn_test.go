package publishing_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/base/cost"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

func TestALookAtASpaceDoesNotReadItsPublicHistoriesAgain(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const versions = 100
		editor := testnet.Device(t, "Editor")
		if _, err := editor.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper"}); err != nil {
			t.Fatal(err)
		}
		s := editor.Running.Publishing
		space := s.Node.Spaces()[0]
		for n := range versions {
			time.Sleep(time.Second) // New versions are read from memory.
			if _, err := s.Vault.Put(t.Context(), publication.ScopeOf(space), vault.Write{Path: "notice.md"}, strings.NewReader(fmt.Sprint("Notice ", n))); err != nil {
				t.Fatal(err)
			}
		}
		cost.Start()
		var holds uint64
		for range 2 {
			before := cost.Locking.Total()
			if _, err := s.WithdrawDue(t.Context(), space, nil); err != nil {
				t.Fatal(err)
			}
			holds = cost.Locking.Total() - before
		}
		if holds >= versions {
			t.Errorf("it took the node's lock %d times", holds)
		}
	})
}
