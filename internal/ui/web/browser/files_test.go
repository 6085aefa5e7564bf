//go:build browser

package browser

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/tools/testnet"
)

func (b *tab) upload(name, content string) {
	b.t.Helper()
	file := filepath.Join(b.t.TempDir(), name)
	b.check(os.WriteFile(file, []byte(content), 0o600))
	b.see("Upload")
	b.do(chromedp.SetUploadFiles(chromedp.CSS("input[type=file]"), []string{file}))
}

func TestUploadReplaceMoveAndDownload(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	must(n.editor.CreateGroup(t.Context(), "Courier/Investigations"))(t)
	const name = "relevé n°2.bin"
	content := strings.Repeat("\x00\xff\r\nrecording", 300_000)
	b := open(t, n.editor)
	b.click("Investigations")
	b.upload(name, "first")
	n.editor.AwaitText("Courier/Investigations:"+name, "first")
	b.see("Added 1 file")
	b.upload(name, content)
	b.submit("Replace")
	n.editor.AwaitText("Courier/Investigations:"+name, content)
	b.click(name)
	b.see("This file has no preview")
	b.click("Download")
	b.downloaded(name, content)

	b.click("Rename or move")
	b.set("path", "evidence/tape.bin")
	b.set("scope", "Courier")
	b.click("Save")
	b.see("Show it to more people?")
	b.seeIn("dialog .warnings", "Reporter")
	b.click("Go ahead")
	n.reporter.AwaitText("Courier:evidence/tape.bin", content)
	b.seeIn(".crumbs", "evidence")
	b.click("Courier")
	b.click("evidence")
	b.see("tape.bin", "All documents")
}

func TestAReloadNamesTheUploadsThatItDropped(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b := open(t, n.editor)
	b.click("Courier")
	b.upload("notes.txt", "Short.")
	b.see("Added 1 file")
	must(chromedp.Call(b.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
		MatchedNetworkConditions: []*network.Conditions{{DownloadThroughput: -1, UploadThroughput: 50_000}},
	}))(t)
	b.upload("interview.wav", strings.Repeat("sound", 4<<20))
	b.see("Uploading interview.wav")
	b.do(chromedp.Reload())
	b.see("before 1 upload finished: interview.wav.")
	b.inspect("dropped-upload")
	if _, err := n.editor.Stat(t.Context(), testnet.Doc("Courier:interview.wav")); client.CodeOf(err) != client.CodeNotFound {
		t.Errorf("part of the file became a document: %v", err)
	}
	b.click("Dismiss")
	b.do(chromedp.Reload())
	b.see("notes.txt")
	b.seeNo("body", "interview.wav")
}

func TestOthersTextStaysTextAndFetchesNothing(t *testing.T) {
	t.Parallel()
	outside := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the browser fetched %s", r.URL) }))
	defer outside.Close()
	n := newNewsroom(t)
	const markup = `<img src=x onerror=alert(1)>`
	page := `<script>alert(1)</script><img src="` + outside.URL + `/raw.png">`
	var dot bytes.Buffer
	if err := png.Encode(&dot, image.NewGray(image.Rect(0, 0, 7, 7))); err != nil {
		t.Fatal(err)
	}
	must(n.editor.RenameContact(t.Context(), client.RenameContactRequest{Who: n.reporter.Self.Card, Name: markup}))(t)
	must(n.editor.CreateGroup(t.Context(), "Courier/"+markup))(t)
	n.reporter.Write("Courier:map one.png", dot.String(), client.Saved)
	n.reporter.Write("Courier:page.html", page, client.Saved)
	n.reporter.Write("Courier:drawing.svg", `<svg xmlns="http://www.w3.org/2000/svg" onload="alert(1)"/>`, client.Saved)
	n.reporter.Write("Courier:"+markup+".md", page+"\n\n![tracker]("+outside.URL+"/pixel.png) ![map](map%20one.png) ![drawing](drawing.svg)\n\n"+
		"[a site]("+outside.URL+") [a script](javascript:alert(1)) [the page](page.html)", client.Saved)

	b := open(t, n.editor)
	b.click(markup + ".md")
	b.seeIn(".prose", page)
	b.until(`() => [...document.querySelectorAll('.prose img')].map(img => img.naturalWidth).join() === '7'`)
	b.inspect("inert")
	b.click("a site")
	b.see("Leave Harborline?", outside.URL)
	b.submit("Cancel")
	b.click("a script")
	b.see("This link cannot be opened")
	b.submit("Done")
	b.click("the page")
	b.editorReads(page)
	b.click("Download")
	b.downloaded("page.html", page)
	b.click("History")
	b.seeIn(".versions", markup)
	b.seeIn(".change", page)
	b.click("Who can see this")
	b.seeIn(".graph", markup)
	b.press("k", chromedp.ModifierCtrl)
	b.press("alert")
	b.seeIn(".snippet", "<script>")
}

func TestAFileMovedToAWiderFolderWaitsForConsent(t *testing.T) {
	t.Parallel()
	n, narrow, wide := newNewsroom(t), t.TempDir(), t.TempDir()
	must(n.editor.CreateGroup(t.Context(), "Courier/Investigations"))(t)
	n.editor.Write("Courier/Investigations:tip.md", story, client.Saved)
	must(n.editor.AddFolder(t.Context(), narrow, "Courier/Investigations"))(t)
	must(n.editor.AddFolder(t.Context(), wide, "Courier"))(t)
	b := open(t, n.editor)
	testnet.Eventually(t, "the file", func() error { return os.Rename(filepath.Join(narrow, "tip.md"), filepath.Join(wide, "tip.md")) })
	b.click("Review")
	b.see("tip.md would reach more people")
	n.editor.Write("Courier/Investigations:tip.md", "Nothing.", client.Saved)
	b.see("bring back")
	b.click("Share it with")
	n.reporter.AwaitText("Courier:tip.md", story)
}

func TestASaveThatWouldUndoACutIsAnsweredUnderReview(t *testing.T) {
	t.Parallel()
	const named, cut = "The source is Robin.", "The source is a clerk."
	n, file := newNewsroom(t), filepath.Join(t.TempDir(), "tip.md")
	awaitFile := func(want string) {
		testnet.Eventually(t, "the file", func() error {
			if got, err := os.ReadFile(file); string(got) != want {
				return fmt.Errorf("it has %q (%w)", got, err)
			}
			return nil
		})
	}
	must(n.editor.AddFolder(t.Context(), filepath.Dir(file), "Courier"))(t)
	n.editor.Write("Courier:tip.md", named, client.Saved)
	n.editor.Write("Courier:tip.md", cut, client.Saved)
	b := open(t, n.editor)
	b.click("Inbox")
	saveAgain := func() {
		b.see("Nothing waits for you") // first, since a file that is being read is not discarded
		awaitFile(cut)
		if err := os.WriteFile(file, []byte(named+" More."), 0o600); err != nil {
			t.Fatal(err)
		}
		b.see("tip.md may bring back what was removed")
		b.see("“Robin”")
	}
	saveAgain()
	b.click("Discard my file")
	b.click("Discard")
	saveAgain()
	b.click("Send it anyway")
	n.reporter.AwaitText("Courier:tip.md", named+" More.")
}

func TestSendingSeveralHeldFilesAtOnce(t *testing.T) {
	t.Parallel()
	n, dir := newNewsroom(t), t.TempDir()
	must(n.editor.AddFolder(t.Context(), dir, "Courier"))(t)
	for _, tape := range []string{"\x00her voice", "\x00an actor's"} {
		n.editor.Write("Courier:tape", tape, client.Saved)
		testnet.Eventually(t, "the file", func() error {
			if got, err := os.ReadFile(filepath.Join(dir, "tape")); string(got) != tape {
				return fmt.Errorf("it has %q (%w)", got, err)
			}
			return nil
		})
	}
	names := []string{"horn", "gulls"}
	for _, name := range names {
		must(0, os.WriteFile(filepath.Join(dir, name), []byte("\x00"+name), 0o600))(t)
	}
	b := open(t, n.editor)
	b.click("Inbox")
	b.see("2 files may bring back what was removed")
	b.click("Send them all")
	for _, name := range names {
		n.reporter.AwaitText("Courier:"+name, "\x00"+name)
	}
}

func TestChoosingBetweenFilesThatCannotMerge(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	n.editor.Write("Courier:tape.bin", "\x00first", client.Saved)
	n.reporter.AwaitText("Courier:tape.bin", "\x00first")
	first := must(n.reporter.Stat(t.Context(), testnet.Doc("Courier:tape.bin")))(t)
	for _, text := range []string{"\x00one", "\x00two"} {
		must(n.reporter.Put(t.Context(), testnet.Doc("Courier:tape.bin"), strings.NewReader(text), client.WriteOptions{Base: first.Version, Fork: true}))(t)
	}
	other := map[string]string{"\x00one": "\x00two", "\x00two": "\x00one"}[string(must(n.reporter.ReadAll(t.Context(), testnet.Doc("Courier:tape.bin"), ""))(t))]
	b := open(t, n.editor)
	b.click("Edited in two places")
	b.click("Choose one")
	b.click("Made at the same time")
	b.click("Keep this one")
	n.reporter.AwaitText("Courier:tape.bin", other)
	b.see("This file has no preview")
	b.seeNo("main", "two places")
}

func TestTheRenameDialogDoesNotUndoAColleaguesRename(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	n.editor.Write("Courier:ines.md", "A tip.\n", client.Saved)
	b := open(t, n.editor)
	b.click("ines.md")
	b.click("Rename or move")
	b.set("path", "old/ines.md")
	must(n.editor.Move(ctx, testnet.Doc("Courier:ines.md"), client.Doc{Path: "tip.md"}, client.WriteOptions{}))(t)
	b.click("Save")
	b.see("has just renamed it")
	must(n.editor.Stat(ctx, testnet.Doc("Courier:tip.md")))(t)
	b.set("path", "old/tip.md")
	b.click("Save")
	n.reporter.AwaitText("Courier:old/tip.md", "A tip.\n")
}
