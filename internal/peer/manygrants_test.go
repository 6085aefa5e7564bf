package peer_test

import (
	"fmt"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAStrangersGrantsPastTheCapComeAsOthersAreAnswered(t *testing.T) {
	testnet.Virtual(t, func(t *testing.T) {
		const shownAtOnce, granted = 16, 18
		ctx, host := t.Context(), testnet.Community(t, 1)[0]
		ana, ben := testnet.Device(t, "Ana", host), testnet.Device(t, "Ben", host)
		for i := range granted {
			name := fmt.Sprint("desk", i)
			newSpace(t, ana, name)
			must(ana.Grant(ctx, client.GrantRequest{Who: ben.Self.Card, Scope: name, Level: client.Read}))(t)
		}
		time.Sleep(20 * time.Second)
		if waiting := must(ben.Notices(ctx))(t); len(waiting) != shownAtOnce {
			t.Fatalf("%d grants wait for consent", len(waiting))
		}

		must(ben.AcceptNotice(ctx, must(ben.Notices(ctx))(t)[0].ID))(t)
		ben.AwaitStatus("to have the next grant", func(s client.Status) bool { return s.Notices == shownAtOnce })

		ben.Stop()
		ben.Start()
		must(ben.SetSettings(ctx, client.Settings{FollowStrangers: true}))(t)
		ben.AwaitStatus("to have every space", func(s client.Status) bool { return len(s.Spaces) == granted })
	})
}
