//go:build programs

package foldersync_test

import (
	"archive/zip"
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// program is a real program that takes a command on each line, and answers each with a line.
type program struct {
	t   *testing.T
	in  io.WriteCloser
	out *bufio.Reader
	cmd *exec.Cmd
}

func start(t *testing.T, name string, args ...string) *program {
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Stderr = os.Stderr
	p := &program{t, must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe())), cmd}
	cmd.Cancel, cmd.WaitDelay = p.in.Close, testnet.Patience
	check(t, cmd.Start())
	t.Cleanup(p.quit)
	return p
}

func (p *program) do(format string, args ...any) string {
	p.t.Helper()
	must(fmt.Fprintf(p.in, format+"\n", args...))
	line, err := p.out.ReadString('\n')
	check(p.t, err)
	return strings.TrimSpace(line)
}

func (p *program) quit() {
	_ = p.in.Close()
	_ = p.cmd.Wait() // it may have been waited for already
}

func libreOffice(t *testing.T) *program {
	return start(t, "/usr/bin/python3", filepath.Join("testdata", "writer.py"), t.TempDir())
}

// odtText returns a document's XML, or "" if the file is not one.
func odtText(content string) string {
	archive, err := zip.NewReader(strings.NewReader(content), int64(len(content)))
	if err != nil {
		return ""
	}
	return string(must(io.ReadAll(must(archive.Open("content.xml")))))
}

// allHave accepts files that have each of the words, in one of them or another.
func allHave(words ...string) func(files) bool {
	return func(got files) bool {
		all := ""
		for _, content := range got {
			all += odtText(content)
		}
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(all, word) })
	}
}

func TestASaveInLibreOfficeUndoesNoColleaguesEdit(t *testing.T) {
	_, ann, bob := pair(t, files{})
	anns, bobs := libreOffice(t), libreOffice(t)
	var words []string
	for round := range 8 {
		name := fmt.Sprintf("draft%d.odt", round)
		first, hers, his := fmt.Sprint("first", round), fmt.Sprint("hers", round), fmt.Sprint("his", round)
		anns.do("new %s", ann.path(name))
		anns.do("save %s", first)
		converge(allHave(first), bob)

		bobs.do("open %s", bob.path(name))
		anns.do("save %s", hers)
		anns.do("close")
		bob.awaitProblem(client.ProblemInUse, name)
		bobs.do("save %s", his)
		bobs.do("close")
		words = append(words, hers, his)
		if got := converge(allHave(words...), ann, bob); len(got) != 2*(round+1) {
			t.Fatalf("round %d left %d files", round, len(got))
		}
	}
}

func TestSaveAsInLibreOfficeReleasesNoHeldFile(t *testing.T) {
	ann, bob, private := withPrivate(t, files{})
	office := libreOffice(t)
	office.do("new %s", private.path("tip.odt"))
	office.do("save the clerk")
	office.do("close")
	converge(allHave("clerk"), private)
	check(t, os.Rename(private.path("tip.odt"), ann.path("tip.odt")))
	ann.awaitProblem(client.ProblemHeld, "tip.odt")

	office.do("open %s", ann.path("tip.odt"))
	office.do("save is paid on Fridays")
	office.do("as %s", ann.path("other.odt"))
	office.do("save more")
	office.do("close")
	ann.awaitProblem(client.ProblemHeld, "other.odt")
	ann.save(files{"harmless.txt": "Lunch is at one."})
	ann.awaitUnsaved(0)
	if got := converge(func(files) bool { return true }, bob); len(got) > 1 || len(got) == 1 && got["harmless.txt"] == "" {
		t.Errorf("Bob has %.40q", got)
	}
}

func TestALiveSQLiteDatabaseStaysWhole(t *testing.T) {
	for _, mode := range []string{"wal", "delete", "persist"} {
		t.Run(mode, func(t *testing.T) {
			_, ann, bob := pair(t, files{})
			open := func(path string) *program {
				p := start(t, "sqlite3", "-batch", "-bail", path)
				p.do("pragma journal_mode=%s;", mode)
				return p
			}
			// rows reads a copy, with no side files.
			rows := func(content string) string {
				path := filepath.Join(t.TempDir(), "copy.db")
				check(t, os.WriteFile(path, []byte(content), 0o600))
				out, _ := exec.Command("sqlite3", path, "pragma integrity_check; select x from t where length(x) < 20;").CombinedOutput() // it says what failed
				return strings.Join(strings.Fields(string(out)), " ")
			}
			holding := func(want ...string) func(files) bool {
				return func(got files) bool {
					found := files{}
					for name, content := range got {
						if strings.HasSuffix(name, ".db") {
							found[name] = rows(content)
						}
					}
					return having(want...)(found)
				}
			}
			hers := open(ann.path("tips.db"))
			hers.do("create table t(x); insert into t values('first'); select 1;")
			hers.quit()
			converge(holding("ok first"), bob)

			// Bob's transaction is too large for his cache, so it spills onto the disk before it ends.
			his := open(bob.path("tips.db"))
			his.do("pragma cache_size=1; begin; insert into t select hex(randomblob(2000)) from generate_series(1, 100); select 1;")
			hers = open(ann.path("tips.db"))
			hers.do("insert into t values('hers'); select 1;")
			hers.quit()
			bob.awaitProblem(client.ProblemInUse, "tips.db")
			his.do("insert into t values('his'); commit; select 1;")
			his.quit()
			for _, d := range []*desk{ann, bob} {
				converge(holding("ok first hers", "ok first his"), d)
			}
			for name := range ann.resources() {
				if !strings.HasSuffix(name, ".db") {
					t.Errorf("%s was synced", name)
				}
			}
		})
	}
}

func TestARestoreWithRealToolsUndoesNothing(t *testing.T) {
	for how, script := range map[string]string{
		"cp -a": `cp -a "$1"/. "$2"`, "cp -r": `cp -r "$1"/. "$2"`, "cp without hidden files": `cp -a "$1"/* "$2"`,
		"rsync": `rsync -a --delete "$1"/ "$2"`, "tar": `tar -C "$1" -c . | tar -C "$2" -x`, "anew": `rm -r "$2" && cp -a "$1" "$2"`,
	} {
		t.Run(how, func(t *testing.T) {
			_, ann, bob := pair(t, files{"edited": "1", "dir/deleted": "2", "same": "3"})
			backup := filepath.Join(t.TempDir(), "backup")
			check(t, exec.Command("cp", "-a", bob.dir, backup).Run())
			want := files{"edited": "one", "same": "3", "added": "4"}
			ann.save(files{"edited": "one", "added": "4"})
			ann.remove("dir")
			settle(want, ann, bob)
			check(t, exec.Command("sh", "-c", script, "sh", backup, bob.dir).Run())
			if how == "cp without hidden files" {
				bob.awaitHolds(holds{"edited": client.HoldUndoing, "dir/deleted": client.HoldUndoing})
				bob.discard(".")
			} else {
				bob.awaitProblem(client.ProblemRestored, "edited")
			}
			settle(want, bob, ann)
			ann.wantVersions("edited", 2)
			ann.wantVersions("added", 1)
		})
	}
}
