package peer_test

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnOwnerIsToldWhomARestartedHostWaitsForAndCanEndTheWait(t *testing.T) {
	for _, byRelease := range []bool{true, false} {
		testnet.RunVirtual(t, map[bool]string{true: "by a release", false: "by removing the absent admin"}[byRelease], func(t *testing.T) {
			ctx, host := t.Context(), testnet.Community(t, 1)[0]
			ana, ben, cat := newDecider(t, "Ana", host), newDecider(t, "Ben", host), testnet.Device(t, "Cat", host)
			newSpace(t, ana.Peer, "desk", host)
			ana.Share(ben.Peer, "desk", client.Admin)
			ana.Share(cat, "desk", client.Admin)
			cat.Stop()
			ben.Stop()
			ana.Stop()
			host.Reboot()
			ana.Start()
			ben.Start()
			ana.AwaitStatus("to name the absent device", func(s client.Status) bool {
				return strings.Contains(strings.Join(s.Spaces[0].Problems, "\n"), cat.Self.Device[:12])
			})
			ana.Write("desk:a", "text", client.Saved)

			wantCode(t, ana.Release(ctx, "desk"), client.CodeInvalid)
			wantCode(t, ben.ReleaseHosts(ctx, client.ReleaseRequest{Space: "desk", Recovery: ben.secret}), client.CodeForbidden)
			if must(host.Status(ctx))(t).Spaces[0].Serving {
				t.Fatal("the host serves")
			}
			if !byRelease {
				must(ana.Revoke(ctx, client.RevokeRequest{Who: cat.Self.Card, Scope: "desk", Waiting: patiently}))(t)
			} else if err := ana.ReleaseHosts(ctx, client.ReleaseRequest{Space: "desk", Recovery: ana.secret}); err != nil {
				t.Fatal(err)
			}
			ben.AwaitText("desk:a", "text")
		})
	}
}
