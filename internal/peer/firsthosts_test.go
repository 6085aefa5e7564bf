package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/internal/app/links"
	"harborline/internal/app/ownlist"
	"harborline/tools/testnet"
)

func TestARetirementWaitsToHearOfASpacesFirstHosts(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	desktop := testnet.Device(t, "Ana", host)
	must(desktop.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}))(t)
	desktop.Write("desk:story", "the source is Robin", client.Local)
	laptop := linkedDevice(t, desktop)
	laptop.AwaitText("desk:story", "the source is Robin")
	desktop.Stop()
	must(laptop.AddHost(ctx, "desk", host.Self.Card))(t)
	laptop.Write("desk:story", "the source is a clerk", client.Replicated)
	until(t, "the host to be in her list", func() bool {
		for key, value := range laptop.Running.Devices.Mesh.List() {
			if _, isSpace := ownlist.ListedSpace(key); isSpace && len(must(links.Unmarshal(value))(t).Hosts) > 0 {
				return laptop.Running.Devices.Mesh.Published()
			}
		}
		return false
	})
	laptop.Stop()
	host.Stop()

	req := client.RetireRequest{Device: laptop.Self.Device, Reviewed: []string{"desk"}, Waiting: patiently}
	_, err := desktop.Start().RetireDevice(ctx, req)
	wantCode(t, err, client.CodeUnavailable)
	must(desktop.RetireDevice(ctx, client.RetireRequest{Device: req.Device, DryRun: true, EndUnseenHosts: true}))(t)

	host.Start()
	testnet.Eventually(t, "the review", func() error {
		review, err := desktop.RetireDevice(ctx, client.RetireRequest{Device: req.Device, DryRun: true})
		if err == nil {
			for _, grant := range review.Spaces[0].Grants {
				req.Keep = append(req.Keep, grant.Grant)
			}
		}
		return err
	})
	must(desktop.RetireDevice(ctx, req))(t)
	desktop.AwaitText("desk:story", "the source is a clerk")
	if hosts := must(desktop.Hosts(ctx, "desk"))(t); len(hosts) != 1 || hosts[0].Leaving {
		t.Errorf("the hosts are %+v", hosts)
	}
}
