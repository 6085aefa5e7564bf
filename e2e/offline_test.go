package e2e

import (
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

func TestEveryOfflineListingSaysOnceAsOfWhen(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 1, 1)
	p := people[0]
	p.run("space", "create", "desk")
	p.run("group", "create", "desk/probe")
	p.put("desk:a.md", "text", client.Replicated)
	commands := [][]string{
		{"ls", "desk"}, {"who", "desk"}, {"log", "desk:a.md"}, {"host", "list", "desk"},
		{"set-aside", "list"}, {"set-aside", "list", "desk"}, {"group", "list"}, {"group", "list", "desk"},
	}
	says := func(times int) {
		t.Helper()
		for _, args := range commands {
			eventually(t, func() error {
				if o := p.try(args...); o.code != 0 || strings.Count(strings.ToLower(o.stdout+o.stderr), "as of") != times {
					return client.Errorf(client.CodeTimeout, "%v: %v", args, o)
				}
				return nil
			})
		}
	}
	says(0)
	stop(hosts[0])
	says(1)
}
