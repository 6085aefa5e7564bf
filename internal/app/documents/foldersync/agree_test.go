package foldersync_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

// Ben types in the web app and has no folder, so he never joins his versions.
func TestVersionsThatAgreeAreJoinedWithoutTheirAuthor(t *testing.T) {
	n := newNewsroom(t)
	ben := n.member("Ben", client.Write, false)
	base := ben.Write("news:a.md", "first", client.Saved)
	for range 2 {
		must(ben.Put(t.Context(), testnet.Doc("news:a.md"), strings.NewReader("second"), client.WriteOptions{Base: base.Version, Fork: true}))
	}
	ben.Write("news:last", "", client.Saved)
	n.ann.awaitFiles(files{"a.md": "second", "last": ""})
	testnet.Eventually(t, "one version", func() error {
		if doc := n.ann.stat("a.md"); len(doc.Concurrent) > 0 {
			return fmt.Errorf("%+v", doc)
		}
		return nil
	})
}
