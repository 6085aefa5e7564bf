package peer_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestADuplicateOfAnAskedStoryHasAQuestionOfItsOwn(t *testing.T) {
	const twin, text = "news:twin.md", "# Second try\n\n" + handleMerged
	for _, how := range []string{"in a folder", "put", "put over another", "put before the newcomer"} {
		t.Run(how, func(t *testing.T) {
			c, ctx := newColleagues(t), t.Context()
			dan := testnet.Device(t, "Dan", c.host)
			c.crossHandle(func() {})
			c.ana.AwaitText(handleDoc, handleMerged)
			c.awaitQuestion(c.ana, handleDoc)
			if how == "put before the newcomer" {
				c.ana.Write(twin, text, client.Saved)
			}
			c.letInWithoutHistory(dan, draft)
			switch how {
			case "in a folder":
				dir := t.TempDir()
				must(c.ana.AddFolder(ctx, dir, "news"))(t)
				until(t, "the story's file", func() bool { return errorOf(os.Stat(filepath.Join(dir, "tip.md"))) == nil })
				if err := os.WriteFile(filepath.Join(dir, "twin.md"), []byte(text), 0o644); err != nil {
					t.Fatal(err)
				}
				c.ana.AwaitText(twin, text)
			case "put over another":
				c.ana.Write(twin, "Nothing yet.\n", client.Saved)
				fallthrough
			case "put":
				c.ana.Write(twin, text, client.Saved)
			}
			c.wantClosedTo(dan, twin)
			all := must(c.ana.Questions(ctx, client.Doc{}))(t)
			if len(all) != 2 || all[1].Path != "twin.md" || !slices.Equal(all[1].Words, []string{"kim"}) {
				t.Fatalf("the questions are %+v", all)
			}
			c.ana.Write(twin, text+"\nMore.\n", client.Saved)
			c.wantClosedTo(dan, twin)

			c.ana.Write("news:other.md", "Lunch with kim is at noon.\n", client.Saved) // The word alone makes no duplicate.
			dan.AwaitText("news:other.md", "Lunch with kim is at noon.\n")

			must(c.ana.Answer(ctx, client.AnswerRequest{Doc: testnet.Doc(twin), Questions: []string{all[1].ID}}))(t)
			c.ana.Write(twin, text+"\nThe end.\n", client.Saved) // It does not ask again.
			dan.AwaitText(twin, text+"\nThe end.\n")
			c.wantClosedTo(dan, handleDoc)
		})
	}
}
