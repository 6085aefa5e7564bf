package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

// crossedDir has homes in which release 0.5.0 let work stand that had not seen a cut, a deletion or an erasure.
const crossedDir = "testdata/crossed"

// crossedWork is their expected.json.
type crossedWork struct {
	Space, Group, HostAddress string
	Listed                    []string
}

// listed has a line for each live document of some scopes, with its text.
func (p *peer) listed(scopes ...string) (lines []string) {
	for _, scope := range scopes {
		for _, doc := range ask[[]client.Document](p, "ls", scope) {
			lines = append(lines, fmt.Sprintf("%s %s: %s", doc.Path, doc.Version, p.run("get", scope+":"+doc.Path)))
		}
	}
	return lines
}

// TestWriteCrossedWork has to run in that release's source.
func TestWriteCrossedWork(t *testing.T) {
	if *writeHomes != "0.5.0" {
		t.Skip("runs only with -write-homes 0.5.0")
	}
	hosts, people := network(t, 1, 2)
	host, owner, admin := hosts[0], people[0], people[1]
	owner.run("contact", "add", "admin", admin.Card)
	want := crossedWork{Space: ask[client.Space](owner, "space", "create", "paper", "--host", host.Card).Space, HostAddress: host.Address}
	owner.run("group", "create", "paper/desk")
	admin.run("join", owner.grant(admin, "paper", client.Admin).Link)
	const first, edited = "Robin told us.\n\nTwo.\n", "Robin told us.\n\nTwo.\n\nThree.\n"
	docs := []string{"paper:cut.md", "paper:deleted.md", "paper:erased.md"}
	for _, doc := range append(docs, "paper/desk:plan.md") {
		owner.put(doc, first, client.Replicated)
		admin.reads(doc, first)
	}
	stop(admin)
	owner.put("paper:cut.md", "Two.\n", client.Replicated)
	owner.run("rm", "paper:deleted.md", "--wait", "replicated")
	owner.run("erase", "paper:erased.md", "--version", ask[[]client.Version](owner, "log", "paper:erased.md")[0].Version, "--yes")
	owner.run("group", "delete", "paper/desk", "--yes")
	stop(owner, host)
	start(admin)
	for _, doc := range docs {
		admin.put(doc, first+"\n", client.Local)
		admin.put(doc, edited, client.Local)
	}
	want.Group = ask[client.Scope](admin, "group", "create", "paper/desk/probe").Scope
	admin.put(want.Group+":tip.md", edited, client.Local)
	start(host, owner)
	for _, doc := range append(docs, want.Group+":tip.md") {
		owner.reads(doc, edited)
	}
	want.Listed = owner.listed("paper", want.Group)
	stop(admin, owner, host)
	keepHome(owner, filepath.Join(crossedDir, "owner"))
	keepHome(host, filepath.Join(crossedDir, "host"))
	keepJSON(t, want, filepath.Join(crossedDir, "expected.json"))
}

func TestWhatAnEarlierReleaseLeftLiveStaysLive(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	text, err := os.ReadFile(filepath.Join(crossedDir, "expected.json"))
	must(t, err)
	want := decode[crossedWork](t, string(text))
	host := copyOfHome(t, crossedDir, "host", nil).serve()
	host.run("host", "release", want.Space)
	now := host.status().Address
	owner := copyOfHome(t, crossedDir, "owner", startProxy(t, map[string]string{want.HostAddress: now, now: now}))
	for range 2 { // The second start reads whatever the first has written unasked.
		start(owner)
		eventually(t, func() error {
			if spaces := owner.status().Spaces; len(spaces) != 1 || spaces[0].State != client.InSync || len(spaces[0].Undeleted) != 1 {
				return fmt.Errorf("the status is %+v", spaces)
			}
			return nil
		})
		if got := owner.listed("paper", want.Group); !slices.Equal(got, want.Listed) {
			t.Fatalf("got %q, want %q", got, want.Listed)
		}
		stop(owner)
	}
	start(owner)
	for _, doc := range []string{"paper:deleted.md", "paper:erased.md", want.Group + ":tip.md"} {
		owner.put(doc, "It goes on.\n", client.Local)
		owner.reads(doc, "It goes on.\n")
	}
}
