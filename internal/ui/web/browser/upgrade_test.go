//go:build browser

package browser

import (
	"crypto/rand"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/net/release"
	"harborline/tools/testnet"
)

func TestTheAppSaysWhyToUpgradeAndInstallsASignedRelease(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	editor, reporter := testnet.Device(t, "Ana", host), testnet.Device(t, "Ben", host)
	must(editor.CreateSpace(ctx, client.SpaceRequest{Name: "Courier", Hosts: []string{host.Self.Card}}))(t)
	editor.Share(reporter, "Courier", client.Write)
	reporter.Stop()
	reporter.Config.Program = filepath.Join(t.TempDir(), "harborline")
	b := open(t, reporter.Start())
	b.check(os.WriteFile(reporter.Config.Program, []byte("old"), 0o755))
	for _, p := range []*testnet.Peer{host, editor} {
		p.Stop()
		p.Config.Rules = authority.LatestRules + 1
		p.Start()
	}
	secret, key, _ := note.GenerateKey(rand.Reader, "press-coop")
	m := release.Manifest{Version: "99.0.0", Programs: []release.Program{{Platform: release.Platform, Size: 3, Sum: sha256.Sum256([]byte("new"))}}}
	must(host.TrustReleases(ctx, client.TrustRequest{Key: key}))(t)
	must(host.OfferRelease(ctx, client.OfferRequest{Signed: must(m.Sign(secret))(t)}))(t)
	must(host.OfferProgram(ctx, release.Platform, strings.NewReader("new")))(t)

	b.see("the space Courier uses rules of a later release")
	b.click("Courier")
	b.see("paused here until you upgrade")
	b.click("See Upgrades")
	b.click("Enter a release key")
	b.set("key", key)
	b.submit("Save")
	b.click("Check now")
	b.see("Release 99.0.0 is available")
	b.inspectWidths("upgrades")
	b.click("Install 99.0.0")
	b.seeIn("dialog", "press-coop")
	if got := string(must(os.ReadFile(reporter.Config.Program))(t)); got != "old" {
		t.Errorf("before the user's word, the program is %q", got)
	}
	b.submit("Install")
	b.see("Release 99.0.0 is installed")
	if got := string(must(os.ReadFile(reporter.Config.Program))(t)); got != "new" {
		t.Errorf("the program is %q", got)
	}
}
