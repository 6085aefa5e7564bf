package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestSearchFindsTheLastOfAMillionDifferentWords(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, func(t *testing.T) {
		host := testnet.Community(t, 1)[0]
		ana := testnet.Device(t, "Ana", host)
		newSpace(t, ana, "leak", host)
		var accounts strings.Builder
		for i := range 1_000_000 {
			fmt.Fprintf(&accounts, "n%06d\n", i)
		}
		ana.Write("leak:accounts.txt", accounts.String(), client.Local)
		for _, word := range []string{"n000000", "n300001", "n999999"} {
			if found := must(ana.Search(t.Context(), client.SearchRequest{Query: word}))(t); found.Total != 1 || len(found.Skipped) > 0 {
				t.Errorf("%s is in %d documents, and %v were not read", word, found.Total, found.Skipped)
			}
		}
	})
}
