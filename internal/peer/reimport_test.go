package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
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
