package peer_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/tools/testnet"
)

func TestADamagedNoticeIsNamedUntilItsLossIsAccepted(t *testing.T) {
	testnet.Virtual(t, testADamagedNoticeIsNamedUntilItsLossIsAccepted)
}

func testADamagedNoticeIsNamedUntilItsLossIsAccepted(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana", host), testnet.Device(t, "Ben", host)
	newSpace(t, ana, "news", host)
	host.Stop()
	must(ana.Grant(t.Context(), client.GrantRequest{Who: ben.Self.Card, Scope: "news", Level: client.Read}))(t)
	ana.Stop()
	for _, file := range must(filepath.Glob(filepath.Join(ana.Config.Home, home.OutboxDir, "*")))(t) {
		must(0, os.Truncate(file, 20))(t)
	}
	named := func() bool {
		return strings.Contains(strings.Join(must(ana.Status(t.Context()))(t).Problems, "\n"), "waiting to be sent")
	}
	for range 2 {
		ana.Stop()
		if ana.Start(); !named() {
			t.Fatal("the status does not name it")
		}
	}
	if must(0, ana.AcceptLoss(t.Context()))(t); named() {
		t.Error("it still does")
	}
}

func TestEachTableThatGoesMissingIsNamedUntilItsLossIsAccepted(t *testing.T) {
	c := newColleagues(t)
	befriend(t, c.ben, c.ana)
	must(c.ben.Invite(t.Context(), client.InviteRequest{Scope: "news", Level: client.Read}))(t)
	c.ben.Stop()
	var lost []string
	for _, file := range must(filepath.Glob(filepath.Join(c.ben.Config.Home, "*.json")))(t) {
		if name := filepath.Base(file); name != home.SettingsFile && name != home.CardFile && name != "files.json" {
			lost = append(lost, must(name, os.Remove(file))(t))
		}
	}
	problems := func() string { return strings.Join(must(c.ben.Status(t.Context()))(t).Problems, "\n") }
	for range 2 {
		c.ben.Stop()
		c.ben.Start()
		for _, name := range append(lost, "contacts.json", "invitations.json") {
			if !strings.Contains(problems(), name) {
				t.Fatalf("%s is not among %q", name, problems())
			}
		}
	}
	if must(0, c.ben.AcceptLoss(t.Context()))(t); strings.Contains(problems(), ".json") {
		t.Errorf("it still says %q", problems())
	}
}
