package urgency

import (
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
)

func version(n int, flags protocol.ItemFlags) *protocol.Item {
	return &protocol.Item{Flags: flags, Item: &item.Item{ID: item.ID{byte(n), byte(n >> 8)}, Body: item.Body{Kind: item.Version}}}
}

func TestAWriteIsNewForAWhileWhicheverWayItCame(t *testing.T) {
	const repair = protocol.Bulk | protocol.Repair
	now := time.Unix(1, 0)
	for came, isNew := range map[protocol.ItemFlags]bool{protocol.Live: true, repair | protocol.Recent: true, repair: false, 0: false} {
		var r Recent
		m, stored := version(1, came), version(1, repair)
		if r.Take(now, m); m.Flags != came&^protocol.Recent {
			t.Errorf("flags %b are kept as %b", came, m.Flags)
		}
		r.Take(now.Add(NewFor/2), version(1, came)) // A second copy does not make it younger.
		for after, want := range map[time.Duration]bool{NewFor - 1: isNew, NewFor: false} {
			flags, sent := r.Mark(now.Add(after), m.Item.ID, repair, stored)
			if flags&protocol.Recent != 0 != want || sent.(*protocol.Item).Flags != flags || stored.Flags != repair {
				t.Errorf("%v after it came with %b, it is sent with %b", after, came, flags)
			}
		}
		if flags, _ := r.Mark(now, m.Item.ID, protocol.Live, nil); flags != protocol.Live {
			t.Errorf("a push goes with %b", flags)
		}
	}
}

func TestOnlySoManyWritesAreRemembered(t *testing.T) {
	var r Recent
	now := time.Unix(1, 0)
	for n := range mostRecent + 1 {
		r.Take(now, version(n, protocol.Live))
	}
	if r.Has(now, version(0, 0).Item.ID) || !r.Has(now, version(1, 0).Item.ID) || !r.Has(now, version(mostRecent, 0).Item.ID) {
		t.Error("it is not the oldest that is forgotten")
	}
	if r.Take(now.Add(NewFor), version(0, protocol.Live)); len(r.came) != 1 {
		t.Errorf("%d are kept, though only one is new", len(r.came))
	}
}

func TestClasses(t *testing.T) {
	const repair = protocol.Bulk | protocol.Repair
	reader, relay, fellow := Route{FromHost: true}, Route{FromHost: true, ToRelay: true, Upstream: true}, Route{FromHost: true, ToHost: true, Upstream: true}
	for name, c := range map[string]struct {
		route Route
		front Front
		want  uplink.Class
	}{
		"a reader's backlog":                 {reader, Front{Lane: Bulk, Flags: repair}, uplink.CatchUp},
		"a new write in it":                  {reader, Front{Lane: Bulk, Flags: repair | protocol.Recent}, uplink.Large},
		"its listing":                        {reader, Front{Lane: Bulk, Flags: repair, Listing: true}, uplink.Large},
		"that behind a preview":              {reader, Front{Lane: Bulk, Flags: repair, Listing: true, History: true}, uplink.CatchUp},
		"its blobs":                          {reader, Front{Lane: Bulk, Flags: repair, Blobs: true}, uplink.CatchUp},
		"those ahead of a comparison":        {reader, Front{Lane: Bulk, Flags: repair, Blobs: true, HoldsUp: true}, uplink.Large},
		"blobs that a write keeps":           {reader, Front{Lane: Stored, Blobs: true}, uplink.Late},
		"a parent's listing":                 {reader, Front{Lane: Stored, Listing: true}, uplink.Small},
		"a large write":                      {reader, Front{Lane: Large, Flags: protocol.Live}, uplink.Large},
		"that for a relay":                   {relay, Front{Lane: Large, Flags: protocol.Live}, uplink.Upstream},
		"a relay's backlog":                  {relay, Front{Lane: Bulk, Flags: repair, Blobs: true}, uplink.Stock},
		"a host's backlog":                   {fellow, Front{Lane: Bulk, Flags: repair}, uplink.Fellow},
		"an import for a host":               {fellow, Front{Lane: Bulk, Flags: protocol.Bulk}, uplink.CatchUp},
		"a device's backlog for its host":    {Route{ToHost: true}, Front{Lane: Bulk, Flags: repair}, uplink.CatchUp},
		"envelopes that a remover is making": {Route{ToHost: true}, Front{Lane: Live, Flags: protocol.Bulk, FansOut: true}, uplink.Fellow},
	} {
		if got := c.route.Item(c.front); got != c.want {
			t.Errorf("%s has class %d, and not %d", name, got, c.want)
		}
	}
}
