package peer_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"harborline/client"
	"harborline/internal/sync/store"
	"harborline/tools/testnet"
)

// unreadableDisk fails every read of which fails says so.
type unreadableDisk struct {
	store.FS
	fails func() bool
}

type unreadableFile struct {
	store.File
	fails func() bool
}

func (d unreadableDisk) Open(name string) (store.File, error) {
	file, err := d.FS.Open(name)
	return unreadableFile{file, d.fails}, err
}

func (f unreadableFile) ReadAt(p []byte, off int64) (int, error) {
	if f.fails() {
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
	n.editor.Config.FS = unreadableDisk{store.OS, fails.Load}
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

// Each read of the request fails in its turn.
func TestAFailedReadHidesNoPublicCopyFromAnErasureOrAMove(t *testing.T) {
	n, ctx, untilFailure := newPaper(t), t.Context(), new(atomic.Int64)
	newSpace(t, n.editor, "archive", n.host)
	n.editor.Write("paper:story.md", "It names the source.", client.Replicated)
	n.publish("paper:story.md")
	n.editor.Stop()
	n.editor.Config.FS = unreadableDisk{store.OS, func() bool { return untilFailure.Add(-1) == 0 }}
	n.editor.Start().AwaitText("paper:story.md", "It names the source.")

	for read := range int64(40) {
		untilFailure.Store(read + 1)
		told, err := n.editor.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("paper:story.md"), DryRun: true})
		if err == nil && len(told.Withdrawn) == 0 {
			t.Errorf("if read %d fails, the preview of an erasure is %+v", read, told)
		}
	}
	for read := range int64(40) {
		untilFailure.Store(read + 1)
		moved, err := n.editor.Move(ctx, testnet.Doc("paper:story.md"), testnet.Doc("archive:story.md"), confirmed)
		if err == nil && moved.Takedown == nil {
			t.Errorf("if read %d fails, a move is silent about the public copy", read)
		}
	}
}
