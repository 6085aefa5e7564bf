package peer_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/tools/testnet"
)

func TestADamagedNoticeIsNamedUntilItsLossIsAccepted(t *testing.T) {
	t.Parallel()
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
