package merge

import (
	"slices"
	"strings"
	"testing"
)

func TestOnlyAPassageOfARedactedSentenceUndoesIt(t *testing.T) {
	const opening, end = "The board met. ", " Ships wait.\n"
	for _, c := range []struct{ before, after, written, want string }{
		{"The tip came from Robin Example last week.", "", "The tip came from Robin Example last week.", "Example Robin came tip"},
		{"The tip came from Robin Example last week.", "The tip came from a clerk last week.", "It came from Robin, I think.", "Robin"},
		{"Kim said on Monday that the port would close.", "", "Kim said on Monday that flour is dear.", "Kim"},
		{"We wrote to kim today.", "We wrote to someone today.", "Notes. We wrote to kim today.", "kim"},
		{"The tip came from the night nurse on ward four.", "", "The tip came from the night nurse, we hear.", "came night nurse tip"},
		{"It is the night nurse who rang us.", "It is a source who rang us.", "Ask the night nurse who rang.", "night nurse"},
		{"Papers show that the night nurse on ward four took home keys, pills, linen and cash.", "", "See the night nurse on ward six.", "night nurse ward"},
		{"She left the clinic on Monday at noon.", "She left the clinic at noon.", "She left the clinic on Monday at noon.", "Monday"},
		{"The ministry did not respond to a request for comment.", "", "The ministry did not respond to a request for comment.", "ministry"},
		{"Wir sprachen mit Jürgen über die Akte.", "Wir sprachen mit ihm über die Akte.", "Ich sprach mit Jürgen über das Wetter.", "Jürgen"},
		{"消息来自王明。", "消息来自职员。", "笔记：消息来自王明。", "明 王"},

		{"The minister said on Monday that the port would close.", "", "A baker said on Monday that flour is dear.", ""},
		{"The minister said on Monday that the port would close.", "The minister said that the port would close.", "A baker said on Monday that flour is dear.", ""},
		{"The ministry did not respond to a request for comment.", "", "The school did not respond to a request for comment.", ""},
		{"The ministry did not respond to a request for comment.", "The ministry was silent.", "The school did not respond to a request for comment.", ""},
		{"Officials said in a statement that the crane fell.", "", "Officials said in a statement that schools are shut.", ""},
		{"A pilot spoke on condition of anonymity because he was not authorized to speak publicly.", "", "A cook spoke on condition of anonymity because he was not authorized to speak publicly.", ""},
		{"The crane will be sold in the near future to a yard in the north.", "", "Fares will rise in the near future.", ""},
		{"Das Amt reagierte am Montag nicht auf eine Anfrage.", "", "Die Schule reagierte am Montag nicht auf eine Anfrage.", ""},
		{"Der Kran steht seit Jahren in der Stadt und rostet.", "", "Es gibt in der Stadt und auf dem Land zu wenig Ärzte.", ""},
		{"Le port n'a pas répondu à une demande de commentaire.", "", "Le lycée n'a pas répondu à une demande de commentaire.", ""},
		{"部长星期一表示港口即将关闭并出售起重机。", "", "面包师星期一表示面粉太贵。", ""},
	} {
		got := GainOf(c.written).Undoes(RedactionOf(opening+c.before+end, opening+c.after+end))
		if got = slices.Compact(slices.Sorted(slices.Values(got))); strings.Join(got, " ") != c.want {
			t.Errorf("%q became %q, and of %q it asks about %q", c.before, c.after, c.written, got)
		}
	}
}

func TestANameBesideAStockPhraseIsNotTakenForOneThatWasErased(t *testing.T) {
	const story = "A clerk said in a statement that the crane fell. The port shut last week. A tug was seen by him near the quay. A van was seen by her near the gate.\n"
	for written, want := range map[string]string{
		"Robin Example said in a statement that the crane fell.": "Robin Example",
		"Robin Example said in a statement that flour is dear.":  "",
		"A van was seen by Kim near the gate.":                   "Kim",
		"Fresh bread and milk was seen by Kim near the gate.":    "",
		"The port shut Monday.":                                  "",
	} {
		if got := NamesBeside(written, story); strings.Join(got, " ") != want {
			t.Errorf("of %q it asks about %q", written, got)
		}
	}
}
