package peer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/documents/foldersync"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// Ben takes something out offline, Ana's edit keeps the name, and it has what he took out.
func TestAFileWhoseClashIsUndecidedReachesNobodyNew(t *testing.T) {
	t.Parallel()
	for name, texts := range map[string][3]string{
		"news:a.docx": {asWord(t, "Robin and Sam told us."), asWord(t, "Robin told us."), asWord(t, "Sam told us.")},
		"news:a.csv":  {"who,where\nRobin,Dover\n", "who,where\nRobin,\n", "who,where\n,Dover\n"},
		"news:a.raw":  {"\x00Robin", "\x00Robin!", "\x00"},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx, doc, hers := newColleagues(t), t.Context(), testnet.Doc(name), texts[1]
			dan, eve, gus := testnet.Device(t, "Dan", n.host), testnet.Device(t, "Eve", n.host), testnet.Device(t, "Gus", n.host)
			n.ana.Write(name, texts[0], client.Saved)
			n.ben.AwaitText(name, texts[0])
			n.apart(func() { n.ana.Write(name, hers, client.Saved) }, func() { n.ben.Write(name, texts[2], client.Local) })
			until(t, "Ana to hear of the clash", func() bool {
				content := must(n.ana.Get(ctx, doc, ""))(t)
				defer content.Close()
				return content.Clashes > 0
			})
			isClash := func(w client.Warning) bool { return w.Field == "a clash" }
			wantHeld := func(want bool) {
				t.Helper()
				if got := must(n.ana.Publish(ctx, client.PublishRequest{Doc: doc, DryRun: !want}))(t); !got.Held || slices.ContainsFunc(got.Warnings, isClash) != want {
					t.Errorf("publishing gives %+v", got)
				}
				_, err := n.ana.ShareDocument(ctx, client.ShareRequest{Doc: doc, Who: gus.Self.Card, Level: client.Read})
				if held, is := errors.AsType[*client.Error](err); want != (is && held.Disclosure != nil && slices.ContainsFunc(held.Disclosure.Warnings, isClash)) {
					t.Errorf("sharing gives %v", err)
				}
				files, _ := foldersync.ExportNames(must(n.ana.List(ctx, "news", client.ListOptions{Undecided: true}))(t), func(path string) string { return path })
				if want == slices.ContainsFunc(files, func(f foldersync.Export) bool { return f.Name == doc.Path }) {
					t.Errorf("an export has %+v", files)
				}
			}
			wantUnknown := func() {
				t.Helper()
				testnet.Eventually(t, "Dan to have the version, and be told that it is withheld", func() error {
					at, id := located(t, n.ana, name), must(item.ParseID(n.stat(n.ana, name).Version))(t)
					if _, err := dan.Running.Documents.Node.Reader.Item(at.Scope.Space, id); err != nil {
						return err
					} else if _, err := dan.Running.Documents.Vault.Stat(at.Scope, at.Resource, id); err == nil {
						t.Fatal("Dan has the key to the file")
					} else if docs, err := dan.List(ctx, "news", client.ListOptions{}); err != nil || len(docs) != 1 {
						return fmt.Errorf("he lists %+v: %w", docs, err)
					}
					return nil
				})
			}
			wantHeld(true)
			must(n.ana.CreateGroup(ctx, "news/few"))(t)
			wantCode(t, errorOf(n.ana.Move(ctx, doc, testnet.Doc("news/few:"+doc.Path), client.WriteOptions{})), client.CodeHeld)
			n.letInWithoutHistory(dan, draft)
			wantUnknown()

			// Neither a join nor another save of her file decides anything.
			must(n.ana.Settle(ctx, doc, client.WriteOptions{}))(t)
			wantUnknown()
			n.ana.Write(name, hers, client.Saved)
			wantHeld(true)
			wantUnknown()
			n.ana.Share(eve, "news", client.Read)
			eve.AwaitText(name, hers)

			copied := n.conflictCopy(n.ana)
			if !vault.IsConflictName(copied.Path) || string(must(n.ana.ReadAll(ctx, testnet.Doc("news:"+copied.Path), ""))(t)) != texts[2] {
				t.Fatalf("%s does not have Ben's file", copied.Path)
			}
			must(n.ana.Remove(ctx, testnet.Doc("news:"+copied.Path), client.WriteOptions{}))(t)
			dan.AwaitText(name, hers)
			wantHeld(false)
		})
	}
}

func TestAGuestIsNotPassedAFileWhoseClashIsUndecided(t *testing.T) {
	t.Parallel()
	s, ctx := shareStory(t, client.Read), t.Context()
	const name, first, hers = "paper:story.csv", "who,where\nRobin,Dover\n", "who,where\nRobin,\n"
	must(s.editor.Move(ctx, testnet.Doc(storyDoc), testnet.Doc(name), client.WriteOptions{}))(t)
	s.copy = s.group + ":story.csv"
	base := s.editor.Write(name, first, client.Saved).Version
	s.editor.Write(name, hers, client.Saved)
	s.gus.AwaitText(s.copy, hers)
	must(s.editor.Put(ctx, testnet.Doc(name), strings.NewReader("who,where\n,Dover\n"), client.WriteOptions{Base: base, Fork: true}))(t)
	must(s.editor.Settle(ctx, testnet.Doc(name), client.WriteOptions{}))(t)
	s.editor.Write(name, hers+"Kim,Hull\n", client.Saved)
	until(t, "the file to be held", func() bool { return must(s.editor.Shares(ctx, testnet.Doc(name)))(t)[0].HeldBack })
	wantText(t, s.gus, s.copy, hers)
	for _, doc := range must(s.editor.List(ctx, "paper", client.ListOptions{}))(t) {
		if vault.IsConflictName(doc.Path) {
			must(s.editor.Remove(ctx, testnet.Doc("paper:"+doc.Path), client.WriteOptions{}))(t)
		}
	}
	s.gus.AwaitText(s.copy, hers+"Kim,Hull\n")
}
