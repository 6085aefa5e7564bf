package peer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestACopyOfResultsCountsWhatWasNotSearched(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		r, ctx := newRoom(t), t.Context()
		must(r.ben.SetSettings(ctx, client.Settings{Budget: 2_000_000}))(t)
		r.ana.Write("paper:small.txt", "Dredging.", client.Replicated)
		large := []byte("Dredging ")
		for i := 0; len(large) < 4<<20; i++ {
			large = fmt.Appendf(large, "%x ", uint64(i%1000)*0x9e3779b97f4a7c15)
		}
		r.ana.Write("paper:large.txt", string(large), client.Replicated)
		time.Sleep(time.Minute)
		copied := must(r.ben.Copy(ctx, client.Selection{Query: "dredging"}, testnet.Doc("paper:found"), confirmed))(t)
		if len(copied.Documents) != 1 || copied.Skipped[client.SkippedOnlineOnly] != 1 {
			t.Errorf("the answer is %+v", copied)
		}
	})
}

func TestAnUnreadMentionOutlastsManyThatAreRead(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, func(t *testing.T) {
		c, ctx := newRoom(t), t.Context()
		time.Sleep(time.Minute)
		for i := range 761 {
			time.Sleep(time.Millisecond)
			must(c.ana.Comment(ctx, client.CommentRequest{Doc: testnet.Doc(roomStory), Text: fmt.Sprint("@ben ", i), Wait: client.Local}))(t)
		}
		time.Sleep(time.Minute)
		mentions := func() []client.InboxEntry {
			return slices.DeleteFunc(must(c.ben.Inbox(ctx, client.InboxOptions{Limit: 1000}))(t).Entries, func(e client.InboxEntry) bool { return e.Thread == "" })
		}
		const urgent = "@ben 0"
		var others []string
		for _, e := range mentions() {
			if e.Text != urgent {
				others = append(others, e.ID)
			}
		}
		for some := range slices.Chunk(others, 95) {
			must(c.ben.MarkRead(ctx, client.MarkReadRequest{Entries: some}))(t)
		}
		if left := mentions(); len(others) != 760 || len(left) != 1 || left[0].Text != urgent {
			t.Fatalf("of %d others and the urgent one, %d are unread", len(others), len(left))
		}
		if readAll(t, c.ben.Peer); len(mentions()) > 0 {
			t.Error("it cannot be marked as read")
		}
	})
}
