package e2e

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
)

func TestStatusRemembersTheLastSyncAcrossARestart(t *testing.T) {
	hosts, people := network(t, 1, 1)
	p, began := people[0], time.Now()
	p.run("space", "create", "paper")
	p.put("paper:story.md", "text", client.Replicated)
	eventually(t, func() error {
		if space := p.status().Spaces[0]; space.State != client.InSync {
			return client.Errorf(client.CodeUnavailable, "still %s", space.State)
		}
		return nil
	})
	stop(p, hosts[0])
	stopped := time.Now()
	start(p)
	if space := p.status().Spaces[0]; space.State != client.Offline || space.LastSync.Before(began) || space.LastSync.After(stopped) {
		t.Errorf("the space is %s, last in sync at %v; want offline since between %v and %v", space.State, space.LastSync, began, stopped)
	}
}

func TestCancelledJoinStaysCancelledUntilAskedAgain(t *testing.T) {
	_, people := network(t, 1, 2)
	owner, stranger := people[0], people[1]
	space := ask[client.Space](owner, "space", "create", "paper")
	owner.put("paper:story.md", "text", client.Replicated)

	for _, named := range []string{space.Link, space.Space[:12]} {
		if o := stranger.try("join", space.Link, "--timeout", "100ms"); o.code != 1 || len(stranger.status().Spaces) != 1 {
			t.Fatalf("a join with no grant should fail and keep trying: %v", o)
		}
		stranger.run("join", "--cancel", named)
		if spaces := stranger.status().Spaces; len(spaces) != 0 {
			t.Fatalf("after cancelling: %+v", spaces)
		}
	}
	stop(stranger)
	start(stranger)
	if spaces := stranger.status().Spaces; len(spaces) != 0 {
		t.Fatalf("after a restart: %+v", spaces)
	}

	stranger.run("join", owner.grant(stranger, "paper", client.Read, "--quiet").Link)
	stranger.reads("paper:story.md", "text")
	if o := stranger.try("join", "--cancel", space.Link); o.code != 1 || !strings.Contains(o.stderr, "revoke me") || len(stranger.status().Spaces) != 1 {
		t.Errorf("cancelling a space that has arrived: %v", o)
	}
}
