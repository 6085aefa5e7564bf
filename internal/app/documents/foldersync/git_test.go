package foldersync_test

import (
	"os"
	"os/exec"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
)

func (d *desk) git(args ...string) {
	d.t.Helper()
	cmd := exec.CommandContext(d.t.Context(), "git", append([]string{"-c", "user.name=Ann", "-c", "user.email=ann@example.org"}, args...)...)
	cmd.Dir, cmd.Env = d.dir, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + d.t.TempDir(), "GIT_CONFIG_NOSYSTEM=1"}
	if out, err := cmd.CombinedOutput(); err != nil {
		d.t.Fatalf("git %v: %v: %s", args, err, out)
	}
}

// committed returns a folder whose marker is in git, and which has been edited since. Its peer is stopped.
func committed(t *testing.T, first, later files) (ann, bob *desk, old backup) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("it needs git")
	}
	_, ann, bob = pair(t, first)
	ann.Stop()
	old = ann.backUp()
	ann.git("init")
	ann.git("add", "-A")
	ann.git("commit", "-m", "First")
	ann.Start()
	ann.save(later)
	bob.awaitFiles(later)
	ann.awaitUnsaved(0)
	ann.Stop()
	return ann, bob, old
}

func TestWhatGitDoesToAFolderWithItsMarkerWaitsForTheUser(t *testing.T) {
	first, later := files{"story": "The council met."}, files{"story": "The council met in secret.", "added": "1"}
	for how, commands := range map[string][][]string{
		"checkout": {{"commit", "-am", "Second"}, {"checkout", "HEAD~1"}},
		"reset":    {{"reset", "--hard"}},
		"stash":    {{"stash"}},
		"restore":  {{"restore", "--staged", "--worktree", "."}},
	} {
		t.Run(how, func(t *testing.T) {
			ann, bob, _ := committed(t, first, later)
			ann.git("add", "-A")
			for _, command := range commands {
				ann.git(command...)
			}
			ann.Start()
			ann.awaitHolds(holds{"story": client.HoldUndoing, "added": client.HoldDeletion})
			ann.awaitFile("story", first["story"])
			settle(later, bob)
			ann.allow(".")
			settle(first, bob)
		})
	}
}

func TestABackupUndoesNothingUnderVersionControl(t *testing.T) {
	for how, commands := range map[string][][]string{
		"status":       {{"status"}},
		"commit":       {{"add", "-A"}, {"commit", "--allow-empty", "-m", "Restored"}},
		"a new branch": {{"checkout", "-b", "restored"}, {"status"}},
		"a reset":      {{"reset", "--hard"}},
	} {
		t.Run(how, func(t *testing.T) {
			redacted := files{"story": "A clerk told us."}
			ann, bob, old := committed(t, files{"story": "Robin told us."}, redacted)
			old.putBack(ann, false, "story", foldersync.MarkerName)
			for _, command := range commands {
				ann.git(command...)
			}
			ann.Start()
			ann.awaitHolds(holds{"story": client.HoldUndoing})
			ann.discard(".")
			ann.awaitFile("story", redacted["story"])
			settle(redacted, bob)
			bob.wantVersions("story", 2)
		})
	}
}

func TestAMarkerThatGitPutsBackAfterARedactionDoesNotUndoThat(t *testing.T) {
	first := files{"story": "The council met."}
	ann, bob, _ := committed(t, first, files{"story": "The council met. Robin told us."})
	ann.save(first)
	ann.Start()
	settle(first, bob)
	ann.awaitUnsaved(0)
	ann.git("restore", foldersync.MarkerName)
	ann.awaitHolds(holds{"story": client.HoldSent})
	ann.allow("story")
	ann.awaitHolds(holds{})
	settle(first, bob)
	bob.wantVersions("story", 3)
}
