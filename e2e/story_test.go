package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
)

// syncedFile is one file of a synced folder, as its user sees it.
type syncedFile struct {
	t    *testing.T
	path string
}

func (p *peer) syncs(scope, name string) syncedFile {
	p.t.Helper()
	dir := p.t.TempDir()
	p.run("folder", "add", dir, scope)
	return syncedFile{p.t, filepath.Join(dir, name)}
}

func (f syncedFile) edit(old, replacement string) {
	f.t.Helper()
	text, err := os.ReadFile(f.path)
	must(f.t, err)
	must(f.t, os.WriteFile(f.path, []byte(strings.Replace(string(text), old, replacement, 1)), 0o600))
}

// becomes waits for this text, with no conflict copy beside it. No text means no file.
func (f syncedFile) becomes(want string) {
	f.t.Helper()
	eventually(f.t, func() error {
		got, _ := os.ReadFile(f.path)
		if all, _ := filepath.Glob(filepath.Join(filepath.Dir(f.path), "*.md")); string(got) != want || len(all) > 1 {
			return fmt.Errorf("the folder has %q, and the draft reads %q instead of %q", all, got, want)
		}
		return nil
	})
}

func TestAnInvestigationFromFirstDraftToPublication(t *testing.T) {
	hosts, people := network(t, 3, 1)
	editor := people[0]
	const probe, doc = "paper/investigations", "paper/investigations:port.md"
	draft := func(lead, money, reply string) string {
		return "# The port contract\n\n" + lead + "\n\n## The money\n\n" + money + "\n\n## The reply\n\n" + reply + "\n"
	}
	const lead, money, reply = "The contract had one bidder.", "It cost 4 million.", "The authority declined to comment."

	t.Log("An editor makes a space and an investigations group.")
	editor.run("space", "create", "paper")
	editor.run("group", "create", probe)
	salaries := editor.put("paper:salaries.csv", "not for reporters", client.Replicated)
	editor.put(doc, draft("LEAD", "MONEY", "REPLY"), client.Saved)

	t.Log("She invites two reporters, who have never been on the network.")
	ana, ben := newcomer(t, "ana"), newcomer(t, "ben")
	for _, reporter := range []*peer{ana, ben} {
		invitation := ask[client.Invitation](editor, "invite", probe, "--level", "write", "--for", reporter.Name)
		reporter.run("join", invitation.Link, patiently)
		reporter.reads(doc, draft("LEAD", "MONEY", "REPLY"))
		reporter.isRefused(hosts[0], salaries)
	}
	anas, bens := ana.syncs(probe, "port.md"), ben.syncs(probe, "port.md")
	anas.becomes(draft("LEAD", "MONEY", "REPLY"))
	bens.becomes(draft("LEAD", "MONEY", "REPLY"))

	t.Log("They edit one draft: Ana online, and Ben offline.")
	stop(ben)
	anas.edit("LEAD", lead)
	editor.reads(doc, draft(lead, "MONEY", "REPLY"))
	// Ben's peer runs with nobody in reach, so that his edit is a version concurrent with Ana's.
	others := append(slices.Clone(hosts), editor, ana)
	stop(others...)
	start(ben)
	bens.edit("REPLY", reply)
	ben.reads(doc, draft("LEAD", "MONEY", reply))
	if state := ask[[]client.Document](ben, "ls", probe)[0].State; state.Reached(client.Saved) {
		t.Fatalf("an offline edit is reported as %s", state)
	}
	start(others...)
	anas.becomes(draft(lead, "MONEY", reply))
	bens.becomes(draft(lead, "MONEY", reply))
	editor.reads(doc, draft(lead, "MONEY", reply))

	t.Log("A source sends Ana a file through a proxy, once warned that it names its author.")
	tips := ask[client.Invitation](ana, "source", "invite", "--yes", "tips")
	routes := map[string]string{}
	for _, host := range hosts {
		routes[host.Address] = host.Address
	}
	source, invoice, content := emptyHome(t, "source"), filepath.Join(t.TempDir(), "invoice.docx"), wordFile(t, "Clerk Quill")
	must(t, os.WriteFile(invoice, []byte(content), 0o600))
	send := []string{"source", "join", tips.Link, "--proxy", startProxy(t, routes).Addr().String(), "--keep", "--send", invoice, "--keep-metadata", patiently}
	source.refuses("Clerk Quill", send...)
	source.run(append(send, "--yes")...)
	ana.reads("tips:invoice.docx", content)

	t.Log("Ana writes on a laptop, loses it, and retires it.")
	laptop := ana.link("laptop")
	laptop.reads("tips:invoice.docx", content)
	laptop.reads(doc, draft(lead, "MONEY", reply))
	laptop.put(doc, draft(lead, money, reply), client.Saved)
	kill(laptop)
	ana.run("device", "retire", "laptop", "--yes")
	anas.becomes(draft(lead, money, reply))
	bens.becomes(draft(lead, money, reply))
	notes := ana.put(probe+":notes.txt", "after the loss", client.Replicated)
	start(laptop) // by whoever found it
	laptop.isLockedOut(hosts[0], notes)
	ben.reads(probe+":notes.txt", "after the loss")

	t.Log("Ben is removed. His work stays in the draft, and the draft leaves his disk.")
	if lost := ask[client.Revocation](editor, "revoke", "ben", "paper", "--yes").Lost; !slices.Equal(lost, []string{ben.Person}) {
		t.Fatalf("access was lost by %v", lost)
	}
	final := draft(lead, money, reply+" The mayor has resigned.")
	last := editor.put(doc, final, client.Replicated)
	anas.becomes(final)
	bens.becomes("")
	ben.holdsExactly()
	ben.isRefused(hosts[1], last)

	t.Log("The story is published, and a stranger reads it and nothing else.")
	ana.refuses("admin", "publish", doc)
	published := editor.publish(doc, "--as", "the-port-contract.md")
	stop(editor, ana)
	stranger := newcomer(t, "stranger")
	stranger.follows(published.Link, final)
	stranger.isRefused(hosts[2], last)
	stop(stranger, ben)
	stop(hosts...)

	paper, sourceID := ask[client.Identity](editor, "id"), ask[client.Identity](source, "id")
	stranger.neverSaw("investigations", "port.md", "MONEY", paper.Person, paper.Device, ana.Person, ben.Person, tips.Space)
	source.neverSaw("investigations", paper.Person, ben.Person)
	editor.neverSaw(tips.Space, sourceID.Person, sourceID.Device)
	ben.neverSaw("The mayor has resigned", tips.Space, sourceID.Person)
	for _, host := range hosts {
		host.neverSaw("investigations", "port.md", "invoice.docx", "after the loss", "not for reporters")
	}
}
