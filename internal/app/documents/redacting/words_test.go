package redacting

import (
	"slices"
	"strings"
	"testing"

	"harborline/schema"
)

func TestOtherFormsOfANameAreOffered(t *testing.T) {
	for _, c := range []struct{ typed, text, want string }{
		{"Maria Lopez", "The Lopezes, Maria Chen, mlopez@example.org and the marina.", "Lopezes Maria mlopez"},
		{"Иванова", "Иванову и Петрову", "Иванову"},
		{"김민수", "김민수가 말했다", "김민수가"},
		{"Ida Berg", "Idas bil, Bergs hus, Idaho and the bergs.", "Idas Bergs"},
		{"the clerk", "Then the other clerk left.", ""},
	} {
		w, _ := parseWords([]string{c.typed})
		if got := strings.Join(w.similar(c.text), " "); got != c.want {
			t.Errorf("like %q in %q are %q, and not %q", c.typed, c.text, got, c.want)
		}
	}
}

func TestBadWordsAreRefusedWithoutBeingRepeated(t *testing.T) {
	for want, all := range map[schema.Code][][]string{
		schema.CodeInvalid:  {nil, {" ", ""}, {"Lopez", "[...]"}, {"Lopez\xff"}},
		schema.CodeTooLarge: {slices.Repeat([]string{"Lopez"}, maxPhrases+1), {strings.Repeat("Lopez", maxPhrase/5) + "s"}},
	} {
		for _, typed := range all {
			if _, err := parseWords(typed); schema.CodeOf(err) != want || strings.Contains(err.Error(), "Lopez") {
				t.Errorf("%q gives %v", typed, err)
			}
		}
	}
}
