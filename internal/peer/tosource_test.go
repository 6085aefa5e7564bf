package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestWhatAReporterSendsASourceLosesItsMetadata(t *testing.T) {
	t.Parallel()
	ctx, hosts, memo := t.Context(), testnet.Community(t, 1), signedMemo(t)
	rita := testnet.Device(t, "rita", hosts...)
	newSpace(t, rita, "paper", hosts...)
	must(rita.InviteSource(ctx, client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	must(rita.Running.Spaces.CreateWith(ctx, client.SpaceRequest{Name: "old"}, peer.AnyHosts))(t) // as the first releases did
	for _, space := range []string{"tips", "old"} {
		if put := must(rita.Put(ctx, testnet.Doc(space+":put.docx"), strings.NewReader(memo), unasked))(t); len(put.Removed) == 0 {
			t.Errorf("the reporter is not told what was taken out for %s", space)
		}
		must(rita.Import(ctx, space, func(yield func(client.File, error) bool) {
			yield(client.File{Path: "imported.docx", Size: int64(len(memo)), Content: strings.NewReader(memo)}, nil)
		}, unasked))(t)
		rita.Write("paper:memo.docx", memo, client.Local)
		must(rita.Move(ctx, testnet.Doc("paper:memo.docx"), testnet.Doc(space+":moved.docx"), confirmed))(t)
		for _, name := range []string{"put.docx", "imported.docx", "moved.docx"} {
			if namesTheClerk(t, must(rita.ReadAll(ctx, testnet.Doc(space+":"+name), ""))(t)) {
				t.Errorf("%s:%s names its author", space, name)
			}
		}
		_, err := rita.Commit(ctx, testnet.Doc(space+":chunks.docx"), []client.Piece{client.NewChunk([]byte(memo))}, unasked)
		heldFor(t, err)
		_, err = rita.Put(ctx, testnet.Doc(space+":unread"), strings.NewReader(unreadFile), unasked)
		heldFor(t, err)
	}

	dir := t.TempDir()
	must(rita.AddFolder(ctx, dir, "tips"))(t)
	must(0, os.WriteFile(filepath.Join(dir, "synced.docx"), []byte(memo), 0o600))(t)
	until(t, "the folder to hold the file back", func() bool {
		return slices.ContainsFunc(must(rita.Folders(ctx))(t)[0].Problems, func(p client.FolderProblem) bool {
			return p.Path == "synced.docx" && strings.Contains(p.Message, clerk)
		})
	})
}
