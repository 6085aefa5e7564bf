package e2e

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

func TestASourcesFilesAreAllTriedThoughOneIsLeftOut(t *testing.T) {
	slow.Test(t)
	_, people := network(t, 1, 1)
	reporter, dir, ledger := people[0], t.TempDir(), filepath.Join(t.TempDir(), "ledger.txt")
	must(t, os.WriteFile(filepath.Join(dir, "a\nb.txt"), []byte("mail"), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "note.txt"), []byte("words"), 0o600))
	must(t, os.WriteFile(ledger, []byte("figures"), 0o600))
	link := ask[client.Invitation](reporter, "source", "invite", "tips").Link
	o := emptyHome(t, "source").try("source", "join", link, "--direct", "--send", dir, "--send", ledger, patiently)
	if o.code != 1 || !strings.Contains(o.stderr, "not all of it: "+dir+"; the rest was sent") {
		t.Fatalf("the source is told %v", o)
	}
	reporter.reads("tips:ledger.txt", "figures")
}

func TestAFileThatAppearsWhileASourceWaitsIsNotSentUnasked(t *testing.T) {
	slow.Test(t)
	_, people := network(t, 1, 1)
	reporter, dir := people[0], t.TempDir()
	link := ask[client.Invitation](reporter, "source", "invite", "tips").Link
	must(t, os.WriteFile(filepath.Join(dir, "note.txt"), []byte("words"), 0o600))
	stop(reporter)
	cmd := visitor{t, t.TempDir()}.command("", "source", "join", link, "--direct", "--send", dir, patiently)
	cmd.Stderr = nil
	pipe, err := cmd.StderrPipe()
	must(t, err)
	must(t, cmd.Start())
	stderr := bufio.NewReader(pipe)
	_, err = stderr.ReadString('\n') // The code is shown once the files have been examined.
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "order.eml"), []byte("Delivered-To: clerk@example.org\n\nShred it."), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "plain.txt"), []byte("more"), 0o600))
	start(reporter)
	said, _ := io.ReadAll(stderr) // what is missing fails below
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != 2 || !strings.Contains(string(said), `Left out "order.eml"`) {
		t.Fatalf("the source is told %s, with %v", said, cmd.ProcessState)
	}
	reporter.reads("tips:note.txt", "words")
	reporter.reads("tips:plain.txt", "more")
	if docs := ask[[]client.Document](reporter, "ls", "tips"); len(docs) != 2 {
		t.Errorf("the reporter has %+v", docs)
	}
}
