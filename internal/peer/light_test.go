package peer_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestADeviceWithABudgetListsReadsAndEditsASpaceThatDoesNotFit(t *testing.T) {
	atDesks(t, map[string]func(*desk){"with a budget": func(d *desk) {
		const budget, files = 2_000_000, 12
		ctx, content := d.Context(), make([]byte, 600_000)
		rand.Read(content)
		photo := func(i int) client.Doc { return client.Doc{Scope: "desk", Path: fmt.Sprintf("photo%02d", i)} }
		for i := range files {
			must(d.ana.Put(ctx, photo(i), bytes.NewReader(content), client.WriteOptions{Wait: client.Replicated}))(d.T)
		}
		must(d.ben.SetSettings(ctx, client.Settings{FollowStrangers: true, Budget: budget}))(d.T)
		d.admit(client.Write)
		onlineOnly := func(i int) bool { return must(d.ben.Stat(ctx, photo(i)))(d.T).OnlineOnly }
		if docs := must(d.ben.List(ctx, "desk", client.ListOptions{Prefix: "photo"}))(d.T); len(docs) != files || !docs[0].OnlineOnly {
			d.Fatalf("it lists %+v", docs)
		}
		must(d.ben.Pin(ctx, photo(0), true))(d.T)
		d.ben.AwaitStatus("to fetch the pinned document", func(client.Status) bool { return !onlineOnly(0) })
		for i := range files {
			if got := must(d.ben.ReadAll(ctx, photo(i), ""))(d.T); !bytes.Equal(got, content) {
				d.Fatalf("photo %d differs", i)
			}
		}
		edited := slices.Concat(content, []byte("caption"))
		must(d.ben.Put(ctx, photo(1), bytes.NewReader(edited), client.WriteOptions{Wait: client.Replicated}))(d.T)
		d.ana.AwaitText("desk:photo01", string(edited))
		d.ben.AwaitStatus("to be in sync, within its budget", func(status client.Status) bool {
			return status.Light != nil && status.Light.Held <= budget && status.Spaces[0].State == client.InSync
		})

		d.host.Stop()
		d.ana.Stop()
		if got := must(d.ben.ReadAll(ctx, photo(0), ""))(d.T); !bytes.Equal(got, content) {
			d.Error("offline, the pinned document differs")
		}
		if _, err := d.ben.ReadAll(ctx, photo(2), ""); client.CodeOf(err) != client.CodeUnavailable || !onlineOnly(2) {
			d.Errorf("offline, a document that is not here gives %v", err)
		}
		must(d.ben.Put(ctx, photo(2), bytes.NewReader(edited), local))(d.T)
	}})
}

func TestADownloadThatLosesItsHostsIsNotCalledDamaged(t *testing.T) {
	atDesks(t, map[string]func(*desk){"with a budget": func(d *desk) {
		ctx, film, content := d.Context(), client.Doc{Scope: "desk", Path: "film"}, make([]byte, 48<<20)
		rand.Read(content)
		must(d.ana.Put(ctx, film, bytes.NewReader(content), client.WriteOptions{Wait: client.Replicated, Timeout: testnet.Patience}))(d.T)
		must(d.ben.SetSettings(ctx, client.Settings{FollowStrangers: true, Budget: 2_000_000}))(d.T)
		d.admit(client.Write)
		download := must(d.ben.Get(ctx, film, ""))(d.T)
		defer download.Close()
		d.host.Stop()
		d.ana.Stop()
		_, err := io.Copy(io.Discard, download)
		wantCode(d.T, err, client.CodeUnavailable)
	}})
}
