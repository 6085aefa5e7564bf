package peer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestACommentThatCrossedAnOfflineMoveIsKeptFromTheOldPlacesReaders(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c, ctx := colleaguesIn(t), t.Context()
		c.withProbe(c.ben, client.Write)
		c.say(c.ben, client.CommentRequest{Text: "Ask Novak."})
		time.Sleep(time.Minute)
		whileOffline(c.ana, func() {
			must(c.ana.Move(ctx, testnet.Doc("news:story.md"), testnet.Doc(movedStory), client.WriteOptions{Wait: client.Local}))(t)
		})
		time.Sleep(time.Minute)
		c.say(c.ben, client.CommentRequest{Text: "Call Petrov at home."})
		time.Sleep(time.Minute)
		c.ana.Start()
		time.Sleep(time.Minute)
		for _, p := range []*testnet.Peer{c.ana, c.ben} {
			c.wantThreads(p, c.oldPlace(), "Ask Novak.", "Call Petrov at home.")
		}
		c.wantThreads(c.cat, c.oldPlace(), "Ask Novak.")
		for p, want := range map[*testnet.Peer]bool{c.ana: true, c.cat: false} {
			preview := fmt.Sprintf("%+v", must(p.Redact(ctx, client.RedactRequest{Doc: c.oldPlace(), Words: []string{"Call", "Ask"}, DryRun: true}))(t))
			if strings.Contains(preview, "Petrov") != want || !strings.Contains(preview, "Novak") {
				t.Errorf("%s's preview of a redaction is %s", p.Self.Name, preview)
			}
		}
	})
}
