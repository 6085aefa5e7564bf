package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func keepOffItself(t *testing.T, p *testnet.Peer, space string) {
	t.Helper()
	testnet.Eventually(t, "the space to be kept off", func() error { // It is refused while anything is unsaved.
		_, err := p.KeepOff(t.Context(), client.KeepOffRequest{Device: p.Self.Device, Space: space, Waiting: patiently})
		return err
	})
}

func TestTheStatusNamesNothingOfASpaceThatIsKeptOff(t *testing.T) {
	t.Parallel()
	hosts := testnet.Community(t, 3)
	sam, colleague := testnet.Device(t, "Sam", hosts...), testnet.Device(t, "Zoltan", hosts...)
	newSpace(t, sam, "probe")
	sam.Share(colleague, "probe", client.Write)
	sam.AwaitIntroduction(colleague, "probe")
	admitSource(t, sam, "whistle")
	must(sam.Status(t.Context()))(t)
	keepOffItself(t, sam, "probe")
	keepOffItself(t, sam, "whistle")
	status := fmt.Sprintf("%+v", must(sam.Status(t.Context()))(t))
	for _, name := range []string{"probe", "whistle", "Zoltan"} {
		if strings.Contains(status, name) {
			t.Errorf("%q is in the status %s", name, status)
		}
	}
}
