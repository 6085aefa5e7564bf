package mesh

import (
	"cmp"
	"maps"
	"slices"
)

// A device keeps every entry of the person's list. Home peers take only so much of it.

func (m *Mesh) isMinor(key string) bool { return m.config.Minor != nil && m.config.Minor(key) }

// ListRoom is how many more bytes of the person's list home peers would take. It is negative if they lack some.
type ListRoom struct {
	// Free counts all entries, and Major leaves out those of [Config.Minor].
	Free, Major int
}

// ListRoom returns the room as it stands.
func (m *Mesh) ListRoom() ListRoom {
	m.profile.mu.Lock()
	defer m.profile.mu.Unlock()
	return m.profile.state.List.room(m.isMinor)
}

func (list entries) room(minor func(key string) bool) ListRoom {
	room := ListRoom{maxListSize, maxListSize}
	for key, e := range list {
		if room.Free -= e.size(key); !minor(key) {
			room.Major -= e.size(key)
		}
	}
	return room
}

// fitted returns as much as home peers take. Minor entries come last, and otherwise the oldest first.
func (list entries) fitted(minor func(key string) bool) entries {
	if list.room(minor).Free >= 0 {
		return list
	}
	keys := slices.SortedFunc(maps.Keys(list), func(a, b string) int {
		return cmp.Or(cmp.Compare(list[a].Stamp, list[b].Stamp), cmp.Compare(a, b))
	})
	kept, free := entries{}, maxListSize
	for _, last := range []bool{false, true} {
		for _, key := range keys {
			if e := list[key]; minor(key) == last && e.size(key) <= free {
				kept[key], free = e, free-e.size(key)
			}
		}
	}
	return kept
}
