package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestPrintable(t *testing.T) {
	for text, want := range map[string]string{
		"Ångström 報道 👩‍💻 می\u200cروم": "Ångström 報道 👩‍💻 می\u200cروم",
		"a\x1b[2Jb":          `a\x1b[2Jb`,
		"one\r\ntwo\tthree":  `one\r\ntwo\tthree`,
		"\u009b31m\x7f":      `\u009b31m\x7f`,
		"story\u202efdp.exe": `story\u202efdp.exe`,
		"raw \x9b byte":      `raw \x9b byte`,
	} {
		if got := printable(text); got != want {
			t.Errorf("printable(%q) = %q, want %q", text, got, want)
		}
	}
}

func TestDocumentOnTerminalKeepsLinesAndTabs(t *testing.T) {
	var out strings.Builder
	if err := copyPrintable(&out, strings.NewReader("a\tb\r\n\x1b]0;title\a\nhidden\rshown")); err != nil {
		t.Fatal(err)
	}
	if want := "a\tb\n\\x1b]0;title\\a\nhidden\\rshown"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}

func FuzzNothingActsOnTheTerminal(f *testing.F) {
	f.Add("a\x1b[2J\u009b\u202e\x7f\n")
	f.Add("\xc2\xff\x9b")
	f.Fuzz(func(t *testing.T, text string) {
		var lines, value strings.Builder
		for _, e := range []*env{{Process: Process{Stdout: &lines}}, {Process: Process{Stdout: &value}, json: true}} {
			if err := list(e, []string{text}, "", func(s string) []string { return []string{s, s} }); err != nil {
				t.Fatal(err)
			}
		}
		for _, out := range []string{lines.String(), value.String()} {
			if line := strings.TrimSuffix(out, "\n"); !utf8.ValidString(line) || strings.ContainsFunc(line, actsOnTerminal) {
				t.Errorf("printed %q", out)
			}
		}
		var decoded []string
		if err := json.Unmarshal([]byte(value.String()), &decoded); err != nil || utf8.ValidString(text) && decoded[0] != text {
			t.Errorf("%q came back from JSON as %q, %v", text, decoded, err)
		}
	})
}
