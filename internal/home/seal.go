package home

import (
	"harborline/internal/atrest"
	"harborline/internal/atrest/sealedlog"
	"harborline/internal/identity"
	"harborline/internal/store"
)

// Unlock returns the device's secret, and opens the home's sealed files. The home must be locked.
func (h *Home) Unlock(passphrase Passphrase) (*identity.Device, error) {
	return h.Device(passphrase)
}

// Key seals the files that are kept in the home. It is nil, and so leaves them plain, if there is no passphrase.
func (h *Home) Key() *atrest.Key { return h.key }

// LogFS returns the file system for a store that is kept in the home.
func (h *Home) LogFS(base store.FS) store.FS { return sealedlog.Over(base, h.key) }
