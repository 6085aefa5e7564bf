package foldersync_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
)

// holds maps the names of held files to what their user is asked.
type holds map[string]client.HoldKind

// awaitHolds waits until the folder is at rest, and holds just these files.
func (d *desk) awaitHolds(want holds) {
	d.t.Helper()
	d.awaitFolder(fmt.Sprint("it to hold ", want), func(f client.Folder) bool {
		got, waits := holds{}, false
		for _, p := range f.Problems {
			if p.Kind == client.ProblemHeld {
				got[p.Path], waits = p.Hold, waits || p.Hold != client.HoldSent
			}
		}
		return isAtRest(f) && (!waits || f.State == client.FolderIncomplete) && maps.Equal(got, want)
	})
}

func (d *desk) allow(name string)   { must(d.AllowFile(d.t.Context(), d.path(name))) }
func (d *desk) discard(name string) { must(d.DiscardFile(d.t.Context(), d.path(name))) }

const (
	withName    = "The board met.\n\nThe source is Robin Example.\n\nEnd.\n"
	withoutName = "The board met.\n\nThe source is an official.\n\nEnd.\n"
	oneMoreLine = "\nOne more line.\n"
)

// Bob's editor still shows the name when it is cut. He adds a line and saves.
func TestASaveFromAnEditorThatWasOpenUndoesNoCut(t *testing.T) {
	cut := files{"story.md": withoutName}
	for how, takeOut := range map[string]func(ann, bob *desk) files{
		"a colleague's cut": func(ann, _ *desk) files { ann.save(cut); return cut },
		"his own put":       func(_, bob *desk) files { bob.Write("news:story.md", withoutName, client.Saved); return cut },
		"a deletion":        func(ann, _ *desk) files { ann.remove("story.md"); return files{} },
		"an erasure":        func(ann, _ *desk) files { ann.erase("story.md", ""); return files{} },
		"a cut, long ago": func(ann, _ *desk) files {
			for i := range 100 {
				ann.Write("news:story.md", fmt.Sprint(withoutName, i), client.Local)
			}
			return files{"story.md": withoutName + "99"}
		},
		"a cut, erased, and a restart": func(ann, bob *desk) files {
			named := ann.stat("story.md").Version
			ann.save(cut)
			settle(cut, ann, bob)
			ann.erase("story.md", named)
			bob.awaitVersions("story.md", 1)
			bob.restart()
			return cut
		},
	} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob := pair(t, files{"story.md": withName})
			want := takeOut(ann, bob)
			settle(want, ann, bob)
			for _, typed := range []string{oneMoreLine, oneMoreLine + oneMoreLine} {
				bob.save(files{"story.md": withName + typed})
				bob.awaitHolds(holds{"story.md": client.HoldUndoing})
				bob.restart()
			}
			bob.awaitHolds(holds{"story.md": client.HoldUndoing})
			settle(want, ann)
			bob.discard("story.md")
			settle(want, ann, bob)
		})
	}
}

func TestASaveUnderAnotherNameUndoesNoCut(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": withName})
	ann.save(files{"story.md": withoutName})
	settle(files{"story.md": withoutName}, ann, bob)
	bob.save(files{"mine.md": withName + oneMoreLine, "fresh.md": withoutName + oneMoreLine})
	bob.awaitHolds(holds{"mine.md": client.HoldUndoing})
	if message := bob.status().Problems[0].Message; !strings.Contains(message, "“Robin Example”") {
		t.Errorf("the question is %q", message)
	}
	settle(files{"story.md": withoutName, "fresh.md": withoutName + oneMoreLine}, ann)
}

func wordFile(text string, pictures ...string) string {
	var file strings.Builder
	archive := zip.NewWriter(&file)
	fmt.Fprintf(must(archive.Create("word/document.xml")),
		`<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body><w:p><w:r><w:t>%s</w:t></w:r></w:p></w:body></w:document>`, text)
	for i, picture := range pictures {
		fmt.Fprint(must(archive.Create(fmt.Sprintf("word/media/image%d.png", i))), picture)
	}
	return must(&file, archive.Close()).String()
}

func TestAnEditedCopyOfAWordFileUndoesNoCut(t *testing.T) {
	word := func(text string) files { return files{"story.docx": wordFile(text)} }
	_, ann, bob := pair(t, word(withName))
	ann.save(word(withoutName))
	settle(word(withoutName), ann, bob)
	bob.save(word(withName + oneMoreLine))
	bob.awaitHolds(holds{"story.docx": client.HoldUndoing})
	bob.save(word(withoutName + oneMoreLine))
	settle(word(withoutName+oneMoreLine), ann, bob)
}

func TestCuttingAParagraphAndPastingItLaterAsksNothing(t *testing.T) {
	_, ann, bob := pair(t, files{"story.md": withName})
	for _, step := range []struct {
		who  *desk
		text string
	}{
		{bob, "The board met.\n\nEnd.\n"},
		{ann, "The board met twice.\n\nEnd.\n"},
		{bob, "The source is Robin Example.\n\nThe board met twice.\n\nEnd.\n"},
	} {
		step.who.save(files{"story.md": step.text})
		settle(files{"story.md": step.text}, ann, bob)
	}
}

// Windows and some drives cannot swap two files.
func TestASaveInTheLastInstantIsKeptWhereFilesCannotBeSwapped(t *testing.T) {
	_, ann, bob := pair(t, files{"tape": "\x00first"})
	var once sync.Once
	bob.onIO(func(op foldersync.Op, _ string) error {
		if op != foldersync.OpSwap {
			return nil
		}
		once.Do(func() { bob.save(files{"tape": "\x00Bob's own"}) })
		return errors.ErrUnsupported
	})
	ann.save(files{"tape": "\x00Ann's"})
	converge(having("\x00Ann's", "\x00Bob's own"), ann, bob)
}
