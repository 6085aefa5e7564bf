package foldersync_test

import (
	"errors"
	"fmt"
	"image"
	"image/png"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/internal/app/merging/revival"
	"harborline/internal/content/vault"
	"harborline/tools/testnet"
)

func TestANameThatOneVersionOfALongHistoryHadIsHeld(t *testing.T) {
	n := newNewsroom(t)
	for i := range 140 {
		text := withoutName
		if i == 40 {
			text = withName
		}
		n.ann.Write("news:story.md", fmt.Sprint(text, strings.Repeat("More. ", i)), client.Local)
	}
	last := withoutName + strings.Repeat("More. ", 139)
	settle(files{"story.md": last}, n.ann)
	n.ann.save(files{"story.md": last + oneMoreLine}) // After this save the history is remembered.
	n.ann.AwaitText("news:story.md", last+oneMoreLine)
	n.ann.save(files{"story.md": withName + oneMoreLine})
	n.ann.awaitHolds(holds{"story.md": client.HoldUndoing})
}

func TestTheFirstSaveOfAReplacedFileThatCannotBeComparedIsHeld(t *testing.T) {
	for name, start := range map[string]string{"photo.png": "\x89PNG\r\n\x1a\n\x00", "large.txt": strings.Repeat(" ", revival.MaxCompared)} {
		t.Run(name, func(t *testing.T) {
			showing := func(what string) files { return files{name: start + what} }
			_, ann, bob := pair(t, showing("a face"))
			bob.save(showing("a blur")) // Nothing has changed under him.
			settle(showing("a blur"), ann, bob)
			ann.restart()
			ann.save(showing("a face, brighter"))
			ann.awaitHolds(holds{name: client.HoldUndoing})
			ann.allow(name)
			settle(showing("a face, brighter"), ann, bob)
			ann.save(showing("a face, cropped"))
			settle(showing("a face, cropped"), ann, bob)
		})
	}
}

func TestAnImportAsksAboutAPictureThatAColleagueHasChanged(t *testing.T) {
	const edited = "\x00a face, brighter"
	_, ann, bob := pair(t, files{"photo": "\x00a face"})
	bob.save(files{"photo": "\x00a blur"})
	settle(files{"photo": "\x00a blur"}, ann, bob)
	out, err := ann.Import(t.Context(), "news", func(yield func(client.File, error) bool) {
		yield(client.File{Path: "photo", Time: time.Now().Add(time.Minute), Size: int64(len(edited)), Content: strings.NewReader(edited)}, nil)
	}, client.WriteOptions{})
	if len(out.LeftOut) != 1 || !out.LeftOut[0].Held {
		t.Errorf("got %+v, %v", out, err)
	}
}

func TestAnOldTextIsHeldInAnotherFolder(t *testing.T) {
	const picture = "\x89PNG\r\n\x1a\n\x00"
	_, ann, bob := pair(t, files{"story.md": withName, "photo.png": picture + "a face"})
	must(ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "other"}))
	other, cut := ann.beside("other", "other"), files{"story.md": withoutName, "photo.png": picture + "a blur"}
	bob.save(cut)
	settle(cut, ann, bob)
	ann.restart()
	fresh := files{"fresh.md": withoutName + oneMoreLine, "talk.mp3": "ID3\x00a ship's horn"}
	other.save(fresh)
	other.save(files{"mine.md": withName + oneMoreLine, "photo 2.png": picture + "a face, brighter"})
	other.awaitHolds(holds{"mine.md": client.HoldUndoing, "photo 2.png": client.HoldUndoing})
	other.save(files{"mine.md": withoutName + "Mine."})
	other.awaitHolds(holds{"photo 2.png": client.HoldUndoing})
	ann.AwaitText("other:mine.md", withoutName+"Mine.")
}

func TestAnEditedCopyOfWhatWasErasedIsHeldAfterARestart(t *testing.T) {
	cutAndErase := func(who, ann, bob *desk, as func(string) string) files {
		named, cut := ann.stat("story").Version, files{"story": as(withoutName)}
		who.save(cut)
		settle(cut, ann, bob)
		ann.erase("story", named)
		bob.awaitVersions("story", 1)
		return cut
	}
	plain, erase := strings.Clone, func(ann, _ *desk) files { ann.erase("story", ""); return files{} }
	for name, c := range map[string]struct {
		as    func(string) string
		erase func(ann, bob *desk) files
	}{
		"a text":      {plain, erase},
		"a Word file": {func(s string) string { return wordFile(s) }, erase},
		"a picture":   {func(s string) string { return "GIF89a\x00" + s }, erase},
		"her cut":     {plain, func(ann, bob *desk) files { return cutAndErase(ann, ann, bob, plain) }},
		"his own cut": {plain, func(ann, bob *desk) files { return cutAndErase(bob, ann, bob, plain) }},
		"his own deletion": {plain, func(ann, bob *desk) files {
			bob.remove("story")
			settle(files{}, ann, bob)
			return erase(ann, bob)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			_, ann, bob := pair(t, files{"story": c.as(withName)})
			want := c.erase(ann, bob)
			settle(want, ann, bob)
			bob.restart()
			want["new"] = "Ships wait.\n\nThe union meets soon.\n"
			bob.save(files{"copy": c.as(withName + oneMoreLine), "new": want["new"]})
			bob.awaitHolds(holds{"copy": client.HoldUndoing})
			settle(want, ann)
		})
	}
}

func TestAFormThatAnErasedDocumentUsedIsAskedAboutOnce(t *testing.T) {
	const form = "Tip sheet\nFill in every line.\nKeep it short, please.\nWho told us?\n"
	_, ann, bob := pair(t, files{"first": form + "Robin Example"})
	ann.erase("first", "")
	settle(files{}, ann, bob)
	bob.restart()
	want := files{"second": form + "A pilot"}
	bob.save(want)
	bob.awaitHolds(holds{"second": client.HoldUndoing})
	bob.allow("second")
	settle(want, ann, bob)
	want["third"] = form + "The harbour master"
	bob.save(files{"third": want["third"]})
	settle(want, ann, bob)
	bob.save(files{"copy": form + "Robin Example\nMore"})
	bob.awaitHolds(holds{"copy": client.HoldUndoing})
	settle(want, ann)
}

func TestAnErasedSentenceIsHeldLongAfterItsCutterWentOnWriting(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": withName})
	named := ann.stat("story.md").Version
	bob.save(files{"story.md": withoutName})
	settle(files{"story.md": withoutName}, ann, bob)
	ann.erase("story.md", named)
	bob.awaitVersions("story.md", 1)
	bob.save(files{"story.md": withoutName + oneMoreLine})
	settle(files{"story.md": withoutName + oneMoreLine}, ann, bob)
	bob.restart()
	bob.save(files{"story.md": withName + "From a backup."})
	bob.awaitHolds(holds{"story.md": client.HoldUndoing})
}

func TestTakingTurnsAtAWordFileAsksNothing(t *testing.T) {
	_, ann, bob := pair(t, files{"story.docx": wordFile("")})
	for i, who := range []*desk{ann, bob, ann, bob} {
		story := files{"story.docx": wordFile(withName+strings.Repeat(oneMoreLine, i), "\x89PNG\x00a ship")}
		who.save(story)
		settle(story, ann, bob)
	}
}

func TestAWordFileBringsBackNoPictureThatWasReplaced(t *testing.T) {
	_, ann, bob := pair(t, files{"story.docx": wordFile(withoutName, "a face")})
	blurred := files{"story.docx": wordFile(withoutName, "a blur")}
	ann.save(blurred)
	settle(blurred, ann, bob)
	bob.save(files{"story.docx": wordFile(withoutName+oneMoreLine, "a face")})
	bob.awaitHolds(holds{"story.docx": client.HoldUndoing})
}

func TestANameThatOnlyAThinnedVersionHadIsHeld(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": withName})
	ann.save(files{"story.md": withoutName})
	settle(files{"story.md": withoutName}, ann, bob)
	story := must(ann.Running.Publishing.Finder.Find(testnet.Doc("news:story.md")))
	testnet.Eventually(t, "the first version to expire", func() error {
		n, _, err := ann.Running.Publishing.Vault.Thin(t.Context(), story.Scope, story.Resource, vault.Retention{Now: time.Now().Add(48 * time.Hour), KeepFor: time.Hour})
		if n == 0 {
			return errors.Join(errors.New("none was thinned"), err)
		}
		return err
	})
	bob.awaitVersions("story.md", 1)
	bob.save(files{"story.md": withName + oneMoreLine})
	bob.awaitHolds(holds{"story.md": client.HoldUndoing})
	bob.save(files{"story.md": withoutName + oneMoreLine})
	settle(files{"story.md": withoutName + oneMoreLine}, ann, bob)
}

// photo returns a picture of some scene, at some brightness.
func photo(scene, light byte) string {
	p := image.NewGray(image.Rect(0, 0, 24, 16))
	must(rand.NewChaCha8([32]byte{scene}).Read(p.Pix))
	for i, grey := range p.Pix {
		p.Pix[i] = grey/2 + light
	}
	var file strings.Builder
	must(0, png.Encode(&file, p))
	return file.String()
}

func TestAnOldPictureIsHeldUnderAnyName(t *testing.T) {
	const voice = "OggS\x00her own voice"
	_, ann, bob := pair(t, files{"face.png": photo(1, 0), "street.png": photo(2, 0), "talk.ogg": voice})
	want := files{"face.png": photo(3, 0), "talk.ogg": "OggS\x00an actor's"}
	bob.save(want)
	bob.remove("street.png")
	settle(want, ann, bob)
	ann.restart()
	want["ship.md"] = "A ship."
	ann.save(files{"cover.png": photo(1, 40), "back.png": photo(2, 40), "clip.ogg": voice, "ship.md": want["ship.md"]})
	ann.awaitHolds(holds{"cover.png": client.HoldUndoing, "back.png": client.HoldUndoing, "clip.ogg": client.HoldUndoing})
	settle(want, bob)
}

func TestStaleFilesAreHeldAmongManyNewOnes(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": withName, "face.png": photo(1, 0)})
	want := files{"story.md": withoutName, "face.png": photo(2, 0)}
	bob.save(want)
	settle(want, ann, bob)
	ann.Stop()
	ann.save(files{"mine.md": withName + oneMoreLine, "cover.png": photo(1, 40)})
	for i := range 100 {
		name := fmt.Sprint("note ", i)
		want[name] = name
		ann.save(files{name: name})
	}
	ann.Start()
	ann.awaitHolds(holds{"mine.md": client.HoldUndoing, "cover.png": client.HoldUndoing})
	settle(want, bob)
}

func TestWhatCannotBeShownUnrelatedToARemovedFileIsHeld(t *testing.T) {
	t.Parallel()
	const heic, row = "\x00\x00\x00\x18ftypheic", "Robin Example paid the harbour master\n"
	ledger := func(size int) string { return strings.Repeat(row+strings.Repeat(" ", 4096), size/4096) }
	for name, c := range map[string]struct{ old, edit string }{
		"a repainted picture":        {photo(1, 0), photo(2, 0)},
		"a scan":                     {"%PDF-1.4\n\x00a letter", "%PDF-1.4\n\x00a letter, stamped"},
		"a page of a scan":           {"%PDF-1.4\n\x00a letter", photo(1, 0)},
		"a recording":                {"RIFF\x00\x00\x00\x00WAVEher voice", "ID3\x00her voice, cut"},
		"a phone's picture":          {heic + "a face", heic + "a face, tilted"},
		"a developed raw file":       {"FUJIFILM\x00a face", photo(1, 0)},
		"a large picture":            {photo(1, 0) + ledger(revival.MaxCompared), photo(1, 40)},
		"a large text":               {ledger(revival.MaxCompared), "Paid\n" + ledger(revival.MaxCompared)},
		"a large text, shortened":    {ledger(revival.MaxCompared), ledger(revival.MaxCompared / 2)},
		"a text that has grown":      {ledger(revival.MaxCompared / 2), ledger(revival.MaxCompared)},
		"a picture in a Word file":   {photo(1, 0), wordFile(withoutName, photo(1, 40))},
		"a picture from a Word file": {wordFile(withoutName, photo(1, 0)), photo(1, 40)},
	} {
		t.Run(name, func(t *testing.T) {
			_, ann, bob := pair(t, files{"evidence": c.old})
			bob.remove("evidence")
			settle(files{}, ann, bob)
			ann.restart()
			ann.save(files{"unrelated": c.edit})
			ann.awaitHolds(holds{"unrelated": client.HoldUndoing})
		})
	}
}

func TestOnlyWhatOthersRemovedOfTheSameSortRaisesAQuestion(t *testing.T) {
	_, ann, bob := pair(t, files{"talk.mp3": "ID3\x00her voice", "story.docx": wordFile(withName, "a logo"), "mine.png": photo(1, 0), "spare.png": photo(2, 0)})
	want := files{"story.docx": wordFile(withoutName, "a logo"), "mine.png": photo(3, 0)}
	bob.remove("talk.mp3")
	bob.save(files{"story.docx": want["story.docx"]})
	ann.remove("spare.png")
	ann.save(files{"mine.png": want["mine.png"]})
	settle(want, ann, bob)
	fresh := files{"ship.png": photo(4, 0), "note.md": "Ships wait.", "plan.docx": wordFile("The union meets soon.")}
	ann.save(fresh)
	maps.Copy(want, fresh)
	settle(want, ann, bob)
}

func TestOneAnswerCoversABatchAndItsLaterSaves(t *testing.T) {
	want := files{"street.png": photo(101, 0)}
	_, ann, bob := pair(t, files{"face.png": photo(100, 0), "street.png": want["street.png"]})
	bob.remove("face.png")
	settle(want, ann, bob)
	held := holds{}
	for i := range byte(5) {
		name := fmt.Sprint("shoot/", i, ".png")
		want[name], held[name] = photo(i, 0), client.HoldUndoing
		ann.save(files{name: want[name]})
	}
	ann.awaitHolds(held)
	must(ann.AllowFile(t.Context(), ann.path("shoot")))
	settle(want, ann, bob)
	ann.restart()
	want["shoot/0.png"], want["copy.png"] = photo(0, 40), want["street.png"]
	ann.save(files{"shoot/0.png": want["shoot/0.png"], "copy.png": want["copy.png"]})
	settle(want, ann, bob)

	ann.save(files{"later.png": photo(100, 40)})
	ann.awaitHolds(holds{"later.png": client.HoldUndoing})
	ann.remove("later.png")
	bob.remove("shoot/1.png")
	delete(want, "shoot/1.png")
	settle(want, ann, bob)
	ann.save(files{"shoot/0.png": photo(1, 40)})
	ann.awaitHolds(holds{"shoot/0.png": client.HoldUndoing})
}

func TestDeletingABlurredPictureDoesNotClearTheOneBeforeIt(t *testing.T) {
	_, ann, bob := pair(t, files{"face.png": photo(1, 0)})
	bob.save(files{"face.png": photo(2, 0)})
	settle(files{"face.png": photo(2, 0)}, ann, bob)
	ann.remove("face.png")
	settle(files{}, ann, bob)
	ann.save(files{"cover.png": photo(1, 40)})
	ann.awaitHolds(holds{"cover.png": client.HoldUndoing})
}

func TestAPictureThatWentBeforeAnUpgradeStillRaisesTheQuestion(t *testing.T) {
	_, ann, bob := pair(t, files{"face.png": photo(1, 0)})
	bob.remove("face.png")
	settle(files{}, ann, bob)
	ann.Stop()
	indexes := must(filepath.Glob(filepath.Join(ann.Config.Home, foldersync.IndexDir, "*")))
	check(t, foldersync.DropOutlines(indexes[0]))
	ann.Start()
	settle(files{}, ann)
	ann.save(files{"cover.png": photo(1, 40)})
	ann.awaitHolds(holds{"cover.png": client.HoldUndoing})
}
