package peer_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestRepeatingAnImportUndoesNoColleaguesChange(t *testing.T) {
	const named, redacted = "The source is Bob.", "The source is X."
	longAgo := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, again := range map[string]struct {
		dated  time.Time
		erased bool
	}{
		"the same file":           {dated: longAgo},
		"a copy with a new date":  {dated: longAgo.AddDate(100, 0, 0)},
		"its version is now gone": {dated: longAgo, erased: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			put := func(text string, dated time.Time) (client.Imported, error) {
				return c.ana.Import(ctx, "news", func(yield func(client.File, error) bool) {
					_ = yield(client.File{Path: "notes", Time: dated, Size: int64(len(text)), Content: strings.NewReader(text)}, nil) &&
						yield(client.File{Path: "other", Time: dated, Size: 1, Content: strings.NewReader("x")}, nil)
				}, client.WriteOptions{})
			}
			first := must(put(named, longAgo))(t).Documents[0]
			c.ben.AwaitText("news:notes", named)
			c.ben.Write("news:notes", redacted, client.Saved)
			c.ana.AwaitText("news:notes", redacted)
			if again.erased {
				must(c.ana.Erase(ctx, eraseOf("news:notes", first.Version)))(t)
			}
			if out, err := put(named, again.dated); err == nil || len(out.LeftOut) != 1 || out.LeftOut[0].Path != "notes" || len(out.Documents) != 1 {
				t.Fatalf("the import gives %+v: %v", out, err)
			}
			c.ana.AwaitText("news:notes", redacted)
			must(put("The source is Y.", longAgo.AddDate(100, 0, 0)))(t)
			c.ben.AwaitText("news:notes", "The source is Y.")
		})
	}
}

// importNotes imports one file as news:notes, and reports whether it was taken.
func (c *colleagues) importNotes(t *testing.T, text string, dated time.Time) bool {
	t.Helper()
	out, err := c.ana.Import(t.Context(), "news", func(yield func(client.File, error) bool) {
		yield(client.File{Path: "notes", Time: dated, Size: int64(len(text)), Content: strings.NewReader(text)}, nil)
	}, client.WriteOptions{})
	if len(out.LeftOut)+len(out.Documents) != 1 || (err == nil) != (len(out.LeftOut) == 0) {
		t.Fatalf("the import gives %+v: %v", out, err)
	}
	return err == nil
}

func TestRepeatingAnImportBringsNothingBack(t *testing.T) {
	const named, redacted, other = "The source is Bob.", "The source is X.", "Something else."
	longAgo, future := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC)
	notes := testnet.Doc("news:notes")
	remove := func(t *testing.T, p *testnet.Peer) { must(p.Remove(t.Context(), notes, client.WriteOptions{}))(t) }
	redact := func(_ *testing.T, p *testnet.Peer) { p.Write("news:notes", redacted, client.Saved) }
	for name, c := range map[string]struct {
		change func(*testing.T, *testnet.Peer)
		own    bool
		// erase is "version" or "document", if the first version or all are then erased.
		erase string
		dated time.Time
	}{
		"a colleague's deletion": {change: remove, dated: future},
		"an own deletion":        {change: remove, own: true, dated: longAgo},
		"an own redaction":       {change: redact, own: true, dated: future},
		"a rename": {change: func(t *testing.T, p *testnet.Peer) {
			must(p.Move(t.Context(), notes, testnet.Doc("news:renamed"), client.WriteOptions{}))(t)
			p.Write("news:renamed", redacted, client.Saved)
		}, dated: future},
		"an erased version":  {change: redact, erase: "version", dated: future},
		"an erased document": {change: redact, erase: "document", dated: future},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newColleagues(t), t.Context()
			n.importNotes(t, named, longAgo)
			first := must(n.ana.Stat(ctx, notes))(t).Version
			if n.ben.AwaitText("news:notes", named); c.own {
				c.change(t, n.ana)
			} else {
				c.change(t, n.ben)
			}
			testnet.Eventually(t, "the change to arrive", func() error {
				if doc, err := n.ana.Stat(ctx, notes); err == nil && doc.Version == first {
					return errors.New("it has not")
				}
				return nil
			})
			switch c.erase {
			case "version":
				must(n.ana.Erase(ctx, eraseOf("news:notes", first)))(t)
			case "document":
				must(n.ana.Erase(ctx, eraseOf("news:notes", "")))(t)
			}
			n.ana.Stop()
			n.ana.Start()
			if n.importNotes(t, named, c.dated) {
				t.Error("the old file was taken")
			}
			if taken := n.importNotes(t, other, future); taken == (c.erase == "document") {
				t.Errorf("another file of that name was taken: %v", taken)
			}
			n.ana.Write("news:notes", named, client.Saved)
			if !n.importNotes(t, named, longAgo) {
				t.Error("a file that was put by itself is still left out")
			}
		})
	}
}

func TestAColleaguesRenameKeepsNoEditOutOfAnImport(t *testing.T) {
	c, ctx, longAgo := newColleagues(t), t.Context(), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	c.importNotes(t, "first", longAgo)
	c.ben.AwaitText("news:notes", "first")
	for _, names := range [][2]string{{"news:notes", "news:away"}, {"news:away", "news:notes"}} {
		must(c.ben.Move(ctx, testnet.Doc(names[0]), testnet.Doc(names[1]), client.WriteOptions{}))(t)
		c.ana.AwaitText(names[1], "first")
	}
	for _, text := range []string{"second", "first"} {
		if !c.importNotes(t, text, longAgo.Add(time.Hour)) {
			t.Errorf("the edit to %q was left out", text)
		}
	}
}

func TestRepeatingAnImportOverwritesNoDocumentThatHasTakenTheName(t *testing.T) {
	const named, clean = "The source is Bob.", "The source is X."
	longAgo, future := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2120, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, how := range []string{"deleted", "renamed", "deleted here"} {
		t.Run(how, func(t *testing.T) {
			c, ctx, notes := newColleagues(t), t.Context(), testnet.Doc("news:notes")
			c.importNotes(t, named, longAgo)
			c.ana.Write("news:clean", clean, client.Saved)
			c.ben.AwaitText("news:notes", named)
			c.ben.AwaitText("news:clean", clean)
			who := c.ben
			if how == "deleted here" {
				who = c.ana
			}
			if how == "renamed" {
				must(who.Move(ctx, notes, testnet.Doc("news:old"), client.WriteOptions{}))(t)
			} else {
				must(who.Remove(ctx, notes, client.WriteOptions{}))(t)
			}
			must(who.Move(ctx, testnet.Doc("news:clean"), notes, client.WriteOptions{}))(t)
			c.ana.AwaitText("news:notes", clean)
			if c.importNotes(t, named, future) || who == c.ben && c.importNotes(t, named+" Edited.", longAgo) {
				t.Error("a file from before was taken")
			}
			if !c.importNotes(t, "The source is Y.", future) {
				t.Error("a later edit was left out")
			}
		})
	}
}
