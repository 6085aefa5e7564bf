package ytext_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"harborline/internal/content/ytext"
)

var histories = flag.String("histories", "testdata/histories.jsonl", "what testdata/histories.mjs wrote")

func TestTheTextIsThatOfYjs(t *testing.T) {
	recorded, err := os.ReadFile(*histories)
	if err != nil || len(recorded) == 0 {
		t.Fatal("there are no histories: ", err)
	}
	for line := range bytes.Lines(recorded) {
		var h struct {
			Whole       []byte
			Client      uint64
			Start, End  int
			Typed, Text string
			Updates     [][]byte
		}
		if err := json.Unmarshal(line, &h); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			var text ytext.Text
			if err := text.Apply(parse(t, h.Whole)...); err != nil {
				t.Fatal(err)
			}
			text.Replace(new(ytext.Update), h.Client, h.Start, h.End, h.Typed)
			if err := text.Apply(parse(t, h.Updates...)...); err != nil || text.String() != h.Text {
				t.Fatalf("the text is %q (%v), want %q", text.String(), err, h.Text)
			}
			slices.Reverse(h.Updates)
		}
		for n := range h.Whole {
			if _, err := ytext.Parse(h.Whole[:n]); err == nil {
				t.Fatalf("the first %d bytes of %x pass for an update", n, h.Whole)
			}
		}
	}
}

func parse(t *testing.T, encoded ...[]byte) (updates []ytext.Update) {
	t.Helper()
	for _, each := range encoded {
		u, err := ytext.Parse(each)
		if err != nil {
			t.Fatal(err)
		}
		updates = append(updates, u)
	}
	return updates
}
