package peer_test

import (
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAfterAnErasureACopyLeavesOutOnlyWhatIsLinkedToTheErasedDocument(t *testing.T) {
	t.Parallel()
	ctx, p := t.Context(), testnet.Device(t, "Ann")
	for _, name := range []string{"leak", "desk"} {
		must(p.CreateSpace(ctx, client.SpaceRequest{Name: name, NoHosts: true}))(t)
	}
	p.Write("leak:bids/new.txt", "A bid from the north.", client.Local)
	p.Write("leak:bids/copied.txt", "A bid from the south.", client.Local)
	p.Write("desk:original.txt", "A tip about the school.", client.Local)
	copyAs(t, p, "leak:bids/copied.txt", "desk:copy.txt")
	copyAs(t, p, "desk:original.txt", "leak:bids/back.txt")
	for _, doc := range []string{"desk:copy.txt", "desk:original.txt"} {
		must(p.Erase(ctx, client.EraseRequest{Doc: testnet.Doc(doc)}))(t)
	}
	copied, err := p.Copy(ctx, client.Selection{Doc: testnet.Doc("leak:bids/")}, testnet.Doc("desk:bids"), confirmed)
	if got := pathsOf(copied); !slices.Equal(got, []string{"bids/new.txt"}) || len(copied.LeftOut) != 2 {
		t.Errorf("it copied %q, and left out %+v: %v", got, copied.LeftOut, err)
	}
}
