package replicate

import (
	"time"

	"harborline/internal/sync/protocol"
)

// overtakers are verified live writes that have passed a run of grants, and cite some of those.
// They wait in memory for the records, within the room that their link has for parked items.
type overtakers struct{ list []overtaker }

type overtaker struct {
	message *protocol.Item
	from    *channel
	until   time.Time
}

func (o *overtakers) hold(c *channel, m *protocol.Item) {
	if l := c.link; m.Flags&protocol.Live != 0 && l.parkedBytes+sizeOf(m) <= maxParkedBytes {
		l.parkedBytes += sizeOf(m)
		o.list = append(o.list, overtaker{m, c, c.space.wakeIn(parkFor)})
	}
}

func (o *overtakers) recordsCame(s *space) {
	if len(o.list) > 0 {
		s.wakeIn(0)
	}
}

// tick takes those whose records have come. One that has waited in vain is left to a comparison.
func (o *overtakers) tick(s *space) {
	list := o.list
	o.list = nil
	for _, w := range list {
		early := s.lacksAny(w.message.Item.Heads)
		if early && !w.from.closed && !s.due(w.until) {
			o.list = append(o.list, w)
			continue
		}
		w.from.link.parkedBytes -= sizeOf(w.message)
		if !early && !w.from.closed && w.from.intake.onItem(w.message) != nil {
			w.from.link.port.Close()
		}
	}
}
