package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestADamagedListOfMembersIsToldOfUntilItIsBack(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ctx, hosts := t.Context(), testnet.Community(t, 2)
		kim := testnet.Device(t, "Kim", hosts...)
		isTold := func() bool {
			return slices.ContainsFunc(must(hosts[0].Status(ctx))(t).Problems, func(p string) bool { return strings.Contains(p, "list of members") })
		}
		if isTold() {
			t.Error("a peer that never had a list has lost it")
		}
		started := must(kim.StartCooperative(ctx, client.CooperativeRequest{Name: "Harbor"}))(t)
		must(hosts[0].ServeList(ctx, client.ServeListRequest{Link: started.Link}))(t)
		time.Sleep(5 * time.Minute)
		for _, p := range append(hosts, kim) {
			p.Stop()
		}
		for _, pattern := range []string{"*/*keepers", "*/*/*keepers"} {
			for _, path := range must(filepath.Glob(filepath.Join(hosts[0].Config.Home, pattern)))(t) {
				must(0, os.WriteFile(path, make([]byte, 512), 0o600))(t)
			}
		}
		if hosts[0].Start(); !isTold() {
			t.Error("the status says nothing")
		}
		hosts[1].Start()
		if time.Sleep(10 * time.Minute); isTold() {
			t.Error("the list has not come back")
		}
	})
}
