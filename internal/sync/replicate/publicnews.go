package replicate

import (
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// publicNews names a space's public versions to a host that has no room. Such a host is sent none,
// and may go on serving outsiders only while it lacks none: any of them could be a withdrawal.
type publicNews struct {
	channel *channel
	// begun is set once the latest versions have been listed, since the host ran out of room.
	begun bool
	// unnamed are those that it has yet to hear of.
	unnamed []item.ID
	// warned is set once it has been told that this host lacks one, whose author may reach no other.
	warned bool
}

// add follows a newly held item.
func (p *publicNews) add(it *item.Item) {
	if s := p.channel.space; p.begun && it.Kind == item.Version && it.Scope == s.id.Public() {
		p.unnamed = append(p.unnamed, it.ID)
		s.wakeIn(0)
	}
}

// restart follows a change in whether the other end has room.
func (p *publicNews) restart() {
	*p = publicNews{channel: p.channel}
	p.channel.space.wakeIn(0)
}

func (p *publicNews) tick() {
	c := p.channel
	if !c.host || c.theirs&protocol.NoRoom == 0 {
		return
	}
	s := c.space
	sc := s.ByScope[s.id.Public()]
	if sc == nil || !c.shares(sc.Main) {
		return
	}
	if !p.begun {
		p.begun = true
		for _, d := range sc.Documents {
			p.unnamed = append(p.unnamed, history.IDs(d.Heads)...)
		}
	}
	warn := s.host && sc.Fresh.Refused && !p.warned
	if !warn && len(p.unnamed) == 0 {
		return
	}
	if c.view().Content(c.link.peer, sc.ID) != gate.Send || c.progress().crowded() {
		s.wakeIn(pace.RetryEvery)
		return
	}
	if warn {
		p.warned = true
		c.send(storedLane, &protocol.Hint{Scope: sc.ID})
	}
	if count := min(len(p.unnamed), protocol.MaxIDs); count > 0 {
		c.send(storedLane, &protocol.Hint{Scope: sc.ID, IDs: p.unnamed[:count:count]})
		p.unnamed = p.unnamed[count:]
		s.wakeIn(0)
	}
}
