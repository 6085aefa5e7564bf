package search_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func message(year int, subject, body string) string {
	return fmt.Sprintf("From a@example.org Mon Jan  1 10:00:00 2001\nMessage-ID: <1@example.org>\nFrom: clerk@example.org\nDate: 1 Mar %d 10:00:00 +0000\nSubject: %s\n\n%s\n\n", year, subject, body)
}

func TestOperatorsAndFilters(t *testing.T) {
	t.Parallel()
	p := alone(t)
	for name, text := range map[string]string{
		"a.md": "harbor bid", "Court Files/b.txt": "harbor tender draft", "old/court files/c.rtf": `{\rtf1 harbor Mu\'f1oz}`,
		"inbox": message(2019, "Lunch", "harbor bid") + message(2021, "Dinner", "harbor draft"),
	} {
		p.Write("desk:"+name, text, client.Local)
	}
	const b, c = "Court Files/b.txt", "old/court files/c.rtf"
	for query, want := range map[string][]string{
		"bid OR tender":                {b, "a.md", "inbox Lunch"},
		"draft AND bid OR tender":      {b},
		"bid or tender":                nil,
		"bid draft":                    nil,
		"harbor -munoz NOT draft":      {"a.md", "inbox Lunch"},
		`harbor -“harbor bid” -inbox`:  {b, c},
		`folder:"court files"`:         {b, c},
		"folder:court":                 nil,
		"harbor -folder:old type:word": nil,
		"type:RTF OR type:.md":         {"a.md", c},
		"type:mail":                    {"inbox"},
		"harbor before:2021-03":        {"inbox Lunch"},
		"after:2021-03-01 before:2022": {"inbox Dinner"},
		`"type:mail"`:                  nil,
	} {
		var got []string
		for req := (client.SearchRequest{Query: query, Limit: 1}); ; {
			page := ask(t, p, req)
			for _, hit := range page.Hits {
				if hit.Message != nil {
					hit.Path += " " + hit.Message.Subject
				}
				got = append(got, hit.Path)
			}
			if req.After = page.Next; page.Next == "" {
				break
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s found %q, want %q", query, got, want)
		}
	}
	for _, bad := range []string{"a OR", "a NOT", "type: pdf", "after:2", "after:2024-13", "before:yesterday", "(a b) OR c"} {
		if _, err := p.Search(t.Context(), client.SearchRequest{Query: bad}); client.CodeOf(err) != client.CodeInvalid {
			t.Errorf("%s: %v", bad, err)
		}
	}
}

func TestEachMessageOfALargeMailboxIsAHit(t *testing.T) {
	t.Parallel()
	p, last := alone(t), message(2020, "=?utf-8?q?Troms=C3=B8?=", "The dredger is late.")
	before := strings.Repeat(message(2020, "Tides", strings.Repeat(strings.Repeat("=", 9999)+"\n", 3)), 300) // more text than one file may have
	p.Write("desk:inbox.mbox", before+last, client.Local)
	found := ask(t, p, client.SearchRequest{Query: "dredger"})
	if found.Total != 1 || len(found.Skipped) > 0 {
		t.Fatalf("it found %+v", found)
	} else if m := found.Hits[0].Message; m.Number != 301 || m.Offset != int64(len(before)) || m.Size != int64(len(last)) || m.Subject != "Tromsø" {
		t.Errorf("the message is %+v", m)
	}
	first := ask(t, p, client.SearchRequest{Query: "tides", Limit: 2})
	if next := ask(t, p, client.SearchRequest{Query: "tides", Limit: 1, After: first.Next}); next.Total != 300 || next.Hits[0].Message.Number != 3 {
		t.Errorf("the second page is %+v", next)
	}
	must(p.Erase(t.Context(), client.EraseRequest{Doc: testnet.Doc("desk:inbox.mbox")}))(t)
	expect(t, p, "tides OR dredger", "")
}
