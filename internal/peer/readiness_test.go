package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAReportSaysNothingOfWhatCameAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		whileAway func(*room)
		want      string
	}{
		"nothing": {func(r *room) { r.cam.Stop() }, "ana[] ben[] cam[]"},
		"a new lease of the same length": {func(r *room) {
			must(r.ana.Prepare(r.Context(), client.PrepareRequest{Space: "paper", Off: true}))(r.T)
			time.Sleep(10 * time.Second)
			r.cam.Stop()
			r.prepare()
		}, "cam[lease] ana[] ben[]"},
		"a new group": {func(r *room) {
			r.cam.Stop()
			must(r.ana.CreateGroup(r.Context(), "paper/probe"))(r.T)
			must(r.ana.Grant(r.Context(), client.GrantRequest{Who: r.cam.Self.Card, Scope: "paper/probe", Level: client.Write}))(r.T)
		}, "cam[keys] ana[] ben[]"},
	} {
		t.Run(name, func(t *testing.T) {
			testnet.Virtual(t, func(t *testing.T) {
				r := newRoom(t)
				r.prepare()
				c.whileAway(r)
				time.Sleep(2 * time.Minute)
				if got := r.lacks(r.ana); got != c.want {
					t.Errorf("with cam away, the list is %s", got)
				}
				r.cam.Start()
				time.Sleep(2 * time.Minute)
				if got := r.lacks(r.ana); got != "ana[] ben[] cam[]" {
					t.Errorf("with cam back, the list is %s", got)
				}
			})
		})
	}
}
