package guests_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/people/guests"
	"harborline/internal/peer"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestAnEditThatComesDuringARoundWaitsForTheGuestsPause(t *testing.T) {
	const story, first, typed, late = "paper:story.md", "One.\n", "One.\n\nTw", "Zero.\n\nOne.\n\nTw"
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	editor, gus := testnet.New(t, peer.InitOptions{Name: "editor"}, hosts...), testnet.Device(t, "gus", hosts...)
	editor.Config.GuestPauseSlack = time.Hour
	editor.Start().AwaitStatus("to attach to a home peer", func(s client.Status) bool { return s.Attached })
	check(editor.CreateSpace(ctx, client.SpaceRequest{Name: "paper"}))
	editor.Write(story, "A draft.\n", client.Saved)
	check(editor.AddContact(ctx, "gus", gus.Self.Card))
	shared, err := editor.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc(story), Who: "gus", Level: client.Write})
	check(shared, err)
	check(gus.Join(ctx, shared.Link))
	his := shared.Group + ":story.md"
	editor.Write(story, first, client.Saved)
	gus.AwaitText(his, first) // So the keeper watches the share, and will see him type.
	held, err := gus.Typed(ctx, client.TypedRequest{Doc: testnet.Doc(his)})
	check(held, err)
	check(gus.SaveTyped(ctx, client.TypedSave{
		Doc: client.Doc{Scope: shared.Group, Resource: held.Document.Resource}, Base: held.Base, Origin: held.Origin,
		Text: typed, Update: []byte(typed), Whole: true, Since: time.Now(),
	}))
	editor.AwaitText(story, typed)

	at, err := editor.Running.Documents.Finder.Find(testnet.Doc(story))
	check(at, err)
	edit := sync.OnceFunc(func() { editor.Write(story, late, client.Local) })
	testnet.Eventually(t, "a round that waits", func() error {
		err := editor.Running.Guests.TendAsKeeper(ctx, at, func(item.ResourceID) bool { edit(); return true })
		if got, _ := editor.ReadAll(ctx, testnet.Doc(his), ""); string(got) != typed {
			t.Fatalf("the guest's copy has become %q", got)
		}
		if errors.Is(err, guests.ErrTyping) {
			return nil
		}
		return errors.Join(errors.New("it did not wait"), err)
	})
	testnet.Eventually(t, "a round at a pause", func() error {
		return editor.Running.Guests.TendAsKeeper(ctx, at, func(item.ResourceID) bool { return false })
	})
	gus.AwaitText(his, late)
}
