package merge

import (
	"slices"
	"strings"
)

// commonWords tell nothing by themselves, and any two people use them.
var commonWords = count(strings.Fields(`a about after again all also am an and any are as at be because been before being both but by
	can could did do does each for from had has have he her here him his how i if in into is it its just me more most much my no not now
	of off on once one only or other our out over own s same she should since so some still such t than that the their them then there
	these they this those through to too under until up us very was we were what when where which while who whom why with would you your`))

// everydayWords tell something only where they stand. People who reword different paragraphs cut and type them all the time.
var everydayWords = count(strings.Fields(`able above accept according across act actual add admit against ago agree ahead allege allow almost
	alone along already although always among announce another answer anyone anything appear area argue around arrive ask away back bad
	became become began begin begun behind believe below best better between big bit bought bring brought build built buy call came cannot
	care carry case cause certain change charge cheap check claim clear close come comment common confirm continue cost cut day deal decide
	decline deny describe despite different difficult done down due during early easy either else end enough even ever every everyone
	exact expect expensive explain fact fail fall far fast feel fell felt few final find first five follow found four free full further
	gave get give given go gone good got great grew grow half happen hard hear heard held help high hold hope hour however huge important
	include increase indeed instead issue keep kept kind knew know known large last late lead learn least leave led left less let level like
	line little live long look lose lost lot low made main make many matter may maybe mean meant meet met might million minute month move
	must name near need never new next nobody none nor note nothing number offer often old open order paid part pay people per perhaps place
	plan point possible probably problem provide public put question quick quite raise ran rather reach read real reason receive recent refuse
	remain reply report result return right rise run said saw say second see seem seen sell send sent set several short show shown side simple
	simply slow small sold someone something soon speak spend spent spoke stand start state stay stood stop story strong suggest sure take
	taken talk tell thing think third though thought three time tiny today together told tomorrow took top total toward true try turn twice two
	upon use usual wait want way week well went whether whole whose wide will win within without won word work worse write written wrong
	wrote year yes yesterday yet`))

// isEveryday reports whether a word, as it is written, is one of those or a regular form of one.
func isEveryday(word string) bool {
	return slices.ContainsFunc([][2]string{
		{"", ""}, {"s", ""}, {"es", ""}, {"ed", ""}, {"ed", "e"}, {"ies", "y"}, {"ied", "y"}, {"ing", ""}, {"ing", "e"}, {"ly", ""}, {"er", ""}, {"er", "e"}, {"est", ""}, {"est", "e"},
	}, func(ending [2]string) bool {
		stem, has := strings.CutSuffix(word, ending[0])
		return has && everydayWords[stem+ending[1]] > 0
	})
}
