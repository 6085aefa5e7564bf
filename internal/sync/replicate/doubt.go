package replicate

import (
	"slices"

	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// mayConfirm reports whether erasures allow a receipt for an item. A peer that is handing over gets
// one for another's version in doubt, having first been asked for all that it has of the document.
func (rs *remnants) mayConfirm(e *history.Entry) bool {
	c := rs.channel
	if rs.askFor(e); e.SurelyWhole() || c.shares(e.Scope.Main) {
		return e.SurelyWhole()
	}
	awaited := e.AwaitedSalvage()
	if absent := slices.DeleteFunc(slices.Clone(awaited), func(id item.ID) bool { return c.space.Item(id) != nil }); len(absent) > 0 {
		c.want(absent) // A hand-over offers only versions, and no comparison will bring the rest.
	}
	if e.Signer.Device == c.link.peer { // Its author has lost the scope, and can do nothing more for it.
		c.send(controlLane, &protocol.Receipt{Copies: protocol.Gone, IDs: []item.ID{e.ID}})
		return false
	}
	return len(awaited) == 0
}
