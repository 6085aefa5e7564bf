package peer_test

import (
	"io"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// This shows a known issue that the README lists. It is expected to find its fault, and fails once that is gone.
func TestKnownIssueAReplacedPublicVersionIsStoredByAMemberWithoutHistory(t *testing.T) {
	c, public := newColleagues(t), testnet.Doc("news/@public:story")
	dan := testnet.Device(t, "Dan", c.host)
	first := must(c.ana.Put(t.Context(), public, strings.NewReader("the clerk"), confirmedAndSaved))(t)
	must(c.ana.Put(t.Context(), public, strings.NewReader("a source"), confirmedAndSaved))(t)
	shareWithoutHistory(t, c.ana, dan, "news")
	dan.AwaitText("news/@public:story", "a source")
	at := located(t, dan, "news/@public:story")
	until(t, "the known issue; if it is gone, ask for that here and delete its line in the README", func() bool {
		content, err := dan.Running.Documents.Vault.Open(at.Scope, at.Resource, must(item.ParseID(first.Version))(t)) // as a changed program would
		return err == nil && string(must(io.ReadAll(content))(t)) == "the clerk"
	})
	_, err := dan.ReadAll(t.Context(), public, first.Version)
	wantCode(t, err, client.CodeNotFound)
}
