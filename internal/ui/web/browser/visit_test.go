//go:build browser

package browser

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"harborline/client"
	"harborline/tools/testnet"
)

// signedMemo writes a Word file whose properties name its author.
func signedMemo(t *testing.T) string {
	t.Helper()
	var file bytes.Buffer
	parts := zip.NewWriter(&file)
	for _, part := range [][2]string{
		{"[Content_Types].xml", `<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"/>`},
		{"word/document.xml", `<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body><w:p><w:r><w:t>Pay it.</w:t></w:r></w:p></w:body></w:document>`},
		{"docProps/core.xml", `<cp:coreProperties xmlns:cp="http://schemas.openxmlformats.org/package/2006/metadata/core-properties" xmlns:dc="http://purl.org/dc/elements/1.1/"><dc:creator>The Clerk</dc:creator></cp:coreProperties>`},
	} {
		must(must(parts.CreateHeader(&zip.FileHeader{Name: part[0]}))(t).Write([]byte(part[1])))(t)
	}
	path := filepath.Join(t.TempDir(), "memo.docx")
	if err := parts.Close(); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func (b *tab) say(text string) {
	b.t.Helper()
	b.set("text", text)
	b.click("Send")
	b.seeIn(".conversation .mine", text)
}

func TestASourceSendsAndTalksAndLeavesNothing(t *testing.T) {
	t.Parallel()
	n, m, ctx := newNewsroom(t), newMachine(t), t.Context()
	lost := must(n.reporter.InviteSource(ctx, client.SourceRequest{Name: "Tip line", Confirmed: true}))(t).Link
	reporter := open(t, n.reporter)
	reporter.click("Tip line")
	reporter.click("Conversation")
	reporter.click("Replace the link")
	reporter.submit("Create a new link")
	reporter.see("Send this invitation")
	link := reporter.text("dialog .copy input")
	reporter.submit("Done")

	b, visit := m.start("Source")
	b.set("way_in", lost) // in the wrong place, which must not make an identity
	b.click("Continue")
	b.see("Send to a reporter")
	b.inspectWidths("source-begin")
	b.click("Directly")
	b.click("Connect")
	b.see("The invitation was withdrawn")
	b.click("Start again")
	b.click("I am a source")
	b.set("link", link)
	b.click("Directly")
	b.click("Connect")
	b.see("Your code", "Nothing has been sent yet")
	code := b.text(".passcode")
	b.say("The <b>second</b> invoice was backdated.")
	memo := signedMemo(t)
	for _, name := range []string{"memo.docx", "memo (2).docx"} {
		b.do(chromedp.SetUploadFiles(chromedp.CSS("input[type=file]"), []string{memo}))
		b.seeIn(".conversation .mine", name)
	}
	reporter.seeIn(".conversation", "The <b>second</b> invoice was backdated.")
	reporter.seeIn(".conversation", "memo (2).docx")
	sent := must(n.reporter.ReadAll(ctx, testnet.Doc("Tip line:memo.docx"), ""))(t)
	wantUnsigned(t, sent)
	b.click("memo.docx")
	b.submit("Save it")
	b.downloaded("memo.docx", string(sent))
	reporter.say("Who signed it?")
	b.seeIn(".conversation", "Who signed it?")
	b.seeNo("main", "Not sent yet")
	b.click("Safety code")
	reporter.inspectWidths("conversation")
	reporter.click("Safety code")
	b.seeIn(".safety", " ")
	reporter.seeIn(".safety", b.text(".safety"))
	b.inspectWidths("source-conversation")
	b.until(`() => localStorage.length === 0 && Object.keys(sessionStorage).join() === 'token'`)
	if left := m.files(); len(left) > 0 {
		t.Errorf("during the visit the machine has %v", left)
	}
	b.click("Leave")
	b.see("You have left")
	visit.endsWell(t)

	n.reporter.Write("Tip line:questions.md", "Is there a third?", client.Saved)
	n.reporter.Stop()
	visit = m.run()
	b.do(chromedp.Navigate(m.opened()))
	b.click("I am a source")
	b.set("link", n.host.Config.Listen)
	b.click("I have been here before")
	b.set("code", strings.ToUpper(code))
	b.click("Directly")
	b.click("Connect")
	b.see("was backdated", "Is there a third?")
	visit.kill()
	b.see("You have left")
	if left := m.files(); len(left) > 0 {
		t.Errorf("after a crash the machine has %v", left)
	}
}

func TestASourceGetsCleanFilesAndIsToldOfAWrongCodeAndOfTheEnd(t *testing.T) {
	t.Parallel()
	n, m, ctx := newNewsroom(t), newMachine(t), t.Context()
	link := must(n.reporter.InviteSource(ctx, client.SourceRequest{Name: "Tip line", Confirmed: true}))(t).Link
	b, _ := m.start("Source")
	connect := func(code string) {
		b.click("I am a source")
		b.set("link", link)
		if code != "" {
			b.click("I have been here before")
			b.set("code", code)
		}
		b.click("Directly")
		b.click("Connect")
	}
	connect("")
	b.see("Your code", "Nothing has been sent yet")
	words := strings.Fields(b.text(".passcode"))

	reporter := open(t, n.reporter)
	reporter.click("Tip line")
	reporter.click("Conversation")
	reporter.see("Send files")
	reporter.do(chromedp.SetUploadFiles(chromedp.CSS("input[type=file]"), []string{signedMemo(t)}))
	reporter.see("A cleaned copy was written")
	b.seeIn(".conversation", "memo.docx")
	wantUnsigned(t, must(n.reporter.ReadAll(ctx, testnet.Doc("Tip line:memo.docx"), ""))(t))

	b.do(chromedp.Navigate(must(evaluate[string](b, `async () => (await (await import('/api.js')).call('source/back')).url`))(t)))
	connect(strings.Join(append(slices.Clone(words[1:]), words[0]), " "))
	b.see("This is not the code that the link was used with", "Check the words and their order")
	b.seeNo("body", "revoke")
	b.inspect("source-wrong-code")
	b.click("Start again")
	connect(strings.Join(words, " "))
	b.seeIn(".conversation", "memo.docx")

	must(n.reporter.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "Tip line", Waiting: client.Waiting{Timeout: client.Duration(testnet.Patience)}}))(t)
	for range 2 { // on the page that is open, and on coming back
		b.see("The reporter has closed this conversation")
		b.until(`() => !document.querySelector('.compose, .conversation')`)
		b.inspect("source-closed")
		b.click("Start again")
		connect(strings.Join(words, " "))
	}
}

// wantUnsigned checks a copy of [signedMemo].
func wantUnsigned(t *testing.T, sent []byte) {
	t.Helper()
	for _, part := range must(zip.NewReader(bytes.NewReader(sent), int64(len(sent))))(t).File {
		var text bytes.Buffer
		if must(text.ReadFrom(must(part.Open())(t)))(t); strings.Contains(text.String(), "The Clerk") {
			t.Errorf("%s of the file that was sent names its author", part.Name)
		}
	}
}
