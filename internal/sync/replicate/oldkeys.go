package replicate

import (
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
)

// An envelope for a newcomer can name the earlier epochs that are in use. The others that its epoch leads to,
// and the notes under those, are history. A preview sends them after its list, so the first read does not wait for them.
// A device that returns goes by the envelope that an epoch's maker wrote for itself, since that maker gave every reader the epochs it names.

// oldKeys are the epochs that a preview holds back.
type oldKeys struct {
	// unsent is in the order in which the device can open them.
	unsent []*history.Entry
	all    map[item.ID]bool
	// returns is set if the device had the scope's first epoch when the preview began.
	returns bool
}

func (f *shortfall) oldKeysOf(device identity.DeviceID) (k oldKeys) {
	sc := f.set.In
	if f.preview != nil {
		k.returns = f.preview.old.returns
	} else if i := slices.IndexFunc(sc.KeysAndNotes, func(e *history.Entry) bool { return e.Kind == item.Epoch }); i >= 0 {
		k.returns = !f.owes(sc.KeysAndNotes[i])
	}
	k.unsent = sc.OldEpochs(device, k.returns)
	for _, e := range k.unsent {
		collect.Put(&k.all, e.ID, true)
	}
	return k
}

// has reports whether an item is one of those, or a note under one.
func (k *oldKeys) has(e *history.Entry) bool {
	return k.all[e.ID] || e.Kind == item.Note && k.all[e.Scope.KeyLinks.Named[e][0]]
}
