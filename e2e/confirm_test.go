package e2e

import (
	"strings"
	"testing"

	"harborline/client"
)

func TestTakingAccessAwayExits3UntilTheHostsHaveIt(t *testing.T) {
	hosts, people := network(t, 3, 2)
	owner, leaver := people[0], people[1]
	owner.run("space", "create", "desk")
	owner.grant(leaver, "desk", client.Write)
	owner.put("desk:a.md", "text", client.Replicated)
	if out := owner.run("grant", leaver.Card, "desk", "--level", "read"); !strings.Contains(out, "Confirmed") {
		t.Errorf("lowering: %s", out)
	}

	stop(hosts[0], hosts[1], leaver)
	o := owner.try("revoke", leaver.Person[:12], "desk", "--yes", "--timeout", "300ms")
	if o.code != 3 || strings.Contains(o.stdout, "Lost access") || !strings.Contains(o.stdout, "Pending") || !strings.Contains(o.stderr, "not yet confirmed") {
		t.Errorf("revoke: %v", o)
	}
	for _, args := range [][]string{{"host", "remove", "desk", hosts[0].Card}, {"space", "lease", "desk", "10m"}} {
		if o := owner.try(append(args, "--timeout", "300ms")...); o.code != 3 {
			t.Errorf("%v: %v", args, o)
		}
	}
	if pending := owner.status().Spaces[0].Pending; len(pending) != 3 {
		t.Errorf("pending: %+v", pending)
	}
	start(hosts[0], hosts[1])
	eventually(t, func() error {
		if pending := owner.status().Spaces[0].Pending; len(pending) > 0 {
			return client.Errorf(client.CodeTimeout, "pending: %+v", pending)
		}
		return nil
	})
}

func TestAnOwnerReviewsALateCutAndAbandonsAHost(t *testing.T) {
	hosts, people := network(t, 1, 3)
	host, owner, admin, writer := hosts[0], people[0], people[1], people[2]
	owner.run("space", "create", "desk")
	owner.grant(writer, "desk", client.Write)
	owner.grant(admin, "desk", client.Admin)
	owner.put("desk:a.md", "text", client.Replicated)
	admin.reads("desk:a.md", "text")
	stop(admin, writer)
	owner.run("revoke", admin.Card, "desk", "--yes")
	stop(owner, host)
	start(admin)
	admin.run("revoke", writer.Card, "desk", "--yes", "--no-wait")
	start(host, owner)

	var late []client.LateCut
	eventually(t, func() error {
		if late = ask[[]client.LateCut](owner, "late", "list", "desk"); len(late) != 1 {
			return client.Errorf(client.CodeNotFound, "the late cuts are %+v", late)
		}
		return nil
	})
	if out := owner.run("late", "list", "desk"); !strings.Contains(out, "held back") {
		t.Errorf("late list: %s", out)
	}
	owner.run("late", "reject", "desk", late[0].Record[:12])
	owner.run("can", writer.Card, "write", "desk")

	stop(host)
	if o := owner.try("host", "abandon", "desk", host.Card); o.code != 2 || !strings.Contains(o.stderr, "forgotten") {
		t.Errorf("abandoning without being asked: %v", o)
	}
	eventually(t, func() error {
		if o := owner.try("host", "abandon", "desk", host.Card, "--recovery-file", owner.RecoveryFile(), "--yes"); o.code != 0 {
			return client.Errorf(client.CodeConflict, "%v", o)
		}
		return nil
	})
	if pending := owner.status().Spaces[0].Pending; len(pending) > 0 {
		t.Errorf("pending: %+v", pending)
	}
}
