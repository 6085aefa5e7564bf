package peer_test

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func setSpaceQuota(t *testing.T, host *testnet.Peer, bytes int64) {
	t.Helper()
	settings := must(host.Settings(t.Context()))(t)
	settings.Policy.SpaceQuota = bytes
	must(host.SetSettings(t.Context(), settings))(t)
}

func randomText(size int) string {
	var text strings.Builder
	for text.Len() < size {
		text.WriteString(rand.Text())
	}
	return text.String()
}

func TestAHostStaysAndSaysSoUntilItsSuccessorHoldsEverything(t *testing.T) {
	t.Parallel()
	ctx, hosts := t.Context(), testnet.Community(t, 3)
	first, last, next := hosts[0], hosts[1], hosts[2]
	ana := testnet.Device(t, "Ana", hosts...)
	newSpace(t, ana, "desk", first, last)
	text := randomText(1 << 20)
	ana.Write("desk:scan", text, client.Replicated)
	settings := must(ana.Settings(ctx))(t)
	settings.Budget = 1
	must(ana.SetSettings(ctx, settings))(t)
	ana.AwaitStatus("to be light", func(s client.Status) bool { return s.Spaces[0].AbsentBytes > 0 })
	setSpaceQuota(t, next, 100_000)
	must(ana.AddHost(ctx, "desk", next.Self.Card))(t)
	next.AwaitStatus("to be full", func(s client.Status) bool {
		return len(s.Spaces) == 1 && len(s.Spaces[0].Problems) > 0 && s.Spaces[0].State == client.Behind
	})
	remove := func(host *testnet.Peer, waiting client.Waiting) error {
		_, err := ana.RemoveHostWith(ctx, client.HostRequest{Space: "desk", Host: host.Self.Card, Waiting: waiting})
		return err
	}
	briefly := client.Waiting{Timeout: client.Duration(300 * time.Millisecond)}

	until(t, "the first host to be dismissed, and still needed", func() bool {
		err := remove(first, briefly)
		if err == nil {
			t.Fatal("the dismissal was called done")
		}
		return client.CodeOf(err) == client.CodeTimeout
	})
	first.AwaitStatus("to say that it is needed", func(s client.Status) bool { return s.Spaces[0].Needed && s.Spaces[0].State != client.InSync })
	if len(must(first.Spaces(ctx))(t)) != 1 {
		t.Error("a host that is still needed does not list the space")
	}
	wantCode(t, remove(last, briefly), client.CodeConflict)
	if !slices.ContainsFunc(must(ana.Hosts(ctx, "desk"))(t), func(h client.Host) bool { return h.Device == last.Self.Device }) {
		t.Fatal("the last copy's host was dismissed")
	}

	setSpaceQuota(t, next, 0)
	until(t, "the first host to let go", func() bool { return len(must(first.Spaces(ctx))(t)) == 0 })
	first.Stop()
	last.Stop()
	ana.AwaitText("desk:scan", text)
}
