package peer_test

import (
	"crypto/rand"
	"io"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestALongHistoryHoldsUpOnlyWhatNeedsIt(t *testing.T) {
	atDesks(t, map[string]func(*desk){"for a newcomer": func(d *desk) {
		const saves = 1500 // Each is too small to go without its text, so their history takes a minute at slowLink.
		story := "desk:long/" + strings.Repeat("folder/", 130) + "story"
		d.ana.Write("desk:note", "short", client.Local)
		d.ana.Write("desk:note", "shorter", client.Local)
		for range saves {
			must(d.ana.Put(d.Context(), testnet.Doc(story), io.LimitReader(rand.Reader, 2400), local))(d.T)
		}
		d.ana.Write(story, "the last save", client.Replicated)
		lift := d.network.Throttle(slowLink)
		d.admit(client.Write)

		ctx := client.OnStale(d.Context(), func(f client.Freshness) { d.Errorf("an answer may be old: %s", f.Reason) })
		long, note := testnet.Doc(story), testnet.Doc("desk:note")
		if docs := must(d.ben.List(ctx, "desk", client.ListOptions{Prefix: "long"}))(d.T); len(docs) != 1 || !docs[0].OnlineOnly {
			d.Errorf("it lists %+v", docs)
		}
		if got := must(d.ben.ReadAll(ctx, long, ""))(d.T); string(got) != "the last save" {
			d.Errorf("it reads %q", got)
		}
		d.ben.Write("desk:new", "mine", client.Saved)
		d.ben.Write("desk:note", "edited", client.Saved)
		if log := must(d.ben.Log(ctx, note))(d.T); len(log) != 3 {
			d.Errorf("the short history has %d versions", len(log))
		}
		if _, err := d.ben.Log(ctx, long); client.CodeOf(err) != client.CodeUnavailable || !strings.Contains(err.Error(), "history is still on its way") {
			d.Errorf("the long history gives %v", err)
		}
		if space := must(d.ben.Status(d.Context()))(d.T).Spaces[0]; space.State == client.InSync {
			d.Error("it is in sync without the history")
		}

		lift()
		d.ben.Write(story, "after the last", client.Saved)
		d.ana.AwaitText(story, "after the last")
		if log := must(d.ben.Log(d.Context(), long))(d.T); len(log) != saves+2 {
			d.Errorf("the long history has %d versions", len(log))
		}
	}})
}
