package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestALoneHostDoesNotWaitForTheTrusteesStandby(t *testing.T) {
	testnet.Virtual(t, testALoneHostDoesNotWaitForTheTrusteesStandby)
}

func testALoneHostDoesNotWaitForTheTrusteesStandby(t *testing.T) {
	host := testnet.Community(t, 1)[0]
	rita, lawyer := newDecider(t, "Rita", host), newDecider(t, "Ann", host)
	source, _ := admitSource(t, rita.Peer, "tips")
	rita.propose(t, client.OwnersRequest{Space: "tips", Trustees: &client.Quorum{People: []string{lawyer.Self.Card}, Need: 1}})
	host.Reboot()
	source.Write("tips:ledger", "the ledger", client.Saved)
	rita.AwaitText("tips:ledger", "the ledger")
}
