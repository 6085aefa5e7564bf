package history

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// KeyLinks is how a scope's keys and notes refer to epochs.
type KeyLinks struct {
	// Named has what each epoch seals, the epoch of each note, and what an envelope names as in use.
	Named map[*Entry][]item.ID
}

func (x *KeyLinks) add(e *Entry, it *item.Item) {
	if it.Kind == item.Note {
		collect.Put(&x.Named, e, []item.ID{it.Epoch})
	} else if len(it.Parents) > 0 {
		collect.Put(&x.Named, e, it.Parents)
	}
}

// OldEpochs returns the epochs that are history to a device, each before those that it seals.
func (sc *Scope) OldEpochs(device identity.DeviceID, returns bool) (old []*Entry) {
	s, named := sc.Space, sc.KeyLinks.Named
	believed := func(envelope *Entry) bool {
		author := envelope.Signer.Device
		return named[envelope] != nil && (s.auth.Graph().DeviceLevel(author, sc.ID) == authority.Admin || s.auth.Graph().SamePerson(author, device))
	}
	var inUse []item.ID
	var queue []*Entry
	for _, e := range slices.Backward(sc.KeysAndNotes) {
		if e.Kind != item.Epoch {
			continue
		}
		envelopes := s.Envelopes[Address{e, device}]
		if returns {
			envelopes = slices.Concat(envelopes, s.Envelopes[Address{e, e.Signer.Device}])
		}
		if i := slices.IndexFunc(envelopes, believed); i >= 0 {
			inUse, queue = named[envelopes[i]], []*Entry{e}
			break
		}
	}
	for seen := map[item.ID]bool{}; len(queue) > 0; queue = queue[1:] {
		for _, id := range named[queue[0]] {
			if e := s.Items[id]; e != nil && e.Kind == item.Epoch && e.Scope == sc && !seen[id] {
				if seen[id], queue = true, append(queue, e); !slices.Contains(inUse, id) {
					old = append(old, e)
				}
			}
		}
	}
	return old
}
