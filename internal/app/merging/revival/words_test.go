package revival

import (
	"testing"

	"harborline/internal/sync/item"
)

func TestWhichWordsCountAsBroughtBack(t *testing.T) {
	for name, c := range map[string]struct{ old, now, file, want string }{
		"a stale save":             {"We met Robin Example there.", "We met a clerk there.", "We met Robin Example there. More.", "Robin Example"},
		"a name in a new place":    {"We met Robin there.", "We met a clerk there.", "Robin, whom we met, agrees.", "Robin"},
		"one of two mentions":      {"Robin chairs it. The source is Robin.", "Robin chairs it. The source is secret.", "Robin chairs it now. The source is Robin.", "Robin"},
		"the other mention goes":   {"Robin Lee Example chairs it. We heard it from Robin Lee Example.", "Robin Lee Example chairs it. We heard it.", "He chairs it. We heard it from Robin Lee Example.", "from Robin Lee Example"},
		"and nothing else is back": {"Ask Robin today. The source is Robin.", "Ask Robin today. The source is secret.", "Ask him today. The source is Robin.", "Robin"},
		"and it is no name":        {"One nurse left early. We asked the nurse about it.", "One nurse left early. We asked the staff about it.", "One left early. We asked the nurse about it.", "nurse"},
		"a name after a word":      {"The clerk Ida Okafor said so.", "A clerk said so.", "The clerk Ida Okafor said so. More.", "Ida Okafor"},
		"a name late in a passage": {"Ships wait. We heard all of this last week from Ida Okafor.", "Ships wait.", "Ships wait. We heard all of this last week from Ida Okafor.", "this last week from Ida Okafor"},
		"no name after a word":     {"The clerk on nights said so.", "A clerk said so.", "The clerk on nights said so. More.", "on nights"},
		"a signature":              {"Ships wait.\nRobin", "Ships wait.", "Ships wait.\nMore soon.\nRobin", "Robin"},
		"the first word":           {"Robin said so.", "Someone said so.", "Robin told us so.", "Robin"},
		"a number, reworded":       {"Call 5550123 today.", "Call us today.", "Do ring 5550123 now.", "5550123"},
		"a number":                 {"Call 555 0123 today.", "Call us today.", "Do call 555 0123 today.", "555 0123"},
		"no spaces":                {"消息来源是王明先生", "消息来源是某先生", "消息来源是王明先生他说", "王 明"},
		"common words":             {"It is one of the ports. It was sold.", "It was sold.", "It was sold by a friend of the mayor.", ""},
		"an addition undone":       {"The mayor left.", "The corrupt mayor left.", "The mayor left. More.", ""},
		"a paragraph moved":        {"First we met. Then we left.", "Then we left. First we met.", "First we met. Then we left. More.", ""},
		"a stock phrase":           {"The port is safe, the mayor said in a statement. Ships wait.", "Ships wait.", "Ships wait. We strike, the union said in a statement.", ""},
		"another":                  {"He is one of the best of the lot. The vote is near.", "He is good. The vote is near.", "He is good. The vote is near. It is one of the last of the year.", ""},
		"one that stays elsewhere": {"It is one of the ports. Nobody likes one of the cranes there at all. Ships wait here.", "It is one of the ports. Ships wait here.", "It is one of the ports. Ships wait here. Ask one of the pilots.", ""},
		"a few words in place":     {"Ships wait. We heard it late from the night nurse at work.", "Ships wait. We heard it.", "Ships wait. So says the night nurse.", "the night nurse"},
		"a short sentence moved":   {"Ships wait here. The nurse talked. Nobody cares now.", "Ships wait here. Nobody cares now.", "Ships wait here. Nobody cares now. The nurse talked.", "The nurse talked"},
		"a number elsewhere":       {"You can always call him on 555 0123 at night. Ships wait here.", "Ships wait here.", "Ships wait here. Try on 555 0123.", "on 555 0123"},
		"a long phrase elsewhere":  {"We were told all of this by the night nurse on ward six last week. Ships wait here.", "Ships wait here.", "Ships wait here. Ask the night nurse on ward six.", "the night nurse on ward six"},
	} {
		now, known := split(c.now), new(Memory).borrow(item.ResourceID{})
		if known.add(item.ID{}, split(c.old)); c.want != "" && known.clears(split(c.file).addedTo(now, now)) {
			t.Errorf("%s: the summary hides it", name)
		}
		if got := split(c.file).addedTo(now, now).returnedFrom(split(c.old)); got != c.want {
			t.Errorf("%s: it brings back %q, want %q", name, got, c.want)
		}
	}
}
