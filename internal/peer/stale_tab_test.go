package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestTypingInATabThatMissedAMoveNeverReachesTheOldPlace(t *testing.T) {
	for name, c := range map[string]struct {
		texts   []string
		restart bool
	}{
		"one save":      {texts: []string{"One. Petrov.\n\nTwo.\n"}},
		"a row":         {texts: []string{"One. Pet\n\nTwo.\n", "One. Petrov\n\nTwo.\n", "One. Petrov.\n\nTwo.\n"}},
		"and a restart": {texts: []string{"One. Petrov.\n\nTwo.\n"}, restart: true},
	} {
		testnet.RunVirtual(t, name, func(t *testing.T) {
			n := colleaguesIn(t)
			n.begin("One.\n\nTwo.\n")
			n.withProbe(n.ben, client.Write)
			tab := must(n.ben.Typed(t.Context(), client.TypedRequest{Doc: n.oldPlace()}))(t)
			n.moveIntoProbe()
			n.ana.Write(movedStory, "One.\n\nThree.\n", client.Replicated)
			time.Sleep(10 * time.Minute)

			var saves []client.Written
			for _, text := range c.texts {
				save := client.TypedSave{Doc: n.oldPlace(), Base: tab.Base, Origin: tab.Origin, Text: text, Update: []byte{0, 0}, Whole: true, Since: time.Now()}
				saves = append(saves, must(n.ben.SaveTyped(t.Context(), save))(t))
				tab.Base = []string{saves[len(saves)-1].Version}
				time.Sleep(time.Second)
			}
			if c.restart {
				n.ben.Stop()
				n.ben.Start()
			}
			n.ana.AwaitText(movedStory, "One. Petrov.\n\nThree.\n")
			n.settled(n.ben)
			n.wantNeverSent(saves)
			if texts := n.historyOf(n.cat, n.oldPlace()); strings.Contains(strings.Join(texts, ""), "Pet") {
				t.Errorf("someone outside the group reads %q", texts)
			}
		})
	}
}
