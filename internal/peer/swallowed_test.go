package peer_test

import (
	"testing"

	"harborline/client"
)

func TestAGrantsNoticeThatAnEarlierReleaseSwallowed(t *testing.T) {
	hearAgain := func(d *desk) {
		if err := d.ben.Running.HearAgainOf(d.ana.Running); err != nil {
			d.Fatal(err)
		}
	}
	atDesks(t, map[string]func(*desk){
		"is followed": func(d *desk) {
			must(d.ana.Grant(d.Context(), client.GrantRequest{Who: d.ben.Self.Card, Scope: "desk", Level: client.Read, Quiet: true}))(d.T)
			hearAgain(d)
			d.ben.AwaitText("desk:story", "first")
		},
		"does not undo a cancelled join": func(d *desk) {
			hearAgain(d)
			if err := d.ben.Running.Joining.Cancel(d.Context(), client.CancelJoinRequest{Space: d.space}); err != nil {
				d.Fatal(err)
			}
			hearAgain(d)
			if spaces := must(d.ben.Status(d.Context()))(d.T).Spaces; len(spaces) > 0 {
				d.Errorf("it waits for %+v again", spaces)
			}
		},
	})
}
