package merge

// Blank stands in a text for words that someone has taken out, until a person has chosen the wording.
const Blank = "[...]"

// blanked puts one [Blank] for each run of the words that go.
func blanked(tokens []string, goes []bool) string {
	var out []string
	last := -1 // the latest blank, if nothing that stays has followed it
	for i, token := range tokens {
		switch {
		case isGap(token), goes[i] && !isWord(token):
			out = append(out, token)
		case !goes[i]:
			out, last = append(out, token), -1
		case last >= 0:
			out = out[:last+1]
		default:
			out, last = append(out, Blank), len(out)
		}
	}
	return join(out)
}
