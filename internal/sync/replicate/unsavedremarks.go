package replicate

import "harborline/internal/sync/item"

// UnsavedMargins lists the margins in which this device has remarks that no other peer has saved. Only their places are set.
func (ws *Writes) UnsavedMargins() (list []Unsettled) {
	ws.node.lock()
	defer ws.node.unlock()
	listed := map[item.ResourceID]bool{}
	for _, s := range ws.node.order {
		for _, e := range s.outbox.list {
			if e.Kind == item.Version && !e.Saved() && !e.Erased && e.Own() && e.Signer.Remarks && !listed[e.Doc.ID] {
				listed[e.Doc.ID], list = true, append(list, Unsettled{Space: s.id, Scope: e.Scope.ID, Resource: e.Doc.ID})
			}
		}
	}
	return list
}
