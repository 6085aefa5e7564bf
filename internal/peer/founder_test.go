package peer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestASpaceWorksThoughItsMakerStopsAtOnceAndHerOtherDeviceIsOff(t *testing.T) {
	testnet.Virtual(t, testASpaceWorksThoughItsMakerStopsAtOnceAndHerOtherDeviceIsOff)
}

func testASpaceWorksThoughItsMakerStopsAtOnceAndHerOtherDeviceIsOff(t *testing.T) {
	hosts := testnet.Community(t, 3)
	desktop := testnet.Device(t, "Ana", hosts...)
	laptop := linkedDevice(t, desktop)
	desktop.Stop()
	time.Sleep(time.Second) // A lease proves only hosts that clearly started before it.
	for i := range 12 {
		name := fmt.Sprint("desk", i)
		laptop.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
		must(laptop.CreateSpace(t.Context(), client.SpaceRequest{Name: name}))(t)
		laptop.Stop()
		laptop.Start().AwaitStatus("to get its leases", func(s client.Status) bool {
			return !slices.ContainsFunc(s.Spaces, func(space client.SpaceStatus) bool { return space.State != client.InSync || !space.Serving })
		})
	}
}
