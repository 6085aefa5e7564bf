package peer_test

import (
	"errors"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// To Cat, a copy in a group that she cannot read looks like one that was lost with its mover's laptop.
func TestATextThatMovedOutOfSightIsRestoredAsANewDocumentOnceThatIsConfirmed(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withGroups("legal")
	must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc("news/legal:story.md"), confirmedAndSaved))(t)
	original := client.Doc{Scope: "news", Resource: c.story.Resource}
	c.ben.AwaitText("news/legal:story.md", draft)
	for _, p := range []*testnet.Peer{c.ben, c.cat} {
		until(t, "the move to end", func() bool {
			_, err := p.ReadAll(ctx, testnet.Doc("news:story.md"), "")
			return client.CodeOf(err) == client.CodeNotFound
		})
	}

	if _, err := c.ben.Restore(ctx, original, c.story.Version, confirmedAndSaved); client.CodeOf(err) != client.CodeMoved {
		t.Fatalf("Ben reads it where it went, and restoring it gave %v", err)
	}
	_, err := c.cat.Restore(ctx, original, c.story.Version, client.WriteOptions{})
	if held, ok := errors.AsType[*client.Error](err); !ok || held.Disclosure == nil || len(held.Disclosure.Readers) != 2 || !slices.Contains(held.Disclosure.Readers, "Ana") {
		t.Fatalf("Cat was not asked about the two other readers: %v", err)
	}
	if restored := must(c.cat.Restore(ctx, original, c.story.Version, confirmedAndSaved))(t); restored.Resource == original.Resource {
		t.Fatal("the original came back, and its history with it")
	}
	c.ana.AwaitText("news:story.md", draft)
	if _, err := c.cat.Restore(ctx, original, c.story.Version, confirmedAndSaved); client.CodeOf(err) != client.CodeExists {
		t.Fatalf("restoring it over the new document gave %v", err)
	}
}
