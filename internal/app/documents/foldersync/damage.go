package foldersync

import (
	"errors"
	"slices"

	"harborline/internal/sync/store"
	"harborline/schema"
)

// An index is all that knows which files have gone, and which scope a file belongs to. If one has lost entries, any file
// may be one of those. So every folder asks about every save, until the user accepts the loss.

const mayBeForgotten = "it may bring back what was removed, since this device's record of synced files is damaged"

func (m *Manager) logs() (logs []*store.Store) {
	for _, f := range m.siblings() {
		logs = append(logs, f.index.log)
	}
	if former := m.former.Load(); former != nil {
		logs = append(logs, former.log)
	}
	return logs
}

// oneBroken returns a folder whose index could not be opened, or "".
func (m *Manager) oneBroken() string {
	for location := range m.broken.Range {
		return location.(string)
	}
	return ""
}

// HasLoss reports whether some index is unknown, or a part of one.
func (m *Manager) HasLoss() bool {
	return m.oneBroken() != "" || slices.ContainsFunc(m.logs(), (*store.Store).HasLoss)
}

// AcceptLoss goes on with what is left of them.
func (m *Manager) AcceptLoss() (err error) {
	m.changing.Lock()
	defer m.changing.Unlock()
	if location := m.oneBroken(); location != "" {
		return schema.Errorf(schema.CodeDamaged, "the index of the folder %s cannot be opened", location).WithHint("use `harborline folder remove` first")
	}
	for _, log := range m.logs() {
		err = errors.Join(err, log.AcceptLoss())
	}
	return err
}
