package foldersync

import "path"

// notice passes on that something has happened to a name.
func notice(to *inbox, locks *locks, name string, gone bool) {
	base := path.Base(name)
	if isLock(base) {
		if locks.note(name, true); gone {
			locks.note(name, false)
		}
	}
	switch {
	case name == MarkerName:
		to.post(func(*mail) {}) // every pass reads it
	case base == MarkerName:
		to.post(func(m *mail) { m.hint(path.Dir(name)) })
	case !isTemp(base):
		to.post(func(m *mail) { m.hint(name) })
	}
}
