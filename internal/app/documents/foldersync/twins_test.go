package foldersync_test

import (
	"fmt"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestOfTwoCopiesOfAFileTheOneWithACommentStays(t *testing.T) {
	n, ann, bob := pair(t, files{"story.md": "A story."})
	contract, doc := files{"contract.txt": "The contract."}, testnet.Doc("news:contract.txt")
	ann.Stop()
	bob.save(contract)
	bob.AwaitText("news:contract.txt", "The contract.")
	bob.Stop()
	n.host.Stop()
	ann.Start()
	ann.save(contract)
	ann.AwaitText("news:contract.txt", "The contract.")
	commented := ann.stat("contract.txt").Resource
	must(ann.Comment(t.Context(), client.CommentRequest{Doc: doc, Text: "Checked.", Wait: client.Local}))
	n.host.Start()
	bob.Start()
	testnet.Eventually(t, "one of the two to go", func() error {
		if docs := must(ann.List(t.Context(), "news", client.ListOptions{Deleted: true})); len(docs) != 3 || len(must(ann.List(t.Context(), "news", client.ListOptions{}))) != 2 {
			return fmt.Errorf("the documents are %+v", docs)
		}
		return nil
	})
	if now := ann.stat("contract.txt").Resource; now != commented {
		t.Errorf("the document with the comment was deleted")
	}
	settle(files{"story.md": "A story.", "contract.txt": "The contract."}, ann, bob)
}
