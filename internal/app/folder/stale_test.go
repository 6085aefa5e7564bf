package folder_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/disclosure/revival"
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
