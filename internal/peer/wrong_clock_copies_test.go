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
		now := p.Running.Door.LateCuts.Now(space)
		return !now.Unsure && (now.Lead+wrong).Abs() < clockTolerance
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

func TestAClockThatIsSetBackOfflineDoesNotMakeALaterEditEarlier(t *testing.T) {
	const story, copied = "news:story.md", "news:copy.md"
	testnet.Virtual(t, func(t *testing.T) {
		n := colleaguesIn(t)
		n.begin(tipNamed)
		n.ben.Stop()
		copyAs(t, n.ana, story, copied)
		link := must(n.ana.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc(story), Wait: client.Replicated}))(t).Link
		time.Sleep(time.Minute)
		n.ben.Config.ClockError = -time.Hour
		whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
		n.ben.Start()
		n.ana.AwaitText(story, tipCut)
		time.Sleep(time.Minute) // Nothing shows that it has been looked at.
		n.ana.AwaitText(copied, tipNamed)
		paper{T: t, intern: n.cat}.serves(link, tipNamed)
	})
}

func TestOnTheWordOfOneClockACopyIsHeldAndNotBlanked(t *testing.T) {
	for _, space := range []string{"news", "bare"} {
		testnet.RunVirtual(t, map[string]string{"news": "after a reboot", "bare": "without hosts"}[space], func(t *testing.T) {
			n, story, copied := colleaguesIn(t), space+":story.md", space+":copy.md"
			if space == "bare" {
				must(n.ana.CreateSpace(t.Context(), client.SpaceRequest{Name: space, NoHosts: true}))(t)
				n.ana.Share(n.ben, space, client.Write)
			}
			n.ana.Write(story, tipNamed, client.Saved)
			n.ben.AwaitText(story, tipNamed)
			time.Sleep(time.Minute)
			copyAs(t, n.ana, story, copied)
			n.ben.AwaitText(copied, tipNamed)
			time.Sleep(time.Minute)
			booted := time.Now()
			n.ben.Config.ClockError, n.ben.Config.Uptime = -time.Hour, func() (string, time.Duration) { return "again", time.Since(booted) }
			whileOffline(n.ben, func() { n.ben.Write(story, tipCut, client.Local) })
			n.ben.Start()
			review(t, n.ana, n.awaitHeld(copied, tipNamed), true)
			time.Sleep(time.Minute)
			n.ben.AwaitText(copied, tipNamed)
		})
	}
}

// clockTolerance keeps two acts further apart than a comparison of clocks can err.
const clockTolerance = 2 * time.Second
