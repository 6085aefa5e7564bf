package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestALoweredGrantKeepsItsEndDateAndAPastOneIsRefused(t *testing.T) {
	testnet.Virtual(t, testALoweredGrantKeepsItsEndDateAndAPastOneIsRefused)
}

func testALoweredGrantKeepsItsEndDateAndAPastOneIsRefused(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana", host), testnet.Device(t, "Ben", host)
	newSpace(t, ana, "desk", host)
	req := client.GrantRequest{Who: ben.Self.Card, Scope: "desk", Level: client.Write, Until: time.Now().Add(-time.Minute)}
	if _, err := ana.Grant(ctx, req); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("a date that has passed gave %v", err)
	}
	until := time.Now().Add(time.Hour).Truncate(time.Second)
	req.Until = until
	must(ana.Grant(ctx, req))(t)
	req.Level, req.Lower, req.Until = client.Read, true, time.Time{}
	lowered := must(ana.Grant(ctx, req))(t)
	var ends time.Time
	for _, grant := range must(ana.Graph(ctx, "desk"))(t).Grants {
		if grant.Grant == lowered.Grant {
			ends = grant.Until
		}
	}
	if !ends.Equal(until) {
		t.Errorf("the lowered grant ends at %v, not %v", ends, until)
	}
}
