package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/peer"
	"harborline/tools/testnet"
)

// setClock restarts a device with a wrong clock, and lets it compare that with its hosts'.
func setClock(t *testing.T, p *testnet.Peer, wrong time.Duration) {
	p.Stop()
	p.Config.ClockError = wrong
	space := located(t, p.Start(), "news:story.md").Scope.Space
	until(t, "the comparison", func() bool {
		_, lead := p.Running.Door.LateCuts.Now(space)
		return (lead + wrong).Abs() < clockTolerance
	})
}

func TestAWrongClockDoesNotChangeWhichRedactionsReachACopy(t *testing.T) {
	const story, copied = "news:story.md", "news:copy.md"
	for name, wrong := range map[string]struct{ maker, redactor time.Duration }{
		"the maker is fast": {maker: time.Hour}, "the maker is slow": {maker: -time.Hour},
		"the redactor is fast": {redactor: time.Hour}, "the redactor is slow": {redactor: -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			n, later := newColleagues(t), strings.Replace(tipCut, "spring", "autumn", 1)
			for range 2 {
				host := testnet.New(t, peer.InitOptions{Community: true}, n.host).Start()
				must(n.ana.AddHost(t.Context(), "news", host.Self.Card))(t)
			}
			n.begin(tipNamed)
			setClock(t, n.ana, wrong.maker)
			setClock(t, n.ben, wrong.redactor)
			whileOffline(n.ben, func() {
				n.ben.Write(story, tipCut, client.Local)
				time.Sleep(clockTolerance)
				copyAs(t, n.ana, story, copied)
				time.Sleep(clockTolerance)
				n.ben.Write(story, later, client.Local)
			})
			n.ben.Start()
			n.ana.AwaitText(story, later)
			n.ana.AwaitText(copied, tipBlanked)
			if text := cutAgain(t, n.ana, story, copied); text != tipBlanked {
				t.Errorf("the copy reads %q", text)
			}
		})
	}
}

// clockTolerance keeps two acts further apart than a comparison of clocks can err.
const clockTolerance = 2 * time.Second
