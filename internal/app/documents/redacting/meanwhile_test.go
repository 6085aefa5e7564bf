package redacting_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/net/wire"
	"harborline/tools/testnet"
)

func TestAColleaguesSavesDuringItLoseTheName(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		doc, link := d.byID(d.ana, story), &testnet.Network{}
		d.ben.Stop()
		d.ben.Config.Network = link
		d.ben.Start()
		time.Sleep(5 * time.Second)
		shown, lines := d.preview(d.ana, doc), ""
		save := func(n int) {
			defer time.Sleep(100 * time.Millisecond)
			line := fmt.Sprintf("\nLine %d.\n", n)
			base, err := d.ben.Stat(d.Context(), doc)
			text, unread := d.ben.ReadAll(d.Context(), doc, base.Version)
			_, unsaved := d.ben.Put(d.Context(), doc, strings.NewReader(string(text)+line), client.WriteOptions{Wait: client.Local, Base: base.Version})
			if client.CodeOf(unsaved) == client.CodeConflict { // The clean text has just come.
				return
			} else if lines += line; errors.Join(err, unread, unsaved) != nil {
				d.Error(err, unread, unsaved)
			}
		}
		lift, saved := link.Silence(wire.Sync), make(chan struct{}) // His saves leave, and he hears nothing.
		save(0)
		go func() {
			defer close(saved)
			for n := 1; n < 10; n++ {
				save(n)
			}
			lift()
		}()
		time.Sleep(50 * time.Millisecond)
		done, err := d.agree(d.ana, doc, shown)
		if <-saved; err != nil || !done.Confirmed {
			d.Fatalf("it gives %+v and %v", done, err)
		} else if err := traces(d.T, d.ana); err != nil {
			d.Error(err)
		}
		d.wantNoTrace()
		d.awaitText(d.ben, doc, blanked+lines)
	})
}

func TestItIsPendingIfTheWordsAreBackBeforeItEnds(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ben, story, named)
		doc, saved := d.byID(d.ana, story), make(chan error)
		go func() {
			time.Sleep(2 * time.Second)
			_, err := d.ben.Put(d.Context(), doc, strings.NewReader(named), anyway)
			saved <- err
		}()
		done, err := d.agree(d.ana, doc, d.preview(d.ana, doc))
		if must(0, <-saved)(d); client.CodeOf(err) != client.CodeTimeout || done.Confirmed {
			d.Errorf("it gives %+v and %v", done, err)
		}
		d.wantPlaces(done, "story text blanked", "story versions erased", "story text stays", "story versions stays")
		time.Sleep(time.Minute)
		d.ana.AwaitText(story, named)
	})
}

func TestARedactionThatWasOutOfTouchClearsWhatWasSentMeanwhile(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		doc, link := d.byID(d.ana, story), &switched{}
		guest, shared := d.guest(doc)
		d.ana.Stop()
		d.ana.Config.Network = link
		d.ana.Start()
		if _, err := d.agree(d.ana, doc, d.preview(d.ana, doc)); client.CodeOf(err) != client.CodeTimeout {
			d.Fatal(err)
		}
		first := d.comment(d.ben, client.CommentRequest{Doc: doc, Text: "I will call " + name + " today."})
		d.comment(d.ben, client.CommentRequest{Doc: doc, Thread: first, Text: "No answer."})
		d.comment(guest, client.CommentRequest{Doc: shared, Text: "Who is " + name + "?"})
		d.ben.Stop()
		guest.Stop()
		time.Sleep(2 * time.Minute)
		link.on.Store(true)
		time.Sleep(2 * time.Minute)
		if err := traces(d.T, d.ana); err != nil {
			d.Error(err)
		}
		d.ben.Start()
		guest.Start()
		d.wantNoTrace()
		d.wantThreads(d.ben, doc, `Ben "I will call [...] today." redacted by "Ana"; Ben "No answer."`)
	})
}

func TestCommentersRedactWhatTheySentIfTheRedactorsPeerHasStopped(t *testing.T) {
	for _, away := range []bool{false, true} {
		atDesk(t, func(d *desk) {
			d.write(d.ana, story, named)
			doc := d.byID(d.ana, story)
			guest, shared := d.guest(doc)
			d.awaitText(guest, shared, named)
			d.redactOffline(d.ana, doc)
			first := d.comment(d.ben, client.CommentRequest{Doc: doc, Text: "I will call " + name + " today."})
			d.comment(d.ben, client.CommentRequest{Doc: doc, Thread: first, Text: "No answer."})
			d.comment(guest, client.CommentRequest{Doc: shared, Text: "Who is " + name + "?"})
			if away {
				d.ben.Stop()
				guest.Stop()
			}
			d.ana.Start()
			if time.Sleep(10 * time.Second); away {
				d.comment(d.ana, client.CommentRequest{Doc: doc, Thread: first, Text: "Try again."}) // So Ben may not erase his.
				d.ben.Start()
				guest.Start()
			}
			time.Sleep(time.Minute)
			d.wantNoTrace()
			if all := d.readable(d.ana); !strings.Contains(all, "I will call [...] today.") || !strings.Contains(all, "Who is [...]?") {
				d.Errorf("Ana reads %q", all)
			}
			d.comment(d.ben, client.CommentRequest{Doc: doc, Text: name + " has agreed to be named."})
			if time.Sleep(time.Minute); !strings.Contains(d.readable(d.ana), name+" has agreed") {
				d.Error("a later comment has lost the name")
			}
		})
	}
}

func TestANameThatWasTypedAnewGoesThoughItsSentenceHasBeenReworded(t *testing.T) {
	for _, c := range []struct{ what, before, after string }{
		{"reworded first", "We have the invoices from " + name + " herself.", ""},
		{"reworded afterwards", "", "We have the invoices from [...] herself."},
		{"cut afterwards", "", "We have the invoices."},
	} {
		t.Run(c.what, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				reword := func(as string) {
					if as != "" {
						d.ana.Write(story, "The port authority paid twice for the same crane.\n\n"+as+"\n\nThe mayor declined to comment.\n", client.Saved)
					}
				}
				d.write(d.ana, story, named)
				doc := d.byID(d.ana, story)
				whileOffline(d.ben, func() { d.ben.Write(story, named+"\nOn Monday "+name+" resigned.\n", client.Local) })
				reword(c.before)
				d.redact(d.ana, doc)
				reword(c.after)
				d.ben.Start()
				d.wantNoTrace()
				if all := d.readable(d.ana); !strings.Contains(all, "On Monday [...] resigned.") {
					d.Errorf("Ana reads %q", all)
				}
			})
		})
	}
}
