package gate_test

import (
	"testing"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestARunOfEnvelopesGoesOnlyWhereEachOfThemMay(t *testing.T) {
	s := newStory(t)
	to := func(d *identity.Device) *item.Item {
		return s.item(func(b *item.Body) { b.Kind, b.Epoch, b.To = item.Envelope, item.ID{1}, d.ID() }).Item
	}
	s.expect(&protocol.Envelopes{List: []*item.Item{to(s.reporter), to(s.reporter)}}, s.host, s.reporter)
	s.expect(&protocol.Envelopes{List: []*item.Item{to(s.reporter), to(s.owner), to(s.reporter)}}, s.host)
	s.expect(&protocol.Envelopes{})
}
