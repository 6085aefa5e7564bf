package e2e

import (
	"fmt"
	"testing"

	"harborline/client"
)

func TestANewNetworkIsForMembersOnly(t *testing.T) {
	hosts, people := network(t, 1, 1)
	newcomer := emptyHome(t, "newcomer")
	newcomer.run("init", "--name", "newcomer", "--community")
	newcomer.serve("--peer", hosts[0].Card)
	card := ask[client.Identity](newcomer, "id").Card
	newcomer.answers(0, "harborline network admit", "status")
	if made := ask[client.Space](people[0], "space", "create", "paper"); len(made.Hosts) != 1 {
		t.Fatalf("the space has the hosts %v", made.Hosts)
	}

	people[0].refuses("only a community peer", "network", "admit", card)
	hosts[0].refuses("no address", "network", "admit", people[0].Card)
	hosts[0].run("network", "admit", card)
	eventually(t, func() error {
		if peers := ask[client.Network](people[0], "network", "list").Peers; len(peers) != 2 {
			return fmt.Errorf("a device knows of %v", peers)
		}
		return nil
	})
}
