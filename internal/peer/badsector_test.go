package peer_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/peer"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

func TestAPeerStartsThoughSectorsCannotBeRead(t *testing.T) {
	testnet.Virtual(t, testAPeerStartsThoughSectorsCannotBeRead)
}

func testAPeerStartsThoughSectorsCannotBeRead(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	rita, disk := testnet.New(t, peer.InitOptions{Name: "rita"}, host), &crashfs.BadSectors{FS: store.OS}
	rita.Config.FS = disk
	rita.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	host.Stop()
	newSpace(t, rita, "paper")
	rita.Write("tips:note", "only here", client.Local)
	rita.Write("paper:story", "early", client.Local)
	for _, name := range strings.Split("abcdefghijklmnopqrst", "") {
		rita.Write("paper:"+name, strings.Repeat(name, 500), client.Local)
	}
	rita.Stop()
	log := must(filepath.Glob(filepath.Join(peer.StoreDir(rita.Config.Home), "*.log")))(t)[0]
	disk.Spoil(log, must(os.Stat(log))(t).Size()-store.DiskSector)
	disk.Spoil(filepath.Join(rita.Config.Home, home.AliasesDir, "all.log"), 0)

	if problems := must(rita.Start().Status(t.Context()))(t).Problems; !strings.Contains(strings.Join(problems, "\n"), "lost part of the store") {
		t.Errorf("the status says %q", problems)
	}
	must(0, rita.AcceptLoss(t.Context()))(t)
	rita.AwaitText("paper:story", "early")
	rita.AwaitText("tips:note", "only here")
}
