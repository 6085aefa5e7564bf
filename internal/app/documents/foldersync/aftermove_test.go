package foldersync_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAStaleSaveUndoesNoCutFromBeforeAMove(t *testing.T) {
	const picture, sound = "\x89PNG\r\n\x1a\n\x00", "ID3\x00"
	_, ann, bob, second := withSecond(t, files{"story.md": withName, "photo.png": picture + "a face", "ship.mp3": sound + "a ship"}, false)
	cut := files{"story.md": withoutName, "photo.png": picture + "a blur"}
	bob.save(cut)
	cut["ship.mp3"] = sound + "a ship"
	settle(cut, ann, bob)
	for name := range cut {
		must(ann.Move(t.Context(), testnet.Doc("news:"+name), testnet.Doc("news/second:"+name), client.WriteOptions{Wait: client.Saved}))
	}
	settle(files{}, ann, bob)
	settle(cut, second)
	second.save(files{"story.md": withName + oneMoreLine, "photo.png": picture + "a face, brighter"})
	second.awaitHolds(holds{"story.md": client.HoldUndoing, "photo.png": client.HoldUndoing})
	second.save(files{"story.md": withoutName + oneMoreLine, "ship.mp3": sound + "a ship, louder"})
	ann.AwaitText("news/second:story.md", withoutName+oneMoreLine)
	ann.AwaitText("news/second:ship.mp3", sound+"a ship, louder")
}

func TestAnUndecidedFileIsHeldInAFolderWithFewerReaders(t *testing.T) {
	_, ann, bob, second := withSecond(t, files{"list.csv": "who,where\nRobin,Dover\n"}, false)
	base, doc := ann.stat("list.csv").Version, testnet.Doc("news:list.csv")
	for _, text := range []string{"who,where\nRobin,\n", "who,where\n,Dover\n"} {
		must(bob.Put(t.Context(), doc, strings.NewReader(text), client.WriteOptions{Base: base, Fork: true}))
	}
	must(bob.Settle(t.Context(), doc, client.WriteOptions{}))
	both := files{}
	for _, listed := range must(bob.List(t.Context(), "news", client.ListOptions{})) {
		both[listed.Path] = string(must(bob.ReadAll(t.Context(), testnet.Doc("news:"+listed.Path), "")))
	}
	settle(both, ann, bob)
	ann.drag("list.csv", second)
	second.awaitHolds(holds{"list.csv": client.HoldUndoing})
}
