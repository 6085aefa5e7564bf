package peer_test

import (
	"context"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/identity"
)

func TestAGrantsNoticeThatAnEarlierReleaseSwallowed(t *testing.T) {
	hearAgain := func(d *desk) {
		seed := identity.NewSeed()
		phone := must(identity.Accept(seed, must(d.ana.Running.Guests.Device.Confine(identity.NewRequest(seed), [][]byte{nil}))(d.T)))(d.T)
		if err := d.ben.Running.HearAgainOf(d.ana.Running, phone.Chain()); err != nil {
			d.Fatal(err)
		}
	}
	consent := func(d *desk) {
		notices := d.ben.Running.Joining.Notices()
		if len(notices) != 1 {
			d.Fatalf("the notices are %+v", notices)
		}
		ctx, cancel := context.WithTimeout(d.Context(), time.Second)
		defer cancel()
		_, _ = d.ben.Running.Joining.AcceptNotice(ctx, client.NoticeRequest{ID: notices[0].ID}) // The space may not come.
	}
	atDesks(t, map[string]func(*desk){
		"is followed with consent": func(d *desk) {
			must(d.ana.Grant(d.Context(), client.GrantRequest{Who: d.ben.Self.Card, Scope: "desk", Level: client.Read, Quiet: true}))(d.T)
			hearAgain(d)
			consent(d)
			d.ben.AwaitText("desk:story", "first")
		},
		"is not one that it could read, and so may have declined": func(d *desk) {
			must(0, d.ben.Running.HearAgainOf(d.ana.Running, d.ana.Running.Guests.Device.Chain()))(d.T)
			if notices := d.ben.Running.Joining.Notices(); len(notices) > 0 {
				d.Errorf("%+v is back", notices)
			}
		},
		"does not undo a cancelled join": func(d *desk) {
			hearAgain(d)
			consent(d)
			if err := d.ben.Running.Joining.Cancel(d.Context(), client.CancelJoinRequest{Space: d.space}); err != nil {
				d.Fatal(err)
			}
			hearAgain(d)
			if spaces := must(d.ben.Status(d.Context()))(d.T).Spaces; len(spaces) > 0 || d.ben.Running.Joining.CountNotices() > 0 {
				d.Errorf("it waits for %+v again", spaces)
			}
		},
	})
}
