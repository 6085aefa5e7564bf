package merge

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

const conflict = "(conflict)"

// merged merges in both orders, which must agree.
func merged(t rapid.TB, name, base, a, b string) string {
	t.Helper()
	x, cleanX := Files(name, []byte(base), []byte(a), []byte(b))
	y, cleanY := Files(name, []byte(base), []byte(b), []byte(a))
	if string(x) != string(y) || cleanX != cleanY {
		t.Fatalf("the order matters: %q, %v or %q, %v", x, cleanX, y, cleanY)
	} else if !cleanX {
		return conflict
	}
	return string(x)
}

type example struct{ name, base, a, b, want string }

func check(t *testing.T, examples ...example) {
	t.Helper()
	for _, e := range examples {
		if got := merged(t, e.name, e.base, e.a, e.b); got != e.want {
			t.Errorf("%s: %q and %q give %q, want %q", e.name, e.a, e.b, got, e.want)
		}
	}
}

// favouring is the merge in which a wins every clash, with its own wording.
func favouring(name string, base, a, b []byte) []byte {
	if m, ok := Prose(name, base, a, b, Options{Firm: true, Verbatim: true}); ok {
		return m.Text
	}
	return a
}

func TestEditsToOneSentenceAreNeverMixedUnnoticed(t *testing.T) {
	for _, c := range [][5]string{ // a sentence, and each side's replacement
		{"The judge was accused of bribery.", "was", "was never", "accused", "acquitted"},
		{"The bridge cost 7 thousand.", "7", "70", "thousand", "million"},
		{"Officers held Dr. Ada Lund for theft.", "held", "freed", "theft", "murder"},
		{"It was Smith vs. Jones that failed.", "Smith", "Brown", "failed", "won"},
		{"They blamed Gen. Lund and Sgt. Berg for it.", "blamed", "thanked", "for it", "for nothing"},
		{"He broke rule no. 7 twice.", "He", "She", "twice", "never"},
		{"The U.S. Senate approved it.", "The", "No", "approved", "rejected"},
		{"Smith told the Calif. Senate that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told Yahoo! Finance that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told Ald. Burke of Acme Bros. Shipping that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the dep. Prime Minister that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the act. Mayor and the exec. Director that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the environ. Agency that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the man. Director and the bus. Editor that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the internat. Committee that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the Massachus. Senate that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the publ. The Guardian that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the invest. Editor that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the govern. Office and a depart. Head that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the publ. She Magazine that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the ret. His Honour Judge Lund that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the secret. General that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith told the secret.\nGeneral that he was innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Smith\ntold the mag.\nIn Touch that he\nwas innocent.", "Smith", "Jones", "innocent", "guilty"},
		{"Schmidt nannte den stellv. Minister unschuldig.", "Schmidt", "Meier", "unschuldig", "schuldig"},
		{"Ruiz vive en la avda. Diagonal desde ayer.", "Ruiz", "Gil", "ayer", "mayo"},
		{"They paid est. $40 million to three firms, incl. Acme, last year.", "paid", "owed", "last", "this"},
		{"Er wurde am 3. Mai verurteilt.", "Er", "Sie", "verurteilt", "entlassen"},
		{"“Did he pay?” Lund asked.", "pay", "lie", "Lund", "Berg"},
		{"He said... Nothing was taken.", "said", "lied", "Nothing", "Much"},
		{"The judge was\nlast week, in the capital,\naccused of bribery.", "was", "was never", "accused", "acquitted"},
		{"The judge was\r\naccused of bribery", "was", "was never", "accused", "acquitted"},
		{"Дом на ул. Ленина сгорел.", "Дом", "Склад", "сгорел", "уцелел"},
		{"市长收了两万元。", "市长", "法官", "两万", "九亿"},
		{"「払った。」と市長は述べた。", "払った", "盗んだ", "市長", "知事"},
		{"約４．２億円", "４", "５", "２", "７"},
		{"دفع الوزير ٣٫١ مليون.", "٣", "٨", "١", "٩"},
		{"मंत्री ने दस लाख लिए।", "दस", "सौ", "लाख", "करोड़"},
		{"นายกรับเงินสามล้าน", "นายก", "ตำรวจ", "สาม", "ห้า"},
		{"Le maire a \xe9t\xe9 relax\xe9 hier.", "maire", "juge", "hier", "ce matin"},
	} {
		for _, name := range []string{"a.md", "a.txt", "NOTES", "a.html", "a.tex"} {
			base := "A heading\n\n" + c[0] + "\n"
			edit := func(old, with string) string { return "A heading\n\n" + strings.Replace(c[0], old, with, 1) + "\n" }
			m, isProse := Prose(name, []byte(base), []byte(edit(c[1], c[2])), []byte(edit(c[3], c[4])), Options{})
			if marked := quoted(m.Text, m.Shared); !isProse || m.Lost != [2]bool{} {
				check(t, example{name, base, edit(c[1], c[2]), edit(c[3], c[4]), conflict})
			} else if len(marked) != 1 || !strings.Contains(marked[0], c[2]) || !strings.Contains(marked[0], c[4]) {
				t.Errorf("%s: %q has the marks %q", name, m.Text, marked)
			}
		}
	}
}

func TestEditsToSeparateParagraphsMerge(t *testing.T) {
	check(t,
		example{"a.md", "The port was sold.\n\nWorkers struck.\n", "The port was leased.\n\nWorkers struck.\n", "The port was sold.\n\nNobody struck.\n", "The port was leased.\n\nNobody struck.\n"},
		example{"a.md", "It left the dock.\n\nPolice came.", "It hit the dock.\n\nPolice came.", "It left the dock.\n\nPolice left.", "It hit the dock.\n\nPolice left."},
		example{"a.md", "He denied it.\n\nPolice came.", "She denied it.\n\nPolice came.", "He denied it.\n\nPolice left.", "She denied it.\n\nPolice left."},
		example{"a.md", "He met investors.\n\nPolice came.", "She met investors.\n\nPolice came.", "He met investors.\n\nPolice left.", "She met investors.\n\nPolice left."},
		example{"a.md", "He met a man.\n\nThe police came.", "She met a man.\n\nThe police came.", "He met a man.\n\nThe police left.", "She met a man.\n\nThe police left."},
		example{"a.md", "Der Zug kam.\n\nDie Leute gingen.", "Der Bus kam.\n\nDie Leute gingen.", "Der Zug kam.\n\nDie Leute blieben.", "Der Bus kam.\n\nDie Leute blieben."},
		example{"a.md", "港口关闭。\n\n工人罢工。", "港口开放。\n\n工人罢工。", "港口关闭。\n\n工人复工。", "港口开放。\n\n工人复工。"},
		example{"a.md", "It rained.\n", "It snowed.\n", "It rained.\n\nShips waited.\n", "It snowed.\n\nShips waited.\n"},
		example{"a.md", "It rained.\n\nShips waited.\n", "Ships waited.\n", "It rained.\n\nShips left.\n", "Ships left.\n"},
		example{"a.md", "# Port\nIt rained.\n", "# Harbour\nIt rained.\n", "# Port\nIt snowed.\n", "# Harbour\nIt snowed.\n"},
		example{"a.md", "- milk\n- eggs\n", "- cream\n- eggs\n", "- milk\n- bread\n", "- cream\n- bread\n"},
		example{"a.txt", "one\ntwo\nthree\n", "1\ntwo\nthree\n", "one\ntwo\n3\n", "1\ntwo\n3\n"},
		example{"a.md", "It rained.\n\nIt cleared.\n", "It snowed.\n\nIt cleared.\n", "It snowed.\n\nIt froze.\n", "It snowed.\n\nIt froze.\n"},
		example{"a.csv", "a,1\nb,2\n", "a,3\nb,2\n", "a,1\nb,4\n", "a,3\nb,4\n"},
		example{"a.go", "a\nb\nc\n", "A\nb\nc\n", "a\nb\nC\n", "A\nb\nC\n"},
		example{"a.md", "It rained.\n", "It rained. Ships waited.\n", "It rained. Ships left.\n", "It rained. Ships left. Ships waited.\n"},
		example{"a.md", "It rained. Ships waited.\n", "It rained.\n", "It rained. Ships left.\n", conflict},
		example{"a.md", "It rained. Ships waited.\n", "It rained unless Ships waited.\n", "It rained. Boats waited.\n", conflict},
	)
}

func TestWhatIsCutDoesNotComeBackThroughAMove(t *testing.T) {
	const secret, one, two, three = "Our source is the clerk. She works nights.", "The port was sold.", "Workers struck.", "Ships waited."
	for _, gap := range []string{"\n\n", " ", "\n"} {
		text := func(parts ...string) string { return strings.Join(parts, gap) + "\n" }
		base, cut := text(one, secret, two, three, "Prices rose."), text(one, two, three, "Prices rose.")
		moved, movedAndEdited := cut, text(one, two, three, "Prices fell.")
		check(t,
			example{"a.md", base, cut, text(one, two, three, "Prices rose.", secret), moved},
			example{"a.md", base, cut, text(one, two, three, secret, "Prices fell."), movedAndEdited},
			example{"a.md", base, cut, text(one, secret, two, three, "Prices rose. "+secret), conflict}, // A copy is typed.
			example{"a.md", base, cut, text(one, two, three, "Prices rose.", "Our main source is the town clerk."), conflict},
			example{"a.md", base, cut, text(one, secret, two, three, "Prices rose.", secret), conflict},
		)
		reworded := merged(t, "a.md", base, text(one, "Our source is a resident.", two, three, "Prices rose."), text(one, two, three, "Prices rose.", secret))
		if reworded != text(one, two, three, "Prices rose.", "Our source is a resident.") {
			t.Errorf("reworded and moved, it gives %q", reworded)
		}
		if twice := merged(t, "a.md", base, text(one, two, three, secret, "Prices rose."), text(one, two, three, "Prices rose.", secret)); strings.Count(twice, secret) != 1 {
			t.Errorf("moved by both, it gives %q", twice)
		}
	}
	check(t, example{"a.csv", "a,1\nclerk,2\nb,3\nc,4\nd,5\n", "a,1\nb,3\nc,4\nd,5\n", "a,1\nb,3\nc,4\nd,5\nclerk,2\n", conflict})
}

func TestNoMergeOfAShuffleHasWhatWasCutOrLacksWhatWasKept(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var base []string
		for i := range rapid.IntRange(2, 8).Draw(t, "sentences") {
			base = append(base, fmt.Sprintf("Witness%d spoke%d.", i, i))
		}
		gap := rapid.SampledFrom([]string{" ", "\n", "\n\n"}).Draw(t, "gap")
		edit := func(side string) []string {
			text := slices.Clone(base)
			for i := range rapid.IntRange(0, 3).Draw(t, "edits") {
				if len(text) == 0 {
					break
				}
				at := rapid.IntRange(0, len(text)-1).Draw(t, "at")
				taken := text[at]
				switch kind := rapid.IntRange(0, 2).Draw(t, "kind"); kind {
				case 0:
					text = slices.Insert(text, at, fmt.Sprintf("Added%s%d there%d%s.", side, i, i, side))
				case 1:
					text = slices.Delete(text, at, at+1)
				default:
					text = slices.Delete(text, at, at+1)
					text = slices.Insert(text, rapid.IntRange(0, len(text)).Draw(t, "to"), taken)
				}
			}
			return text
		}
		a, b := edit("a"), edit("b")
		got := merged(t, "a.md", strings.Join(base, gap), strings.Join(a, gap), strings.Join(b, gap))
		for _, sentence := range slices.Concat(a, b) {
			want := 1
			if slices.Contains(base, sentence) && (!slices.Contains(a, sentence) || !slices.Contains(b, sentence)) {
				want = 0
			}
			if got != conflict && strings.Count(got, sentence) != want {
				t.Fatalf("%q should occur %d times in %q, from %q and %q", sentence, want, got, a, b)
			}
		}
	})
}

func TestValidFilesNeverMergeIntoAnInvalidOne(t *testing.T) {
	around := func(name, start, middle, end, first, last, want string) example {
		if want == "" {
			want = start + first + middle + last + end
		}
		return example{name, start + middle + end, start + first + middle + end, start + middle + last + end, want}
	}
	check(t,
		around("a.json", "{\n", "\"a\": 1,\n\"b\": 2,\n", "\"c\": 3\n}\n", "\"x\": 1,\n", "\"y\": 2,\n", ""),
		around("a.json", "{\n", "\"a\": 1,\n\"b\": 2,\n", "\"c\": 3\n}\n", "\"x\": 1,\n", "\"x\": 2,\n", conflict),
		around("settings.conf", "{\n", "\"a\": 1,\n\"b\": 2,\n", "\"c\": 3\n}\n", "\"x\": 1,\n", "\"x\": 2,\n", conflict),
		around("a.yaml", "", "a: 1\nb: 2\n", "", "x: 1\n", "y: 2\n", ""),
		around("a.yaml", "", "a: 1\nb: 2\n", "", "x: 1\n", "x: 2\n", conflict),
		around("a.toml", "", "a = 1\nb = 2\n", "", "x = 1\n", "x = 2\n", conflict),
		around("a.md", "---\nt: 0\n", "a: 1\nb: 2\n", "c: 3\n---\n\nIt rained.\n", "x: 1\n", "x: 2\n", conflict),
		around("a.svg", "<svg\n", "a='1'\nb='2'\n", "/>\n", "x='1'\n", "x='2'\n", conflict),
		example{"a.json", "[\n1,\n2\n]\n", "[\n2\n]\n", "[\n1\n]\n", conflict},
		example{"a.xml", "<r>\n1\n2\n3\n4\n5\n</r>\n", "<r>\n<a>\n1\n2\n3\n</a>\n4\n5\n</r>\n", "<r>\n1\n<b>\n2\n3\n4\n</b>\n5\n</r>\n", conflict},
		example{"a.csv", "a;b\n\n1;2\n\n", "a;b;c\n\n1;2;3\n\n", "a;b\n\n1;2\n\n4;5\n", conflict},
		example{"a.rtf", "{\\rtf1\na\nb\nc\n}", "{\\rtf1\nA\nb\nc\n}", "{\\rtf1\na\nb\nC\n}", conflict},
	)
}

func TestEncodingsAndLineEndsAreNeverMixed(t *testing.T) {
	check(t,
		example{"a.txt", "a\n\nb\n", "caf\xe9\n\nb\n", "a\n\nthé\n", conflict},
		example{"a.txt", "a\n\nb\n", "caf\xe9\n\nb\n", "a\n\n\xf7\xe0\xe9\n", conflict},
		example{"a.txt", "caf\xe9\n\nb\n", "café\n\nb\n", "caf\xe9\n\nth\xe9\n", conflict},
		example{"a.txt", "a\n\nb\n", "\uFEFFa\n\nb\n", "a\n\nth\xe9\n", conflict},
		example{"a.log", "a\n\nb\n\nc", "a\r\n\r\nb\r\n\r\nc", "a\n\nb\n\nc\n\nd", conflict},
		example{"a.txt", "a\n\n\xe9t\xe9\n\nb\n", "caf\xe9\n\n\xe9t\xe9\n\nb\n", "a\n\n\xe9t\xe9\n\nth\xe9\n", "caf\xe9\n\n\xe9t\xe9\n\nth\xe9\n"},
		example{"a.txt", "a\r\n\r\nb\r\n", "café\r\n\r\nb\r\n", "a\r\n\r\nthé\r\n", "café\r\n\r\nthé\r\n"},
	)
}

func TestThousandsOfSeparateEditsMerge(t *testing.T) {
	text := func(edited ...int) string {
		var out strings.Builder
		for i := range 8000 {
			fmt.Fprintf(&out, "line %d %t\n\n", i, slices.Contains(edited, i%4))
		}
		return out.String()
	}
	for _, name := range []string{"a.md", "a.log"} {
		if merged(t, name, text(), text(0), text(2)) != text(0, 2) {
			t.Errorf("the merge of %s is wrong", name)
		}
	}
}

func FuzzFiles(f *testing.F) {
	f.Add("It rained. Dr. B\nc\n", "It rained. Dr. C\r\nc", "\xff b\nc\nd。e\n")
	f.Fuzz(func(t *testing.T, base, a, b string) {
		for _, name := range []string{"a.md", "a.csv", "a.yaml", "a.toml", "a.c"} {
			merged(t, name, base, a, b)
		}
		Choices("a.md", []byte(base), []byte(a), favouring("a.md", []byte(base), []byte(a), []byte(b)), []byte(b), []byte(base))
		if got := join(paragraphs(a)); got != a {
			t.Fatalf("the sentences give %q, want %q", got, a)
		}
		got := base
		for _, e := range slices.Backward(Diff(base, a)) {
			got = got[:e.Start] + e.Text + got[e.End:]
		}
		if got != a {
			t.Fatalf("the edits give %q, want %q", got, a)
		}
	})
}

func TestFavouringKeepsWhatConflictsWithNothing(t *testing.T) {
	const base, winner = "It rained.\n\nShips waited.\n\nPrices rose.", "It snowed.\n\nShips waited.\n\nPrices rose."
	for other, want := range map[string]string{
		"It froze.\n\nShips waited.\n\nPrices fell.": "It snowed.\n\nShips waited.\n\nPrices fell.",
		"Ships waited.\n\nPrices fell.":              "It snowed.\n\nShips waited.\n\nPrices fell.",
	} {
		if got := favouring("a.md", []byte(base), []byte(winner), []byte(other)); string(got) != want {
			t.Errorf("with %q: got %q, want %q", other, got, want)
		}
	}
}

func TestARedactionFollowsAPassageThatWasMovedOrSplitAndExtended(t *testing.T) {
	for name, c := range map[string]struct{ base, redacted, other, want string }{
		"moved": {"The clerk saw it.|Two.|End.", "A source saw it.|Two.|End.", "Two.|End.|The clerk saw it all.", "Two.|End.|A source saw it all."},
		"split": {"One. The clerk saw it.", "One. A source saw it.", "One.|The clerk saw it all.", "One.|A source saw it all."},
	} {
		for _, gap := range []string{"\n\n", "\n", "\r\n\r\n"} {
			text := func(s string) []byte { return []byte(strings.ReplaceAll(s, "|", gap) + gap[len(gap)/2:]) }
			for _, sides := range [][2]string{{c.redacted, c.other}, {c.other, c.redacted}} {
				if got := favouring("a.md", text(c.base), text(sides[0]), text(sides[1])); !bytes.Equal(got, text(c.want)) {
					t.Errorf("%s, favouring %q: got %q, want %q", name, sides[0], got, text(c.want))
				}
			}
		}
	}
}

func TestFavouringKeepsTheParagraphsThatBothAdded(t *testing.T) {
	for name, c := range map[string]struct{ base, winner, other, want string }{
		"at the end":          {"It rained.|End.", "It snowed.|End.|Ann wrote.", "It froze.|End.|Bob wrote.|And more", "It snowed.|End.|Bob wrote.|And more|Ann wrote."},
		"after the clash":     {"It rained.", "It snowed.|Ann wrote.", "It froze.|Bob wrote.", "It snowed.|Bob wrote.|Ann wrote."},
		"at the start":        {"It rained.", "It snowed.", "Bob wrote.|It froze.", "Bob wrote.|It snowed."},
		"between two changes": {"It rained.|- Ships waited.", "It snowed.|- Ships waited.", "It froze.|Bob wrote.|- Ships left.", "It snowed.|Bob wrote.|- Ships left."},
		"on the same subject": {"The mayor was cleared.|End.", "The mayor was fined.|End.", "The mayor was jailed.|End.|The mayor declined.", "The mayor was fined.|End.|The mayor declined."},
		"one that both have":  {"It rained.", "It snowed.|Both wrote.", "It froze.|Both wrote.|Bob wrote.", "It snowed.|Both wrote.|Bob wrote."},
		"no whole rewording":  {"Guilty.|End.", "Cleared.|End.", "Acquitted.|End.", "Cleared.|End."},
	} {
		for _, gap := range []string{"\n\n", "\n", "\r\n\r\n"} {
			text := func(s string) []byte { return []byte(strings.ReplaceAll(s, "|", gap) + gap[len(gap)/2:]) }
			got := favouring("a.md", text(c.base), text(c.winner), text(c.other))
			if !bytes.Equal(got, text(c.want)) {
				t.Errorf("%s: got %q, want %q", name, got, text(c.want))
			}
			// Only the clash is left to choose about.
			if choices := Choices("a.md", text(c.base), text(c.winner), got, text(c.other), got); len(choices) != 1 || strings.Contains(choices[0].Text, "wrote") {
				t.Errorf("%s: %+v stand against %q", name, choices, got)
			}
		}
	}
}

func TestLinesThatBothAddedToOneSentenceAreNoParagraphs(t *testing.T) {
	check(t, example{"a.md", "The judge was\naccused.\n", "The judge was\nnever\naccused.\n", "The judge was\nfalsely\naccused.\n", conflict})
	// With no stop at all they may be a list, so both stay.
	m := mergeProse(t, "The judge was\naccused\n", "The judge was\nnever\naccused\n", "The judge was\nfalsely\naccused\n", Options{})
	if marked := quoted(m.Text, m.Shared); !slices.Equal(marked, []string{"falsely\nnever"}) {
		t.Errorf("%q has the marks %q", m.Text, marked)
	}
}

func TestSectionsThatShareALineAreNotShuffledIntoOne(t *testing.T) {
	base := "# Interviews\n\n"
	check(t, example{"a.md", base, base + "## Jones\n\nOn the record:\n\nI forged them.\n", base + "## Smith\n\nOn the record:\n\nI took no money.\n", conflict})
}

func TestASentenceThatRunsIntoAnotherIsNotDoubledBesideAClash(t *testing.T) {
	base, added, cut := "One. The source is Zorbek. Two.\n", "One. The source is Zorbek. Two. Guest.\n", "One. Two.\n"
	for _, sides := range [][2]string{{added, cut}, {cut, added}} {
		if got := string(favouring("a.md", []byte(base), []byte(sides[0]), []byte(sides[1]))); strings.Count(got, "Two.") != 1 {
			t.Errorf("favouring %q gives %q", sides[0], got)
		}
	}
}
