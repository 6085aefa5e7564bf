package merge

import "strings"

// grammarWords only hold a sentence together, and so tell nothing about anyone. No merge asks about one, unless it is written as a name.
// Pronouns, numbers and negations do tell something, and are not here. Nor is a word that is a name somewhere, as "will", "can" and "an" are.
var grammarWords = VocabularyOf(strings.Join([]string{
	"the and but or nor if as at by for from in into of on onto with within than then that this these those there also about after before because",
	"while when where which what who whom whose is are was were be been being has have had having does did would could should",
	"und oder aber als auf aus bei mit nach von zu zum zur für über dass ist sind war waren wird wurde wurden hat haben hatte",
	"et ou mais dans avec pour par sur que qui les des du aux est sont était ont été",
	"pero con por para sobre los las una fue está están había",
	"но или если как что чтобы на по из от до за для при об также уже это",
}, " "))

func (w word) isGrammar() bool { return w.form != asName && grammarWords.Has(w.text) }
