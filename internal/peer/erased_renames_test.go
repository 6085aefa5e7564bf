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

// mergedApart returns the version that merges Ana's edit with Ben's, once it is the only one that either has.
func (c *colleagues) mergedApart() string {
	c.ana.Stop()
	c.ben.Write("news:story.md", bensEdit, client.Saved)
	c.anaAlone(func() { c.ana.Write("news:story.md", anasEdit, client.Local) })
	c.ana.AwaitText("news:story.md", bothEdit)
	merge := c.stat(c.ana, "news:story.md").Version
	must(c.ana.Await(c.Context(), "news", merge, client.WriteOptions{}))(c.T)
	c.ben.Start().AwaitText("news:story.md", bothEdit)
	return merge
}

// anaAlone starts her device with no other peer running. Only the host comes back afterwards.
func (c *colleagues) anaAlone(act func()) {
	for _, p := range []*testnet.Peer{c.ben, c.cat, c.host} {
		p.Stop()
	}
	c.ana.Start()
	act()
	c.ana.Stop()
	c.host.Start()
	c.ana.Start()
}

func TestWorkThatCrossedAnErasureHidesNoEditFromBeforeIt(t *testing.T) {
	dockers := strings.NewReplacer("Workers", "Dockers").Replace
	for doc, unseen := range map[string]func(*colleagues){
		"news:final.md": func(c *colleagues) {
			must(c.ben.Move(c.Context(), testnet.Doc("news:story.md"), testnet.Doc("news:final.md"), client.WriteOptions{}))(c.T)
		},
		"news:story.md": func(c *colleagues) { c.ben.Write("news:story.md", bothEdit+"\nMore soon.\n", client.Saved) },
	} {
		for _, goesOn := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, the eraser edits one side: %t", doc, goesOn), func(t *testing.T) {
				c, want := newColleagues(t), bothEdit
				erase := eraseOf("news:story.md", c.mergedApart())
				erase.NoWait = true
				c.ana.Stop()
				unseen(c)
				c.anaAlone(func() {
					if must(c.ana.Erase(t.Context(), erase))(t); goesOn {
						side := must(c.ana.ReadAll(t.Context(), erase.Doc, c.stat(c.ana, "news:story.md").Version))(t)
						c.ana.Write("news:story.md", dockers(string(side)), client.Local)
						want = dockers(want)
					}
				})
				c.ana.AwaitText(doc, want)
			})
		}
	}
}

func TestAnUnseenRenameOfAnErasedDeclineLetsNoDeclinedEditIn(t *testing.T) {
	c, ctx, doc := newColleagues(t), t.Context(), testnet.Doc("news:story.md")
	c.cat.Stop()
	must(c.ana.Revoke(ctx, client.RevokeRequest{Who: c.cat.Self.Card, Scope: "news"}))(t)
	c.ana.Write(doc.String(), anasEdit, client.Saved)
	for _, p := range []*testnet.Peer{c.ana, c.ben, c.host} {
		p.Stop()
	}
	late := c.cat.Start().Write(doc.String(), bensEdit, client.Local)
	c.host.Start()
	c.ana.Start()
	testnet.Eventually(t, "the late edit", func() error { return errorOf(c.ana.Decline(ctx, doc, late.Version, client.WriteOptions{})) })
	c.renameCrossesErasure(c.stat(c.ana, doc.String()).Version)
	c.ana.AwaitText("news:final.md", anasEdit)
}

func TestADepartedWritersSideOfAnErasedMergeOutlastsAnUnseenRename(t *testing.T) {
	c := newColleagues(t)
	merge := c.mergedApart()
	must(c.ana.Revoke(t.Context(), client.RevokeRequest{Who: c.ben.Self.Card, Scope: "news"}))(t)
	c.ben, c.cat = c.cat, c.ben
	c.renameCrossesErasure(merge)
	c.ana.AwaitText("news:final.md", bothEdit)
}

// renameCrossesErasure starts Ben's device and has him rename the current version, which Ana erases unaware of that.
func (c *colleagues) renameCrossesErasure(version string) {
	erase := eraseOf("news:story.md", version)
	erase.NoWait = true
	c.ben.Start()
	until(c.T, "the version to reach Ben", func() bool {
		now, err := c.ben.Stat(c.Context(), erase.Doc)
		return err == nil && now.Version == version
	})
	c.ana.Stop()
	must(c.ben.Move(c.Context(), erase.Doc, testnet.Doc("news:final.md"), client.WriteOptions{}))(c.T)
	c.anaAlone(func() { must(c.ana.Erase(c.Context(), erase))(c.T) })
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

// The rename has the erased text, so it must be somewhere that people look.
func TestAnUnseenRenameOfAnOnlyVersionWaitsForReviewAndCanBeErased(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.ben.Stop()
	c.renameCrossesErasure(c.story.Version)
	rename := c.awaitReview(c.ana, 1)[0].Version
	wantCode(t, errorOf(c.ana.ReadAll(ctx, testnet.Doc("news:final.md"), "")), client.CodeNotFound)
	must(c.ana.Erase(ctx, eraseOf("news:final.md", "")))(t)
	c.awaitReview(c.ana, 0)
	c.ben.Start()
	until(t, "Ben to erase it", func() bool {
		_, err := c.ben.ReadAll(ctx, client.Doc{Scope: "news", Resource: c.story.Resource}, rename)
		return client.CodeOf(err) == client.CodeNotFound
	})
}
