package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
)

func TestKeepersImportMembersAndOffboardOneFromASpaceThatTheyAreNotIn(t *testing.T) {
	hosts, people := network(t, 3, 4)
	kim, lee, ana, sam := people[0], people[1], people[2], people[3]
	hosts[0].run("members", "serve", kim.run("members", "start", "Harbor"))
	table, links := filepath.Join(t.TempDir(), "people.csv"), filepath.Join(t.TempDir(), "links.csv")
	if err := os.WriteFile(table, []byte("Name;Teams\r\nLee;\r\nAna Ruiz;\r\nSam Li;desk\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	kim.answers(2, "", "members", "import", table, "--yes")
	kim.run("members", "import", table, "--links", links, "--yes")
	written, err := os.ReadFile(links)
	if err != nil {
		t.Fatal(err)
	}
	for i, row := range strings.Split(string(written), "\r\n")[1:4] {
		if out := people[i+1].run("join", row[strings.LastIndex(row, ";")+1:], patiently); !strings.Contains(out, "Joined Harbor") {
			t.Fatalf("joining: %s", out)
		}
	}
	kim.run("members", "keepers", "me", "Lee")
	kim.run("space", "create", "paper")
	kim.put("paper:a", "for the desk", client.Replicated)
	kim.run("team", "grant", "desk", "paper", "--level", "write")
	sam.reads("paper:a", "for the desk")
	kim.answers(0, "member of the team desk", "sees", "Sam Li")

	ana.answers(0, sam.Person, "members", "find", "sam")
	ana.run("space", "create", "probe")
	ana.put("probe:a", "for Sam", client.Replicated)
	ana.run("grant", sam.Person, "probe", "--level", "read")
	sam.reads("probe:a", "for Sam")
	if o := lee.try("offboard", "Sam Li", "--yes"); o.code != 3 || !strings.Contains(o.stderr, "second keeper") {
		t.Fatalf("one keeper: %v", o)
	}
	kim.answers(0, "asked you to suspend Sam Li", "members")
	kim.run("offboard", "Sam Li", "--yes", patiently)
	ana.answers(1, "the keepers suspended", "can", sam.Person, "read", "probe")
	sam.isRefused(hosts[1], ana.put("probe:b", "not for Sam", client.Replicated))

	if o := ana.try("offboard", lee.Card); o.code != 3 || !strings.Contains(o.stderr, "--only-mine") {
		t.Errorf("someone who is no keeper: %v", o)
	}
}

func TestAnOperatorIsNamedToAKeeperAndDropsAMembersSpace(t *testing.T) {
	hosts, people := network(t, 3, 1)
	kim := people[0]
	hosts[0].run("members", "serve", kim.run("members", "start", "Harbor"))
	hosts[0].answers(0, "members", "settings", "--name", "Harbor Library", "--contact", "ops@example.org", "--host-for", "members")
	kim.run("space", "create", "paper")
	kim.put("paper:a", "text", client.Replicated)
	eventually(t, func() error {
		if o := kim.try("network", "health"); !strings.Contains(o.stdout, "ops@example.org") {
			return fmt.Errorf("the keeper is told %v", o)
		}
		return nil
	})
	space, _, _ := strings.Cut(hosts[0].run("hosted"), " ")
	hosts[0].answers(0, "Dropped the space", "hosted", "drop", space[:12], "--yes", patiently)
	hosts[0].answers(0, "Dropped: "+space, "hosted")
	hosts[0].answers(0, "no longer dropped", "hosted", "drop", space, "--undo")
}

func TestAnOutsiderIsToldThatANamedHostRefusesTheSpace(t *testing.T) {
	hosts, people := network(t, 1, 2)
	kim, eve := people[0], people[1]
	hosts[0].run("members", "serve", kim.run("members", "start", "Harbor"))
	tries := 0
	eventually(t, func() error { // A host that takes seconds to answer counts as out of reach, and not as refusing.
		tries++
		o := eve.try("space", "create", fmt.Sprint("paper", tries), "--host", hosts[0].Card)
		if o.code == 0 {
			return fmt.Errorf("naming the host: %v", o)
		} else if o.code != 3 || !strings.Contains(o.stdout, "Created the space") || !strings.Contains(o.stderr, "does not accept") {
			t.Errorf("naming the host: %v", o)
		}
		return nil
	})
}
