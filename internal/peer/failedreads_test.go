package peer_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"harborline/client"
	"harborline/internal/sync/store"
	"harborline/tools/testnet"
)

// unreadableDisk fails every read while fails is set.
type unreadableDisk struct {
	store.FS
	fails *atomic.Bool
}

type unreadableFile struct {
	store.File
	fails *atomic.Bool
}

func (d unreadableDisk) Open(name string) (store.File, error) {
	file, err := d.FS.Open(name)
	return unreadableFile{file, d.fails}, err
}

func (f unreadableFile) ReadAt(p []byte, off int64) (int, error) {
	if f.fails.Load() {
		return 0, syscall.EMFILE
	}
	return f.File.ReadAt(p, off)
}

func TestAFailedReadHidesNoPublicCopyFromAWithdrawal(t *testing.T) {
	n, ctx, fails := newPaper(t), t.Context(), new(atomic.Bool)
	n.editor.Write("paper:story.md", "It names the source.", client.Replicated)
	link := n.publish("paper:story.md").Link
	n.serves(link, "It names the source.")
	story := must(n.editor.Stat(ctx, testnet.Doc("paper:story.md")))(t)
	n.editor.Stop()
	n.editor.Config.FS = unreadableDisk{store.OS, fails}
	n.editor.Start()
	n.editor.AwaitText("paper:story.md", "It names the source.")

	fails.Store(true)
	request := client.WithdrawRequest{Doc: client.Doc{Scope: story.Scope, Resource: story.Resource}}
	if _, err := n.editor.Withdraw(ctx, request); err == nil || client.CodeOf(err) == client.CodeNotFound {
		t.Errorf("while reads fail, the answer is %v", err)
	}
	fails.Store(false)
	must(n.editor.Withdraw(ctx, request))(t)
	n.serves(link, "")
}
