package peer_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/internal/app/guard/handouts"
	"harborline/internal/app/local/home"
	"harborline/tools/testnet"
)

func TestWhatWasReadFromANarrowerScopeIsHeldWhenItComesBack(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	rita, editor := testnet.Device(t, "rita", hosts...), testnet.Device(t, "editor", hosts...)
	newSpace(t, rita, "paper")
	newSpace(t, rita, "own")
	must(rita.CreateGroup(ctx, "paper/desk"))(t)
	rita.Share(editor, "paper", client.Read)
	short, long := "The clerk is called Ines.", strings.Repeat("The clerk kept the invoices. ", 90_000)
	for name, text := range map[string]string{"short": short, "long": long} {
		rita.Write("paper/desk:"+name, text, client.Local)
		rita.AwaitText("paper/desk:"+name, text)
	}
	rita.Stop()
	rita.Start()

	dir := t.TempDir()
	must(rita.AddFolder(ctx, dir, "paper"))(t)
	for name, text := range map[string]string{"short": short, "long": long} {
		_, err := rita.Put(ctx, testnet.Doc("paper:"+name), strings.NewReader(text), local)
		wantCode(t, err, client.CodeHeld)
		_, err = rita.Import(ctx, "paper", func(yield func(client.File, error) bool) {
			yield(client.File{Path: name, Size: int64(len(text)), Content: strings.NewReader(text)}, nil)
		}, local)
		wantCode(t, err, client.CodeHeld)
		must(io.Discard, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))(t)
		rita.Write("own:"+name, text, client.Local) // Nobody new reads that.
	}
	until(t, "the folder to hold both", func() bool { return len(must(rita.Folders(ctx))(t)[0].Problems) == 2 })
	if listed := must(rita.List(ctx, "paper", client.ListOptions{}))(t); len(listed) > 0 {
		t.Errorf("the wider scope has %+v", listed)
	}
	must(rita.Put(ctx, testnet.Doc("paper:agreed"), strings.NewReader(long), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
	editor.AwaitText("paper:agreed", long)

	must(rita.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("paper/desk:short")}))(t)
	rita.Stop()
	var kept []byte
	for _, path := range must(filepath.Glob(filepath.Join(rita.Config.Home, home.HandoutsDir, "*")))(t) {
		kept = append(kept, must(os.ReadFile(path))(t)...)
	}
	for text, want := range map[string]int{short: 0, long: 1} {
		if head := handouts.HeadOf([]byte(text)); bytes.Count(kept, head[:]) != want {
			t.Errorf("after one of two was erased, the home does not have %d sums of %.30q", want, text)
		}
	}
}

func TestOnlyTheSameFileOnShowNowExcusesADownloadFromANarrowerScope(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	rita, editor := testnet.Device(t, "rita", hosts...), testnet.Device(t, "editor", hosts...)
	newSpace(t, rita, "paper")
	must(rita.CreateGroup(ctx, "paper/desk"))(t)
	rita.Share(editor, "paper", client.Read)
	download := func(doc, text string) {
		rita.Write(doc, text, client.Local)
		rita.AwaitText(doc, text)
	}
	for _, padding := range []int{0, 5000} {
		for name, want := range map[string]client.Code{"same": "", "deleted": client.CodeHeld, "erased": client.CodeHeld, "redacted": client.CodeHeld, "cut": client.CodeHeld, "cut in both": client.CodeHeld} {
			path := fmt.Sprint(name, padding)
			redacted := path + strings.Repeat(" A payment to the harbour.", padding)
			text, wide := redacted+" The clerk is called Ines.", "paper:"+path
			download(wide, cmp.Or(map[string]string{"cut": redacted, "cut in both": redacted}[name], text))
			rita.Write("paper/desk:"+path, text, client.Local)
			switch name {
			case "deleted":
				must(rita.Remove(ctx, testnet.Doc(wide), local))(t)
			case "erased":
				must(rita.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(wide)}))(t)
			case "redacted":
				rita.Write(wide, redacted, client.Local)
			}
			if rita.AwaitText("paper/desk:"+path, text); name == "cut in both" {
				download("paper/desk:"+path, redacted)
			}
			if _, err := rita.Put(ctx, testnet.Doc(wide+"-again"), strings.NewReader(text), local); client.CodeOf(err) != want {
				t.Errorf("%s: got %v, want %q", path, err, want)
			}
		}
	}
}

func TestTheGuardCountsADocumentsGuestsAmongItsReaders(t *testing.T) {
	t.Parallel()
	ctx, s, story := t.Context(), shareStory(t, client.Read), testnet.Doc(storyDoc)
	const plan, told = "Nobody outside may know.", "One.\n\nTwo.\n\nThree.\n"
	s.editor.AwaitText("paper:secret-plan.md", plan)
	_, err := s.editor.Put(ctx, story, strings.NewReader(plan), local)
	if held := heldFor(t, err); !slices.Equal(held.Readers, []string{"gus"}) {
		t.Errorf("the new readers are %q", held.Readers)
	}
	must(s.editor.Put(ctx, testnet.Doc("paper:second-plan.md"), strings.NewReader(plan), local))(t)
	must(s.editor.Put(ctx, story, strings.NewReader(told), local))(t)

	file := filepath.Join(filepath.Dir(syncedFile(t, s.editor, "paper", "secret-plan.md")), "port", "story.md")
	until(t, "the story's file", func() bool { _, err := os.Stat(file); return err == nil })
	must(0, os.WriteFile(file, []byte(plan), 0o600))(t)
	awaitFolderProblem(t, s.editor, client.ProblemHeld, "port/story.md")
}

func TestTheGuardKnowsADownloadInACommitAndAfterACrash(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	const memo = "The clerk is called Ines."
	n.editor.Write("paper/probe:memo.md", memo, client.Saved)
	n.editor.AwaitText("paper/probe:memo.md", memo)
	_, err := n.editor.Commit(ctx, testnet.Doc("paper:memo.md"), []client.Piece{client.NewChunk([]byte(memo))}, local)
	wantCode(t, err, client.CodeHeld)

	// A crash leaves the record's files as they are now, without what a clean stop adds.
	atCrash := map[string][]byte{}
	pattern := filepath.Join(n.editor.Config.Home, home.HandoutsDir, "*")
	for _, path := range must(filepath.Glob(pattern))(t) {
		atCrash[path] = must(os.ReadFile(path))(t)
	}
	n.editor.Stop()
	for _, path := range must(filepath.Glob(pattern))(t) {
		must(0, os.Remove(path))(t)
	}
	for path, content := range atCrash {
		must(0, os.WriteFile(path, content, 0o600))(t)
	}
	_, err = n.editor.Start().Put(ctx, testnet.Doc("paper:memo.md"), strings.NewReader(memo), local)
	wantCode(t, err, client.CodeHeld)
}

func TestTheGuardKnowsTheFilesOfANarrowerFolderWhetherOrNotTheyAreSent(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	texts := map[string]string{"short": "The clerk is called Ines.", "middling": strings.Repeat("An invoice. ", 4000), "long": strings.Repeat("A recording. ", 90_000)}
	for name, text := range texts {
		n.reporter.Write("paper/probe:"+name, text, client.Saved)
	}
	n.reporter.Write("paper:news.md", "News.", client.Saved)
	narrow, wide := t.TempDir(), filepath.Dir(syncedFile(t, n.editor, "paper", "news.md"))
	must(n.editor.AddFolder(ctx, narrow, "paper/probe"))(t)
	for name, text := range texts {
		until(t, "the file", func() bool { got, _ := os.ReadFile(filepath.Join(narrow, name)); return string(got) == text })
		_, err := n.editor.Put(ctx, testnet.Doc("paper:"+name), strings.NewReader(text), local)
		wantCode(t, err, client.CodeHeld)
	}

	must(0, os.Remove(filepath.Join(narrow, foldersync.MarkerName)))(t) // which pauses the folder, so that it sends nothing more
	for name, text := range texts {
		for _, dir := range []string{narrow, wide} {
			must(0, os.WriteFile(filepath.Join(dir, "new-"+name), []byte("Unsent. "+text), 0o600))(t)
		}
		awaitFolderProblem(t, n.editor, client.ProblemHeld, "new-"+name)
	}
	must(0, os.WriteFile(filepath.Join(wide, "other.md"), []byte("This is in no other folder."), 0o600))(t)
	n.intern.AwaitText("paper:other.md", "This is in no other folder.")
}

func TestTheGuardRemembersADownloadThatWasThinnedButKeepsNoSumAfterAnErasure(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	rita, editor := testnet.Device(t, "rita", hosts...), testnet.Device(t, "editor", hosts...)
	newSpace(t, rita, "paper")
	must(rita.CreateGroup(ctx, "paper/desk"))(t)
	rita.Share(editor, "paper", client.Read)
	const name, downloaded = "paper/desk:tip.md", "The clerk who saw the payment is called Ines. So. So. So. "
	first := rita.Write(name, "A tip.", client.Saved).Version
	doc, version := must(rita.Stat(ctx, testnet.Doc(name)))(t), first
	for i := range 12 {
		if version = must(rita.Running.Type(doc, "The clerk who saw the payment is called Ines. "+strings.Repeat("So. ", i), version))(t); i == 3 {
			rita.AwaitText(name, downloaded)
		}
	}
	must(rita.Await(ctx, "paper", version, client.WriteOptions{}))(t)
	sweep(t, rita, time.Hour)
	until(t, "the saves to go", func() bool { return len(must(rita.Log(ctx, testnet.Doc(name)))(t)) == 2 })
	putAfterRestart := func() error {
		rita.Stop()
		_, err := rita.Start().Put(ctx, testnet.Doc("paper:tip.md"), strings.NewReader(downloaded), local)
		return err
	}
	wantCode(t, putAfterRestart(), client.CodeHeld)
	must(rita.Erase(ctx, eraseOf(name, first)))(t)
	must(0, putAfterRestart())(t)
}

func TestTheGuardKnowsADownloadHoweverManyFollowIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads thousands of documents")
	}
	const memo, readers, each = "The clerk is called Ines.", 32, 260
	n, ctx := newPaper(t), t.Context()
	must(n.editor.CreateSpace(ctx, client.SpaceRequest{Name: "leak", NoHosts: true}))(t)
	must(n.editor.Import(ctx, "leak", func(yield func(client.File, error) bool) {
		for i := range readers * each {
			if text := fmt.Sprint("This is invoice number ", i); !yield(client.File{Path: fmt.Sprint(i), Size: int64(len(text)), Content: strings.NewReader(text)}, nil) {
				return
			}
		}
	}, local))(t)
	n.editor.Write("paper/probe:memo.md", memo, client.Saved)
	n.editor.AwaitText("paper/probe:memo.md", memo)
	var all sync.WaitGroup
	for reader := range readers {
		all.Go(func() {
			for i := range each {
				if _, err := n.editor.ReadAll(ctx, client.Doc{Scope: "leak", Path: fmt.Sprint(reader*each + i)}, ""); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	n.editor.Stop()
	_, err := n.editor.Start().Put(ctx, testnet.Doc("paper:memo.md"), strings.NewReader(memo), local)
	wantCode(t, err, client.CodeHeld)
}

func TestTheGuardKnowsADownloadAfterTheStoreIsLost(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	const memo = "The clerk is called Ines."
	n.editor.Write("paper:news.md", "News.", client.Replicated)
	n.editor.Write("paper/probe:memo.md", memo, client.Replicated)
	n.editor.AwaitText("paper/probe:memo.md", memo)
	awaitNames(t, n.editor, n.host)
	n.editor.Stop()
	n.host.Stop()
	must(0, os.RemoveAll(filepath.Join(n.editor.Config.Home, home.StoreDir)))(t)
	n.editor.Start().Stop()
	n.host.Start()
	n.editor.Start().AwaitText("paper:news.md", "News.")
	_, err := n.editor.Put(ctx, testnet.Doc("paper:memo.md"), strings.NewReader(memo), local)
	wantCode(t, err, client.CodeHeld)
}

func TestTheGuardKnowsADownloadThatAnEarlierReleaseRecorded(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	const memo = "The clerk is called Ines."
	written, head := n.editor.Write("paper/probe:memo.md", memo, client.Saved), handouts.HeadOf([]byte(memo))
	in, path := must(n.editor.Resolve(ctx, "paper/probe"))(t), filepath.Join(n.editor.Config.Home, "read.json")
	n.editor.Stop()
	must(0, os.WriteFile(path, must(json.Marshal([]map[string]any{{"space": in.Space, "scope": in.Scope, "version": written.Version, "head": head[:], "turn": 1}}))(t), 0o600))(t)
	n.editor.Start().Stop()
	if _, err := os.Stat(path); err == nil {
		t.Error("the old file stays, where no erasure reaches it")
	}
	_, err := n.editor.Start().Put(ctx, testnet.Doc("paper:memo.md"), strings.NewReader(memo), local)
	wantCode(t, err, client.CodeHeld)
}

func TestTheGuardKnowsWorkThatWasKeptWhenAccessWasLost(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	const memo = "The clerk is called Ines."
	n.reporter.Write("paper/probe:first.md", "First.", client.Saved)
	online := offline(n.reporter)
	must(n.editor.Revoke(ctx, client.RevokeRequest{Who: n.reporter.Self.Card, Scope: "paper/probe"}))(t)
	n.reporter.Write("paper/probe:memo.md", memo, client.Local)
	online()
	until(t, "the work to be kept", func() bool { return len(must(n.reporter.Unsaved(ctx))(t)) == 1 })
	n.reporter.Stop()
	_, err := n.reporter.Start().Put(ctx, testnet.Doc("paper:memo.md"), strings.NewReader(memo), local)
	wantCode(t, err, client.CodeHeld)
}
