package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/tools/slow"
)

// publishedDir has homes of release 0.7.0, which kept what it had published and copied in a table on one device.
// The owner has published two stories and copied one. The admin had taken a name out of that one before, offline.
const publishedDir = "testdata/published"

const namedTip, redactedTip, blankedTip = "The tip came from Robin today.\n\nTwo.\n", "The tip came from someone today.\n\nTwo.\n", "The tip came from [...] today.\n\nTwo.\n"

// publishedWork is their expected.json.
type publishedWork struct{ Space, HostAddress string }

// TestWritePublishedWork has to run in that release's source.
func TestWritePublishedWork(t *testing.T) {
	if *writeHomes != "0.7.0" {
		t.Skip("runs only with -write-homes 0.7.0")
	}
	hosts, people := network(t, 1, 2)
	host, owner, admin := hosts[0], people[0], people[1]
	want := publishedWork{Space: ask[client.Space](owner, "space", "create", "paper", "--host", host.Card).Space, HostAddress: host.Address}
	admin.run("join", owner.grant(admin, "paper", client.Admin).Link)
	for _, doc := range []string{"paper:tip.md", "paper:other.md"} {
		owner.put(doc, namedTip, client.Replicated)
		admin.reads(doc, namedTip)
	}
	stop(owner, host)
	admin.put("paper:tip.md", redactedTip, client.Local)
	stop(admin)
	start(host, owner)
	owner.publish("paper:tip.md", "--wait", "replicated")
	owner.publish("paper:other.md", "--wait", "replicated")
	owner.run("cp", "paper:tip.md", "paper:copy.md", "--wait", "replicated")
	stop(owner, host)
	for name, p := range map[string]*peer{"owner": owner, "admin": admin, "host": host} {
		keepHome(p, filepath.Join(publishedDir, name))
	}
	keepJSON(t, want, filepath.Join(publishedDir, "expected.json"))
}

// sentTable reads that table as it is now.
func (p *peer) sentTable() home.Table[string, []map[string]any] {
	h, err := home.Open(p.Home)
	must(p.t, err)
	table, err := home.LoadTable[string, []map[string]any](h, "sent.json")
	must(p.t, err)
	return table
}

// renewRows dates its rows today, since they are dropped after 90 days.
func (p *peer) renewRows() (count int) {
	must(p.t, p.sentTable().Edit(func(all map[string][]map[string]any) error {
		for _, rows := range all {
			for _, row := range rows {
				at, err := time.Parse(time.RFC3339Nano, fmt.Sprint(row["at"]))
				if must(p.t, err); time.Since(at) > 24*time.Hour {
					row["at"] = time.Now()
				}
				count++
			}
		}
		return nil
	}))
	return count
}

func TestWhatAnEarlierReleasePublishedGetsALateRedactionThoughItsPublisherIsOff(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	text, err := os.ReadFile(filepath.Join(publishedDir, "expected.json"))
	must(t, err)
	want := decode[publishedWork](t, string(text))
	host := copyOfHome(t, publishedDir, "host", nil).serve()
	host.run("host", "release", want.Space)
	now := host.status().Address
	proxy := startProxy(t, map[string]string{want.HostAddress: now, now: now})
	owner, admin := copyOfHome(t, publishedDir, "owner", proxy), copyOfHome(t, publishedDir, "admin", proxy)
	if rows := owner.renewRows(); rows != 3 {
		t.Fatalf("the table has %d rows", rows)
	}
	publishes := func(p *peer, paths ...string) {
		eventually(t, func() error {
			var got []string
			for _, public := range ask[[]client.Publication](p, "publish", "list") {
				got = append(got, public.Path)
			}
			if !slices.Equal(got, paths) {
				return fmt.Errorf("%q are public", got)
			}
			return nil
		})
	}
	start(owner)
	eventually(t, func() error {
		if rows := owner.sentTable().Get(); len(rows) > 0 {
			return fmt.Errorf("the table still has %v", rows)
		}
		return nil
	})
	owner.put("paper:last.md", "Last.\n", client.Replicated) // The links go ahead of it.
	publishes(owner, "other.md", "tip.md")
	stop(owner)
	start(admin)
	admin.reads("paper:last.md", "Last.\n")
	publishes(admin, "other.md")
	admin.reads("paper:copy.md", blankedTip)
}
