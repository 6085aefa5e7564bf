package web

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode/utf16"
	"unicode/utf8"

	"harborline/client"
	"harborline/internal/testnet"
)

// applyEdits does what the page does with a round's answer.
func applyEdits(text string, edits []textEdit) string {
	units := utf16.Encode([]rune(text))
	for _, e := range slices.Backward(edits) {
		units = slices.Replace(units, e.Start, e.End, utf16.Encode([]rune(e.Text))...)
	}
	return string(utf16.Decode(units))
}

// round returns the page's text after one round.
func (a app) round(doc client.Doc, base, text string) string {
	a.t.Helper()
	return applyEdits(text, must(a.edit(a.t.Context(), editRequest{Doc: doc, Base: base, Text: text}))(a.t).Edits)
}

func (a app) fork(doc client.Doc, base, text string) {
	a.t.Helper()
	must(a.peer.Put(a.t.Context(), doc, strings.NewReader(text), client.WriteOptions{Wait: client.Local, Base: base, Fork: true}))(a.t)
}

func TestARoundSavesMergesAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	a := alone(t)
	doc := a.write("a.md", "\uFEFF🚢 One.\r\nTwo.")
	base := a.round(doc, "", "")
	a.write("a.md", "\uFEFF🚢 One more.\r\nTwo.")
	for range 2 {
		if got := a.round(doc, base, base+"\nThree."); got != "\uFEFF🚢 One more.\nTwo.\nThree." {
			t.Errorf("the page has %q", got)
		}
	}
	a.peer.AwaitText("desk:a.md", "\uFEFF🚢 One more.\r\nTwo.\r\nThree.")
	if n := len(must(a.peer.Log(t.Context(), doc))(t)); n != 3 {
		t.Errorf("there are %d versions, want 3", n)
	}
}

func TestWhatAFieldWouldAlterIsNotEdited(t *testing.T) {
	t.Parallel()
	a := alone(t)
	for i, text := range []string{"caf\xe9", "a\r\nb\n", "a\rb", "a\x00", strings.Repeat("a", maxEditable+1)} {
		if _, err := a.edit(t.Context(), editRequest{Doc: a.write(fmt.Sprint(i), text), Text: "typed"}); client.CodeOf(err) != codeNotText {
			t.Errorf("%.20q gave %v", text, err)
		}
	}
}

func TestSettlingJoinsAnEditWithARenameOrADeletion(t *testing.T) {
	t.Parallel()
	a, ctx := alone(t), t.Context()
	for i := range 8 { // which of two concurrent versions is current is a matter of chance
		path := fmt.Sprint(i)
		doc := a.write(path, "One.")
		base := must(a.peer.Stat(ctx, doc))(t).Version
		if i%4 == 0 {
			must(a.peer.Remove(ctx, doc, local()))(t)
		} else {
			path += " renamed"
			must(a.peer.Move(ctx, doc, client.Doc{Path: path}, local()))(t)
		}
		a.fork(doc, base, "One. Two.")
		if got := must(a.edit(ctx, editRequest{Doc: doc, Settle: true}))(t).Document; got.Path != path || len(got.Concurrent) > 0 {
			t.Errorf("the document is %+v, want it at %q", got, path)
		}
		a.peer.AwaitText("desk:"+path, "One. Two.")
	}
}

func TestConcurrentVersionsMergeWhateverTheirLineEnds(t *testing.T) {
	t.Parallel()
	a := alone(t)
	doc := a.write("a.md", "One.\nTwo.\n")
	base := must(a.peer.Stat(t.Context(), doc))(t).Version
	for _, text := range []string{"One.\r\nTwo.\r\nc\r\n", "One.\nTwo.\na\n", "One.\nTwo.\nb\n"} {
		a.fork(doc, base, text)
	}
	if got := must(a.edit(t.Context(), editRequest{Doc: doc, Settle: true}))(t); got.Conflicts != 2 {
		t.Errorf("there are %d conflicts, want 2", got.Conflicts)
	}
	a.peer.AwaitText("desk:a.md", "One.\r\nTwo.\r\na\r\nb\r\nc\r\n")
}

func TestThreeTypistsLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	const typists, words = 3, 30
	host := testnet.Community(t, 1)[0]
	owner := testnet.Device(t, "Editor", host)
	must(owner.CreateSpace(t.Context(), client.SpaceRequest{Name: "desk"}))(t)
	apps := []app{serve(t, owner)}
	const start = "One. end0 Two. end1 Three. end2\n"
	doc := apps[0].write("a.md", start)
	for len(apps) < typists {
		p := testnet.Device(t, "Reporter", host)
		owner.Share(p, "desk", client.Write)
		p.AwaitText("desk:a.md", start)
		apps = append(apps, serve(t, p))
	}
	var typing sync.WaitGroup
	for who, a := range apps {
		typing.Go(func() {
			base, end := start, fmt.Sprint("end", who)
			for i := range words {
				text := strings.Replace(base, end, fmt.Sprintf("w%dx%dx %s", who, i, end), 1)
				result, err := a.edit(t.Context(), editRequest{Doc: doc, Base: base, Text: text})
				if err != nil {
					t.Error(err)
					return
				}
				base = applyEdits(text, result.Edits)
			}
		})
	}
	typing.Wait()
	testnet.Eventually(t, "every page to show every word once", func() error {
		text := apps[0].round(doc, "", "")
		for who, a := range apps {
			if other := a.round(doc, "", ""); other != text {
				return fmt.Errorf("one has %q, another %q", text, other)
			}
			for i := range words {
				if word := fmt.Sprintf("w%dx%dx", who, i); strings.Count(text, word) != 1 {
					return fmt.Errorf("%s occurs %d times in %q", word, strings.Count(text, word), text)
				}
			}
		}
		return nil
	})
}

func FuzzTextEdits(f *testing.F) {
	f.Add("🚢 harbor é\n", "🚤 harbour è\n\n")
	f.Fuzz(func(t *testing.T, before, after string) {
		if utf8.ValidString(before) && utf8.ValidString(after) && applyEdits(before, textEdits(before, after)) != after {
			t.Errorf("the edits are %v", textEdits(before, after))
		}
	})
}

// BenchmarkRound adds a word to a story of 5,000, and waits for this device's disk.
func BenchmarkRound(b *testing.B) {
	a, text := alone(b), prose(0, 5000)
	doc := a.write("a.md", text)
	for b.Loop() {
		text = a.round(doc, text, text+" word")
	}
}
