package foldersync_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
)

// revoke returns once the host has the cut.
func (n *newsroom) revoke(req client.RevokeRequest) {
	req.NoWait = true
	n.awaitCut(must(n.ann.Revoke(n.t.Context(), req)))
}

// lower revokes a grant of someone who has another, and returns once the host has the cut.
func (n *newsroom) lower(grant string) {
	req := client.RevokeRequest{Grant: grant}
	req.NoWait = true
	_, err := n.ann.Revoke(n.t.Context(), req)
	refusal, refused := errors.AsType[*client.Error](err)
	if !refused || refusal.Code != client.CodeStillHasAccess {
		n.t.Fatalf("revoking one of two grants: %v", err)
	}
	n.awaitCut(*refusal.Revocation)
}

func (n *newsroom) awaitCut(cut client.Revocation) {
	n.host.AwaitStatus("to have the cut", func(s client.Status) bool { return slices.Contains(s.Spaces[0].Heads, cut.Record) })
}

func TestRevocationTakesSyncedFilesAndLeavesUnsentWork(t *testing.T) {
	n, ann, bob := pair(t, files{"dir/confidential": "1", "edited": "2", "unseen": "3", "his": "4"})
	bob.save(files{"his": "sent"})
	theirs := files{"dir/confidential": "1", "edited": "2", "unseen": "3", "his": "sent"}
	settle(theirs, ann, bob)
	n.host.Stop()
	bob.save(files{"edited": "a local version", "new": "another"})
	bob.awaitUnsaved(2)
	bob.Stop()
	bob.save(files{"unseen": "not yet read", "newer": "nor this"})
	n.host.Start()
	n.revoke(client.RevokeRequest{Who: bob.Self.Person, Scope: "news"})

	bob.Start()
	bob.awaitState(client.FolderRemoved)
	own := files{"edited": "a local version", "new": "another", "unseen": "not yet read", "newer": "nor this"}
	bob.awaitFiles(own)
	for name, content := range must(readTree(filepath.Join(bob.Config.Home, foldersync.IndexDir))) {
		if bytes.Contains([]byte(content), []byte("confidential")) {
			t.Errorf("%s still names a removed file", name)
		}
	}
	bob.Stop()
	bob.Start()
	bob.awaitState(client.FolderRemoved)
	bob.awaitFiles(own)
	settle(theirs, ann)

	// Let back in, he deletes nothing, and his work is sent.
	bob.remove("unseen")
	ann.Share(bob.Peer, "news", client.Write)
	settle(files{"dir/confidential": "1", "edited": "a local version", "unseen": "3", "his": "sent", "new": "another", "newer": "nor this"}, ann, bob)
}

func TestRevocationDuringADownloadLeavesNothing(t *testing.T) {
	n, ann, bob := pair(t, files{"a": "1"})
	placing, revoked := make(chan struct{}), make(chan struct{})
	bob.onIO(func(op foldersync.Op, _ string) error {
		if op == foldersync.OpPlace {
			close(placing)
			<-revoked
		}
		return nil
	})
	ann.save(files{"dir/b": "2"})
	<-placing
	bob.save(files{"dir/.harborline-tmp-left": "by a crash"})
	n.revoke(client.RevokeRequest{Who: bob.Self.Person, Scope: "news"})
	bob.AwaitStatus("to hear of it", func(s client.Status) bool { return s.Spaces[0].Removed })
	close(revoked)
	bob.awaitState(client.FolderRemoved)
	bob.awaitFiles(files{})
}

func TestLosingAGroupEmptiesOnlyItsFolder(t *testing.T) {
	n := newNewsroom(t)
	ann, bob := n.ann, n.device("Bob", false)
	for _, group := range []string{"news/desk", "news/probe"} {
		must(ann.CreateGroup(t.Context(), group))
		ann.Share(bob.Peer, group, client.Write)
		ann.Write(group+":a", group, client.Saved)
	}
	probe := bob.add("news/desk").beside("probe", "news/probe")
	settle(files{"a": "news/probe"}, probe)
	must(ann.Revoke(t.Context(), client.RevokeRequest{Who: bob.Self.Person, Scope: "news/probe"}))
	probe.awaitState(client.FolderRemoved)
	probe.awaitFiles(files{})
	settle(files{"a": "news/desk"}, bob)
}

func TestAccessLoweredToReadLosesNothing(t *testing.T) {
	n := newNewsroom(t)
	ann, bob := n.ann, n.member("Bob", client.Read, false)
	writing := ann.Share(bob.Peer, "news", client.Write)
	start := files{"offline": "1", "edited": "2", "deleted": "3"}
	ann.save(start)
	settle(start, ann, bob.add("news"))
	n.host.Stop()
	bob.save(files{"offline": "written as a writer"})
	bob.awaitUnsaved(1)
	bob.Stop()
	n.host.Start()
	n.lower(writing.Grant)

	bob.Start()
	bob.awaitFolder("to be read only", func(f client.Folder) bool { return f.ReadOnly })
	bob.save(files{"edited": "written as a reader", "new": "his own"})
	bob.remove("deleted")
	for _, name := range []string{"offline", "edited", "new"} {
		bob.awaitProblem(client.ProblemUnsent, name)
	}
	bob.awaitFiles(files{"offline": "written as a writer", "edited": "written as a reader", "new": "his own", "deleted": "3"})
	settle(start, ann)

	// A newer version takes the name, and his text moves aside.
	ann.save(files{"edited": "newer"})
	got := converge(having("written as a writer", "written as a reader", "his own", "3", "newer"), bob)
	if got["edited"] != "newer" {
		t.Errorf("got %q", got)
	}
	ann.Share(bob.Peer, "news", client.Write)
	settle(got, ann, bob)
}

func TestAFileMovedToAWiderAudienceWaitsForConsent(t *testing.T) {
	_, ann, bob := pair(t, files{"known": "to all"})
	must(ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "private"}))
	private := ann.beside("private", "private")
	secrets := files{"moved": "source 1", "copied": "source 2", "offline": "source 3", "late": "source 4"}
	private.awaitFolder("its first scan", func(f client.Folder) bool { return f.State == client.FolderInSync })
	private.save(secrets)
	private.awaitFolder("it to know the secrets", func(f client.Folder) bool { return f.Files == len(secrets) })
	settle(secrets, private)
	events := must(ann.Watch(t.Context(), client.WatchOptions{Kinds: []client.EventKind{client.EventHeld}}))
	defer events.Close()

	check(t, os.Rename(private.path("moved"), ann.path("moved")))
	ann.save(files{"copied": "source 2"})
	must(events.Next())
	ann.awaitProblem(client.ProblemHeld, "moved")
	ann.awaitProblem(client.ProblemHeld, "copied")
	ann.AwaitStatus("to warn", func(s client.Status) bool {
		return len(s.Problems) == 2 && strings.Contains(s.Problems[0], "more people") // The other is the document that stays listed.
	})
	private.remove("late") // and it turns up later, by way of somewhere else
	settle(files{"copied": "source 2", "offline": "source 3"}, private)

	// A hold lasts through a restart, an edit and a rename.
	ann.Stop()
	private.save(files{"offline": "source 3, edited"})
	check(t, os.Rename(private.path("offline"), ann.path("offline")))
	ann.save(files{"moved": "source 1, edited", "dir/late": "source 4", "plain": "harmless"})
	ann.rename("copied", "renamed")
	ann.Start()
	for _, name := range []string{"moved", "renamed", "offline", "dir/late"} {
		ann.awaitProblem(client.ProblemHeld, name)
	}
	settle(files{"known": "to all", "plain": "harmless"}, bob)
	ann.wantDocuments("known", "plain")

	if allowed := must(ann.AllowFile(t.Context(), ann.path("moved"))); allowed.Files != 1 {
		t.Errorf("allowed %d files", allowed.Files)
	}
	settle(files{"known": "to all", "plain": "harmless", "moved": "source 1, edited"}, bob)

	// The other way needs no consent.
	check(t, os.Rename(ann.path("known"), private.path("known")))
	ann.AwaitText("private:known", "to all")
}
