package peer_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// To Cat, a copy in a group that she cannot read looks like one that was lost with its mover's laptop.
func TestATextThatMovedOutOfSightIsRestoredAsANewDocumentOnceThatIsConfirmed(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	original := c.moveOutOfSight()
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

// moveOutOfSight moves the story to where Cat cannot read it, and returns its original.
func (c *colleagues) moveOutOfSight() client.Doc {
	t := c.T
	c.withGroups("legal")
	must(c.ana.Move(t.Context(), testnet.Doc("news:story.md"), testnet.Doc("news/legal:story.md"), confirmedAndSaved))(t)
	c.ben.AwaitText("news/legal:story.md", draft)
	for _, p := range []*testnet.Peer{c.ben, c.cat} {
		until(t, "the move to end", func() bool {
			_, err := p.ReadAll(t.Context(), testnet.Doc("news:story.md"), "")
			return client.CodeOf(err) == client.CodeNotFound
		})
	}
	return client.Doc{Scope: "news", Resource: c.story.Resource}
}

func TestARestoreThatCrossedTheErasureOfAMovedTextIsTakenBack(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	original := c.moveOutOfSight()
	online := offline(c.cat)
	must(c.ana.Erase(ctx, eraseOf("news/legal:story.md", "")))(t)
	opts := confirmedAndSaved
	opts.Wait = client.Local
	must(c.cat.Restore(ctx, original, c.story.Version, opts))(t)
	online()
	c.awaitPaths(c.cat, "news")
	c.awaitUnerased(c.ana, "news:story.md")
	c.awaitPaths(c.ana, "news")
}

func TestAnEraserIsToldOfARestoredTextWhichStays(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	must(c.cat.Restore(ctx, c.moveOutOfSight(), c.story.Version, confirmedAndSaved))(t)
	c.ana.AwaitText("news:story.md", draft)
	erased := must(c.ana.Erase(ctx, eraseOf("news/legal:story.md", "")))(t)
	if !strings.Contains(strings.Join(erased.Stays, ";"), `the copy "news:story.md"`) {
		t.Errorf("she is told only of %q", erased.Stays)
	}
	c.ana.Write("news:later", "text", client.Saved)
	c.cat.AwaitText("news:later", "text")
	c.awaitPaths(c.cat, "news", "later", "story.md")
}

// eraseMovedText erases just the version that the move made.
func (c *colleagues) eraseMovedText() {
	const moved = "news/legal:story.md"
	first := must(c.ana.Stat(c.Context(), testnet.Doc(moved)))(c.T).Version
	c.ana.Write(moved, "A clerk told us.", client.Saved)
	must(c.ana.Erase(c.Context(), eraseOf(moved, first)))(c.T)
}

func TestAMovedTextWhoseVersionWasErasedAtTheOtherEndIsNotRestored(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	original := c.moveOutOfSight()
	c.eraseMovedText()
	c.ana.Write("news:later", "text", client.Saved)
	c.cat.AwaitText("news:later", "text")
	until(t, "Cat to hear of it", func() bool {
		_, err := c.cat.Restore(ctx, original, c.story.Version, client.WriteOptions{})
		refusal, _ := errors.AsType[*client.Error](err)
		return refusal.Disclosure == nil
	})
	_, err := c.cat.Restore(ctx, original, c.story.Version, confirmedAndSaved)
	wantCode(t, err, client.CodeMoved)
	c.awaitUnerased(c.ana, "news:story.md")
	must(c.ana.Erase(ctx, client.EraseRequest{Doc: original, Version: c.story.Version}))(t)
	c.awaitUnerased(c.ana)
}

func TestARestoreThatCrossedTheErasureOfAMovedVersionIsTakenBack(t *testing.T) {
	c := newColleagues(t)
	original := c.moveOutOfSight()
	online := offline(c.cat)
	c.eraseMovedText()
	opts := confirmedAndSaved
	opts.Wait = client.Local
	must(c.cat.Restore(t.Context(), original, c.story.Version, opts))(t)
	online()
	c.awaitPaths(c.cat, "news")
	c.cat.Write("news:later", "text", client.Saved)
	c.awaitPaths(c.ana, "news", "later")
}

func TestErasingALaterVersionAtTheOtherEndDoesNotStopARestore(t *testing.T) {
	c, moved := newColleagues(t), "news/legal:story.md"
	original := c.moveOutOfSight()
	second := c.ana.Write(moved, "Ines told us.", client.Saved).Version
	c.ana.Write(moved, "A clerk told us.", client.Saved)
	must(c.ana.Erase(t.Context(), eraseOf(moved, second)))(t)
	c.ana.Write("news:later", "text", client.Saved)
	c.cat.AwaitText("news:later", "text")
	must(c.cat.Restore(t.Context(), original, c.story.Version, confirmedAndSaved))(t)
	c.ana.AwaitText("news:story.md", draft)
}
