package replicate

import (
	"errors"
	"fmt"
	"syscall"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// location is what it takes to read an item without the lock.
type location struct {
	entry   *entry
	ref     store.Ref
	rawSize int
}

func (e *entry) location() location { return location{e, e.ref, int(e.rawSize)} }

// read returns an item and its blobs, checked against the store's checksum.
func (n *Node) read(at location) (*item.Item, []byte, error) {
	body, err := n.cfg.Store.Read(at.ref)
	if err == nil && len(body) < at.rawSize {
		err = store.ErrCorrupt
	}
	if err != nil {
		return nil, nil, n.unreadable(at, err)
	}
	it, err := n.parse(at, body[:at.rawSize:at.rawSize])
	return it, body[at.rawSize:], err
}

// readItem returns an item without its blobs, checked against its ID.
func (n *Node) readItem(at location) (*item.Item, error) {
	raw, err := n.cfg.Store.ReadAt(at.ref, 0, at.rawSize)
	if err != nil {
		return nil, n.unreadable(at, err)
	}
	return n.parse(at, raw)
}

func (n *Node) parse(at location, raw []byte) (*item.Item, error) {
	it, err := item.Parse(raw)
	if err != nil || it.ID != at.entry.id {
		return nil, n.unreadable(at, store.ErrCorrupt)
	}
	return it, nil
}

// readBlob returns one of an item's blobs, checked against its hash.
func (n *Node) readBlob(at location, it *item.Item, i int) ([]byte, error) {
	data, err := n.cfg.Store.ReadAt(at.ref, at.rawSize+it.BlobOffset(i), int(it.Blobs[i].Size))
	if err == nil && item.HashBlob(data) != it.Blobs[i].ID {
		err = store.ErrCorrupt
	}
	if err != nil {
		return nil, n.unreadable(at, err)
	}
	return data, nil
}

// exhausted reports an error that says nothing about the disk. A flood of connections causes it.
func exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// unreadable marks an item as damaged: a disk that cannot return it has lost it.
func (n *Node) unreadable(at location, err error) error {
	n.lock()
	defer n.unlock()
	switch {
	case n.closed:
		return ErrClosed
	case exhausted(err):
		return err
	case at.entry.erased:
		return fmt.Errorf("item %w", ErrNotFound)
	case at.entry.ref == at.ref:
		at.entry.setDamaged(true)
	}
	return errors.Join(ErrDamaged, err)
}

func (n *Node) locate(space authority.SpaceID, id item.ID) (location, error) {
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, id)
	if err != nil {
		return location{}, err
	}
	return e.location(), nil
}

// Item returns a held item.
func (n *Node) Item(space authority.SpaceID, id item.ID) (*item.Item, error) {
	at, err := n.locate(space, id)
	if err != nil {
		return nil, err
	}
	return n.readItem(at)
}

// Load returns a held item and its blobs.
func (n *Node) Load(space authority.SpaceID, id item.ID) (*item.Item, []byte, error) {
	at, err := n.locate(space, id)
	if err != nil {
		return nil, nil, err
	}
	return n.read(at)
}

// Blob returns one blob of an item of a resource. An item of another resource is not found.
func (n *Node) Blob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) ([]byte, error) {
	at, err := n.locate(space, id)
	if err != nil {
		return nil, err
	}
	if d := at.entry.doc; d == nil || d.id != resource {
		return nil, fmt.Errorf("item %w", ErrNotFound)
	}
	it, err := n.readItem(at)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= len(it.Blobs) {
		return nil, fmt.Errorf("blob %w", ErrNotFound)
	}
	return n.readBlob(at, it, index)
}
