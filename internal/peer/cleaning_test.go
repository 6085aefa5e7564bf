package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/metadata"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestAProgramsLeftoversReachNeitherASourceNorThePublicUnasked(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	admitSource(t, c.ana, "harbour")
	for _, name := range []string{".~lock.story.odt#", "drafts/story.md~", ".git/config"} {
		_, single := c.ana.Put(ctx, testnet.Doc("harbour:"+name), strings.NewReader("Ana"), unasked)
		_, imported := c.ana.Import(ctx, "news/@public", func(yield func(client.File, error) bool) {
			yield(client.File{Path: name, Size: 3, Content: strings.NewReader("Ana")}, nil)
		}, unasked)
		for _, err := range []error{single, imported} {
			if d := heldFor(t, err); len(d.Warnings) != 1 || d.Warnings[0].Field != "its name" {
				t.Errorf("of %s the user is told %+v", name, d)
			}
		}
	}
}

func TestErasingAFileReachesWhatAnEarlierCleanerMadeOfIt(t *testing.T) {
	n, ctx := newPaper(t), t.Context()
	n.editor.Write("paper:memo.docx", "Stands for what another cleaner made.", client.Saved)
	early := must(item.ParseID(n.publish("paper:memo.docx").Version))(t)
	space := must(authority.ParseSpaceID(must(n.editor.Spaces(ctx))(t)[0].Space))(t)
	if err := n.editor.Running.Publishing.Publications().MarkCopy(space, early, metadata.Edition-1); err != nil {
		t.Fatal(err)
	}
	named := n.editor.Write("paper:memo.docx", signedMemo(t), client.Saved)
	n.editor.Write("paper:memo.docx", "A correction.", client.Saved)
	n.publish("paper:memo.docx")
	must(n.editor.Erase(ctx, eraseOf("paper:memo.docx", named.Version)))(t)
	n.awaitPublicHistory("memo.docx", "A correction.")
}

func TestPublishingAWithdrawnStoryIsNoUpdate(t *testing.T) {
	n := newPaper(t)
	n.editor.Write("paper:story.md", "A story.", client.Saved)
	n.publish("paper:story.md")
	must(n.editor.Withdraw(t.Context(), client.WithdrawRequest{Doc: testnet.Doc("paper:story.md")}))(t)
	if again := n.publish("paper:story.md"); again.Update {
		t.Errorf("the user is told %+v", again)
	}
}
