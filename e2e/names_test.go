package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
)

func TestAPublishersNameReplacesNoFileOfTheFollowers(t *testing.T) {
	_, people := network(t, 1, 2)
	publisher, reader := people[0], people[1]
	publisher.run("space", "create", "paper")
	publisher.put("paper:thesis.md", "theirs", client.Saved)
	link, dir := publisher.publish("paper:thesis.md").Link, t.TempDir()
	reader.follows(link, "theirs")
	file := filepath.Join(dir, "thesis.md")
	must(t, os.WriteFile(file, []byte("mine"), 0o600))

	o := reader.try("follow", link, "-o", dir)
	if got, _ := os.ReadFile(file); string(got) != "mine" || o.code != 1 {
		t.Fatalf("the reader's own file now says %q: %v", got, o)
	}
	must(t, os.Remove(file))
	reader.run("follow", link, "-o", dir)
	if got, _ := os.ReadFile(file); string(got) != "theirs" {
		t.Errorf("the copy says %q", got)
	}
}

// Git runs the programs that a repository's settings name, as soon as a shell's prompt asks for its state.
func TestAnExportPlantsNoRepository(t *testing.T) {
	_, people := network(t, 1, 1)
	p, dir := people[0], t.TempDir()
	p.run("space", "create", "tips")
	p.put("tips:ledger.csv", "figures", client.Local)
	p.put("tips:a/.GIT/config", "settings", client.Local)
	o := p.try("get", "tips", "-o", dir)
	if left, _ := os.ReadDir(dir); len(left) != 1 || o.code != 0 || !strings.Contains(o.stderr, "a/.GIT/config") {
		t.Errorf("the export has %v: %v", left, o)
	}
}

func TestASourcesFolderTellsNothingOfTheirMachine(t *testing.T) {
	slow.Test(t)
	_, people := network(t, 1, 1)
	reporter, source, dir := people[0], emptyHome(t, "source"), t.TempDir()
	link := ask[client.Invitation](reporter, "source", "invite", "--yes", "tips").Link
	ledger, lock := filepath.Join(dir, "ledger.csv"), filepath.Join(dir, ".~lock.ledger.csv#")
	copied := time.Date(2020, 3, 4, 5, 6, 7, 0, time.UTC)
	must(t, os.WriteFile(ledger, []byte("figures"), 0o600))
	must(t, os.Chtimes(ledger, copied, copied))
	must(t, os.WriteFile(lock, []byte(",clerk,desk-17,"), 0o600))
	send := []string{"source", "join", link, "--direct", "--send", dir, patiently}

	if o := source.try(send...); o.code == 0 || !strings.Contains(o.stderr, ".~lock.ledger.csv#") {
		t.Errorf("an editor's lock file, which names its user, drew no warning: %v", o)
	}
	must(t, os.Remove(lock))
	source.run(send...)
	reporter.reads("tips:ledger.csv", "figures")
	if got := ask[[]client.Version](reporter, "log", "tips:ledger.csv")[0].Time; got.Equal(copied) {
		t.Errorf("the reporter learns that the source copied the file at %v", got)
	}
}
