package merge

import (
	"slices"
	"testing"
)

func TestAnotherFormOfARedactedNameIsAskedAbout(t *testing.T) {
	for _, c := range []struct{ before, after, typed, want string }{
		{"Об этом сказал Иванов.", "Об этом сказал клерк.", "Мы писали Иванову.", "Иванову"},
		{"Ольга видела счета.", "Она видела счета.", "Мы говорили с Ольгой.", "Ольгой"},
		{"Нам звонил Пётр.", "Нам звонил он.", "Спросите Петра.", "Петра"},
		{"Нам звонил Павел, директор Павильона.", "Нам звонил директор Павильона.", "Спросите Павла.", "Павла"},
		{"Нам звонил Лев.", "Нам звонил он.", "Спросите Льва.", "Льва"},
		{"Лев видел счета.", "Он видел счета.", "Мы говорили со Львом.", "Львом"},
		{"Мы писали Льву.", "Мы писали ему.", "Вчера Лев ответил.", "Лев"},
		{"Mówił o tym Lew.", "Mówił o tym urzędnik.", "Pytaliśmy Lwa.", "Lwa"},
		{"Asiasta kertoi Virtanen.", "Asiasta kertoi virkailija.", "Soitimme Virtaselle.", "Virtaselle"},
		{"Asiasta kertoi Mäki.", "Asiasta kertoi hän.", "Mäen mukaan ei.", "Mäen"},
		{"Mówił o tym Marek.", "Mówił o tym urzędnik.", "Pytaliśmy Marka.", "Marka"},
		{"김민수가 김민지에게 말했다.", "직원이 김민지에게 말했다.", "우리는 김민수를 만났다.", "김민수를"},
		{"김민수가 말했다.", "직원이 말했다.", "민수는 떠났다.", "민수는"},
		{"قال سمير ذلك.", "قال موظف ذلك.", "كتبنا لسمير.", "لسمير"},
		{"كتبنا لبلال أمس.", "كتبنا لموظف أمس.", "وبلال رد.", "وبلال"},
		{"דיברנו עם דוד אתמול.", "דיברנו עם פקיד אתמול.", "כתבנו לדוד.", "לדוד"},
		{"குமார் கூறினார்.", "அவர் கூறினார்.", "குமாரிடம் கேட்டோம்.", "குமாரிடம்"},
		{"We met Robin there.", "We met him there.", "It is Robin’s car.", "Robin"},
		{"We met Robin there.", "We met him there.", "It is Robins car.", "Robins"},
		{"We met Müller there.", "We met him there.", "Ask Muller.", "Muller"},
		{"We met Müller there.", "We met him there.", "It is Muellers car.", "Muellers"},
		{"We met Boehm there.", "We met him there.", "Ask Böhm.", "Böhm"},
		{"We met Søren there.", "We met him there.", "Ask Soeren.", "Soeren"},
		{"We met Håkon there.", "We met him there.", "Ask Haakon.", "Haakon"},
		{"We met Łukasz there.", "We met him there.", "Ask Lukasz.", "Lukasz"},
		{"Ships wait. Seán left.", "Ships wait.", "Is é carr Sheáin.", "Sheáin"},

		{"We met Robin there.", "We met him there.", "The robbers left Rotterdam.", ""},
		{"We met Pat there.", "We met him there.", "Ask Ptolemy.", ""},
		{"Нам звонил Лев.", "Нам звонил он.", "Спросите Ларису.", ""},
		{"Ships wait. But it was late for that.", "Ships wait.", "But rain was due for days.", ""},
		{"Ships wait. We met Mr Was.", "Ships wait.", "Ask young Was.", "Was"},
		{"Then she rang.", "Then they rang.", "Later she left.", "she"},
		{"We met Tarant there.", "We met Tarrant there.", "Ask Tarrant.", ""},
		{"Мэр получил деньги.", "Мэр взял деньги.", "Они получили письмо.", ""},
		{"시장은 떠났다. 시장을 봤다.", "시장을 봤다.", "시장이 왔다.", ""},
		{"قال المدير ذلك.", "قال ذلك.", "أغلق المكتب.", ""},
	} {
		var want []string
		if c.want != "" {
			want = append(want, c.want)
		}
		if got := quoted([]byte(c.typed), CutsOf(c.before, c.after, false).ToAsk(c.typed, c.after)); !slices.Equal(got, want) {
			t.Errorf("%q became %q, and of %q it asks about %q", c.before, c.after, c.typed, got)
		}
	}
}

func TestMendingASlipTakesNothingOut(t *testing.T) {
	for pair, isCut := range map[[2]string]bool{
		{"reocrds", "records"}: false, {"frmo", "from"}: false, {"bord", "board"}: false, {"harbbour", "harbour"}: false, {"dridging", "dredging"}: false, {"полуичл", "получил"}: false,
		{"kim", "him"}: true, {"kim", "kin"}: true, {"mother", "other"}: true, {"Larsen", "Larson"}: true, {"55501", "55510"}: true, {"robin", "robot"}: true, {"محمود", "محمد"}: true,
	} {
		before, after := "It was "+pair[0]+" then.", "It was "+pair[1]+" then."
		if got := CutsOf(before, after, false).In(before) > 0; got != isCut {
			t.Errorf("%q for %q is a cut: %v", pair[1], pair[0], got)
		}
	}
}

func TestEditorsDoNotCombineTypingThatAMergeWouldAskAbout(t *testing.T) {
	if CutsOf("A unionxqThe end.", "A union. The end.", true).AddedTo("A unionxqThe end. A unionxThe end.", "A union. The end.", "A unionxqThe end.") {
		t.Error("a slip that runs into a colleague's word counts as added")
	}
	const base, kept = "Иванов met kim at it.", "Он met someone at noon."
	for typed, want := range map[string]bool{" Ask Иванову.": true, " Ask kim.": true, " So it": false, " Ask again.": false} {
		if got := CutsOf(base, kept, true).AddedTo(base+typed, kept, base); got != want {
			t.Errorf("%q counts as added: %v", typed, got)
		}
	}
}
