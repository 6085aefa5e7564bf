package peer_test

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// retype saves a text as an editor that has just opened the document would.
func retype(t *testing.T, p *testnet.Peer, name, text string) error {
	t.Helper()
	doc := testnet.Doc(name)
	held := must(p.Typed(t.Context(), client.TypedRequest{Doc: doc}))(t)
	_, err := p.SaveTyped(t.Context(), client.TypedSave{
		Doc: client.Doc{Scope: doc.Scope, Resource: held.Document.Resource}, Base: held.Base, Origin: held.Origin,
		Text: text, Update: []byte(text), Whole: true, Since: time.Now(),
	})
	if written := string(must(p.ReadAll(t.Context(), doc, ""))(t)) == text; written != (err == nil) {
		t.Errorf("the save gave %v, and written is %t", err, written)
	}
	return err
}

func TestTheEditorPublishesNothing(t *testing.T) {
	n := newPaper(t)
	n.editor.Write("paper:story.md", "Checked.", client.Saved)
	link := n.publish("paper:story.md").Link
	wantCode(t, retype(t, n.editor, "paper/@public:story.md", "Unchecked."), client.CodeForbidden)
	must(0, retype(t, n.editor, "paper:story.md", "A later draft."))(t)
	n.serves(link, "Checked.")
}

func TestWhatASourcePastesIntoTheEditorIsExamined(t *testing.T) {
	t.Parallel()
	source := testnet.New(t, peer.InitOptions{Source: true})
	source.Config.Listen = ""
	must(source.Start().CreateSpace(t.Context(), client.SpaceRequest{Name: "tips", NoHosts: true}))(t)
	pasted := func(file string) string {
		return "[file](data:application/octet-stream;base64," + base64.StdEncoding.EncodeToString([]byte(file)) + ")\n"
	}
	source.Write("tips:reply.md", "Hello.", client.Local)
	must(0, retype(t, source, "tips:reply.md", "Plain words need no asking."))(t)
	if d := heldFor(t, retype(t, source, "tips:reply.md", pasted(signedMemo(t)))); d.Warnings[0].Value != clerk {
		t.Errorf("the source is told %+v", d)
	}

	// What a document already gives away does not stop the typing, and excuses nothing else.
	must(source.Put(t.Context(), testnet.Doc("tips:sent.md"), strings.NewReader(pasted(unreadFile)), confirmed))(t)
	must(0, retype(t, source, "tips:sent.md", pasted(unreadFile)+"More."))(t)
	heldFor(t, retype(t, source, "tips:sent.md", pasted(unreadFile)+pasted(signedMemo(t))))
}
