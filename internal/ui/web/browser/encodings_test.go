//go:build browser

package browser

import (
	"testing"

	"harborline/client"
)

func TestVersionsThatDifferAreNotShownAsTheSame(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	must(n.reporter.CreateSpace(t.Context(), client.SpaceRequest{Name: "Ledgers"}))(t)
	n.reporter.Write("Ledgers:paid.csv", "Paid to S\xf8ren", client.Local)
	n.reporter.Write("Ledgers:paid.csv", "Paid to S\xe6ren", client.Local)
	b := open(t, n.reporter)
	b.click("Ledgers")
	b.click("paid.csv")
	b.click("History")
	b.seeIn("del", "Søren")
	b.seeIn("ins", "Særen")
}
