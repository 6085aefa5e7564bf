package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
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

func TestADisputedTextIsNotReadUntilAWriterChooses(t *testing.T) {
	slow.Test(t)
	_, people := network(t, 1, 3)
	owner, author, colleague := people[0], people[1], people[2]
	owner.run("space", "create", "desk", "--no-hosts")
	owner.grant(author, "desk", client.Write)
	owner.grant(colleague, "desk", client.Write)
	for _, doc := range []string{"desk:kept.md", "desk:story.md", "desk:other.md"} {
		owner.put(doc, "Jo said so", client.Saved)
		author.reads(doc, "Jo said so")
		colleague.reads(doc, "Jo said so")
	}
	// The owner removes the author while they are apart. With no host, nobody can then show when her edits were saved.
	stop(author, colleague)
	owner.run("revoke", author.Person, "desk", "--yes", "--no-wait")
	stop(owner)
	start(author, colleague)
	declined := author.put("desk:kept.md", "a clerk said so", client.Saved)
	cut := author.put("desk:story.md", "a clerk said so", client.Saved)
	author.put("desk:new.md", "an interview", client.Saved)
	synced := t.TempDir()
	colleague.run("folder", "add", synced, "desk")
	hasFile := func(dir, name, text string) error {
		if got, err := os.ReadFile(filepath.Join(dir, name)); string(got) != text {
			return fmt.Errorf("%s has %q: %w", name, got, err)
		}
		return nil
	}
	hasHerWork := func() error {
		return errors.Join(hasFile(synced, "story.md", "a clerk said so"), hasFile(synced, "new.md", "an interview"))
	}
	eventually(t, hasHerWork)
	stop(author)
	start(owner)
	eventually(t, func() error {
		if list := owner.run("set-aside", "list"); strings.Count(list, "disputed") != 3 {
			return errors.New(list)
		}
		return nil
	})

	for _, p := range append(people[:1:1], colleague) {
		if o := p.try("get", "desk:story.md"); o.code != 1 || o.stdout != "" || !strings.Contains(o.stderr, cut.Version[:12]) || !strings.Contains(o.stderr, "the text without it") {
			t.Errorf("get: %v", o)
		}
		if o := p.try("get", "desk:new.md"); o.code != 1 || !strings.Contains(o.stderr, "disputed") {
			t.Errorf("get of a document that has no other version: %v", o)
		}
		out := t.TempDir()
		if o := p.try("get", "desk", "-o", out); o.code != 1 || hasFile(out, "story.md", "") != nil || hasFile(out, "other.md", "Jo said so") != nil {
			t.Errorf("get of the whole space: %v", o)
		}
	}
	if hits := owner.run("search", "Jo"); !strings.Contains(hits, "story.md  (disputed)") || strings.Contains(hits, "other.md  (disputed)") {
		t.Errorf("search:\n%s", hits)
	}
	owner.run("group", "create", "desk/legal")
	owner.put("desk/legal:advice.md", "wait", client.Local)
	archive := t.TempDir()
	if o := owner.try("export", "desk", archive, "--groups", "--history", "--access-log"); o.code != 1 || !strings.Contains(o.stderr, "Left out new.md") {
		t.Errorf("export: %v", o)
	}
	_, err := os.Stat(filepath.Join(archive, "access-log.json"))
	if err = errors.Join(err, hasFile(archive, "groups/legal/documents/advice.md", "wait"),
		hasFile(archive, filepath.Join("history", cut.Resource, cut.Version+".md"), "a clerk said so")); err != nil {
		t.Errorf("the export ended at a disputed document: %v", err)
	}
	owner.run("set-aside", "decline", declined.Version)
	eventually(t, func() error { return hasFile(synced, "kept.md", "Jo said so") })
	if err := hasHerWork(); err != nil {
		t.Errorf("the folder went back before anyone chose: %v", err)
	}
	if o := owner.try("set-aside", "accept", "--all-disputed", "desk"); o.code == 0 || !strings.Contains(o.stderr, "new.md") || owner.try("get", "desk:new.md").code == 0 {
		t.Errorf("accepting all, with nobody asked: %v", o)
	}
	owner.run("set-aside", "accept", "--all-disputed", "desk", "--yes")
	colleague.reads("desk:story.md", "a clerk said so")
	colleague.reads("desk:new.md", "an interview")
}
