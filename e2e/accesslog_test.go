package e2e

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"harborline/client"
)

func TestALaterAdminSeesWhoHadAccessAndExportsIt(t *testing.T) {
	hosts, people := network(t, 1, 3)
	owner, freelancer, deputy := people[0], people[1], people[2]
	began := time.Now().Truncate(time.Second)
	// The log's sentences name people. A name that is not a contact's arrives some time after its bearer has joined.
	owner.run("contact", "add", "freelancer", freelancer.Card)
	owner.run("contact", "add", "deputy", deputy.Card)
	owner.run("space", "create", "paper", "--host", hosts[0].Card)
	owner.run("group", "create", "paper/probe")
	first := owner.put("paper/probe:story.md", "first", client.Saved)
	owner.put("paper/probe:story.md", "second", client.Saved)
	owner.put("paper:slip.md", "a slip", client.Saved)
	owner.run("rm", "paper:slip.md") // So the next grant closes the keys from before it.
	freelancer.run("join", owner.grant(freelancer, "paper/probe", client.Write).Link)
	freelancer.refuses("only an admin", "access-log", "paper/probe")
	owner.run("revoke", freelancer.Card, "paper/probe", "--yes")
	deputy.run("join", owner.grant(deputy, "paper", client.Admin).Link)

	eventually(t, func() error {
		o := deputy.try("--json", "access-log", "paper/probe")
		if o.code != 0 {
			return fmt.Errorf("%v", o)
		}
		var kinds []string
		for _, change := range decode[[]client.AccessChange](t, o.stdout) {
			if change.Person == freelancer.Person && change.By == owner.Person && !change.Time.Before(began) {
				kinds = append(kinds, change.Kind)
			}
		}
		if strings.Join(kinds, " ") != "grant remove" {
			return fmt.Errorf("the log is %s", o.stdout)
		}
		return nil
	})
	var paged []client.AccessChange
	for page, err := range owner.Client.AccessLogPages(t.Context(), "paper", 2) {
		if paged = append(paged, page...); err != nil || len(page) > 2 {
			t.Fatalf("a page of %d: %v", len(page), err)
		}
	}
	if whole, err := owner.Client.AccessLog(t.Context(), "paper"); err != nil || len(whole) <= 2 || !reflect.DeepEqual(paged, whole) {
		t.Errorf("the pages have %v, and the whole %v: %v", paged, whole, err)
	}
	deputy.reads("paper/probe:story.md", "second")
	for _, at := range []time.Time{began.Add(-time.Hour), time.Now().Add(time.Hour)} {
		if who := deputy.run("--json", "who", "paper/probe", "--on", at.Format(time.RFC3339)); strings.Contains(who, freelancer.Person) {
			t.Errorf("at %v: %s", at, who)
		}
	}
	days := deputy.run("--json", "who", "paper/probe", "--on", began.Format(time.DateOnly)) + deputy.run("--json", "who", "paper/probe:story.md", "--on", time.Now().Format(time.DateOnly))
	if !strings.Contains(days, freelancer.Person) {
		t.Errorf("that day: %s", days)
	}
	deputy.refuses("was not in paper/probe then", "who", "paper/probe:story.md", "--on", "2020-01-01")

	dir := filepath.Join(t.TempDir(), "export")
	owner.run("export", "paper", dir, "--groups", "--history", "--access-log")
	files := readTree(t, dir)
	if files["groups/probe/documents/story.md"] != "second" || files["groups/probe/history/"+first.Resource+"/"+first.Version+".md"] != "first" ||
		!strings.Contains(files["access-log.json"], freelancer.Person) {
		t.Errorf("the export has %v", files)
	}
	owner.refuses("not empty", "export", "paper", dir)
}
