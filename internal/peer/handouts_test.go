package peer_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestWhatWasReadFromANarrowerScopeIsHeldWhenItComesBack(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 1)
	rita, editor := testnet.Device(t, "rita", hosts...), testnet.Device(t, "editor", hosts...)
	newSpace(t, rita, "paper")
	newSpace(t, rita, "own")
	must(rita.CreateGroup(ctx, "paper/desk"))(t)
	rita.Share(editor, "paper", client.Read)
	short, long := "The clerk is called Ines.", strings.Repeat("The clerk kept the invoices. ", 90_000)
	for name, text := range map[string]string{"short": short, "long": long} {
		rita.Write("paper/desk:"+name, text, client.Local)
		rita.AwaitText("paper/desk:"+name, text)
	}
	rita.Stop()
	rita.Start()

	dir := t.TempDir()
	must(rita.AddFolder(ctx, dir, "paper"))(t)
	for name, text := range map[string]string{"short": short, "long": long} {
		_, err := rita.Put(ctx, testnet.Doc("paper:"+name), strings.NewReader(text), local)
		wantCode(t, err, client.CodeHeld)
		_, err = rita.Import(ctx, "paper", func(yield func(client.File, error) bool) {
			yield(client.File{Path: name, Size: int64(len(text)), Content: strings.NewReader(text)}, nil)
		}, local)
		wantCode(t, err, client.CodeHeld)
		must(io.Discard, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))(t)
		rita.Write("own:"+name, text, client.Local) // Nobody new reads that.
	}
	until(t, "the folder to hold both", func() bool { return len(must(rita.Folders(ctx))(t)[0].Problems) == 2 })
	if listed := must(rita.List(ctx, "paper", client.ListOptions{}))(t); len(listed) > 0 {
		t.Errorf("the wider scope has %+v", listed)
	}
	must(rita.Put(ctx, testnet.Doc("paper:agreed"), strings.NewReader(long), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))(t)
	editor.AwaitText("paper:agreed", long)

	must(rita.Erase(ctx, client.EraseRequest{Doc: testnet.Doc("paper/desk:short")}))(t)
	rita.Stop()
	if kept := must(os.ReadFile(filepath.Join(rita.Config.Home, "read.json")))(t); bytes.Count(kept, []byte(`"head"`)) != 1 {
		t.Errorf("after one of two was erased, the home remembers %s", kept)
	}
}
