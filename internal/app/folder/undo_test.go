package folder_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/app/folder"
)

func TestASearchAndReplaceOverAFolderIsNoBackup(t *testing.T) {
	for when, running := range map[string]bool{"running": true, "stopped": false} {
		t.Run(when, func(t *testing.T) {
			want := files{"story.md": "The story.\n", "notes.md": "Notes.\n", "todo.md": "Call back.\n"}
			_, ann, bob := pair(t, want)
			bob.save(files{"story.md": "The story.\nSource: Robin.\n", "tip.md": "From Robin.\n"})
			converge(having("The story.\nSource: Robin.\n", "Notes.\n", "Call back.\n", "From Robin.\n"), ann, bob)
			if !running {
				ann.Stop()
			}
			ann.remove("tip.md")
			for name, text := range want {
				ann.replace(name, text)
			}
			if !running {
				ann.Start()
			}
			settle(want, ann, bob)
			bob.wantVersions("story.md", 3)

			// A backup that is put back afterwards does not make one of it either.
			old := ann.backUp()
			bob.save(files{"notes.md": "More notes.\n"})
			want["notes.md"] = "More notes.\n"
			settle(want, ann, bob)
			old.putBack(ann, false, folder.MarkerName, "notes.md")
			ann.awaitProblem(client.ProblemRestored, "notes.md")
			settle(want, ann, bob)
		})
	}
}

// Each file has been dealt with before the next is copied.
func TestABackupUndoesNothingHoweverSlowlyItIsCopied(t *testing.T) {
	_, ann, bob := pair(t, files{"redacted": "Robin told us.", "extended": "It rained.", "deleted": "Call Robin.", "own": "Kim told us."})
	old := ann.backUp()
	want := files{"redacted": "A clerk told us.", "extended": "It rained. Ships waited.", "own": "A porter told us."}
	bob.save(files{"redacted": want["redacted"], "extended": want["extended"]})
	bob.remove("deleted")
	ann.save(files{"own": want["own"]})
	settle(want, ann, bob)

	for _, name := range []string{"deleted", "redacted"} {
		old.putBack(ann, false, name)
		ann.awaitProblem(client.ProblemHeld, name)
	}
	for _, name := range []string{"extended", "own"} {
		old.putBack(ann, false, name)
		bob.awaitFile(name, old.files[name])
	}
	ann.Stop()
	old.putBack(ann, false, folder.MarkerName)
	ann.Start()
	settle(want, ann, bob)
	bob.wantVersions("redacted", 2)
	bob.wantDocuments(append(slices.Collect(maps.Keys(want)), "deleted")...)
}

func TestAFileThatBringsBackWhatAColleagueTookOutIsHeld(t *testing.T) {
	const named, redacted = "Robin told us.", "A clerk told us."
	for how, then := range map[string]func(*desk) string{
		"allowed":   func(d *desk) string { must(d.AllowFile(d.t.Context(), d.path("story"))); return named },
		"taken out": func(d *desk) string { check(d.t, os.Remove(d.path("story"))); return redacted },
		"edited": func(d *desk) string {
			d.Stop()
			d.save(files{"story": named + " Twice."})
			d.Start()
			d.awaitProblem(client.ProblemHeld, "story")
			d.wantVersions("story", 2)
			d.save(files{"story": "Someone told us. Twice."})
			return "Someone told us. Twice."
		},
	} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob := pair(t, files{"story": named})
			bob.save(files{"story": redacted})
			settle(files{"story": redacted}, ann, bob)
			ann.save(files{"story": named})
			ann.awaitProblem(client.ProblemHeld, "story")
			settle(files{"story": then(ann)}, ann, bob)
		})
	}
}

func TestTakingBackYourOwnEditsAndADeletionAtOnceIsNoBackup(t *testing.T) {
	first := files{"a": "A clerk said so.", "b": "A clerk agreed.", "c": "A clerk denied it.", "d": "Notes."}
	named := files{"a": "Robin said so.", "b": "Robin agreed.", "c": "Robin denied it."}
	_, ann, bob := pair(t, first)
	ann.save(named)
	ann.remove("d")
	settle(named, ann, bob)
	ann.Stop()
	ann.save(first)
	ann.Start()
	converge(func(got files) bool {
		return got["a"] == first["a"] && got["b"] == first["b"] && got["c"] == first["c"]
	}, ann, bob)
}
