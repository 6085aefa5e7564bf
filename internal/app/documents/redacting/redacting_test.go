package redacting_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestOneRedactionLeavesTheNameInNoAnswerOnAnyDevice(t *testing.T) {
	atDesk(t, func(d *desk) {
		const titled = "news:" + name + " tip.md"
		ctx, cat := d.Context(), d.device("Cat")
		d.space("wide")
		d.ana.Share(cat, "news", client.Write)
		d.write(d.ana, titled, opening+ending)
		doc := d.byID(d.ana, titled)
		d.typeIn(d.ben, doc, letterByLetter()...)
		d.awaitText(d.ana, doc, named)
		guest, shared := d.guest(doc)
		d.awaitText(guest, shared, named)

		first := d.comment(d.ben, client.CommentRequest{Doc: doc, Passage: &client.Passage{Quote: "paid twice"}, Text: "Did ZOFIA\nWojciechowska see both?"})
		d.comment(d.ana, client.CommentRequest{Doc: doc, Thread: first, Text: "She did."})
		d.comment(d.ben, client.CommentRequest{Doc: doc, Passage: &client.Passage{Quote: name}, Text: "Is she safe?"})
		d.comment(d.ben, client.CommentRequest{Doc: doc, Passage: &client.Passage{Quote: "The mayor"}, Replacement: new("Unlike " + name + ", the mayor")})
		d.comment(guest, client.CommentRequest{Doc: shared, Text: "I know " + name + "."})
		must(d.ana.Copy(ctx, client.Selection{Doc: testnet.Doc(titled)}, testnet.Doc("wide:copy.md"), anyway))(d)
		link := must(d.ana.Publish(ctx, client.PublishRequest{Doc: doc, Despite: true, Wait: client.Saved}))(d).Link
		must(d.ben.Follow(ctx, link))(d)
		d.awaitText(cat, doc, named)
		for _, p := range d.everyone {
			if traces(d.T, p) == nil {
				d.Fatalf("the sweep does not find the name that %s has", p.Self.Name)
			}
		}
		whileOffline(cat, func() {
			must(cat.Put(ctx, doc, strings.NewReader(strings.Replace(named, "declined", "refused", 1)), client.WriteOptions{Wait: client.Local}))(d)
		})
		guest.Stop()

		d.wantPlaces(d.redact(d.ana, doc),
			"story text blanked", "story title blanked", "story versions erased", "story autosaves erased", "story comments blanked", "story suggestions blanked",
			"copy text blanked", "copy versions erased", "guest text blanked", "guest title blanked", "guest versions erased", "guest comments blanked",
			"public all withdrawn", "public versions erased", "public title erased")
		cat.Start()
		guest.Start()
		d.wantNoTrace()

		merged := strings.Replace(blanked, "declined", "refused", 1)
		for _, p := range []*testnet.Peer{d.ana, d.ben, cat} {
			d.awaitText(p, doc, merged)
			p.AwaitText("news:[...] tip.md", merged)
		}
		d.awaitText(guest, shared, merged)
		d.ben.AwaitText("wide:copy.md", blanked)
		d.wantThreads(d.ben, doc,
			`Ben "Did [...]\n[...] see both?" redacted by "Ana" on "paid twice"; Ana "She did."`,
			`Ben "Is she safe?"`,
			`Ben "" redacted by "Ana" on "The mayor" suggests "Unlike [...], the mayor" (open)`)
		d.wantThreads(guest, shared, `Gil "I know [...]." redacted by "Ana"`)
		if again := d.preview(d.ana, doc); len(again.Places) > 0 || again.Shown != "" {
			d.Errorf("a second look finds %+v", again)
		}
	})
}

func (d *desk) wantThreads(p *testnet.Peer, doc client.Doc, want ...string) {
	d.Helper()
	var got []string
	for _, thread := range must(p.Comments(d.Context(), doc))(d).Threads {
		line := fmt.Sprintf("%s %q", thread.AuthorName, thread.Text)
		if thread.RedactedBy != "" {
			line += fmt.Sprintf(" redacted by %q", thread.RedactedBy)
		}
		if thread.Passage != nil {
			line += fmt.Sprintf(" on %q", thread.Passage.Quote)
		}
		if thread.Suggestion != nil {
			line += fmt.Sprintf(" suggests %q (%s)", thread.Suggestion.Replacement, thread.Suggestion.Status)
		}
		for _, reply := range thread.Replies {
			line += fmt.Sprintf("; %s %q", reply.AuthorName, reply.Text)
		}
		got = append(got, line)
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		d.Errorf("%s has the threads\n%s\nand not\n%s", p.Self.Name, strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestHalfTypedAutosavesGoAndEarlierWorkStays(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, "A first draft.\n")
		doc := d.byID(d.ana, story)
		d.typeIn(d.ana, doc, "A second draft.\n")
		time.Sleep(5 * time.Minute)
		texts := letterByLetter()
		d.typeIn(d.ana, doc, texts...)
		slices.Reverse(texts)
		d.typeIn(d.ana, doc, append(texts[1:], opening+"a clerk"+ending)...)

		d.wantPlaces(d.redact(d.ana, doc), "story autosaves erased")
		d.wantNoTrace()
		var left []string
		for _, v := range must(d.ben.Log(d.Context(), doc))(d) {
			left = append(left, string(must(d.ben.ReadAll(d.Context(), doc, v.Version))(d)))
		}
		if want := []string{opening + "a clerk" + ending, "A second draft.\n", "A first draft.\n"}; !slices.Equal(left, want) {
			d.Errorf("the history is %q", left)
		}
	})
}

func TestAYesCoversOnlyWhatWasShown(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		doc := d.byID(d.ana, story)
		d.typeIn(d.ben, doc, named+"More")
		for what, change := range map[string]func(){
			"a comment": func() { d.comment(d.ben, client.CommentRequest{Doc: doc, Text: "Call " + name}) },
			"a copy": func() {
				must(d.ben.Copy(d.Context(), client.Selection{Doc: testnet.Doc(story)}, testnet.Doc("news:copy.md"), anyway))(d)
			},
			"a second mention": func() { d.typeIn(d.ben, doc, named+name) },
		} {
			shown := d.preview(d.ana, doc)
			change()
			time.Sleep(time.Second)
			if _, err := d.agree(d.ana, doc, shown); client.CodeOf(err) != client.CodeConflict {
				d.Fatalf("after %s, the old yes gives %v", what, err)
			}
		}
		shown := d.preview(d.ana, doc)
		if _, err := d.ana.Redact(d.Context(), client.RedactRequest{Doc: doc, Words: []string{"pier nine"}, Shown: shown.Shown}); client.CodeOf(err) != client.CodeConflict {
			d.Fatalf("a yes to other words gives %v", err)
		}
		if _, err := d.agree(d.ana, doc, client.Redaction{}); client.CodeOf(err) != client.CodeInvalid {
			d.Fatalf("no yes gives %v", err)
		}
		d.awaitText(d.ana, doc, named+name)
		d.typeIn(d.ben, doc, named+name+" said so.")
		must(d.agree(d.ana, doc, shown))(d) // Typing elsewhere changes no place.
		d.wantNoTrace()
		d.awaitText(d.ben, doc, blanked+"[...] said so.")
	})
}

func TestAWriterClearsWhatHeMayAndIsToldWhoCanDoTheRest(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		d.write(d.ben, story, named+"More.\n")
		doc := d.byID(d.ana, story)
		d.comment(d.ana, client.CommentRequest{Doc: doc, Text: "Thank " + name})
		d.comment(d.ben, client.CommentRequest{Doc: doc, Text: "Warn " + name})
		d.guest(doc)
		must(d.ana.Publish(d.Context(), client.PublishRequest{Doc: doc, Despite: true, Wait: client.Saved}))(d)
		time.Sleep(time.Second)

		done := d.redact(d.ben, doc)
		d.wantPlaces(done, "story text blanked", "story versions erased", "story versions stays", "story comments blanked", "story comments stays",
			"guest all stays", "public all stays", "public versions stays")
		for _, p := range done.Places {
			if p.Fate == client.FateStays && !slices.Equal(p.Who, []string{"Ana"}) {
				d.Errorf("nobody is named for %+v", p)
			}
		}
		d.ana.AwaitText(story, blanked+"More.\n")
		time.Sleep(10 * time.Second)
		if up := must(d.ana.Publications(d.Context(), "news"))(d); len(up) > 0 {
			d.Errorf("it is still public: %+v", up)
		}
		d.redact(d.ana, doc)
		d.wantNoTrace()
	})
}

func TestItFollowsAMoveAndAConflictCopy(t *testing.T) {
	for title, settled := range map[string]bool{"story.md": true, name + ".md": true, "side by side.md": false} {
		atDesk(t, func(d *desk) {
			d.space("wide")
			d.write(d.ana, "news:"+title, named)
			d.comment(d.ben, client.CommentRequest{Doc: testnet.Doc("news:" + title), Text: "Call " + name})
			d.guest(d.byID(d.ana, "news:"+title))
			must(d.ana.Move(d.Context(), testnet.Doc("news:"+title), testnet.Doc("wide:"+title), anyway))(d)
			d.ben.AwaitText("wide:"+title, named)
			doc := d.byID(d.ana, "wide:"+title)
			whileOffline(d.ben, func() {
				d.ben.Write("wide:"+title, strings.Replace(named, "declined to comment", "said nothing", 1), client.Local)
			})
			d.ana.Write("wide:"+title, strings.Replace(named, "declined to comment", "was abroad", 1), client.Saved)
			d.ben.Start()
			if time.Sleep(20 * time.Second); settled {
				must(d.ana.Settle(d.Context(), doc, client.WriteOptions{}))(d)
			}

			done := d.redact(d.ana, doc)
			if all := strings.Join(lines(done), "\n"); strings.Contains(all, "conflict_copy text blanked") != settled || !strings.Contains(all, "moved ") || strings.Contains(all, "stays") {
				d.Errorf("the places are\n%s", all)
			}
			d.wantNoTrace()
			must(d.ben.Settle(d.Context(), doc, client.WriteOptions{}))(d)
			var texts []string
			for _, listed := range must(d.ben.List(d.Context(), "wide", client.ListOptions{}))(d) {
				texts = append(texts, string(must(d.ben.ReadAll(d.Context(), client.Doc{Scope: "wide", Resource: listed.Resource}, ""))(d)))
			}
			want := []string{strings.Replace(blanked, "declined to comment", "said nothing", 1), strings.Replace(blanked, "declined to comment", "was abroad", 1), "welcome"}
			if slices.Sort(texts); !slices.Equal(texts, want) {
				d.Errorf("the texts are %q", texts)
			}
			for _, space := range must(d.ana.Status(d.Context()))(d).Spaces {
				if len(space.Problems)+len(space.Unerased) > 0 {
					d.Errorf("the status says %q and %q", space.Problems, space.Unerased)
				}
			}
		})
	}
}

func TestItIsPendingUntilTheHostsConfirm(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.write(d.ana, story, named)
		doc := d.byID(d.ana, story)
		whileOffline(d.ana, func() {
			done, err := d.agree(d.ana, doc, d.preview(d.ana, doc))
			if client.CodeOf(err) != client.CodeTimeout || done.Confirmed || !done.Stale {
				d.Fatalf("offline, it gives %+v and %v", done, err)
			} else if err := traces(d.T, d.ana); err != nil {
				d.Error(err)
			}
		})
		d.ana.Start()
		d.wantNoTrace()
		d.ben.AwaitText(story, blanked)
	})
}

func TestItIsFinishedAfterACrashAtAnyWrite(t *testing.T) {
	slow.Test(t)
	for writes, finished := int64(0), false; !finished && !t.Failed(); writes += 1 + writes/8 {
		atDesk(t, func(d *desk) {
			disk := crashfs.New(uint64(writes))
			admin := d.device("Cat")
			admin.Stop()
			admin.Config.FS = disk
			d.ana.Share(admin.Start(), "news", client.Admin)
			d.write(d.ana, story, named)
			doc := d.byID(d.ana, story)
			first := d.comment(d.ben, client.CommentRequest{Doc: doc, Passage: &client.Passage{Quote: "paid twice"}, Text: "Ask " + name})
			d.comment(d.ana, client.CommentRequest{Doc: doc, Thread: first, Text: "I will."})
			must(d.ana.Copy(d.Context(), client.Selection{Doc: testnet.Doc(story)}, testnet.Doc("news:copy.md"), anyway))(d)
			time.Sleep(5 * time.Second)

			shown, intents := d.preview(admin, doc), filepath.Join(admin.Config.Home, "redactions.json")
			var made atomic.Int64
			disk.SetFault(func(crashfs.Op, string) error {
				if _, err := os.Stat(intents); err == nil && made.Add(1) > writes {
					return os.ErrClosed
				}
				return nil
			})
			_, err := d.agree(admin, doc, shown)
			finished = err == nil
			if stored := must(os.ReadFile(intents))(d); secret.Match(stored) {
				d.Fatalf("the intent has the name: %s", stored)
			}
			admin.CutPower(disk)
			admin.Start()

			d.wantNoTrace()
			d.ben.AwaitText("news:copy.md", blanked)
			d.wantThreads(d.ben, doc, `Ben "Ask [...]" redacted by "Cat" on "paid twice"; Ana "I will."`)
			if log := must(d.ben.Log(d.Context(), doc))(d); len(log) != 1 || len(admin.Running.Redacting.Table.Get()) > 0 {
				d.Errorf("after %d writes, the history is %+v, or the intent is still there", writes, log)
			}
			d.ben.AwaitText(story, blanked)
		})
	}
}
