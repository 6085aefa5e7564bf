package merge

import "strings"

// grammarWords only hold a sentence together, and so tell nothing about anyone. No merge asks about one, unless it is written as a name.
// Numbers, negations and the pronouns for people do tell something, and are not here. Nor are "will" and "can", which are common names.
var grammarWords = VocabularyOf(strings.Join([]string{
	"the and but or nor if as at by for from in into of on onto with within than then that this these those there also about after before because",
	"while when where which what who whom whose is are was were be been being has have had having does did would could should",
	"it its up out off over under upon through during between among against across around along since until though although whether shall must might",
	"und oder aber als auf aus bei mit nach von zu zum zur für über dass ist sind war waren wird wurde wurden hat haben hatte",
	"der die dem ein eine einen einem einer eines ins vom beim vor bis durch gegen unter zwischen seit wegen ob sowie werden worden hatten",
	"et ou mais dans avec pour par sur que qui les des du aux est sont était ont été",
	"une ce cet cette ces chez vers entre depuis pendant après avant contre sous quand comme lorsque puis donc où dont avait avaient étaient être avoir",
	"pero con por para sobre los las una fue está están había",
	"unos unas desde hasta hacia según tras contra porque cuando aunque donde es fueron habían sido",
	"но или если как что чтобы на по из от до за для при об также уже это",
	"со во ко под над про через после перед между около когда потому хотя же бы быть было были будет будут",
}, " "))

// smallGrammarWords are the same in small letters. With a capital, each is a name or an initial somewhere.
var smallGrammarWords = VocabularyOf("a an to so do am das den im um weil wenn wie le la l d qu un de à au en si el lo al del y e o u ha han como durante ser и а в к о с у")

// isGrammar is the one test of whether a word that was taken out is too plain to ask about.
func (w word) isGrammar() bool {
	return w.form != asName && grammarWords.Has(w.text) || w.form == noCapital && smallGrammarWords.Has(w.text)
}
