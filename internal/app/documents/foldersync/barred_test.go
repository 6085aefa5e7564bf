package foldersync_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAReadersEditBringsNothingBackOnceHeMayWrite(t *testing.T) {
	for how, takeAway := range map[string]func(*desk){
		"erased": func(d *desk) { d.erase("memo.md", "") },
		"moved": func(d *desk) {
			must(d.CreateGroup(d.t.Context(), "news/closed"))
			must(d.Move(d.t.Context(), testnet.Doc("news:memo.md"), testnet.Doc("news/closed:memo.md"), client.WriteOptions{}))
		},
	} {
		t.Run(how, func(t *testing.T) {
			n := newNewsroom(t)
			ann, bob := n.ann, n.member("Bob", client.Read, false).add("news")
			ann.save(files{"memo.md": "the clerk"})
			settle(files{"memo.md": "the clerk"}, ann, bob)
			bob.save(files{"memo.md": "the clerk, Robin"})
			bob.awaitProblem(client.ProblemUnsent, "memo.md")
			ann.save(files{"memo.md": "the town clerk"}) // which gives his file another name
			converge(having("the clerk, Robin", "the town clerk"), bob)
			takeAway(ann)
			converge(having("the clerk, Robin"), bob)
			ann.Share(bob.Peer, "news", client.Write)
			bob.awaitProblem(client.ProblemHeld, "memo")
			bob.save(files{"later.md": "New work goes on."})
			settle(files{"later.md": "New work goes on."}, ann)
		})
	}
}

func TestARenamedFileBringsNothingBackWhenAccessReturns(t *testing.T) {
	n, ann, bob := pair(t, files{"a.md": "the clerk", "b.md": "the judge"})
	bob.Stop()
	bob.rename("a.md", "unchanged.md")
	bob.rename("b.md", "edited.md")
	bob.save(files{"edited.md": "the judge, Robin"})
	n.revoke(client.RevokeRequest{Who: bob.Self.Person, Scope: "news"})
	bob.Start()
	bob.awaitState(client.FolderRemoved)
	bob.awaitFiles(files{"edited.md": "the judge, Robin"})
	ann.erase("a.md", "")
	ann.erase("b.md", "")
	ann.Share(bob.Peer, "news", client.Write)
	bob.awaitProblem(client.ProblemHeld, "edited.md")
	ann.wantDocuments()
}

func TestOfflineEditsStayOnTheDiskOfSomeoneLoweredToReading(t *testing.T) {
	n := newNewsroom(t)
	ann, bob := n.ann, n.member("Bob", client.Read, false)
	writing := ann.Share(bob.Peer, "news", client.Write)
	version := func(text string) files {
		all := files{}
		for i := range 8 {
			all[fmt.Sprint(i, ".md")] = fmt.Sprint(text, i)
		}
		return all
	}
	ann.save(version("first"))
	settle(version("first"), ann, bob.add("news"))
	n.host.Stop()
	bob.save(version("Bob's"))
	bob.awaitUnsaved(8)
	bob.Stop()
	n.host.Start()
	n.lower(writing.Grant)
	for _, text := range []string{"Ann's", "Ann's next"} {
		ann.save(version(text))
		for name, want := range version(text) {
			ann.AwaitText("news:"+name, want)
		}
		settle(version(text), ann)
	}
	bob.Start()
	converge(having(slices.AppendSeq(slices.Collect(maps.Values(version("Bob's"))), maps.Values(version("Ann's next")))...), bob)
}

func TestAFileThatAReaderRenamedStillFollowsItsDocument(t *testing.T) {
	n := newNewsroom(t)
	ann, bob := n.ann, n.member("Bob", client.Read, false).add("news")
	start := files{"tips/erased": "the clerk", "tips/edited": "the judge", "tips/kept": "the porter"}
	ann.save(start)
	settle(start, ann, bob)
	bob.rename("tips", "port")
	bob.awaitProblem(client.ProblemUnsent, "port/erased")
	ann.erase("tips/erased", "")
	ann.save(files{"tips/edited": "a source"})
	bob.awaitFiles(files{"tips/edited": "a source", "port/kept": "the porter"})
	n.revoke(client.RevokeRequest{Who: bob.Self.Person, Scope: "news"})
	bob.awaitFiles(files{})
}
