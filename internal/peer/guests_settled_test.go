package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestAGuestsConflictCopyOfTheirOwnEditGoesWithTheTeams(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const named, his, cut = "Two of Ines's ships came.\n", "Two of Ines's boats came.\n", "Two ferries came.\n"
		ctx, s := t.Context(), shareStory(t, client.Write)
		s.editor.Write(storyDoc, named, client.Saved)
		s.gus.AwaitText(s.copy, named)
		at, docs := located(t, s.gus, s.copy), s.gus.Running.Documents
		base := must(docs.Vault.Stat(at.Scope, at.Resource, item.ID{}))(t).Version
		s.editor.Write(storyDoc, cut, client.Saved)
		s.gus.AwaitText(s.copy, cut)
		s.editor.Stop()
		passed := must(docs.Vault.Stat(at.Scope, at.Resource, item.ID{}))(t).Version
		edit := must(docs.Vault.Put(ctx, at.Scope, vault.Write{Resource: at.Resource, Parents: []item.ID{base}}, strings.NewReader(his)))(t).Version
		must(0, docs.Settler().Join(ctx, at.Scope, at.Resource, []item.ID{passed, edit}))(t)
		hasName := func() bool {
			time.Sleep(time.Minute)
			return strings.Contains(wordsFor(t, s.gus, s.group), "Ines")
		}
		s.editor.Start()
		if !hasName() {
			t.Fatal("his edit has gone before the team has looked at it")
		}
		for _, doc := range must(s.editor.List(ctx, "paper", client.ListOptions{}))(t) {
			if vault.IsConflictName(doc.Path) {
				wantText(t, s.editor, "paper:"+doc.Path, his)
				must(s.editor.Remove(ctx, testnet.Doc("paper:"+doc.Path), client.WriteOptions{}))(t)
			}
		}
		if hasName() {
			t.Errorf("the guest reads:\n%s", wordsFor(t, s.gus, s.group))
		}
	})
}
