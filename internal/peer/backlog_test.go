package peer_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

// Even the listing of the fillers takes over 20 s at slowLink, which outlasts every wait.
const (
	slowLink = 100_000
	fillers  = 2400
)

// bury writes a story, and newer documents that will arrive before it.
func (d *desk) bury(scope, story string) {
	d.ana.Write(scope+":story", story, client.Saved)
	for i := range fillers {
		filler := client.Doc{Scope: scope, Path: fmt.Sprint("filler", i)}
		must(d.ana.Put(d.Context(), filler, io.LimitReader(rand.Reader, 500), local))(d.T)
	}
	d.ana.Write(scope+":last", "", client.Saved)
}

func (d *desk) wantBacklog(err error) {
	d.Helper()
	if client.CodeOf(err) != client.CodeUnavailable || !strings.Contains(err.Error(), "still fetching") {
		d.Errorf("in mid-fetch the answer's error is %v", err)
	}
}

func TestALongCatchUpGivesNoShortOrOldAnswer(t *testing.T) {
	slow.Test(t)
	atDesks(t, map[string]func(*desk){
		"after a start": func(d *desk) {
			d.admit(client.Write)
			d.ben.Stop()
			d.bury("desk", "newer")
			lift := d.network.Throttle(slowLink)
			_, err := d.ben.Start().ReadAll(d.Context(), testnet.Doc("desk:story"), "")
			d.wantBacklog(err)
			must(d.ben.Can(d.Context(), "me", client.Write, "desk"))(d.T)
			must(d.ben.Put(d.Context(), testnet.Doc("desk:own"), strings.NewReader("meanwhile"), client.WriteOptions{Wait: client.Local, Create: true}))(d.T)
			lift()
			if got := must(d.ben.ReadAll(d.Context(), testnet.Doc("desk:story"), ""))(d.T); string(got) != "newer" {
				d.Errorf("it read %q", got)
			}
		},
		"after a grant": func(d *desk) {
			d.admit(client.Read)
			group := d.newGroup()
			d.bury(group, "first")
			lift := d.network.Throttle(slowLink)
			d.grant(group, client.Read)
			_, err := d.ben.List(d.Context(), group, client.ListOptions{})
			d.wantBacklog(err)
			lift()
			if docs := must(d.ben.List(d.Context(), group, client.ListOptions{}))(d.T); len(docs) != fillers+2 {
				d.Errorf("it lists %d documents", len(docs))
			}
		},
		"of records": func(d *desk) {
			d.admit(client.Read)
			d.ben.Stop()
			const grants = 400
			for range grants {
				card := identity.NewDevice(identity.NewRecovery()).Card()
				must(d.ana.Grant(d.Context(), client.GrantRequest{Who: card.String(), Scope: "desk", Level: client.Read}))(d.T)
			}
			d.ana.Write("desk:story", "third", client.Saved)
			d.ana.Stop()
			lift := d.network.Throttle(slowLink / 12)
			_, err := d.ben.Start().Who(d.Context(), "desk")
			d.wantBacklog(err)
			lift()
			if who := must(d.ben.Who(d.Context(), "desk"))(d.T); len(who) < grants {
				d.Errorf("it lists %d people", len(who))
			}
		},
		"of a wiped host": func(d *desk) {
			d.host.Stop()
			d.host.Wipe()
			if answer := must(d.host.Start().Can(d.Context(), d.ana.Self.Card, client.Write, d.space))(d.T); !answer.Allowed {
				d.Errorf("it says %s", answer.Why)
			}
		},
	})
}
