package peer_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestARenameThatDoesNotSaySoBringsNoErasedTextBack(t *testing.T) {
	for want, redacted := range map[string]bool{draft: false, bensEdit: true} {
		t.Run(fmt.Sprint(redacted), func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			named := c.ana.Write("news:story.md", anasEdit, client.Saved)
			c.ben.AwaitText("news:story.md", anasEdit)
			c.apart(func() {
				if redacted {
					c.ana.Write("news:story.md", bensEdit, client.Saved)
				}
				must(c.ana.Erase(ctx, eraseOf("news:story.md", named.Version)))(t)
			}, func() { // as release 0.4.0 wrote it: an edit that keeps every chunk
				at, v := located(t, c.ben, "news:story.md"), c.ben.Running.Documents.Vault
				old := must(v.Stat(at.Scope, at.Resource, item.ID{}))(t)
				w := vault.Write{Resource: at.Resource, Path: "final.md", Time: old.Time}
				if renamed := must(v.Put(ctx, at.Scope, w, strings.NewReader(anasEdit)))(t); renamed.Action != document.Saved || len(renamed.Blobs) > 0 {
					t.Fatalf("the rename is %+v", renamed)
				}
			})
			c.cat.AwaitText("news:final.md", want)
			c.awaitPaths(c.cat, "news", "final.md")
		})
	}
}

func TestBothSidesOfAnErasedMergeOutlastAnUnseenRename(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.apart(func() { c.ana.Write("news:story.md", anasEdit, client.Saved) }, func() { c.ben.Write("news:story.md", bensEdit, client.Local) })
	at, settler := located(t, c.ana, "news:story.md"), c.ana.Running.Documents.Settler()
	until(t, "both edits to reach Ana", func() bool { return len(settler.Heads(at.Scope, at.Resource)) == 2 })
	until(t, "the merge", func() bool { return settler.Merge(ctx, at.Scope, at.Resource) == nil })
	c.ben.AwaitText("news:story.md", bothEdit)
	merge := c.stat(c.ana, "news:story.md").Version
	c.apart(func() { must(c.ana.Erase(ctx, eraseOf("news:story.md", merge)))(t) }, func() {
		must(c.ben.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news:final.md"), local))(t)
	})
	until(t, "the rename to be replaced", func() bool {
		now, err := c.ana.Running.Documents.Vault.Stat(at.Scope, at.Resource, item.ID{})
		return err == nil && now.Path == "final.md" && now.Action != document.Renamed
	})
	c.ana.AwaitText("news:final.md", bothEdit)
}

func TestALightDeviceReadsASalvagedTextThatItDroppedBeforeARestart(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	ana, phone := testnet.Device(t, "Ana", hosts...), testnet.Device(t, "Phone", hosts...)
	noise := func(size int) string {
		content := make([]byte, size)
		rand.Read(content)
		return string(content)
	}
	newSpace(t, ana, "news", hosts...)
	ana.Share(phone, "news", client.Write)
	text := noise(2600)
	first := ana.Write("news:draft", text, client.Replicated)
	must(ana.Move(ctx, testnet.Doc("news:draft"), testnet.Doc("news:story"), client.WriteOptions{}))(t)
	phone.AwaitText("news:story", text)
	must(ana.Erase(ctx, eraseOf("news:story", first.Version)))(t)
	until(t, "the phone to erase it", func() bool { return len(must(ana.Erasures(ctx, "news"))(t)[0].Pending) == 0 })

	must(phone.SetSettings(ctx, client.Settings{FollowStrangers: true, Budget: 1000}))(t)
	phone.AwaitStatus("to drop the story", func(s client.Status) bool { return s.Spaces[0].AbsentBytes > 0 })
	if !must(phone.Stat(ctx, testnet.Doc("news:story")))(t).OnlineOnly {
		t.Error("the story is said to be on the phone")
	}
	phone.AwaitText("news:story", text)
	phone.Stop()
	phone.Start().AwaitText("news:story", text)
}
