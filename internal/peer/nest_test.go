package peer_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/peer"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

func TestAClosedAliasAndErasedTextAreOverwritten(t *testing.T) {
	t.Parallel()
	ctx, patiently := t.Context(), client.Waiting{Timeout: client.Duration(testnet.Patience)}
	hosts := testnet.Community(t, 1)
	rita := testnet.New(t, peer.InitOptions{Name: "rita"}, hosts...)
	rita.Config.ReviewEvery = 50 * time.Millisecond
	rita.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	_, closing := admitSource(t, rita, "harbour")
	alias := must(rita.Identity(ctx))(t).Aliases[0]
	source, _ := admitSource(t, rita, "customs")
	// With no passphrase the file is plain, so a search finds whatever it holds.
	file := filepath.Join(rita.Config.Home, home.AliasesDir, "all.log")
	has := func(text string) bool { return bytes.Contains(must(os.ReadFile(file))(t), []byte(text)) }

	written := rita.Write("customs:ledger", rand.Text(), client.Replicated)
	stored := string(must(source.Fetch(ctx, client.FetchRequest{Blob: written.Blobs[0], From: hosts[0].Self.Card}))(t))
	// The end of a block may fall in one half.
	hasBlob := func() bool { return has(stored[:len(stored)/2]) || has(stored[len(stored)/2:]) }
	if !hasBlob() {
		t.Fatal("the search does not find the blob before it is erased")
	}
	must(rita.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("customs:ledger"), Waiting: patiently}))(t)
	until(t, "the blob to be overwritten", func() bool { return !hasBlob() })

	traces := []string{closing.Space, rawID(t, closing.Space), alias, rawID(t, alias)}
	for _, trace := range traces {
		until(t, "the search to find the alias while it is open", func() bool { return has(trace) })
	}
	must(rita.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "harbour", Waiting: patiently}))(t)
	for _, trace := range traces {
		until(t, "the alias to be overwritten", func() bool { return !has(trace) })
	}
	rita.AwaitText("customs:tip", "a tip")
}

func TestAnAliasKeepsItsWritesThroughAPowerCutAndRefusesOnAFullDisk(t *testing.T) {
	t.Parallel()
	ctx, hosts, disk := t.Context(), testnet.Community(t, 1), crashfs.New(1)
	rita := testnet.New(t, peer.InitOptions{Name: "rita"}, hosts...)
	rita.Config.FS = disk
	rita.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	must(rita.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	hosts[0].Stop()
	rita.Write("tips:note", "only here", client.Local)

	disk.Crash()
	_, _ = rita.Server.Close(), rita.Running.Close() // its disk has gone
	rita.Start().AwaitText("tips:note", "only here")

	disk.SetCapacity(disk.Used())
	large := make([]byte, 3<<20)
	rand.Read(large)
	unchecked := client.Consent{Confirmed: true} // No format has such bytes, and a source would get them.
	_, err := rita.Put(ctx, testnet.Doc("tips:large"), bytes.NewReader(large), client.WriteOptions{Wait: client.Local, Timeout: 100 * time.Millisecond, Consent: unchecked})
	if err == nil {
		t.Fatal("a write that does not fit is said to be stored")
	}
	rita.AwaitStatus("to say that the disk is full", func(s client.Status) bool { return strings.Contains(strings.Join(s.Problems, ""), "full") })
	disk.SetCapacity(-1)
	hosts[0].Start()
	until(t, "writes to be taken again", func() bool {
		_, err := rita.Put(ctx, testnet.Doc("tips:later"), bytes.NewReader(large), client.WriteOptions{Wait: client.Local, Consent: unchecked})
		return err == nil
	})
}
