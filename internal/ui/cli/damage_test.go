package cli

import (
	"bytes"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/internal/sync/item"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

func TestADamagedVersionIsCalledDamaged(t *testing.T) {
	ana, disk := testnet.New(t, peer.InitOptions{Name: "Ana"}), crashfs.New(1)
	ana.Config.FS = disk
	ana.Start()
	say := func(args ...string) string {
		var out bytes.Buffer
		Main(t.Context(), Process{Args: append([]string{"--home", ana.Config.Home}, args...), Stdout: &out, Stderr: &out})
		return out.String()
	}
	say("space", "create", "paper")
	ana.Write("paper:tip", "The clerk said so.", client.Local)
	id, err := item.ParseID(ana.Write("paper:tip", "A source said so.", client.Local).Version)
	if err != nil {
		t.Fatal(err)
	}
	latest, err := ana.Running.Hosting.Node.Reader.Item(ana.Running.Hosting.Node.Spaces()[0], id)
	if err != nil {
		t.Fatal(err)
	}
	ana.Stop()
	for name, data := range disk.Files() {
		if at := bytes.Index(data, latest.Sealed); at >= 0 {
			disk.Rot(name, at)
		}
	}
	ana.Start()
	for _, c := range []struct{ command, wrong string }{
		{"get paper:tip", `\n`},
		{"log paper:tip", "no key"},
		{"ls paper", "concurrent"},
	} {
		if said := say(strings.Fields(c.command)...); !strings.Contains(said, "damaged") || strings.Contains(said, c.wrong) {
			t.Errorf("%s: %s", c.command, said)
		}
	}
}
