package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/internal/sync/item"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

// publishedOffline returns a stopped device whose host is gone, and the sealed bytes of the notes beside its published story.
func publishedOffline(t *testing.T) (ana *testnet.Peer, disk *crashfs.Mem, notes [][]byte) {
	hosts := testnet.Community(t, 1)
	ana, disk = testnet.Device(t, "Ana", hosts...), crashfs.New(1)
	ana.Stop()
	ana.Config.FS = disk
	newSpace(t, ana.Start(), "paper", hosts...)
	newSpace(t, ana, "other", hosts...)
	ana.Write("paper:story.md", "It names the source.", client.Replicated)
	must(ana.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("paper:story.md")}))(t)
	ana.Write("paper:later", strings.Repeat("Ships wait. ", 500), client.Replicated)
	in, reader := located(t, ana, "paper:story.md").Scope, &ana.Running.Hosting.Node.Reader
	for _, id := range reader.Items(in.Space, in.ID, item.Note) {
		notes = append(notes, must(reader.Item(in.Space, id))(t).Sealed)
	}
	ana.Stop()
	hosts[0].Stop()
	return ana, disk, notes
}

func TestADamagedNoteIsNotTakenForNone(t *testing.T) {
	t.Parallel()
	ana, disk, notes := publishedOffline(t)
	for _, sealed := range notes {
		rotFirst(disk, sealed)
	}
	ana.Start()
	if _, err := ana.Resolve(t.Context(), "paper"); client.CodeOf(err) != client.CodeDamaged {
		t.Errorf("a space whose name is damaged gives %v", err)
	}
	for _, space := range must(ana.Status(t.Context()))(t).Spaces {
		if space.Name == "other" {
			continue
		}
		story := client.Doc{Scope: space.Space, Path: "story.md"}
		if public, err := ana.PublicCopy(t.Context(), story); client.CodeOf(err) != client.CodeDamaged {
			t.Errorf("the public copy is %+v, %v", public, err)
		}
		if text, err := ana.ReadAll(t.Context(), story, ""); err != nil || string(text) != "It names the source." {
			t.Errorf("the story, which needs no note, reads %q, %v", text, err)
		}
	}
	ana.Write("other:memo", "Another space goes on.", client.Local)
	ana.AwaitText("other:memo", "Another space goes on.")
}

func TestARequestThatHasMetADamagedVersionWritesNothingInItsSpace(t *testing.T) {
	t.Parallel()
	ana, disk := testnet.New(t, peer.InitOptions{Name: "Ana"}), crashfs.New(1)
	ana.Config.FS = disk
	newSpace(t, ana.Start(), "paper")
	newSpace(t, ana, "other")
	ana.Write("paper:tip", "The clerk said so.", client.Local)
	tip, first := located(t, ana, "paper:tip"), must(item.ParseID(must(ana.Stat(t.Context(), testnet.Doc("paper:tip")))(t).Version))(t)
	ana.Write("paper:tip", "A source said so.", client.Local)
	ana.Write("paper:later", strings.Repeat("Ships wait. ", 500), client.Local)
	sealed := must(ana.Running.Hosting.Node.Reader.Item(tip.Scope.Space, first))(t).Sealed
	ana.Stop()
	rotFirst(disk, sealed)

	request := ana.Start().Running.WatchReads(t.Context())
	if log := must(ana.Log(t.Context(), testnet.Doc("paper:tip")))(t); len(log) != 2 || !log[1].Damaged {
		t.Fatalf("the log is %+v", log)
	}
	wantCode(t, errorOf(ana.Running.Documents.Put(request, testnet.Doc("paper:new"), strings.NewReader("More."), local)), client.CodeDamaged)
	must(ana.Running.Documents.Put(request, testnet.Doc("other:new"), strings.NewReader("Else."), local))(t)
	until(t, "a request that meets no damage to be written", func() bool {
		return errorOf(ana.Put(t.Context(), testnet.Doc("paper:new"), strings.NewReader("More."), local)) == nil
	})
}
