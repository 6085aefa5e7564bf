package peer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func redactWords(t *testing.T, p *testnet.Peer, doc string, words ...string) (preview, done client.Redaction) {
	t.Helper()
	req := client.RedactRequest{Doc: testnet.Doc(doc), Words: words, DryRun: true}
	preview = must(p.Redact(t.Context(), req))(t)
	req.Shown, req.DryRun = preview.Shown, false
	return preview, must(p.Redact(t.Context(), req))(t)
}

func TestARedactedStoryIsCopiedWithinItsSpaceUnasked(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		c := colleaguesIn(t)
		c.ana.Write("news:s.md", storyNaming(sourceName, otherName, ""), client.Saved)
		redactWords(t, c.ana, "news:s.md", sourceName)
		if copied, err := c.ana.Copy(t.Context(), client.Selection{Doc: testnet.Doc("news:s.md")}, testnet.Doc("news:print.md"), client.WriteOptions{}); err != nil || len(copied.LeftOut) > 0 {
			t.Fatalf("it leaves out %+v: %v", copied.LeftOut, err)
		}
		c.ben.AwaitText("news:print.md", storyNaming("[...]", otherName, ""))
	})
}

// staysIn returns the paths in a scope that a redaction names and leaves as they are.
func staysIn(scope string, r client.Redaction) (paths []string) {
	for _, p := range r.Places {
		if p.ScopePath == scope && p.Fate == client.FateStays {
			paths = append(paths, p.Path)
		}
	}
	return paths
}

func TestRedactNamesWhatAMoveLeftInASourcesSpace(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ana := testnet.Device(t, "Ana", testnet.Community(t, 3)...)
		must(ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper", NoHosts: true}))(t)
		source, _ := admitSource(t, ana, "tips")
		for path, text := range map[string]string{"named.md": "I am " + sourceName + ".\n", "other.md": "I keep the books.\n"} {
			source.Write("tips:"+path, text, client.Replicated)
			ana.AwaitText("tips:"+path, text)
			must(ana.Move(t.Context(), testnet.Doc("tips:"+path), testnet.Doc("paper:"+path), confirmed))(t)
		}
		preview, done := redactWords(t, ana, "paper:named.md", sourceName)
		if want := []string{"named.md"}; !slices.Equal(staysIn("tips", preview), want) || !slices.Equal(staysIn("tips", done), want) {
			t.Errorf("it lists %+v, and then %+v", preview.Places, done.Places)
		}
		redactWords(t, ana, "tips:named.md", sourceName)
		if left := must(ana.Redact(t.Context(), client.RedactRequest{Doc: testnet.Doc("paper:named.md"), Words: []string{sourceName}, DryRun: true}))(t); len(left.Places) > 0 {
			t.Errorf("once that is redacted too, it lists %+v", left.Places)
		}
	})
}

func TestRedactNamesWhatAMoveIntoASourcesSpaceLeftBehind(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		ana := testnet.Device(t, "Ana", testnet.Community(t, 3)...)
		must(ana.CreateSpace(t.Context(), client.SpaceRequest{Name: "paper"}))(t)
		admitSource(t, ana, "tips")
		for path, text := range map[string]string{"named.md": "I am " + sourceName + ".\n", "other.md": "I keep the books.\n"} {
			ana.Write("paper:"+path, text, client.Saved)
			must(ana.Move(t.Context(), testnet.Doc("paper:"+path), testnet.Doc("tips:"+path), confirmed))(t)
		}
		preview, done := redactWords(t, ana, "tips:named.md", sourceName)
		if want := []string{"named.md"}; !slices.Equal(staysIn("paper", preview), want) || !slices.Equal(staysIn("paper", done), want) {
			t.Errorf("it lists %+v, and then %+v", preview.Places, done.Places)
		}
		redactWords(t, ana, "paper:named.md", sourceName)
		if left := must(ana.Redact(t.Context(), client.RedactRequest{Doc: testnet.Doc("tips:named.md"), Words: []string{sourceName}, DryRun: true}))(t); len(left.Places) > 0 {
			t.Errorf("once that is redacted too, it lists %+v", left.Places)
		}
	})
}

func TestAPutIsAskedAboutOnceAColleagueHasErasedAWholeDownload(t *testing.T) {
	for _, kind := range fileKinds {
		for _, after := range []string{"nothing", "a clean file"} {
			testnet.RunVirtual(t, kind.ext+" and "+after, func(t *testing.T) {
				c, ctx, doc, own := colleaguesIn(t), t.Context(), "news:tip"+kind.ext, "news:own"+kind.ext
				named := kind.make(t, sourceName, otherName, "")
				put := func(doc, text string, opts client.WriteOptions) error {
					return errorOf(c.ben.Put(ctx, testnet.Doc(doc), strings.NewReader(text), opts))
				}
				c.ben.Write(own, kind.make(t, "Jones", "Smith", ""), client.Saved)
				c.ana.Write(doc, named, client.Saved)
				c.ben.AwaitText(doc, named)
				c.download(c.ana, doc)
				c.download(c.ben, doc)
				must(c.ana.Erase(ctx, eraseOf(doc, "")))(t)
				if after == "a clean file" { // The eraser herself is not asked.
					c.ana.Write(doc, kind.make(t, "nobody", otherName, ""), client.Saved)
				}
				time.Sleep(time.Minute)
				c.ben.Stop()
				c.ben.Start()
				edited := kind.make(t, sourceName, otherName, "Soon.")
				must(0, put(own, kind.make(t, "Jones", "Smith", "More."), client.WriteOptions{}))(t)
				must(0, put("news:settings.json", "{}", client.WriteOptions{}))(t)
				wantCode(t, put(doc, edited, confirmed), client.CodeHeld)
				must(0, put(doc, edited, client.WriteOptions{BringBack: true}))(t)
				must(0, put("news:next"+kind.ext, kind.make(t, "Brown", "Green", ""), client.WriteOptions{}))(t)
			})
		}
	}
}
