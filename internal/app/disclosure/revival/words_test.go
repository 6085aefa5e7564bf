package revival

import "testing"

func TestWhichWordsCountAsBroughtBack(t *testing.T) {
	for name, c := range map[string]struct{ old, now, file, want string }{
		"a stale save":          {"We met Robin Example there.", "We met a clerk there.", "We met Robin Example there. More.", "Robin Example"},
		"a name in a new place": {"We met Robin there.", "We met a clerk there.", "Robin, whom we met, agrees.", "Robin"},
		"one of two mentions":   {"Robin chairs it. The source is Robin.", "Robin chairs it. The source is secret.", "Robin chairs it now. The source is Robin.", "Robin"},
		"a number":              {"Call 555 0123 today.", "Call us today.", "Do call 555 0123 today.", "555 0123"},
		"no spaces":             {"消息来源是王明先生", "消息来源是某先生", "消息来源是王明先生他说", "王 明"},
		"common words":          {"It is one of the ports. It was sold.", "It was sold.", "It was sold by a friend of the mayor.", ""},
		"an addition undone":    {"The mayor left.", "The corrupt mayor left.", "The mayor left. More.", ""},
		"a paragraph moved":     {"First we met. Then we left.", "Then we left. First we met.", "First we met. Then we left. More.", ""},
	} {
		now := split(c.now)
		if got := split(c.file).addedTo(now, now).returnedFrom(split(c.old)); got != c.want {
			t.Errorf("%s: it brings back %q, want %q", name, got, c.want)
		}
	}
}
