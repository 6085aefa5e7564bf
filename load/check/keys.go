package check

import (
	"harborline/internal/sync/item"
	"harborline/load/check/model"
)

// keyring works out who was given each key of a space.
type keyring struct {
	*trial
	envelopes map[item.ID][]*content // by epoch
	readers   map[*content][]model.ID
	clean     map[keyUse]bool
}

// keyUse is an epoch as used by a writer with certain records.
type keyUse struct {
	epoch *content
	view  *model.View
}

func newKeyring(t *trial) *keyring {
	k := &keyring{trial: t, envelopes: map[item.ID][]*content{}, readers: map[*content][]model.ID{}, clean: map[keyUse]bool{}}
	for _, c := range t.items {
		if c.Kind == item.Envelope {
			k.envelopes[c.Epoch] = append(k.envelopes[c.Epoch], c)
		}
	}
	return k
}

func (k *keyring) judge(c *content) {
	past, epoch := k.rules.Past(c.heads), k.machine.items[keyOf(c.Epoch)]
	if past == nil || epoch == nil {
		return
	}
	switch c.Kind {
	case item.Envelope:
		if c.ForOwners() {
			k.found.expect(past.OwnersDevice(c.Author), KeysToReaders, "device %v left a key for the owners, and is no owner's", short(c.Author))
			return
		}
		k.found.expect(past.DeviceLevel(c.To, c.Scope) >= model.Read, KeysToReaders,
			"device %v sealed a key of scope %v to %v, which may not read it", short(c.Author), short(c.Scope), short(c.To))
	case item.Version:
		use := keyUse{epoch, past}
		if _, ok := k.clean[use]; !ok {
			k.clean[use] = k.isClean(epoch, past)
		}
		k.found.expect(k.clean[use], NoNewEnemy, "version %v is sealed with a key given to a device that its author had seen cut", short(c.ID))
	}
}

// isClean reports whether everyone who was given an epoch's key, under records
// that the writer holds, may still read by the writer's records.
func (k *keyring) isClean(epoch *content, writer *model.View) bool {
	made := k.rules.Past(epoch.heads)
	if made == nil {
		return true
	}
	if k.readers[epoch] == nil {
		k.readers[epoch] = made.Readers(epoch.Scope)
	}
	lost := func(device model.ID, given *model.View) bool {
		return writer.DeviceLevel(device, epoch.Scope) < model.Read && given != nil && writer.Contains(given)
	}
	for _, device := range k.readers[epoch] {
		if lost(device, made) {
			return false
		}
	}
	for _, envelope := range k.envelopes[epoch.ID] {
		given := map[model.ID]*model.View{envelope.To: k.rules.Past(envelope.heads)}
		if envelope.ForOwners() {
			given = k.inherited[envelope]
		}
		for device, view := range given {
			if lost(device, view) {
				return false
			}
		}
	}
	return true
}
