package peer_test

import (
	"testing"

	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestGetTellsOfAClashThatTwoDevicesHaveSettled(t *testing.T) {
	n, ctx := newColleagues(t), t.Context()
	n.clashed()
	at, v := located(t, n.cat, "news:story.md"), n.cat.Running.Documents.Vault
	first := must(v.Stat(at.Scope, at.Resource, item.ID{}))(t)
	again := must(v.Amend(ctx, at.Scope, vault.Write{Resource: at.Resource, Parents: first.Parents, Action: document.Conflicted}))(t)
	must(v.Amend(ctx, at.Scope, vault.Write{Resource: at.Resource, Parents: []item.ID{first.Version, again.Version}, Action: document.Joined}))(t)
	content := must(n.cat.Get(ctx, testnet.Doc("news:story.md"), ""))(t)
	if content.Close(); content.Clashes != 1 {
		t.Errorf("get tells of %d clashes", content.Clashes)
	}
}
