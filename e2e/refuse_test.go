package e2e

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

func TestAnOperatorsRefusalEndsPagesAndWritesAtOnce(t *testing.T) {
	hosts, people := network(t, 1, 2)
	host, refused, welcome := hosts[0], people[0], people[1]
	address, err := cluster.FreeAddress()
	must(t, err)
	stop(host)
	must(t, host.Start(t.Context(), "--gateway", address))
	served := func(resource string) error {
		resp, err := http.Get("http://" + address + "/" + resource)
		must(t, err)
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		return nil
	}
	pages := map[*peer]string{}
	for _, p := range people {
		p.run("space", "create", "paper")
		p.put("paper:page.md", "A page.\n", client.Replicated)
		if pages[p] = p.publish("paper:page.md").Resource; served(pages[p]) != nil {
			t.Fatalf("the page of %s is not served", p.Name)
		}
	}

	host.run("settings", "--refuse", refused.Card)
	for _, when := range []string{"at once", "after a restart"} {
		if served(pages[refused]) == nil {
			t.Errorf("%s, the refused owner's page is served", when)
		}
		before := len(host.blobs())
		if o := refused.try("cp", "paper:page.md", "paper:"+when+".md", "--timeout", "2s"); o.code == 0 || len(host.blobs()) != before {
			t.Errorf("%s, the refused owner's write is taken: %v", when, o)
		}
		welcome.put("paper:more.md", when, client.Saved)
		eventually(t, func() error { return served(pages[welcome]) })
		if status := host.run("status"); !strings.Contains(status, "operator refuses") {
			t.Errorf("%s, the host says: %s", when, status)
		}
		stop(host)
		must(t, host.Start(t.Context(), "--gateway", address))
	}

	host.run("settings", "--refuse", "nobody")
	refused.put("paper:more.md", "Welcome again.\n", client.Saved)
	eventually(t, func() error { return served(pages[refused]) })
}
