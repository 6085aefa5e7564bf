package home_test

import (
	"io/fs"
	"os"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/tools/testnet"
)

func TestTheLayoutNamesEveryFileOfAUsedHome(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana", host), testnet.Device(t, "Ben", host)
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "news", Hosts: []string{host.Self.Card}}))
	ana.Write("news:story.md", "text", client.Saved)
	ana.Share(ben, "news", client.Read)
	ben.AwaitText("news:story.md", "text")
	check(ana.Invite(t.Context(), client.InviteRequest{Scope: "news"}))
	check(ana.AddFolderWith(t.Context(), client.FolderRequest{Dir: t.TempDir(), Scope: "news"}))
	for _, p := range []*testnet.Peer{ana, ben, host} {
		p.Stop()
		check(nil, fs.WalkDir(os.DirFS(p.Config.Home), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && !home.Lists(name) {
				t.Errorf("%s is not listed", name)
			}
			return err
		}))
	}
}
