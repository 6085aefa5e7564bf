package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"harborline/client"
)

func TestListedFieldsAreThereWhenTheyAreEmpty(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	// The first part of a publication is there once it has been made.
	published := client.Published{Publication: client.Publication{Link: "a", Resource: "a", Version: "a", State: client.Saved}}
	for command, empty := range map[string]any{
		"device list": client.Device{}, "device retire": client.Retirement{}, "space list": client.Space{}, "invite create": client.Invitation{},
		"invite list": client.Invitation{}, "source invite": client.Invitation{}, "grants": client.Grant{}, "publish create": published,
		"follow start": client.Followed{}, "follow list": client.Followed{}, "host list": client.Host{},
		"shares": []client.Share{{}}, "access-log": []client.AccessChange{{}}, "log": []client.Version{{}}, "revoke": client.Revocation{}, "publish withdraw": withdrawal{},
		"search": client.SearchResult{Hits: []client.Hit{{}}},
	} {
		row := regexp.MustCompile("(?m)^\\| `" + command + "`[^|]*\\| `([^`]+)`").FindSubmatch(page)
		answer, err := marshal(empty)
		if row == nil || err != nil {
			t.Fatalf("%s has the row %q: %v", command, row, err)
		}
		for _, field := range regexp.MustCompile(`\w+`).FindAllString(string(row[1]), -1) {
			if !strings.Contains(string(answer), `"`+field+`":`) {
				t.Errorf("%s lacks %s", command, field)
			}
		}
	}
}
