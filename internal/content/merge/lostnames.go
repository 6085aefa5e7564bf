package merge

// LostNames returns the names of a text that a later one has nowhere, as [NewNames] tells names.
func LostNames(before, after string) []string {
	if keepsEveryWord(before, after) {
		return nil
	}
	was := layOut(before)
	if was.capitalisesNouns() {
		was = was.withoutNounCapitals(indefiniteArticles)
	}
	return was.namesLostIn(layOut(after), before, after)
}
