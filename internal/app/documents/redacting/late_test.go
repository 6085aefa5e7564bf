package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestEditsThatWereSentWhileTheRedactorWasAwayLoseTheName(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		doc := d.byID(d.ana, story)
		guest, shared := d.guest(doc)
		whileOffline(d.ana, func() {
			if _, err := d.agree(d.ana, doc, d.preview(d.ana, doc)); client.CodeOf(err) != client.CodeTimeout {
				d.Fatal(err)
			}
		})
		d.ben.Write(story, named+"\nSo did his deputy.\n", client.Saved)
		d.typeIn(d.ben, doc, named+"\nSo did his deputy. And", named+"\nSo did his deputy. And hers.\n")
		time.Sleep(time.Minute)
		d.ana.Start()
		d.wantNoTrace()
		d.awaitText(guest, shared, blanked+"\nSo did his deputy. And hers.\n")
	})
}

func TestACopyThatWasMadeOfflineIsRedactedWhenItComes(t *testing.T) {
	for _, copied := range []string{"news:copy.md", "wide:copy.md"} {
		atDesk(t, func(d *desk) {
			d.space("wide")
			d.write(d.ana, story, named)
			whileOffline(d.ben, func() {
				must(d.ben.Copy(d.Context(), client.Selection{Doc: testnet.Doc(story)}, testnet.Doc(copied), client.WriteOptions{Wait: client.Local, Consent: anyway.Consent}))(d)
				d.ben.Write(copied, named+"\n"+name+" agrees.\n", client.Local)
			})
			d.redact(d.ana, testnet.Doc(story))
			d.ana.Stop()
			d.ben.Start()
			time.Sleep(time.Minute)
			d.ana.Start()
			d.wantNoTrace()
			d.ben.AwaitText(copied, blanked+"\n[...] agrees.\n")
			for _, space := range must(d.ana.Status(d.Context()))(d).Spaces {
				if len(space.Problems) > 0 {
					d.Errorf("the copy is clean, and the status says %q", space.Problems)
				}
			}
		})
	}
}

func TestWordsThatArePutBackKnowinglyStay(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		d.redact(d.ana, testnet.Doc(story))
		copyTo := func(to string) {
			must(d.ben.Copy(d.Context(), client.Selection{Doc: testnet.Doc(story)}, testnet.Doc(to), client.WriteOptions{Consent: anyway.Consent, BringBack: true}))(d)
		}
		d.ben.AwaitText(story, blanked)
		copyTo("news:first.md")
		d.write(d.ben, "news:first.md", named)
		d.write(d.ben, story, named) // She has agreed to be named.
		copyTo("news:second.md")
		d.write(d.ben, story, strings.Replace(named, name, "a clerk", 1))
		time.Sleep(time.Minute)
		d.ana.AwaitText("news:first.md", named)
		d.ana.AwaitText("news:second.md", named)
		if log := must(d.ana.Log(d.Context(), testnet.Doc(story)))(d); len(log) != 3 {
			d.Errorf("the history is %+v", log)
		}
	})
}

func TestTwoRedactionsThatWereMadeApartBothStand(t *testing.T) {
	for _, secondStaysAway := range []bool{false, true} {
		atDesk(t, func(d *desk) {
			d.ana.Share(d.ben, "news", client.Admin)
			d.write(d.ana, story, named)
			doc := d.byID(d.ana, story)
			whileOffline(d.ben, func() {
				req := client.RedactRequest{Doc: doc, Words: []string{"mayor"}, DryRun: true}
				req.Shown, req.DryRun = must(d.ben.Redact(d.Context(), req))(d).Shown, false
				if _, err := d.ben.Redact(d.Context(), req); client.CodeOf(err) != client.CodeTimeout {
					d.Fatal(err)
				}
			})
			d.redact(d.ana, doc)
			if d.ben.Start(); secondStaysAway {
				time.Sleep(3 * time.Second)
				d.ben.Stop()
				time.Sleep(time.Minute)
				d.ben.Start()
			}
			time.Sleep(time.Minute)
			d.wantNoTrace()
			d.awaitText(d.ana, doc, strings.Replace(blanked, "mayor", "[...]", 1))
			if all := d.readable(d.ana); strings.Contains(all, "mayor") {
				d.Errorf("Ana reads %q", all)
			}
		})
	}
}

func TestTwoRedactionsOfWordsThatAreCloseTogetherBothStand(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.ana.Share(d.ben, "news", client.Admin)
		d.write(d.ana, story, named)
		doc := d.byID(d.ana, story)
		whileOffline(d.ben, func() {
			req := client.RedactRequest{Doc: doc, Words: []string{"pier nine"}, DryRun: true}
			req.Shown, req.DryRun = must(d.ben.Redact(d.Context(), req))(d).Shown, false
			if _, err := d.ben.Redact(d.Context(), req); client.CodeOf(err) != client.CodeTimeout {
				d.Fatal(err)
			}
		})
		d.redact(d.ana, doc)
		d.ben.Start()
		time.Sleep(time.Minute)
		d.wantNoTrace()
		d.awaitText(d.ana, doc, strings.Replace(blanked, "pier nine", "[...]", 1))
	})
}
