package redacting_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAPreviewTellsNothingOfAnEditThatIsHidden(t *testing.T) {
	atDesk(t, func(d *desk) {
		const base, moved = "The board met.\n", "news/probe:story.md"
		cat := d.device("Cat")
		d.ana.Share(cat, "news", client.Write)
		d.ana.Share(d.ben, must(d.ana.CreateGroup(d.Context(), "news/probe"))(d).Scope, client.Write)
		d.write(d.ana, story, base)
		doc := d.byID(d.ana, story)
		whileOffline(d.ana, func() {
			must(d.ana.Move(d.Context(), doc, testnet.Doc(moved), client.WriteOptions{Wait: client.Local, Consent: anyway.Consent}))(d)
		})
		d.ben.Write(story, base+"\nWe met "+name+".\n", client.Saved)
		d.ana.Start()
		time.Sleep(time.Minute)
		guess := func(p *testnet.Peer, word string) string {
			r := must(p.Redact(d.Context(), client.RedactRequest{Doc: doc, Words: []string{word}, DryRun: true}))(d)
			return fmt.Sprint(lines(r), r.Similar)
		}
		for _, word := range []string{"Wojciech", "Wojciechowska"} {
			if got, wrong := guess(cat, word), guess(cat, "Kowalski"); got != wrong {
				d.Errorf("%s gives %s, and a wrong guess %s", word, got, wrong)
			}
		}
		if got := guess(d.ben, "Wojciech"); !strings.Contains(got, "Wojciechowska") {
			d.Errorf("its author is offered %s", got)
		}
		d.redact(d.ana, testnet.Doc(moved))
		d.wantNoTrace()
	})
}
