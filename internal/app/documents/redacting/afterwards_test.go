package redacting_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAnOfflineEditOfADeletedStoryLosesTheRedactedName(t *testing.T) {
	for _, steps := range []string{"redact delete", "delete redact", "delete"} {
		t.Run(steps, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.write(d.ana, story, named)
				doc, want := d.byID(d.ana, story), named+"\nLater "+name+" rang again.\n"
				whileOffline(d.ben, func() {
					d.ben.Write(story, named+"\nLater "+name+" rang.\n", client.Local)
					d.ben.Write(story, want, client.Local)
				})
				for step := range strings.FieldsSeq(steps) {
					if step == "redact" {
						d.redact(d.ana, doc)
						want = strings.ReplaceAll(want, name, "[...]")
					} else {
						must(d.ana.Remove(d.Context(), doc, client.WriteOptions{Wait: client.Saved}))(d)
					}
				}
				d.ben.Start()
				time.Sleep(2 * time.Minute)
				if steps != "delete" {
					d.wantNoTrace()
				}
				if _, err := d.ana.ReadAll(d.Context(), testnet.Doc(story), ""); client.CodeOf(err) != client.CodeNotFound {
					d.Errorf("reading the deleted story gives %v", err)
				}
				if all := d.readable(d.ana); steps != "delete redact" && !strings.Contains(all, want) {
					d.Errorf("the edit does not wait for review in %q", all)
				}
			})
		})
	}
}

func TestAGuestGetsTheCleanTextOfAStoryThatWasEditedSinceTheShare(t *testing.T) {
	const more = "\nThe port denied it.\n"
	for _, restored := range []bool{false, true} {
		atDesk(t, func(d *desk) {
			draft := d.ana.Write(story, named+"\nOff the record.\n", client.Saved)
			d.write(d.ana, story, named)
			doc := d.byID(d.ana, story)
			guest, shared := d.guest(doc)
			d.write(d.ben, story, named+more)
			d.awaitText(guest, shared, named+more)
			if restored {
				must(d.ana.Restore(d.Context(), doc, draft.Version, anyway))(d)
			}
			time.Sleep(time.Minute)
			d.redact(d.ana, doc)
			time.Sleep(time.Minute)
			if !restored {
				d.awaitText(guest, shared, blanked+more)
			} else if got, _ := guest.ReadAll(d.Context(), shared, ""); strings.Contains(string(got), "Off the record") {
				d.Errorf("the guest reads a draft from before the share: %q", got)
			}
			d.wantNoTrace()
		})
	}
}
