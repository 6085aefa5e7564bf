package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAHostRestartsWhileAnotherOfThreeIsGone(t *testing.T) {
	t.Parallel()
	hosts := testnet.Community(t, 3)
	ana := testnet.Device(t, "Ana", hosts...)
	newSpace(t, ana, "desk", hosts...)
	ana.Write("desk:a", "text", client.Replicated)
	inSync := func(s client.Status) bool { return len(s.Spaces) == 1 && s.Spaces[0].State == client.InSync }
	for _, host := range hosts {
		host.AwaitStatus("to be in sync", inSync)
	}
	hosts[2].Stop()
	ana.Write("desk:b", "text", client.Replicated)
	ana.Stop()
	for _, host := range hosts[:2] {
		host.Stop()
		host.Start().AwaitStatus("to be in sync again", inSync)
	}
}
