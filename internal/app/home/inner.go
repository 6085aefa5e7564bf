package home

import (
	"path/filepath"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
)

// An inner home lies inside another, which keeps its key. Every file of it is
// sealed, its card too, and it has no passphrase of its own.

// CreateInner is [Create] for an inner home.
func CreateInner(dir string, key *atrest.Key, c Contents) error {
	return (&Home{dir: dir, inner: true, key: key}).create(c)
}

// OpenInner is [Open] for an inner home. Its settings and files can be read at once.
func OpenInner(dir string, key *atrest.Key) (*Home, error) {
	return (&Home{dir: dir, inner: true, key: key}).open()
}

func (h *Home) readInnerDevice() (*identity.Device, error) {
	text, err := h.key.ReadFile(h.Path(DeviceFile))
	if err != nil {
		return nil, h.damagedKey(DeviceFile, err)
	}
	return identity.ParseDevice(text)
}

func (h *Home) writeInnerDevice(device *identity.Device, d osfile.Durability) error {
	return writeFile(h.Path(DeviceFile), h.key.Seal(device.Marshal()), d)
}

// InMemory returns a home whose device, settings and tables never touch the disk.
// dir is only what [Home.Dir] and [Home.Path] answer. Its [Home.Key] is lost with the process.
func InMemory(dir string, c Contents) *Home {
	return &Home{dir: filepath.Clean(dir), key: atrest.NewKey(), transient: c.Device, Settings: newTransientFile(c.Settings)}
}

func newTransientFile[T any](value T) *File[T] { return newFile(value, func(T) error { return nil }) }
