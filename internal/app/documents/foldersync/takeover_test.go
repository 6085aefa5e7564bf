package foldersync_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

const (
	firstInterview = "# Old town\n\nThe shopkeepers say that the new pier has ruined their trade.\n"
	nextInterview  = "# Customs\n\nRobin Example, off the record: there is a second ledger, and I have kept it.\n"
)

// withInterview returns Ann, with an interview that has a guest or else a public copy.
func withInterview(t *testing.T, published bool) *desk {
	n := newNewsroom(t)
	ann, doc := n.ann, testnet.Doc("news:interview.md")
	ann.save(files{"interview.md": firstInterview})
	ann.AwaitText("news:interview.md", firstInterview)
	settle(files{"interview.md": firstInterview}, ann)
	if published {
		must(ann.Publish(t.Context(), client.PublishRequest{Doc: doc}))
	} else {
		must(ann.ShareDocument(t.Context(), client.ShareRequest{Doc: doc, Who: n.device("Gil", false).Self.Card, Level: client.Read}))
	}
	return ann
}

func TestAFileThatIsRenamedLikeABackupTakesItsDocumentAlongUnlessItIsSavedAnew(t *testing.T) {
	for next, keeper := range map[string]string{nextInterview: "interview old town.md", "# Old town\n": "interview old town.md", firstInterview + oneMoreLine: "interview.md"} {
		t.Run(keeper, func(t *testing.T) {
			ann := withInterview(t, false)
			resource := ann.stat("interview.md").Resource
			ann.Stop()
			ann.rename("interview.md", "interview old town.md")
			ann.save(files{"interview.md": next})
			ann.Start()
			ann.AwaitText("news:interview.md", next)
			if ann.AwaitText("news:interview old town.md", firstInterview); ann.stat(keeper).Resource != resource {
				t.Error("the other file has the shared document")
			}
		})
	}
}

func TestAnUnrelatedFileDoesNotTakeOverASharedDocumentByItsName(t *testing.T) {
	away := func(d *desk) { check(d.t, os.Rename(d.path("interview.md"), filepath.Join(d.t.TempDir(), "kept.md"))) }
	for how, c := range map[string]struct {
		putAway   func(*desk)
		next      string
		published bool
	}{
		"moved out":    {putAway: away, next: nextInterview},
		"published":    {putAway: away, next: nextInterview, published: true},
		"no words":     {putAway: away, next: "\x00a face"},
		"another type": {putAway: func(d *desk) { d.rename("interview.md", "interview.txt") }, next: nextInterview},
	} {
		t.Run(how, func(t *testing.T) {
			ann := withInterview(t, c.published)
			before := ann.stat("interview.md")
			ann.Stop()
			c.putAway(ann)
			ann.save(files{"interview.md": c.next})
			ann.Start()
			ann.awaitHolds(holds{"interview.md": client.HoldReaders})

			// Under another name it is a document of its own.
			ann.rename("interview.md", "customs.md")
			ann.AwaitText("news:customs.md", c.next)
			if ann.awaitFile("interview.md", firstInterview); ann.stat("interview.md").Version != before.Version {
				t.Error("the shared document has changed")
			}
		})
	}
}

func TestOrdinarySavesOfASharedDocumentAreNotHeld(t *testing.T) {
	ann := withInterview(t, false)
	for _, text := range []string{
		"# Old town\n\nThe shopkeepers say that the new pier has hurt their trade.\n",
		"# Old town\n\nThe shopkeepers say that the new pier has hurt their trade.\n" + secretText + "\n" + storyText,
		"town pier trade\n",
		firstInterview + secretText,
	} {
		ann.replace("interview.md", text)
		ann.AwaitText("news:interview.md", text)
	}
	ann.save(files{"interview.md": nextInterview}) // It is the same file, whatever is typed into it.
	ann.AwaitText("news:interview.md", nextInterview)
	ann.replace("interview.md", tipText)
	ann.awaitHolds(holds{"interview.md": client.HoldReaders})
	ann.allow("interview.md")
	ann.AwaitText("news:interview.md", tipText)
}

func TestANewFileThatBeginsWithTheOldHeadingIsHeldOnceItSaysMore(t *testing.T) {
	const heading = "# Old town\n"
	ann := withInterview(t, false)
	ann.replace("interview.md", heading)
	ann.AwaitText("news:interview.md", heading)
	ann.awaitUnsaved(0)
	ann.restart()
	ann.save(files{"interview.md": heading + secretText})
	ann.awaitHolds(holds{"interview.md": client.HoldReaders})
	ann.rename("interview.md", "customs.md")
	ann.AwaitText("news:customs.md", heading+secretText)
	ann.awaitFile("interview.md", heading)
}

func TestASharedFileWithoutWordsIsKnownByItsBytes(t *testing.T) {
	tape := func(seed byte) string {
		sound := make([]byte, 3<<20)
		must(rand.NewChaCha8([32]byte{seed}).Read(sound))
		return "\x00" + string(sound)
	}
	ann := withInterview(t, false)
	ann.save(files{"interview.md": tape(1)})
	ann.AwaitText("news:interview.md", tape(1))
	ann.replace("interview.md", "A new label"+tape(1))
	ann.AwaitText("news:interview.md", "A new label"+tape(1))
	ann.replace("interview.md", tape(2))
	ann.awaitHolds(holds{"interview.md": client.HoldReaders})
}
