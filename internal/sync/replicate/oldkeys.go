package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// An envelope for a newcomer can name the earlier epochs that are in use. The others that its epoch leads to,
// and the notes under those, are history. A preview sends them after its list, so the first read does not wait for them.
// A device that returns goes by the envelope that an epoch's maker wrote for itself, since that maker gave every reader the epochs it names.

// keyLinks is how a scope's keys and notes refer to epochs.
type keyLinks struct {
	// named has what each epoch seals, the epoch of each note, and what an envelope names as in use.
	named map[*entry][]item.ID
}

func (x *keyLinks) add(e *entry, it *item.Item) {
	if it.Kind == item.Note {
		put(&x.named, e, []item.ID{it.Epoch})
	} else if len(it.Parents) > 0 {
		put(&x.named, e, it.Parents)
	}
}

// oldEpochs returns the epochs that are history to a device, each before those that it seals.
func (sc *scope) oldEpochs(device identity.DeviceID, returns bool) (old []*entry) {
	s, named := sc.s, sc.keyLinks.named
	believed := func(envelope *entry) bool {
		author := envelope.signer.device
		return named[envelope] != nil && (s.graph.DeviceLevel(author, sc.id) == authority.Admin || s.graph.SamePerson(author, device))
	}
	var inUse []item.ID
	var queue []*entry
	for _, e := range slices.Backward(sc.keysAndNotes) {
		if e.kind != item.Epoch {
			continue
		}
		envelopes := s.envelopes[address{e, device}]
		if returns {
			envelopes = slices.Concat(envelopes, s.envelopes[address{e, e.signer.device}])
		}
		if i := slices.IndexFunc(envelopes, believed); i >= 0 {
			inUse, queue = named[envelopes[i]], []*entry{e}
			break
		}
	}
	for seen := map[item.ID]bool{}; len(queue) > 0; queue = queue[1:] {
		for _, id := range named[queue[0]] {
			if e := s.items[id]; e != nil && e.kind == item.Epoch && e.scope == sc && !seen[id] {
				if seen[id], queue = true, append(queue, e); !slices.Contains(inUse, id) {
					old = append(old, e)
				}
			}
		}
	}
	return old
}

// oldKeys are the epochs that a preview holds back.
type oldKeys struct {
	// unsent is in the order in which the device can open them.
	unsent []*entry
	all    map[item.ID]bool
	// returns is set if the device had the scope's first epoch when the preview began.
	returns bool
}

func (f *shortfall) oldKeysOf(device identity.DeviceID) (k oldKeys) {
	sc := f.set.scope
	if f.preview != nil {
		k.returns = f.preview.old.returns
	} else if i := slices.IndexFunc(sc.keysAndNotes, func(e *entry) bool { return e.kind == item.Epoch }); i >= 0 {
		k.returns = !f.owes(sc.keysAndNotes[i])
	}
	k.unsent = sc.oldEpochs(device, k.returns)
	for _, e := range k.unsent {
		put(&k.all, e.id, true)
	}
	return k
}

// has reports whether an item is one of those, or a note under one.
func (k *oldKeys) has(e *entry) bool {
	return k.all[e.id] || e.kind == item.Note && k.all[e.scope.keyLinks.named[e][0]]
}
