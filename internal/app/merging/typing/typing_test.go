package typing_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"harborline/client"
	"harborline/internal/app/merging/typing"
	"harborline/internal/content/merge"
	"harborline/internal/content/ytext"
	"harborline/internal/peer"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// desk is a document on a device that is in touch with its host.
type desk struct {
	*testnet.Peer
	t    testing.TB
	host *testnet.Peer
	doc  client.Doc
}

func newDesk(t testing.TB, text string) desk {
	t.Helper()
	host := testnet.Community(t, 1)[0]
	p := testnet.New(t, peer.InitOptions{Name: "Editor"}, host)
	p.Config.TypingSlack = testnet.Patience
	p.Start().AwaitStatus("to attach to a home peer", func(s client.Status) bool { return s.Attached })
	must(p.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk"}))(t)
	return desk{p, t, host, client.Doc{Scope: "desk", Resource: p.Write("desk:a.md", text, client.Saved).Resource}}
}

func (d desk) catchUp(held client.Typed) client.Typed {
	d.t.Helper()
	return must(d.Typed(d.t.Context(), client.TypedRequest{Doc: d.doc, Base: held.Base, Origin: held.Origin}))(d.t)
}

// afterPause is catchUp once the typing has paused for long enough that a clash is settled.
func (d desk) afterPause(held client.Typed) (got client.Typed) {
	d.t.Helper()
	testnet.Eventually(d.t, "a conflict", func() error {
		if got = d.catchUp(held); len(got.Conflicts) == 0 {
			return fmt.Errorf("it reads %q", d.text())
		}
		return nil
	})
	return got
}

func (d desk) open() client.Typed { return d.catchUp(client.Typed{}) }

// saveOf is a save whose update is a label, since the peer does not interpret it.
func (d desk) saveOf(held client.Typed, text string) client.TypedSave {
	return client.TypedSave{Doc: d.doc, Base: held.Base, Origin: held.Origin, Whole: held.Whole, Text: text, Update: []byte("to " + text[max(0, len(text)-40):]), Since: time.Now()}
}

// save returns what the editor holds afterwards.
func (d desk) save(held client.Typed, text string, options ...func(*client.TypedSave)) client.Typed {
	d.t.Helper()
	save := d.saveOf(held, text)
	for _, option := range options {
		option(&save)
	}
	return client.Typed{Base: []string{must(d.SaveTyped(d.t.Context(), save))(d.t).Version}, Origin: held.Origin}
}

func (d desk) put(held client.Typed, text string) client.Typed {
	d.t.Helper()
	written := must(d.Put(d.t.Context(), d.doc, strings.NewReader(text), client.WriteOptions{Wait: client.Local, Base: held.Base[0], Fork: true}))(d.t)
	return client.Typed{Base: []string{written.Version}, Origin: held.Origin}
}

func (d desk) text() string { return string(must(d.ReadAll(d.t.Context(), d.doc, ""))(d.t)) }

func revising(save *client.TypedSave) { save.Revises = true }
func longAgo(save *client.TypedSave)  { save.Since = save.Since.Add(-time.Hour) }

// together is typing that no stall of the test can make old.
func together(save *client.TypedSave) { save.Since = save.Since.Add(time.Hour) }

// labels writes each step as its update, or as the steps that a plain version follows.
func labels(typed client.Typed) string {
	var all []string
	for _, step := range typed.Steps {
		if len(step.Update) > 0 {
			all = append(all, string(step.Update))
		} else {
			all = append(all, fmt.Sprint("plain", step.After))
		}
	}
	return strings.Join(all, ", ")
}

func TestASaveKeepsLineEndsAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "\uFEFF🚢 One.\r\nTwo.")
	save := d.saveOf(d.open(), "\uFEFF🚢 One.\nTwo.\nThree.")
	first, again := must(d.SaveTyped(t.Context(), save))(t), must(d.SaveTyped(t.Context(), save))(t)
	if got := d.text(); got != "\uFEFF🚢 One.\r\nTwo.\r\nThree." || first.Version != again.Version {
		t.Errorf("it reads %q, as %s and %s", got, first.Version, again.Version)
	}
}

func TestWhatAnEditorWouldAlterIsNotEdited(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "One.")
	held := d.open()
	for _, text := range []string{"caf\xe9", "a\r\nb\n", "a\rb", "a\x00", strings.Repeat("a", typing.MaxText+1)} {
		if _, err := d.SaveTyped(t.Context(), d.saveOf(held, text)); utf8.ValidString(text) && client.CodeOf(err) != client.CodeNotText {
			t.Errorf("saving %.20q gave %v", text, err)
		}
		d.Write("desk:other", text, client.Local)
		if _, err := d.Typed(t.Context(), client.TypedRequest{Doc: testnet.Doc("desk:other")}); client.CodeOf(err) != client.CodeNotText {
			t.Errorf("opening %.20q gave %v", text, err)
		}
	}
}

func TestAMalformedSaveWritesNothing(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "One.")
	held, other := d.open(), d.Write("desk:b.md", "Other.", client.Local)
	for name, spoil := range map[string]func(*client.TypedSave){
		"no base":                 func(s *client.TypedSave) { s.Base = nil },
		"another document's base": func(s *client.TypedSave) { s.Base = []string{other.Version} },
		"no origin":               func(s *client.TypedSave) { s.Origin = "" },
		"no update":               func(s *client.TypedSave) { s.Update = nil },
		"a long caret":            func(s *client.TypedSave) { s.Caret = make([]byte, 1000) },
		"a part, on a plain base": func(s *client.TypedSave) { s.Whole = false },
	} {
		save := d.saveOf(held, "Two.")
		spoil(&save)
		if _, err := d.SaveTyped(t.Context(), save); err == nil || client.CodeOf(err) == client.CodeInternal || d.text() != "One." {
			t.Errorf("%s: %v, and it reads %q", name, err, d.text())
		}
	}
}

func TestAnEditorGetsOnlyTheStepsThatItLacks(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "A.")
	want := func(typed client.Typed, steps string, whole bool) {
		t.Helper()
		if labels(typed) != steps || typed.Whole != whole {
			t.Errorf("the steps are %q and whole is %v, want %q and %v", labels(typed), typed.Whole, steps, whole)
		}
	}
	start := d.open()
	want(start, "plain[]", true)
	b := d.save(start, "B.")
	c := d.save(b, "C.")
	want(d.catchUp(c), "", false)
	want(d.catchUp(b), "to C.", false)
	want(d.open(), "to B., to C.", false)

	// A plain version comes with all that its parents are made of.
	d.put(d.put(c, "D."), "E.")
	plain := d.catchUp(c)
	want(plain, "to B., to C., plain[0 1], plain[0 1 2]", true)
	d.save(plain, "F.")
	want(d.open(), "to F.", false)
}

func TestOpeningALongHistoryTakesFewSteps(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "Start.")
	held := d.open()
	for i := range 600 { // now and then two people save at once
		if i%50 == 0 {
			d.save(held, fmt.Sprint("B", i), together)
		}
		held = d.catchUp(d.save(held, fmt.Sprint("A", i), together))
	}
	if n := len(d.open().Steps); n > 110 {
		t.Errorf("600 saves take %d steps", n)
	}
	for i := range 700 {
		held = d.put(held, fmt.Sprint("Plain ", i))
	}
	// The chance that none of the last 600 is an origin is one in 200 million.
	if opened := d.open(); len(opened.Steps) > 600 || !d.catchUp(held).Reset && opened.Steps[0].Version != opened.Origin {
		t.Errorf("700 plain versions take %d steps", len(opened.Steps))
	}
}

func TestAnEditorIsNeverManyPlainVersionsBehind(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "Start.")
	open := d.save(d.open(), "Typed.")
	for held, i := open, 0; i < 60; i++ {
		if held = d.put(held, fmt.Sprint("Plain ", i)); len(d.catchUp(open).Steps) > 9 {
			t.Fatalf("after %d puts the steps are %s", i+1, labels(d.catchUp(open)))
		}
	}
}

func TestUnderANewKeyAnEditorSoonNeedsNoOlderVersion(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "A.")
	rekey := func() {
		other := testnet.Device(t, "Reporter", d.host)
		d.Share(other, "desk", client.Read)
		must(d.Revoke(t.Context(), client.RevokeRequest{Who: other.Self.Card, Scope: "desk"}))(t)
	}
	held := d.save(d.open(), "B.")
	rekey()
	held = d.save(d.catchUp(d.save(held, "C.")), "D.")
	if got := labels(d.open()); got != "to D." {
		t.Errorf("after two saves the steps are %q", got)
	}
	rekey()
	d.put(held, "E.")
	if got := d.catchUp(held); labels(got) != "plain[]" || !got.Reset {
		t.Errorf("after a plain write the steps are %q", labels(got))
	}
}

func TestWhatAnEditorMayJoin(t *testing.T) {
	t.Parallel()
	const base = "He was cleared.\n\nMore to come.\n"
	type options = []func(*client.TypedSave)
	not, convicted, soon := "He was not cleared.\n\nMore to come.\n", "He was convicted.\n\nMore to come.\n", "He was cleared.\n\nMore to come soon.\n"
	for name, c := range map[string]struct {
		a, b    string
		how     options // of a, which is plain without any
		heads   int
		overlap bool
		// text is what readers get, if it was settled with no conflict.
		text string
	}{
		"writing on together":             {a: base + "The may", b: base + "The uni", how: options{together}, heads: 2},
		"writing on apart":                {a: base + "The may", b: base + "The uni", how: options{longAgo}, heads: 2, overlap: true},
		"revising one sentence together":  {a: not, b: convicted, how: options{together, revising}, heads: 2, overlap: true},
		"revising one sentence apart":     {a: not, b: convicted, how: options{longAgo, revising}, heads: 1},
		"a plain write to that sentence":  {a: not, b: convicted, heads: 1},
		"revising two sentences apart":    {a: not, b: soon, how: options{longAgo, revising}, heads: 1, text: "He was not cleared.\n\nMore to come soon.\n"},
		"making one revision twice apart": {a: not, b: not, how: options{longAgo, revising}, heads: 1, text: not},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t, base)
			start := d.open()
			if c.how == nil {
				d.put(start, c.a)
			} else {
				d.save(start, c.a, c.how...)
			}
			conflict, catchUp := c.heads == 1 && c.text == "", d.catchUp
			if conflict {
				catchUp = d.afterPause
			}
			got := catchUp(d.save(start, c.b, together))
			if len(got.Base) != c.heads || got.Overlap != c.overlap || got.Reset {
				t.Fatalf("the editor is led to %d versions, with overlap %v and reset %v", len(got.Base), got.Overlap, got.Reset)
			}
			switch {
			case conflict != (len(got.Conflicts) == 1):
				t.Errorf("the conflicts are %+v", got.Conflicts)
			case conflict:
				copied := client.Doc{Scope: "desk", Resource: got.Conflicts[0].Copy.Resource}
				if both := []string{d.text(), string(must(d.ReadAll(t.Context(), copied, ""))(t))}; !slices.Contains(both, c.a) || !slices.Contains(both, c.b) {
					t.Errorf("the document and its copy read %q", both)
				}
				must(d.Remove(t.Context(), copied, client.WriteOptions{}))(t)
				if left := d.open().Conflicts; len(left) > 0 {
					t.Errorf("a decided conflict is still reported: %+v", left)
				}
			case c.text != "" && d.text() != c.text:
				t.Errorf("it reads %q", d.text())
			}
		})
	}
}

func TestARevisionMadeOfflineIsApartHoweverRecent(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	d := newDesk(t, "It cost 4 million.")
	start := d.open()
	d.save(start, "It cost 40 million.", together, revising)
	d.host.Stop()
	d.AwaitStatus("offline", func(s client.Status) bool { return s.Spaces[0].State == client.Offline })
	if got := d.afterPause(d.save(start, "It cost 4 billion.", together, revising)); len(got.Conflicts) != 1 {
		t.Errorf("there is no conflict, and it reads %q", d.text())
	}
}

func TestAJoinKeepsARenameAndOutlivesADeletion(t *testing.T) {
	t.Parallel()
	d, ctx := newDesk(t, ""), t.Context()
	for i := range 8 { // which of two concurrent versions is current is a matter of chance
		path := fmt.Sprint(i)
		d.doc.Resource = d.Write("desk:"+path, "One.", client.Local).Resource
		start := d.open()
		if i%4 == 0 {
			must(d.Remove(ctx, d.doc, client.WriteOptions{}))(t)
			if _, err := d.SaveTyped(ctx, d.saveOf(start, "Unasked.")); client.CodeOf(err) != client.CodeConflict {
				t.Errorf("a save to a deleted document gave %v", err)
			}
		} else {
			path += " renamed"
			must(d.Move(ctx, d.doc, client.Doc{Path: path}, client.WriteOptions{}))(t)
		}
		d.save(d.catchUp(d.save(start, "One. Two.", func(s *client.TypedSave) { s.Revive = true })), "One. Two.")
		if got := must(d.Stat(ctx, d.doc))(t); got.Path != path || len(got.Concurrent) > 0 || d.text() != "One. Two." {
			t.Errorf("the document is %+v, want it at %q", got, path)
		}
	}
}

func TestEditsStayBehindWhenADocumentIsMovedOrPublished(t *testing.T) {
	t.Parallel()
	d, ctx := newDesk(t, "One."), t.Context()
	d.save(d.open(), "A clerk spoke.")
	public := must(d.Publish(ctx, client.PublishRequest{Doc: d.doc}))(t)
	must(d.CreateGroup(ctx, "desk/wider"))(t)
	d.doc.Resource = d.Write("desk:b.md", "One.", client.Local).Resource
	d.save(d.open(), "A clerk spoke.")
	must(d.Move(ctx, d.doc, testnet.Doc("desk/wider:a.md"), client.WriteOptions{}))(t)
	for _, d.doc = range []client.Doc{testnet.Doc("desk/wider:a.md"), {Scope: public.Scope, Resource: public.Resource}} {
		if got := labels(d.open()); got != "plain[]" {
			t.Errorf("%s has the steps %q", d.doc, got)
		}
	}
	if _, err := d.SaveTyped(ctx, d.saveOf(d.open(), "Typed in public.")); client.CodeOf(err) != client.CodeForbidden {
		t.Errorf("a save to a public document gave %v", err)
	}
}

func FuzzChanges(f *testing.F) {
	f.Add("🚢 harbor é\n", "🚤 harbour è\n\n")
	f.Fuzz(func(t *testing.T, before, after string) {
		if !utf8.ValidString(before) || !utf8.ValidString(after) {
			return
		}
		units, changes := utf16.Encode([]rune(before)), ytext.Changes(before, merge.Diff(before, after))
		for _, c := range slices.Backward(changes) {
			units = slices.Replace(units, c.Start, c.End, utf16.Encode([]rune(c.Text))...)
		}
		if string(utf16.Decode(units)) != after {
			t.Errorf("the changes are %v", changes)
		}
	})
}

// BenchmarkRound adds a word to a story of 5,000, waits for this device's disk, and asks what is new.
func BenchmarkRound(b *testing.B) {
	for _, earlier := range []int{0, 10_000} {
		b.Run(fmt.Sprint(earlier, " earlier saves"), func(b *testing.B) {
			text := strings.Repeat("The port paid three times its own estimate, it says.\n", 500)
			d := newDesk(b, text)
			held := d.open()
			for i := range earlier {
				held = d.save(held, fmt.Sprint(i))
				held.Whole = i%500 == 499
			}
			for held = d.catchUp(held); b.Loop(); held = d.catchUp(d.save(held, text)) {
				text += " word"
			}
		})
	}
}
