package merge

import "strings"

// Spelling cannot tell "did not respond to a request for comment" from "is the night nurse on ward four". These lists can.
// A word that is on neither is taken to tell something, so a gap in them costs a question and leaks nothing.

// stockWords are in so many stories that to share one shows nothing. None is a common first name.
var stockWords = VocabularyOf(strings.Join([]string{
	"a an to it its he his him she her they their them we our us you your not no so up out off over under all any both each every few many much more most other others",
	"one two three four five six seven eight nine ten eleven twelve twenty hundreds thousands half first second third yes please perhaps often never always",
	"some such several same another last next later earlier now today yesterday tomorrow meanwhile however yet still even only just",
	"again here how why since until during between among against without despite although though once instead finally nobody nothing everyone someone",
	"my do cannot might must time times day days week weeks month months year years morning afternoon evening end far least part ago",
	"say says said tell tells told ask asks asked add adds added according respond responded response reply replied return returned request requests seeking",
	"comment comments commented declined refused immediately reached available statement written interview questions answer call calls email message messages",
	"spokesman spokeswoman spokesperson official officials police people person familiar matter condition anonymity spoke speak speaking authorized authorised",
	"publicly discuss confirm confirmed denied wrongdoing report reported reports expected clear unclear whether press news conference publication",
	"der die das dem den des ein eine einen einem einer eines er sie es wir ihr sein seine sich nicht kein keine auch am im in an um bis vor noch nur schon dann doch",
	"sagte sagten teilte erklärte laut zufolge angaben anfrage stellungnahme reagierte äußern äußerte wollte zunächst erreichbar sprecher sprecherin",
	"heute gestern jahr jahren woche monat später",
	"le la un une il elle ils nous de au en ce cette se ne pas plus dit déclaré indiqué selon communiqué répondu demande commentaire commenter souhaité",
	"sollicitations hier dernier dernière année semaine mois",
	"el un del lo su sus es dijo según comunicado respondió solicitud comentarios declaraciones quiso hacer inmediato portavoz ayer hoy pasado año semana",
	"он она они мы не сказал сказала заявил заявила сообщил сообщила сообщили словам ответил ответила ответили запрос комментарий комментариев комментировать",
	"отказался отказалась отказались вчера сегодня году года неделе",
}, " "))

// calendarWords have a capital in English and German, and name nobody. The months that are first names too are not here.
var calendarWords = VocabularyOf(strings.Join([]string{
	"monday tuesday wednesday thursday friday saturday sunday january february march july september october november december",
	"montag dienstag mittwoch donnerstag freitag samstag sonntag januar februar märz oktober dezember",
	"lundi mardi mercredi jeudi vendredi samedi dimanche lunes martes miércoles jueves viernes sábado",
	"понедельник вторник среду четверг пятницу субботу воскресенье",
}, " "))

// isStock reports whether a word is on a list of common ones, and is not written as a name.
func (w word) isStock() bool {
	return w.isGrammar() || calendarWords.Has(w.text) || w.form != asName && stockWords.Has(w.text)
}

// tells reports whether a word may tell something about someone. In a script without spaces, any character may.
func (w word) tells() bool { return (w.standsAlone() || isUnspaced(w.text)) && !w.isStock() }

// germanWords are common in German, and rare in other languages and in names.
var germanWords = VocabularyOf("der das dem ein eine einen einem einer und ist sind wird wurde nicht dass sich wir auch auf bei für im mit nach zu")

// capitalisesNouns reports whether a text is German, in which a capital does not tell a name from any other noun.
func (l layout) capitalisesNouns() bool {
	german := 0
	for _, w := range l.words {
		if w.form != asName && germanWords.Has(w.text) {
			german++
		}
	}
	return german*wordsPerGermanWord > len(l.words)
}

// In German, a noun that follows one of the indefiniteArticles is no name. One that follows one of the definiteArticles seldom is.
var (
	indefiniteArticles = VocabularyOf("ein eine einen einem einer eines kein keine keinen")
	definiteArticles   = VocabularyOf("der die das dem den des am im vom zum zur beim")
)

// withoutNounCapitals returns a German text's layout as if its stock words, and those that follow some articles, had no capital.
func (l layout) withoutNounCapitals(articles ...Vocabulary) layout {
	l.words = append([]word(nil), l.words...)
	for i, w := range l.words {
		isNoun := stockWords.Has(w.text)
		for _, list := range articles {
			isNoun = isNoun || list.Has(w.before)
		}
		if isNoun && w.form == asName {
			l.words[i].form = noCapital
		}
	}
	return l
}
