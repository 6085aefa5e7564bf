package main

import (
	"testing"
	"time"

	"harborline/internal/net/mesh"
	"harborline/tools/slow"
)

func TestAYearWithTheDefaultsLeavesNoSpaceStuckOrLost(t *testing.T) {
	slow.Test(t)
	s := cooperative
	s.hosts = mesh.HostCount(s.peers)
	if o := play(s, 1); o.stuck+o.lost > 0 || o.recruits < s.spaces {
		t.Errorf("%+v", o)
	}
}

func TestAThirdOfThePeersDownForAnHourStartsNoReplacement(t *testing.T) {
	for _, hosts := range []int{3, 5} {
		s := cooperative
		s.hosts, s.downShare, s.leaveShare, s.blackout, s.length = hosts, 0, 0, time.Hour, 48*time.Hour
		if o := play(s, 1); o.recruits > 0 || o.paused == 0 {
			t.Errorf("with %d hosts: %+v", hosts, o)
		}
	}
}

func TestTheLossOfAProviderStopsSpacesOnlyIfPlacementIsBlind(t *testing.T) {
	s := cooperative
	s.spaces, s.downShare, s.leaveShare, s.length = 1000, 0, 0, month
	s.providers, s.providerDown, s.writeOffAfter = unevenProviders, month, time.Hour
	if o := play(s, 1); o.stuck+o.lost > 0 || o.paused > 0 || o.recruits < s.spaces {
		t.Errorf("%+v", o)
	}
	s.blind = true
	if o := play(s, 1); o.stuck < s.spaces/5 || o.lost == 0 {
		t.Errorf("blind: %+v", o)
	}
}
