package foldersync_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/tools/testnet"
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
			old.putBack(ann, false, foldersync.MarkerName, "notes.md")
			ann.awaitProblem(client.ProblemRestored, "notes.md")
			settle(want, ann, bob)
		})
	}
}

// Each file has been dealt with before the next is copied.
func TestABackupUndoesNothingHoweverSlowlyItIsCopied(t *testing.T) {
	_, ann, bob := pair(t, files{"redacted": "Robin told us.", "extended": "It rained.", "deleted": "Call Robin.", "own": "Kim told us.", "dropped": "Call Kim."})
	old, first := ann.backUp(), ann.stat("dropped").Resource
	want := files{"redacted": "A clerk told us.", "extended": "It rained. Ships waited.", "own": "A porter told us."}
	bob.save(files{"redacted": want["redacted"], "extended": want["extended"]})
	bob.remove("deleted")
	ann.save(files{"own": want["own"]})
	ann.remove("dropped")
	settle(want, ann, bob)

	for _, name := range []string{"deleted", "redacted", "extended"} {
		old.putBack(ann, false, name)
		ann.awaitProblem(client.ProblemHeld, name)
	}
	for _, name := range []string{"own", "dropped"} {
		old.putBack(ann, false, name)
		bob.awaitFile(name, old.files[name])
	}
	ann.Stop()
	old.putBack(ann, false, foldersync.MarkerName)
	ann.Start()
	settle(want, ann, bob)
	bob.wantVersions("redacted", 2)
	bob.wantDocuments(append(slices.Collect(maps.Keys(want)), "deleted", "dropped", "dropped (deleted "+first[:8]+")")...) // It came back as a new document.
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

func TestAFileThatBringsBackWhatAGuestTookOutIsHeld(t *testing.T) {
	const named, redacted = "Robin told us.", "A clerk told us."
	n, ctx := newNewsroom(t), t.Context()
	ann, gil := n.ann, testnet.Device(t, "Gil", n.host)
	ann.save(files{"story": named})
	ann.AwaitText("news:story", named)
	shared := must(ann.ShareDocument(ctx, client.ShareRequest{Doc: testnet.Doc("news:story"), Who: gil.Self.Card, Level: client.Write}))
	must(gil.Join(ctx, shared.Link))
	gil.AwaitText(shared.Group+":story", named)
	gil.Write(shared.Group+":story", redacted, client.Saved)
	settle(files{"story": redacted}, ann)
	ann.save(files{"story": named})
	ann.awaitProblem(client.ProblemHeld, "story")
	ann.AwaitText("news:story", redacted)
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
	settle(first, ann, bob)
}

func TestAHoldForARedactionFollowsTheFile(t *testing.T) {
	const named, redacted = "Robin told us about the port.", "A clerk told us about the port."
	for how, then := range map[string]func(*desk){
		"renamed":            func(d *desk) { d.rename("story", "other") },
		"renamed and edited": func(d *desk) { d.rename("story", "other"); d.save(files{"other": named + " Twice."}) },
		"saved and renamed":  func(d *desk) { d.replace("story", named+" Twice."); d.rename("story", "other") },
		"copied":             func(d *desk) { d.save(files{"other": named}) },
	} {
		for what, redact := range map[string]func(*desk) files{
			"reworded": func(d *desk) files { d.save(files{"story": redacted}); return files{"story": redacted} },
			"deleted":  func(d *desk) files { d.remove("story"); return files{} },
		} {
			t.Run(how+"/"+what, func(t *testing.T) {
				_, ann, bob := pair(t, files{"story": named})
				want := redact(bob)
				settle(want, ann, bob)
				ann.save(files{"story": named})
				ann.awaitProblem(client.ProblemHeld, "story")
				then(ann)
				ann.awaitProblem(client.ProblemHeld, "other")
				ann.awaitUnsaved(0)
				settle(want, bob)
				if ann.remove("other"); how == "copied" {
					ann.remove("story")
				}
				settle(want, ann, bob)

				// It is known again when it comes out of the trash.
				for name, text := range (files{"third": named, "fourth": named + " Thrice."}) {
					ann.save(files{name: text})
					ann.awaitProblem(client.ProblemHeld, name)
				}
			})
		}
	}
}

func TestAFileThatIsRenamedAsItGoesBackIsHeld(t *testing.T) {
	_, ann, bob := pair(t, files{"story": "Robin told us."})
	bob.save(files{"story": "A clerk told us."})
	settle(files{"story": "A clerk told us."}, ann, bob)
	ann.Stop()
	ann.save(files{"story": "Robin told us."})
	ann.rename("story", "other")
	ann.Start()
	ann.awaitProblem(client.ProblemHeld, "other")
}

func TestUndoingYourOwnEditIsSentIfNoColleagueTookItsWordsOut(t *testing.T) {
	const first, named = "A clerk said so.", "Robin said so."
	for how, colleague := range map[string]func(*desk) (name, text string){
		"renamed": func(d *desk) (string, string) { d.rename("story", "other"); return "other", named },
		"added": func(d *desk) (string, string) {
			d.save(files{"story": named + " Twice."})
			return "story", named + " Twice."
		},
	} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob := pair(t, files{"story": first})
			ann.save(files{"story": named})
			settle(files{"story": named}, ann, bob)
			name, text := colleague(bob)
			settle(files{name: text}, ann, bob)
			if ann.save(files{name: first}); how == "added" { // It drops his word too.
				ann.awaitHolds(holds{name: client.HoldUndoing})
				ann.allow(name)
			}
			settle(files{name: first}, ann, bob)
		})
	}
}

func TestAMarkerThatComesAloneOverwritesNothingAndSendsNothing(t *testing.T) {
	start, named := files{"story": "A clerk told us.", "same": "Notes."}, files{"story": "Robin told us.", "same": "Notes."}
	_, ann, bob := pair(t, start)
	old := ann.backUp()
	ann.save(files{"story": named["story"]})
	settle(named, ann, bob)
	ann.save(files{"story": start["story"]})
	settle(start, ann, bob)
	old.putBack(ann, false, foldersync.MarkerName)
	for range 2 {
		ann.awaitHolds(holds{"story": client.HoldSent})
		settle(start, ann, bob)
		ann.restart()
	}
	bob.wantVersions("story", 3)
	ann.awaitHolds(holds{"story": client.HoldSent})
	ann.discard("story")
	settle(named, ann, bob)
}

func TestACopyThatStallsAfterItsMarkerUndoesNothing(t *testing.T) {
	_, ann, bob := pair(t, files{"early": "It rained.", "late": "Kim told us.", "dropped": "Call Kim."})
	old, want := ann.backUp(), files{"early": "It rained. Ships waited.", "late": "A porter told us."}
	ann.save(want)
	ann.remove("dropped")
	settle(want, ann, bob)
	old.putBack(ann, false, foldersync.MarkerName, "early")
	ann.awaitProblem(client.ProblemRestored, "early")
	settle(want, ann, bob)
	for _, name := range []string{"late", "dropped"} {
		old.putBack(ann, false, name)
		ann.awaitProblem(client.ProblemHeld, name)
		ann.remove(name)
	}
	settle(want, ann, bob)
	bob.wantVersions("late", 2)
}

func TestAHoldForARedactionOutlastsTheReturnOfTheCurrentText(t *testing.T) {
	const named, redacted = "Robin told us about the port.", "A clerk told us about the port."
	_, ann, bob := pair(t, files{"story": named})
	bob.save(files{"story": redacted})
	settle(files{"story": redacted}, ann, bob)
	ann.save(files{"story": named})
	ann.awaitProblem(client.ProblemHeld, "story")
	ann.remove("story")
	settle(files{"story": redacted}, ann, bob)
	ann.replace("story", redacted+" Twice.")
	settle(files{"story": redacted + " Twice."}, ann, bob)
	ann.save(files{"other": named + " Twice."})
	ann.awaitProblem(client.ProblemHeld, "other")
}

func TestALateMarkerTakesBackWhatACrashLeftUnrecorded(t *testing.T) {
	for _, name := range []string{"own", "dropped"} {
		t.Run(name, func(t *testing.T) {
			_, ann, bob := pair(t, files{"own": "Kim told us.", "dropped": "Call Kim."})
			old, want := ann.backUp(), files{"own": "A porter told us."}
			ann.save(want)
			ann.remove("dropped")
			settle(want, ann, bob)
			ann.crashOnceThat(func() bool {
				doc, err := ann.Stat(t.Context(), client.Doc{Scope: "news", Path: name})
				sent := err == nil && !doc.Deleted && doc.Size == int64(len(old.files[name]))
				if sent {
					bob.AwaitText("news:"+name, old.files[name])
				}
				return sent
			}, func() { ann.replace(name, old.files[name]) })
			old.putBack(ann, false, foldersync.MarkerName)
			ann.Start()
			settle(want, ann, bob)
		})
	}
}
