package home

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/identity"
	"harborline/internal/sync/store"
	"harborline/internal/sync/store/container"
	"harborline/schema"
)

// Nest holds the inner homes of a home, one for each alias, in a single file that does not show
// how many there are. An inner home has no key, passphrase or lock: those of the outer one cover it.
type Nest struct {
	*container.Container
	dir string
}

// OpenNest opens the nest of a home that has been unlocked. See [container.Config] for lineage and free.
func (h *Home) OpenNest(disk store.FS, lineage uint64, free func() (bytes int64, known bool)) (*Nest, error) {
	dir := h.Path(AliasesDir)
	c, err := container.Open(container.Config{Disk: h.LogFS(disk), Dir: dir, Hiding: h.key != nil, Lineage: lineage, Free: free})
	nest := &Nest{c, dir}
	if errors.Is(err, container.ErrUnreadable) {
		return nil, nest.Damaged(container.ErrUnreadable)
	}
	return nest, err
}

// Damaged returns the refusal to go on with the nest.
func (n *Nest) Damaged(cause error) error {
	return schema.Errorf(schema.CodeDamaged, "cannot read the file in %s: %v", n.dir, cause).
		WithHint("restore the whole home from one backup, or move that directory away to fetch its spaces again; keep it, since it has any work that was not yet sent")
}

// Top returns the nest's own level as a home, for [Load].
func (n *Nest) Top() *Home { return n.home("") }

func (n *Nest) home(name string) *Home { return &Home{dir: filepath.Join(n.dir, name), nest: n} }

// CreateHome writes the key and the settings of an inner home. Its other files stay: if the disk has lost only those two, they may have unsent work.
func (n *Nest) CreateHome(name string, c Contents) error {
	h := n.home(name)
	if err := h.writeSecrets(secrets{device: c.Device}, "", osfile.Durable); err != nil {
		return err
	}
	return h.writeSettings(c.Settings)
}

// OpenHome is [Open] for an inner home. Its settings and files can be read at once.
// One whose key or settings the disk has lost or damaged is not found, so that [Nest.CreateHome] gives it those again.
func (n *Nest) OpenHome(name string) (*Home, error) {
	if _, err := n.PersonOf(name); err != nil {
		return nil, schema.Errorf(schema.CodeNotFound, "an inner home has no key: %v", err)
	}
	h, err := n.home(name).open()
	if err != nil { // The outer home has shown that the format is known.
		return nil, schema.Errorf(schema.CodeNotFound, "an inner home has no settings: %v", err)
	}
	return h, h.setAsideDamaged()
}

// damagedSuffix ends the name of an inner home's file that has been set aside.
const damagedSuffix = ".damaged"

// setAsideDamaged lets an inner home go on without its damaged tables, which nobody could repair inside the nest.
func (h *Home) setAsideDamaged() error {
	names, err := h.nest.List(h.dir)
	for _, name := range names {
		var failure error
		if name == CardFile {
			_, failure = Load[*identity.Card](h, name)
		} else if filepath.Ext(name) == ".json" && name != SettingsFile {
			_, failure = Load[json.RawMessage](h, name)
		}
		if schema.CodeOf(failure) != schema.CodeDamaged {
			continue
		}
		content, err := h.nest.ReadFile(h.Path(name)) // A read that fails may work the next time.
		if err == nil {
			err = h.nest.WriteFile(h.Path(name+damagedSuffix), content, osfile.Durable)
		}
		if err == nil {
			err = h.nest.Remove(h.Path(name))
		}
		if err != nil {
			return err
		}
	}
	return err
}

// SetAside returns the paths of the inner homes' files that have been set aside.
func (n *Nest) SetAside() (paths []string) {
	homes, _ := n.Homes() // Listing reads no disk.
	for _, inner := range homes {
		names, _ := n.List(n.home(inner).dir)
		for _, name := range names {
			if filepath.Ext(name) == damagedSuffix {
				paths = append(paths, n.home(inner).Path(name))
			}
		}
	}
	return paths
}

// AcceptLoss goes on without those.
func (n *Nest) AcceptLoss() (err error) {
	for _, path := range n.SetAside() {
		err = errors.Join(err, n.Remove(path))
	}
	return err
}

// PersonOf returns whose key an inner home has.
func (n *Nest) PersonOf(name string) (identity.PersonID, error) {
	device, err := n.home(name).readInnerDevice()
	if err != nil {
		return identity.PersonID{}, err
	}
	return device.Person(), nil
}

// DestroyHome overwrites an inner home, if there is one. Its settings go first, so that a crash leaves nothing that opens.
func (n *Nest) DestroyHome(name string) error {
	h := n.home(name)
	if err := n.Remove(h.Path(SettingsFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return n.RemoveAll(h.dir)
}

// Homes lists the inner homes, whole or not. Their names have no dot.
func (n *Nest) Homes() ([]string, error) {
	names, err := n.List(n.dir)
	return slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != "" }), err
}

func (h *Home) readInnerDevice() (*identity.Device, error) {
	text, err := h.nest.ReadFile(h.Path(DeviceFile))
	if err != nil {
		return nil, h.damagedKey(DeviceFile, err)
	}
	return identity.ParseDevice(text)
}

// InMemory returns a home whose device, settings and tables never touch the disk.
// dir is only what [Home.Dir] and [Home.Path] answer. Its [Home.Key] is lost with the process.
func InMemory(dir string, c Contents) *Home {
	return &Home{dir: filepath.Clean(dir), key: atrest.NewKey(), transient: c.Device, Settings: newTransientFile(c.Settings)}
}

func newTransientFile[T any](value T) *File[T] { return newFile(value, func(T) error { return nil }) }
