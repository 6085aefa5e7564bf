package phrases

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestWordsAreFoundAsPeopleWriteThem(t *testing.T) {
	for _, c := range []struct{ typed, text, want string }{
		{"Maria López", "MARIA LOPEZ's desk, and maria lo\u0301pez.", "[...]'s desk, and [...]."},
		{"Maria Lopez", "Maria\r\nLopez, **Maria** Lopez, Maria,Lopez", "[...]\r\n[...], **[...]** [...], [...],[...]"},
		{"Maria Lopez", "notes/Maria_Lopez.md marialopez@example.org Ma\u00adria\u00a0Lopez", "notes/[...]_[...].md [...]@example.org [...]"},
		{"Maria Lopez", "Maria Maria Lopez Lopez; Maria Chen", "Maria [...] Lopez; Maria Chen"},
		{"Maria\nLopez", "Maria Lopez met Lopez.", "[...] met [...]."},
		{"Ann", "Ann, planning an n-gram, met Anna.", "[...], planning an n-gram, met Anna."},
		{"+49 170 555-0134", "Call +49 170 555-0134 or 491705550134.", "Call +[...] or [...]."},
		{"ann@example.org", "Write to <Ann@Example.org>.", "Write to <[...]>."},
		{"王小明", "据王小明说，小明走了。", "据[...]说，小明走了。"},
		{"OBrien\nAnnemarie", "O'Brien, O’BRIEN and Anne-Marie, not Anne Marie.", "[...], [...] and [...], not Anne Marie."},
		{"Shell", "Shell says she'll pay.", "[...] says she'll pay."},
		{"912 34 567", "Call 9123-4567, 91 23 45 67 or 9123, 4567.", "Call [...], [...] or 9123, 4567."},
		{"Jan Berg", "[notes](files/Jan%20Berg.pdf) are 100% by Jan&nbsp;Berg", "[notes](files/[...].pdf) are 100% by [...]&nbsp;[...]"},
		{"Nówak", "https://example.org/wiki/Zofia_N%C3%B3wak?a=%20", "https://example.org/wiki/Zofia_[...]?a=%20"},
		{"Müller\nØst", `M&uuml;ller &amp; {"by": "x\nM\u00fcller \u00d8st"}`, `[...] &amp; {"by": "x\n[...]"}`},
		{"nowak", `C:\users\nowak\notes`, `C:\users\[...]\notes`},
		{"Иванов", "ИВАНОВ и Иванову", "[...] и Иванову"},
		{"López", "caf\xe9 L\xf3pez \xe9t\xe9 L\xd3PEZ", "caf\xe9 [...] \xe9t\xe9 [...]"},
		{"Maria Lopez", "Maria" + strings.Repeat(" ", maxGap+1) + "Lopez", "Maria" + strings.Repeat(" ", maxGap+1) + "Lopez"},
	} {
		var w List
		for line := range strings.Lines(c.typed) {
			p, _ := Parse(line)
			w = append(w, p)
		}
		if got := w.Blanked(c.text); got != c.want || w.In(got) || w.In(c.text) != (got != c.text) {
			t.Errorf("%q out of %q gives %q, and not %q", c.typed, c.text, got, c.want)
		}
	}
}

func TestWhatWasRedactedIsReadOffByItsPlace(t *testing.T) {
	for _, c := range []struct{ before, after, want string }{
		{"Kept by Zofia Nowak, a clerk.", "Kept by [...], a clerk.", "zofia nowak"},
		{"Zofia Nowak.md", "[...].md", "zofia nowak"},
		{"Kept by Zofia\nNowak, and seen by Jan", "Kept by [...]\n[...], and seen by [...]", "zofia nowak; jan"},
		{"Kept by him. Kept by Jan, a clerk.", "Kept by him. Kept by [...], a clerk.", "jan"},
		{"He said [...] twice, to Jan.", "He said [...] twice, to [...].", "jan"},
		{"The bills were kept by Jan, who works at dock ten.", "The books were kept by [...], who works at pier nine.", "jan"},
		{"Jan kept the bills.\n\nNobody knew.", "[...] kept the bills.\n\nAll knew.", "jan"},
		{"A log was kept by Eva, a clerk at the port.", "A log was kept by Eva. The map was kept by [...], a clerk at the port.", ""},
		{"Kept by Jan, a clerk.", "Kept by a clerk.", ""},
		{"Kept by Jan, a clerk.", "Held by [...], an official.", ""},
		{"Kept by Jan.", "[...]", ""},
		{"Said A, then left. Said B, then left.", "Said [...], then left.", ""},
		{"Kept by " + strings.Repeat("a ", maxRedacted) + "clerk, he said.", "Kept by [...], he said.", ""},
	} {
		var got []string
		for _, p := range Redacted(c.before, c.after) {
			got = append(got, strings.Join(p.Words, " "))
		}
		if strings.Join(got, "; ") != c.want {
			t.Errorf("from %q to %q went %q, and not %q", c.before, c.after, got, c.want)
		}
	}
}

func TestAFollowerAgreesWithReadingEachTextWhole(t *testing.T) {
	name, _ := Parse("Zofia Nowak")
	list, random := List{name}, rand.New(rand.NewPCG(1, 2))
	bits := []string{"Zofia", "Nowak", "Zofia Nowak", " Zofia Nowak ", " Zofia\nNowak ", " ", "\n", "x", "é", strings.Repeat(" ", maxGap-1), strings.Repeat("word ", 200)}
	f, text, found := Follower{Has: list.In, Words: list.Longest()}, "", 0
	for range 20_000 {
		from := random.IntN(len(text) + 1)
		if at := strings.Index(text, "Nowak"); at >= 0 && random.IntN(3) == 0 {
			from = min(len(text), max(0, at-8+random.IntN(16)))
		}
		text = text[:from] + bits[random.IntN(len(bits))] + text[min(len(text), from+random.IntN(3)*random.IntN(2+len(text)/10)):]
		if got := f.Next(text); got != list.In(text) {
			t.Fatalf("it says %v of %q", got, text)
		} else if got {
			found++
		}
	}
	if found < 1000 || found > 19_000 {
		t.Errorf("%d texts had the name, which tests little", found)
	}
}
