package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
)

func TestRevocationCutsOffInvitees(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 3, 4)
	owner, editor, invitee, colleague := people[0], people[1], people[2], people[3]
	owner.run("space", "create", "desk")
	old := owner.put("desk:old.md", "known to all", client.Replicated)
	owner.grant(editor, "desk", client.Write, "--can-share")
	owner.grant(colleague, "desk", client.Read)
	editor.reads("desk:old.md", "known to all")
	editor.grant(invitee, "desk", client.Read)
	invitee.reads("desk:old.md", "known to all")
	work := editor.put("desk:work.md", "the editor's work", client.Replicated)
	owner.reads("desk:work.md", "the editor's work")

	// One host, the editor and the invitee all miss the revocation.
	behind, current := hosts[0], hosts[1:]
	stop(behind, editor, invitee)
	want := slices.Sorted(slices.Values([]string{editor.Person, invitee.Person}))
	for _, flag := range []string{"--dry-run", "--yes"} {
		owner.run("can", invitee.Person, "read", "desk")
		got := ask[client.Revocation](owner, "revoke", editor.Person, "desk", flag)
		if slices.Sort(got.Lost); !slices.Equal(got.Lost, want) || (got.Record != "") != (flag == "--yes") {
			t.Fatalf("revoke %s: %+v", flag, got)
		}
	}
	text := prose(secretSize)
	secret := owner.put("desk:secret.md", text, client.Saved)
	colleague.reads("desk:secret.md", text)

	// The host that was behind is now the only one, and meets the removed people before it hears the news.
	stop(owner, colleague)
	kill(current...)
	start(behind, editor, invitee)
	editor.isRefused(behind, secret)
	start(owner)
	behind.holdsExactly(old, work, secret)
	owner.isRefused(behind, secret) // One host of three has no lease.

	start(current...)
	owner.isServed(behind, secret)
	for _, removed := range []*peer{editor, invitee} {
		for _, host := range hosts {
			removed.isRefused(host, secret)
			removed.isRefused(host, old)
		}
		removed.holdsExactly()
		removed.receivedLessThan(secretSize / 4)
		if o := removed.try("get", "desk:old.md"); o.code != 1 {
			t.Errorf("%s still reads the space: %v", removed.Name, o)
		}
	}
	owner.reads("desk:work.md", "the editor's work")
}

func TestHostWithOldDiskServesRevokedPersonNothing(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 3, 2)
	owner, editor, stale := people[0], people[1], hosts[0]
	owner.run("space", "create", "desk")
	owner.grant(editor, "desk", client.Write)
	first := owner.put("desk:first.md", "first", client.Replicated)
	editor.reads("desk:first.md", "first")
	stop(editor)
	unseen := owner.put("desk:unseen.md", prose(secretSize), client.Replicated)
	stale.holdsExactly(first, unseen)

	stop(stale)
	restore := stale.backup()
	start(stale)
	owner.run("revoke", editor.Person, "desk", "--yes")
	last := owner.put("desk:last.md", "last", client.Replicated)

	// By its old disk the editor is a member who lacks a document, and nobody is there to say otherwise.
	stop(owner)
	stop(hosts...)
	restore()
	start(stale, editor)
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(300 * time.Millisecond) {
		editor.isRefused(stale, unseen)
	}
	editor.receivedLessThan(secretSize / 4)

	start(hosts[1:]...)
	stale.holdsExactly(first, unseen, last)
	editor.holdsExactly()
	editor.isRefused(stale, unseen)
	editor.receivedLessThan(secretSize / 4)
	start(owner)
	owner.isServed(stale, unseen)
}

func TestOwnerRecoversWriteOfRevokedAuthorAndHost(t *testing.T) {
	hosts, people := network(t, 1, 2)
	host, owner, author := hosts[0], people[0], people[1]
	owner.run("space", "create", "desk", "--host", host.Card)
	owner.grant(author, "desk", client.Write)
	owner.put("desk:brief.md", "the brief", client.Replicated)
	author.reads("desk:brief.md", "the brief")

	stop(owner)
	w := author.put("desk:story.md", "filed at the last minute", client.Saved)
	kill(author, host)
	start(owner)
	owner.run("revoke", author.Person, "desk", "--yes", "--no-wait")
	owner.run("host", "remove", "desk", host.Card, "--no-wait")
	start(host, author)

	// Nobody who is still trusted saw the write before the cuts, so it waits for the owner's word.
	eventually(t, func() error {
		if aside := ask[[]client.Version](owner, "set-aside", "list"); len(aside) != 1 || aside[0].Version != w.Version {
			return fmt.Errorf("set aside: %+v", aside)
		}
		return nil
	})
	owner.run("set-aside", "accept", w.Version[:12], "--wait", "local")
	owner.reads("desk:story.md", "filed at the last minute")
	author.holdsExactly()
	host.holdsExactly()
}
