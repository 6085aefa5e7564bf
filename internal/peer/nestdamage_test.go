package peer_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/base/osfile"
	"harborline/internal/peer"
	"harborline/internal/sync/store"
	"harborline/tools/testnet"
)

// damageNest returns a stopped reporter with an unsent note in a source's space. harm gets the paths of the table and of the alias's home.
func damageNest(t *testing.T, harm func(nest *home.Nest, table, inner string) error) (rita, host *testnet.Peer) {
	t.Helper()
	host = testnet.Community(t, 1)[0]
	rita = testnet.New(t, peer.InitOptions{Name: "rita"}, host)
	rita.Config.FS = store.OS
	rita.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	must(rita.InviteSource(t.Context(), client.SourceRequest{Name: "tips", Confirmed: true}))(t)
	host.Stop()
	rita.Write("tips:note", "only here", client.Local)
	rita.Stop()
	nest := must(must(home.Open(rita.Config.Home))(t).OpenNest(store.OS, 0, nil))(t)
	if err := harm(nest, nest.Top().Path("aliases.json"), nest.Top().Path(must(nest.Homes())(t)[0])); err != nil {
		t.Fatal(err)
	}
	if err := nest.Close(); err != nil {
		t.Fatal(err)
	}
	return rita, host
}

func TestUnsentWorkOfAnAliasOutlastsTheLossOfASmallFile(t *testing.T) {
	for name, harm := range map[string]func(nest *home.Nest, table, inner string) error{
		"settings zeroed": zeroInner(home.SettingsFile),
		"card zeroed":     zeroInner(home.CardFile),
		"spaces zeroed":   zeroInner("spaces.json"),
		"table lost":      func(n *home.Nest, table, _ string) error { return n.Remove(table) },
		"table zeroed":    func(n *home.Nest, table, _ string) error { return n.WriteFile(table, make([]byte, 99), osfile.Durable) },
		"key lost":        func(n *home.Nest, _, inner string) error { return n.Remove(filepath.Join(inner, home.DeviceFile)) },
		"settings lost":   func(n *home.Nest, _, inner string) error { return n.Remove(filepath.Join(inner, home.SettingsFile)) },
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			rita, host := damageNest(t, harm)
			host.Start()
			rita.Start().AwaitText("tips:note", "only here")
		})
	}
}

func zeroInner(name string) func(*home.Nest, string, string) error {
	return func(n *home.Nest, _, inner string) error {
		return n.WriteFile(filepath.Join(inner, name), make([]byte, 99), osfile.Durable)
	}
}

func TestAReporterIsToldOfALinkThatTheDiskHasDamagedAndCanReplaceIt(t *testing.T) {
	testnet.Virtual(t, testAReporterIsToldOfALinkThatTheDiskHasDamagedAndCanReplaceIt)
}

func testAReporterIsToldOfALinkThatTheDiskHasDamagedAndCanReplaceIt(t *testing.T) {
	rita, host := damageNest(t, zeroInner("invitations.json"))
	host.Start()
	told := warnsOf("an unused link may have ended")
	for range 2 {
		rita.Stop()
		rita.Start().AwaitText("tips:note", "only here")
		rita.AwaitStatus("to tell her", told)
	}
	var link string
	testnet.Eventually(t, "a new link", func() error {
		made, err := rita.InviteSource(t.Context(), client.SourceRequest{Replace: "tips"})
		link = made.Link
		return err
	})
	wantCode(t, joinPatiently(t, testnet.New(t, peer.InitOptions{Source: true}).Start(), link), "")
	if must(0, rita.Running.AcceptLoss())(t); told(must(rita.Status(t.Context()))(t)) {
		t.Error("she is still told")
	}
}

func TestAnAliasThatNothingListsAnyMoreIsNotDestroyed(t *testing.T) {
	t.Parallel()
	rita, _ := damageNest(t, func(n *home.Nest, table, _ string) error { return n.Remove(table) })
	if err := os.Remove(filepath.Join(rita.Config.Home, home.StoreDir, "mesh", "profile")); err != nil {
		t.Fatal(err)
	}
	for range 2 { // The second start would succeed if the first had destroyed it.
		_, err := peer.Start(t.Context(), rita.Config)
		wantCode(t, err, client.CodeDamaged)
	}
}

func TestTheGuardAsksOnceTheFileOfTheAliasesHasBeenMovedAway(t *testing.T) {
	testnet.Virtual(t, testTheGuardAsksOnceTheFileOfTheAliasesHasBeenMovedAway)
}

func testTheGuardAsksOnceTheFileOfTheAliasesHasBeenMovedAway(t *testing.T) {
	rita, host := damageNest(t, func(*home.Nest, string, string) error { return nil })
	must(0, os.Rename(filepath.Join(rita.Config.Home, home.AliasesDir), filepath.Join(t.TempDir(), "kept")))(t)
	newSpace(t, rita.Start(), "paper")
	rita.Share(testnet.Device(t, "editor", host.Start()), "paper", client.Read)
	for range 2 {
		_, err := rita.Put(t.Context(), testnet.Doc("paper:clerk"), strings.NewReader("The clerk is called Ines."), local)
		wantCode(t, err, client.CodeHeld)
		rita.Stop()
		rita.Start()
	}
}
