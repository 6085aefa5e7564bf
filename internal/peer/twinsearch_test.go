package peer_test

import (
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAHitHasTheNameThatItsDocumentIsListedUnderNow(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	pathOf := func(word string) string {
		hits := must(c.ben.Search(ctx, client.SearchRequest{Query: word, Wait: client.Duration(testnet.Patience)}))(t).Hits
		if len(hits) != 1 {
			t.Fatalf("%q has the hits %+v", word, hits)
		}
		return hits[0].Path
	}
	c.apart(func() { c.ana.Write("news:notes", "herring", client.Saved) }, func() { c.ben.Write("news:notes", "Robin", client.Local) })
	c.ben.AwaitText("news:notes", "herring")
	c.ben.AwaitText("news:"+pathOf("Robin"), "Robin")

	must(c.ben.Move(ctx, testnet.Doc("news:notes"), testnet.Doc("news:fish"), local))(t)
	if name := pathOf("Robin"); name != "notes" {
		t.Errorf("the hit is still called %q", name)
	}
}
