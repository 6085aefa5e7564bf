//go:build browser

package browser

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAWriterAnswersWhatAMergeAsks(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	people := n.typists(t, "Petrov said that the ramp was unsafe.\n\nMore to come.\n", 0, "Courts desk", "Night desk")
	a, b := people[0], people[1]
	mend := a.cut()
	a.retype("unsafe", "sound", "More to come.", "More to come. We rang Petrov.")
	a.see("On this device only")
	b.retype("Petrov", "A clerk")
	b.see("Saved on all hosts")
	mend()
	for _, who := range people {
		who.editorReads("A clerk said that the ramp was sound.\n\nMore to come. We rang Petrov.\n")
		who.see("kept from new readers", "Petrov", "check how it reads")
	}
	n.wantNoCopy(t)
	b.click("Keep the words")
	for _, who := range people {
		who.seeNo(".banner", "kept from new readers")
	}
	if open := must(n.editor.Questions(t.Context(), testnet.Doc(draft)))(t); len(open) > 0 {
		t.Errorf("%+v are still open", open)
	}
}

func TestAHeldStoryShowsInListsAndInItsWritersInbox(t *testing.T) {
	t.Parallel()
	n, ctx := newNewsroom(t), t.Context()
	n.editor.Write("Courier:other.md", "Nothing.\n", client.Saved)
	base := n.editor.Write("Courier:held.md", "We met Robin.\n\nEnd.\n", client.Saved).Version
	for _, text := range []string{"We met a clerk.\n\nEnd.\n", "We met Robin.\n\nEnd. Ask Robin.\n"} {
		must(n.editor.Put(ctx, testnet.Doc("Courier:held.md"), strings.NewReader(text), client.WriteOptions{Base: base, Fork: true}))(t)
	}
	writer := open(t, n.editor)
	writer.click("Courier")
	writer.seeIn("main", "Kept from new readers")

	newcomer := patientDevice(t, "Newcomer", n.host)
	must(newcomer.Join(ctx, must(n.editor.Grant(ctx, client.GrantRequest{Who: newcomer.Self.Card, Scope: "Courier", Level: client.Read, NoHistory: true}))(t).Link))(t)
	newcomer.AwaitText("Courier:other.md", "Nothing.\n")
	reader := open(t, newcomer)
	reader.click("Courier")
	reader.seeIn("main .sync", "1 document waits for review")
	reader.seeNo("main", "Up to date")

	writer.click("Inbox")
	writer.seeIn("main", "A story is kept from new readers")
	writer.click("Open it")
	writer.click("Keep the words")
	reader.see("held.md", "Up to date")
	writer.click("Inbox")
	writer.seeNo("main", "A story is kept from new readers")
}
