package peer_test

import (
	"context"
	"strings"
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

// Each read of each question fails in its turn.
func TestAFailedReadChangesNoAnswer(t *testing.T) {
	n, ctx, untilFailure := newPaper(t), t.Context(), new(atomic.Int64)
	story := testnet.Doc("paper:story.md")
	n.editor.Write("paper:story.md", "A draft.", client.Replicated)
	n.editor.Write("paper:story.md", "It names the source.", client.Replicated)
	n.publish("paper:story.md")
	n.editor.Stop()
	n.editor.Config.FS = unreadableDisk{store.OS, func() bool { return untilFailure.Add(-1) == 0 }}
	n.editor.Start().AwaitText("paper:story.md", "It names the source.")

	for name, isRight := range map[string]func() (bool, error){
		"log": func() (bool, error) {
			log, err := n.editor.Log(ctx, story)
			return len(log) == 2 && log[0].Current && !log[0].Locked && !log[1].Locked, err
		},
		"public copy": func() (bool, error) {
			public, err := n.editor.PublicCopy(ctx, story)
			return public.Link != "" && public.Size > 0, err
		},
	} {
		until(t, name+" to be right", func() bool { right, _ := isRight(); return right })
		for read := range int64(20) {
			untilFailure.Store(read + 1)
			if right, err := isRight(); !right && client.CodeOf(err) != client.CodeUnavailable {
				t.Errorf("%s is wrong if read %d fails, with the error %v", name, read, err)
			}
		}
		untilFailure.Store(0)
	}
}

func TestNoVersionIsWrittenByARequestInWhichAReadHasFailed(t *testing.T) {
	n, fails := newPaper(t), new(atomic.Bool)
	n.editor.Write("paper:story.md", "A draft.", client.Replicated)
	n.editor.Stop()
	n.editor.Config.FS = unreadableDisk{store.OS, fails.Load}
	n.editor.Start().AwaitText("paper:story.md", "A draft.")
	put := func(ctx context.Context) error {
		_, err := n.editor.Running.Documents.Put(ctx, testnet.Doc("paper:other.md"), strings.NewReader("More."), local)
		return err
	}

	request := n.editor.Running.WatchReads(t.Context())
	fails.Store(true)
	_, err := n.editor.Log(t.Context(), testnet.Doc("paper:story.md"))
	wantCode(t, err, client.CodeUnavailable)
	fails.Store(false)
	wantCode(t, put(request), client.CodeUnavailable)
	until(t, "a new request to be written", func() bool {
		request := n.editor.Running.WatchReads(t.Context())
		return put(request) == nil
	})
}
