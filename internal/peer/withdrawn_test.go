package peer_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// awaitPublicHistory waits until a member can read just these texts, newest first, in a public document's history.
func (n paper) awaitPublicHistory(name string, want ...string) {
	n.Helper()
	doc := testnet.Doc("paper/@public:" + name)
	testnet.Eventually(n.T, "the history of "+name, func() error {
		log, err := n.intern.Log(n.Context(), doc)
		var got []string
		for _, v := range slices.DeleteFunc(log, func(v client.Version) bool { return v.Deleted }) {
			content, err := n.intern.Get(n.Context(), doc, v.Version)
			if err != nil {
				return err
			}
			text, _ := io.ReadAll(content) // a short one differs
			got = append(got, string(text))
			content.Close()
		}
		if err == nil && !slices.Equal(got, want) {
			err = fmt.Errorf("it has %q", got)
		}
		return err
	})
}

func TestAWithdrawnCopyLeavesThePublicHistory(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	for name, withdraw := range map[string]func(doc client.Doc){
		"withdrawn.md": func(doc client.Doc) { must(n.editor.Withdraw(ctx, client.WithdrawRequest{Doc: doc}))(t) },
		"removed.md":   func(doc client.Doc) { must(n.editor.Remove(ctx, testnet.Doc("paper/@public:"+doc.Path), local))(t) },
		"deleted-by-a-writer.md": func(doc client.Doc) {
			until(t, "the writer to know of the copy", func() bool { _, err := n.reporter.PublicCopy(ctx, doc); return err == nil })
			_, _ = n.reporter.Remove(ctx, doc, local) // it may say that an admin has yet to act
		},
	} {
		doc, link := "paper/probe:"+name, ""
		for _, text := range []string{"It names the source.", "It still does."} {
			n.editor.Write(doc, text, client.Replicated)
			link = n.publish(doc).Link
		}
		n.awaitPublicHistory(name, "It still does.", "It names the source.")
		n.serves(link, "It still does.")
		withdraw(testnet.Doc(doc))
		n.awaitPublicHistory(name)
		n.serves(link, "")
		if log := must(n.editor.Log(ctx, testnet.Doc(doc)))(t); len(log) < 2 {
			t.Errorf("the original %s has the history %+v", name, log)
		}
	}
	n.editor.Write("paper/probe:withdrawn.md", "It names nobody.", client.Replicated)
	n.serves(n.publish("paper/probe:withdrawn.md").Link, "It names nobody.")
}

func TestAWithdrawalKeepsWhatIsNowhereElse(t *testing.T) {
	n, ctx, public := newPaper(t), t.Context(), testnet.Doc("paper/@public:story.md")
	n.editor.Write("paper:story.md", "A copy.", client.Replicated)
	n.publish("paper:story.md")
	must(n.editor.Put(ctx, public, strings.NewReader("Edited in public."), confirmed))(t)
	must(n.editor.Withdraw(ctx, client.WithdrawRequest{Doc: public}))(t)
	n.awaitPublicHistory("story.md", "Edited in public.")
}
