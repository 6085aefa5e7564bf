package cli

import (
	"bytes"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

func TestAnExportSaysThatItLeavesOutAConcurrentVersion(t *testing.T) {
	ana := testnet.New(t, peer.InitOptions{Name: "Ana"}).Start()
	var said bytes.Buffer
	run := func(args ...string) {
		Main(t.Context(), Process{Args: append([]string{"--home", ana.Config.Home}, args...), Stdout: &said, Stderr: &said})
	}
	run("space", "create", "paper")
	base := ana.Write("paper:tip", "He said yes.", client.Local).Version
	for _, text := range []string{"He said yes gladly.", "He said yes today."} {
		if _, err := ana.Put(t.Context(), testnet.Doc("paper:tip"), strings.NewReader(text), client.WriteOptions{Wait: client.Local, Base: base, Fork: true}); err != nil {
			t.Fatal(err)
		}
	}
	if run("export", "paper", t.TempDir()); !strings.Contains(said.String(), "leaves out 1 concurrent version") {
		t.Errorf("it says %q", &said)
	}
}
