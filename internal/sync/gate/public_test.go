package gate_test

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestOnlyACurrentPublicVersionReachesOutsiders(t *testing.T) {
	s := newStory(t)
	version := func(change func(*item.Body)) *item.Item {
		body := item.Body{Stamp: item.Stamp{Space: s.g.Space(), Scope: s.g.Space().Public(), Heads: s.g.Heads()}, Kind: item.Version, Sealed: []byte("m")}
		change(&body)
		return must(item.Sign(s.owner, body))
	}
	story := version(func(*item.Body) {})
	draft := version(func(b *item.Body) { b.Scope, b.Epoch = s.desk, item.ID{1} })
	other := version(func(b *item.Body) { b.Nonce[0] = 1 })
	early := version(func(b *item.Body) { b.Heads = []authority.RecordID{{9}} })

	for _, c := range []struct {
		name        string
		version, by *item.Item
		change      func(*gate.View)
		want        gate.Verdict
	}{
		{"the current version", story, story, nil, gate.Send},
		{"a private version", draft, draft, nil, gate.Drop},
		{"a private blob", story, draft, nil, gate.Drop},
		{"another public document's blob", story, other, nil, gate.Drop},
		{"a version that cites unknown records", early, early, nil, gate.Drop},
		{"a replaced or set-aside version", story, story, func(v *gate.View) { v.Latest = []item.ID{other.ID} }, gate.Drop},
		{"from a member's device", story, story, func(v *gate.View) { v.Hosting = false }, gate.Drop},
		{"from a host that is behind", story, story, func(v *gate.View) { v.Paused = true }, gate.Drop},
		{"from a host with no lease", story, story, func(v *gate.View) { v.Lease = lease(false) }, gate.Drop},
		{"by another space's records", story, story, func(v *gate.View) { v.Graph = newStory(t).g }, gate.Drop},
		{"with no records", story, story, func(v *gate.View) { v.Graph = nil }, gate.Drop},
	} {
		v := gate.View{Graph: s.g, Lease: lease(true), Hosting: true, Latest: []item.ID{c.version.ID}}
		if c.change != nil {
			c.change(&v)
		}
		m := &protocol.Public{Version: c.version, Blobs: []protocol.Carried{{By: c.by}}}
		for _, got := range []gate.Verdict{gate.Decide(s.stranger.ID(), v, m), gate.Decide(s.reporter.ID(), v, m)} {
			if got != c.want {
				t.Errorf("%s: the verdict is %d, want %d", c.name, got, c.want)
			}
		}
	}

	v := gate.View{Graph: s.g, Agreed: true, Lease: lease(true), Hosting: true, Latest: []item.ID{story.ID}}
	for _, m := range []protocol.Message{&protocol.Item{Item: story}, &protocol.Blob{Item: story}, &protocol.RawPublic{}} {
		if gate.Decide(s.stranger.ID(), v, m) != gate.Drop {
			t.Errorf("a stranger gets a %T, which shows more than a proof", m)
		}
	}
}
