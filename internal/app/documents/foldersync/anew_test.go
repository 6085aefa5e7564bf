package foldersync_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// withHeld drags a story from Ann's group to the whole space's folder.
func withHeld(t *testing.T) (n *newsroom, ann, bob, narrow *desk) {
	n, ann, bob, narrow = withSecond(t, files{}, false)
	narrow.save(story(withName))
	ann.AwaitText("news/second:story.md", withName)
	settle(story(withName), narrow)
	narrow.drag("story.md", ann)
	ann.awaitHolds(holds{"story.md": client.HoldReaders})
	narrow.awaitProblem(client.ProblemUnsent, "story.md")
	return n, ann, bob, narrow
}

func TestAHeldFilesQuestionFollowsWhatHappensMeanwhile(t *testing.T) {
	t.Parallel()
	for told, happen := range map[string]func(*newsroom){
		"Robin Example": func(n *newsroom) { n.ann.Write("news/second:story.md", withoutName, client.Saved) },
		"erased": func(n *newsroom) {
			must(n.ann.Erase(n.t.Context(), client.EraseRequest{Doc: testnet.Doc("news/second:story.md")}))
		},
		", ":  func(n *newsroom) { n.member("Cat", client.Read, false) }, // It lists two readers.
		"Dee": func(n *newsroom) { n.member("Dee", client.Read, false) }, // Her name comes after her grant.
	} {
		t.Run(told, func(t *testing.T) {
			n, ann, bob, _ := withHeld(t)
			happen(n)
			ann.awaitFolder("the question to tell of it", func(f client.Folder) bool {
				return slices.ContainsFunc(f.Problems, func(p client.FolderProblem) bool { return strings.Contains(strings.Split(p.Message, "`")[0], told) })
			})
			ann.allow("story.md")
			settle(story(withName), ann, bob)
		})
	}
}

func TestAHeldFileThatIsRenamedAndEditedKeepsItsDocument(t *testing.T) {
	_, ann, bob, narrow := withHeld(t)
	ann.rename("story.md", "final.md")
	ann.awaitHolds(holds{"final.md": client.HoldReaders})
	ann.Stop()
	ann.replace("final.md", withName+oneMoreLine)
	ann.Start()
	ann.awaitHolds(holds{"final.md": client.HoldReaders})
	ann.discard("final.md")
	settle(story(withName), narrow)
	settle(files{}, ann, bob)
}

func TestACutBackToTheTextThatWasMovedIsSent(t *testing.T) {
	_, ann, bob, narrow := withSecond(t, files{}, false)
	ann.Write("news/second:story.md", draft, client.Saved)
	settle(story(draft), narrow)
	must(ann.Move(t.Context(), testnet.Doc("news/second:story.md"), testnet.Doc("news:story.md"), client.WriteOptions{Consent: client.Consent{Confirmed: true}}))
	settle(files{}, narrow)
	settle(story(draft), ann, bob)
	for _, text := range []string{draft + denial, draft} {
		ann.save(story(text))
		settle(story(text), ann, bob)
	}
}

func TestAnEditThatComesBeforeADragIsSeenFollowsIt(t *testing.T) {
	_, ann, bob, second := withSecond(t, story(draft), false)
	old := ann.stat("story.md").Resource
	ann.Stop()
	ann.drag("story.md", second)
	bob.Write("news:story.md", draft+denial, client.Saved)
	ann.Start()
	settle(story(draft+denial), second)
	settle(files{}, ann, bob)
	ann.awaitEnd(old, client.MovedAway)
}

func TestAFileThatTakesADraggedOnesNameAtOnceIsANewDocument(t *testing.T) {
	_, ann, bob, second := withSecond(t, story(draft), false)
	old := ann.stat("story.md").Resource
	ann.Stop()
	ann.drag("story.md", second)
	ann.save(story(tipText))
	ann.Start()
	ann.awaitEnd(old, client.MovedAway)
	settle(story(tipText), ann, bob)
	settle(story(draft), second)
	ann.wantVersions("story.md", 1)
}

func TestAnEmptyFileGivesNoDirectorysNameAway(t *testing.T) {
	ann, _, private := withPrivate(t, files{"Robin/todo": "", "Kim/todo": ""})
	private.drag("Robin", ann)
	ann.save(files{"Kim/todo": "", "plain/list": ""})
	ann.awaitHolds(holds{"Robin/todo": client.HoldReaders, "Kim/todo": client.HoldReaders})
	ann.wantDocuments("plain/list")
}

func TestAHeldFileIsNotSentWithoutWordFromTheHosts(t *testing.T) {
	n, ann, _, _ := withHeld(t)
	n.host.Stop()
	if _, err := ann.AllowFile(t.Context(), ann.path("story.md")); client.CodeOf(err) != client.CodeUnavailable {
		t.Fatalf("got %v", err)
	}
	ann.awaitHolds(holds{"story.md": client.HoldReaders})
}

func TestAnAnswerCountsOnlyForAQuestionThatWasShown(t *testing.T) {
	n, ann, bob, _ := withHeld(t)
	question := func() string {
		for _, p := range must(ann.GlanceAtFolders(t.Context())) {
			if p.Dir == ann.dir && len(p.Problems) > 0 {
				return p.Problems[0].Question
			}
		}
		return ""
	}
	last := ""
	awaitAnother := func() (before string) {
		before = last
		testnet.Eventually(t, "another question", func() error {
			if last = question(); last == "" || last == before {
				return errors.New("none yet")
			}
			return nil
		})
		return before
	}
	awaitAnother()
	for _, happen := range []func(){
		func() {
			n.ann.Write("news/second:story.md", strings.Replace(withName, "The board met.", "", 1), client.Saved)
		},
		func() { n.ann.Write("news/second:story.md", withoutName, client.Saved) },
		func() { n.member("Cat", client.Read, false) },
	} {
		happen()
		for _, answers := range []string{awaitAnother(), ""} {
			if _, err := ann.AllowFileWith(t.Context(), client.AllowRequest{Path: ann.dir, Answers: answers}); client.CodeOf(err) != client.CodeConflict {
				t.Fatalf("the answer to %q got %v", answers, err)
			}
		}
	}
	ann.allow("story.md") // The refusal has shown the question.
	settle(story(withName), ann, bob)
}

func TestAClosedFileIsHeldThoughTheDocumentHadItsBytesBeforeAReaderCame(t *testing.T) {
	n, ann, bob, narrow := withSecond(t, story(withName), false)
	ann.Write("news/second:story.md", withName, client.Saved)
	settle(story(withName), narrow)
	ann.save(story(withoutName))
	settle(story(withoutName), ann, bob)
	n.admitWithoutHistory()
	ann.save(story(withName))
	ann.awaitHolds(holds{"story.md": client.HoldReaders})
}
