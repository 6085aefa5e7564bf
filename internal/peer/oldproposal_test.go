package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// In each row Ada proposes that she and Sam replace Ed, and something happens before she applies that.
func TestAChangeOfOwnersUndoesNothingThatItHasNotSeen(t *testing.T) {
	slow.Test(t)
	type cast struct {
		*cooperative
		ed, ada decider
		sam     *testnet.Peer
	}
	follow := func(on bool) func(*testing.T, cast) {
		return func(t *testing.T, c cast) {
			must(c.ed.FollowList(t.Context(), client.FollowListRequest{Space: "desk", Follow: &on}))(t)
		}
	}
	letSamIn := func(t *testing.T, c cast) { letIn(t, c.ed.Peer, c.sam, "desk", client.Write) }
	suspend := func(t *testing.T, c cast) { must(c.suspend(c.sam))(t) }
	for name, row := range map[string]struct {
		before, meanwhile func(*testing.T, cast)
		refusal           string
	}{
		"a new owner is removed": {letSamIn, func(t *testing.T, c cast) {
			must(c.ed.Revoke(t.Context(), client.RevokeRequest{Who: c.sam.Self.Person, Scope: "desk", Waiting: patiently}))(t)
		}, "has been removed"},
		"a new owner is suspended":            {letSamIn, suspend, "suspended"},
		"an outsider is suspended":            {nil, suspend, "suspended"},
		"the space stops following the list":  {nil, follow(false), "follows the list"},
		"the space begins to follow the list": {follow(false), follow(true), "follows the list"},
		"the owner turns the hosts' repair off": {nil, func(t *testing.T, c cast) {
			must(c.ed.RemoveHostWith(t.Context(), client.HostRequest{Space: "desk", Host: c.hosts[0].Self.Device, Waiting: patiently}))(t)
		}, "how hosts are replaced"},
		"the new owners get more, and someone else is removed": {letSamIn, func(t *testing.T, c cast) {
			letIn(t, c.ed.Peer, c.sam, "desk", client.Admin)
			letIn(t, c.ed.Peer, c.lee, "desk", client.Read)
			must(c.ed.Revoke(t.Context(), client.RevokeRequest{Who: c.lee.Self.Person, Scope: "desk", Waiting: patiently}))(t)
		}, ""},
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			c := cast{cooperative: newCooperative(t)}
			c.ed, c.ada, c.sam = newDecider(t, "Ed", c.hosts...), newDecider(t, "Ada", c.hosts...), c.member("Sam")
			for _, d := range []decider{c.ed, c.ada} {
				link := must(c.kim.AddMember(t.Context(), client.NewMemberRequest{Name: d.Self.Name}))(t).Link
				must(d.JoinWith(t.Context(), client.JoinRequest{Link: link, Timeout: client.Duration(testnet.Patience)}))(t)
			}
			time.Sleep(time.Minute)
			must(c.ed.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk"}))(t)
			time.Sleep(time.Minute)
			letIn(t, c.ed.Peer, c.ada.Peer, "desk", client.Admin)
			if row.before != nil {
				row.before(t, c)
			}
			time.Sleep(time.Minute)
			proposed := c.ada.propose(t, client.OwnersRequest{Space: "desk", Add: []string{c.ada.Self.Person, c.sam.Self.Card}, Remove: []string{c.ed.Self.Person}})
			approved := c.ed.approve(t, proposed.Text, "")
			row.meanwhile(t, c)
			time.Sleep(time.Minute)
			if _, err := c.ada.apply(t, approved); row.refusal == "" && err != nil || row.refusal != "" && (err == nil || !strings.Contains(err.Error(), row.refusal)) {
				t.Fatalf("applying it gave %v, want %q", err, row.refusal)
			} else if err != nil {
				awaitOwners(t, c.ada.Peer, "desk", c.ed)
			}
		})
	}
}
