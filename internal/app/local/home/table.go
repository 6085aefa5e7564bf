package home

import "maps"

// Table is a [File] that holds a map.
type Table[K comparable, V any] struct {
	*File[map[K]V]
}

// Revocable is a row that lets the peer do something unasked, and that the user can take back.
type Revocable[V any] interface {
	// FromBackup returns the row as it must be when its table has been put back to an older state.
	FromBackup() V
}

// LoadTable reads the table called name. A missing file is an empty table.
func LoadTable[K comparable, V any](h *Home, name string) (Table[K, V], error) {
	file, err := load(h, name, func(rows map[K]V) map[K]V {
		for key, row := range rows {
			if revocable, is := any(row).(Revocable[V]); is {
				rows[key] = revocable.FromBackup()
			}
		}
		return rows
	})
	return Table[K, V]{file}, err
}

// TransientTable returns an empty table that is kept nowhere.
func TransientTable[K comparable, V any]() Table[K, V] {
	return Table[K, V]{newTransientFile[map[K]V](nil)}
}

// Lookup returns the value of key.
func (t Table[K, V]) Lookup(key K) (V, bool) {
	value, ok := t.Get()[key]
	return value, ok
}

// Edit durably applies change to a copy of the map.
func (t Table[K, V]) Edit(change func(map[K]V) error) error {
	return t.Update(func(old map[K]V) (map[K]V, error) {
		edited := make(map[K]V, len(old)+1)
		maps.Copy(edited, old)
		err := change(edited)
		if len(edited) == 0 {
			edited = nil
		}
		return edited, err
	})
}

// Put durably sets the value of key.
func (t Table[K, V]) Put(key K, value V) error {
	return t.Edit(func(m map[K]V) error {
		m[key] = value
		return nil
	})
}

// Delete durably removes key, if it is there.
func (t Table[K, V]) Delete(key K) error {
	return t.Edit(func(m map[K]V) error {
		delete(m, key)
		return nil
	})
}
