package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

func TestTrusteesReplaceTheOnlyOwnerWhoseSuccessorOffboardsAFreelancer(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 4, 5)
	founder, deputy, freelancer, lawyer, chair := people[0], people[1], people[2], people[3], people[4]
	founder.run("space", "create", "desk", "--host", hosts[0].Card, "--host", hosts[1].Card, "--host", hosts[2].Card)
	founder.run("group", "create", "desk/legal")
	founder.grant(deputy, "desk", client.Admin)
	founder.grant(freelancer, "desk", client.Write)
	first := founder.put("desk/legal:memo.md", "first draft", client.Replicated)
	founder.put("desk/legal:memo.md", "second draft", client.Replicated)
	deputy.reads("desk/legal:memo.md", "second draft")

	naming := []string{"owner", "trustees", "desk", lawyer.Card, chair.Card, deputy.Card, "--need", "2", "--yes"}
	if o := founder.try(naming...); o.code != 1 || !strings.Contains(o.stderr, "--recovery-file") {
		t.Errorf("naming trustees with a device alone: %v", o)
	}
	if out := founder.run(append(naming, "--recovery-file", founder.RecoveryFile())...); !strings.Contains(out, "Confirmed") {
		t.Errorf("naming trustees: %s", out)
	}
	kill(founder)

	proposal := deputy.run("owner", "remove", "desk", founder.Person[:12], "--add", "me", "--yes")
	if out := lawyer.run("owner", "approve", proposal, "--dry-run"); !strings.Contains(out, deputy.Person[:8]) || !strings.Contains(out, "Not among your contacts") {
		t.Errorf("what a trustee outside the space is shown: %s", out)
	}
	approve := func(p *peer) outcome {
		return p.try("owner", "approve", proposal, "--recovery-file", p.RecoveryFile(), "--yes")
	}
	freelancer.run("who", "desk")
	if o := approve(freelancer); o.code != 1 {
		t.Errorf("approval by someone who is no trustee: %v", o)
	}
	if o := deputy.try("owner", "apply", approve(lawyer).stdout); o.code != 1 || !strings.Contains(o.stderr, "1 more of") {
		t.Errorf("applying with one approval of two: %v", o)
	}
	if done := ask[client.OwnerChange](deputy, "owner", "apply", approve(lawyer).stdout, approve(chair).stdout); !done.Confirmation.Confirmed ||
		!slices.Equal(done.Owners, []string{deputy.Person}) || !slices.Equal(done.Removed, []string{founder.Person}) {
		t.Fatalf("applying: %+v", done)
	}

	// The documents, their history and the members stay, and the new owner manages the hosts.
	if out := deputy.run("get", "desk/legal:memo.md", "--version", first.Version); out != "first draft" {
		t.Errorf("the first version reads %q", out)
	}
	deputy.run("host", "add", "desk", hosts[3].Card)
	deputy.run("host", "remove", "desk", hosts[0].Card)
	after := freelancer.put("desk:story.md", "written afterwards", client.Replicated)
	deputy.reads("desk:story.md", "written afterwards")

	start(founder)
	eventually(t, func() error {
		if o := founder.try("get", "desk/legal:memo.md"); o.code == 0 {
			return client.Errorf(client.CodeTimeout, "the founder still reads: %v", o)
		}
		return nil
	})
	founder.isRefused(hosts[1], after)
	if o := founder.try("grant", chair.Card, "desk", "--level", "read"); o.code != 1 {
		t.Errorf("a grant by the founder: %v", o)
	}

	// The freelancer is also in a group of the deputy's own space, and in the chair's, where the deputy only writes.
	deputy.run("space", "create", "harbour")
	deputy.run("group", "create", "harbour/photos")
	deputy.grant(freelancer, "harbour/photos", client.Write)
	chair.run("space", "create", "board")
	chair.grant(freelancer, "board", client.Read)
	deputy.run("join", chair.grant(deputy, "board", client.Write).Link)
	deputy.answers(0, freelancer.Name, "who", "harbour/photos") // Once they have joined, and said their name there.
	if out := deputy.run("offboard", freelancer.Person[:12], "--dry-run"); strings.Count(out, "Would lose access: "+freelancer.Name) != 2 {
		t.Errorf("the preview: %s", out)
	}
	o := deputy.try("--json", "offboard", freelancer.Card, "--yes")
	if report := decode[client.Offboarded](t, o.stdout); o.code != 1 || !report.Left || len(report.Spaces) != 3 ||
		!slices.Equal(report.Spaces[0].Remaining[0].CutBy, []string{chair.Person}) || !report.Spaces[1].Confirmation.Confirmed || !report.Spaces[2].Confirmation.Confirmed {
		t.Errorf("offboarding: %v", o)
	}
	freelancer.isRefused(hosts[1], deputy.put("desk:next.md", "not for the freelancer", client.Replicated))
	deputy.reads("desk:story.md", "written afterwards")
	chair.run("offboard", freelancer.Card, "--yes", "--only-mine")
	eventually(t, func() error {
		if o := deputy.try("offboard", freelancer.Card, "--yes", "--only-mine"); o.code != 0 || !strings.Contains(o.stdout, "in none of your spaces") {
			return client.Errorf(client.CodeStillHasAccess, "%v", o)
		}
		return nil
	})
}

func (o outcome) failure() error {
	if o.code != 0 {
		return fmt.Errorf("%v", o)
	}
	return nil
}

func TestAReleasedSpaceIsHandedOverWithItsDocumentsAndHistory(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(homesDir, "format-1")
	text, err := os.ReadFile(filepath.Join(dir, "expected.json"))
	must(t, err)
	want := decode[expected](t, string(text))
	host := copyOfHome(t, dir, "host", nil).serve()
	host.run("host", "release", want.Space)
	address := host.status().Address
	founder := copyOfHome(t, dir, "owner", startProxy(t, map[string]string{want.HostAddress: address, address: address}))
	start(founder)
	heir := emptyHome(t, "heir")
	heir.run("init", "--name", "heir", "--follow-strangers", "--recovery-file", heir.RecoveryFile())
	heir.serve("--peer", host.Card)
	documents := func(lines []string) []string {
		return slices.DeleteFunc(lines, func(line string) bool { return strings.HasPrefix(line, "contact") || strings.HasPrefix(line, "access") })
	}

	eventually(t, func() error { // The founder's home still has its recovery file.
		return founder.try("owner", "add", "paper", heir.Card, "--yes").failure()
	})
	heir.reads("paper:stories/port.md", "Third draft, under a new key.\n")
	eventually(t, func() error { return heir.try("get", "paper/probe:ledger.txt").failure() })
	proposal := heir.run("owner", "remove", "paper", ask[client.Identity](founder, "id").Person, "--recovery-file", heir.RecoveryFile(), "--yes")
	heir.run("owner", "apply", founder.run("owner", "approve", proposal, "--yes"))
	stop(founder)
	if got, want := documents(heir.readable()), documents(want.Readable); !slices.Equal(got, want) {
		t.Errorf("got:\n%s\nwant:\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	if o := heir.try("can", want.Revoked, "read", want.Space); o.code != 1 {
		t.Errorf("the revocation is lost: %v", o)
	}
}
