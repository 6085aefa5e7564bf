package e2e

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
)

func TestGetAndLsSayThatSomethingIsSetAside(t *testing.T) {
	hosts, people := network(t, 1, 2)
	owner, author := people[0], people[1]
	owner.run("space", "create", "desk", "--host", hosts[0].Card)
	owner.grant(author, "desk", client.Write)
	owner.put("desk:brief.md", "the brief", client.Replicated)
	author.reads("desk:brief.md", "the brief")
	stop(author)
	owner.run("revoke", author.Person, "desk", "--yes")
	stop(owner, hosts[0])
	start(author)
	author.put("desk:brief.md", "changed later", client.Local)
	late := author.put("desk:story.md", "written later", client.Local)
	start(hosts[0], owner)
	eventually(t, func() error {
		if aside := ask[[]client.Version](owner, "set-aside", "list"); len(aside) != 2 {
			return fmt.Errorf("set aside: %+v", aside)
		}
		return nil
	})

	if o := owner.try("get", "desk:story.md"); o.code != 1 || !strings.Contains(o.stderr, "it exists, but is set aside for review") {
		t.Errorf("get of a document that has no other version: %v", o)
	}
	if o := owner.try("get", "desk:brief.md"); o.stdout != "the brief" || !strings.Contains(o.stderr, "1 version set aside for review") {
		t.Errorf("get of a document that has: %v", o)
	}
	if text := owner.run("get", "desk:story.md", "--version", late.Version); text != "written later" {
		t.Errorf("the version reads %q", text)
	}
	for _, place := range []string{"desk", "desk:sto"} {
		if out := owner.run("ls", place); !strings.Contains(out, "story.md") || !strings.Contains(out, "set aside for review") {
			t.Errorf("ls %s:\n%s", place, out)
		}
	}
	if o := owner.try("--json", "ls", "desk"); len(decode[[]client.Document](t, o.stdout)) != 1 || !strings.Contains(o.stderr, "story.md is left out") {
		t.Errorf("ls for a script: %v", o)
	}
}
