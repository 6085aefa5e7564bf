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
	entry *entry
	// apart is where the blobs are, unless that is with the item.
	ref, apart store.Ref
	rawSize    int
	// bare is set if the blobs are not here, or not wanted.
	bare bool
}

func (e *entry) location() location {
	return location{e, e.ref, e.scope.s.blobs.apart[e], int(e.rawSize), e.bare()}
}

// read returns an item and its blobs, checked against the store's checksum. A bare one is checked against its ID, which leaves out the signature.
func (n *Node) read(at location) (*item.Item, []byte, error) {
	if at.bare {
		it, err := n.readItem(at)
		return it, nil, err
	}
	body, err := n.cfg.Store.Read(at.ref)
	if err == nil && len(body) < at.rawSize {
		err = store.ErrCorrupt
	}
	if err != nil {
		return nil, nil, n.unreadable(at, err)
	}
	raw, payload := body[:at.rawSize:at.rawSize], body[at.rawSize:]
	if at.apart != 0 {
		if payload, err = n.cfg.Store.Read(at.apart); err != nil {
			return nil, nil, n.unreadable(at, err)
		}
	}
	it, err := n.parse(at, raw)
	return it, payload, err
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
	ref, start := at.ref, at.rawSize
	if at.bare {
		return nil, ErrNotHere
	} else if at.apart != 0 {
		ref, start = at.apart, 0
	}
	data, err := n.cfg.Store.ReadAt(ref, start+it.BlobOffset(i), int(it.Blobs[i].Size))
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
	case at.entry.ref != at.ref || at.entry.location().apart != at.apart:
		return errMoved
	}
	at.entry.setDamaged(true)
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

// reading finds an item and reads it, again if it moves meanwhile.
func reading(find func(authority.SpaceID, item.ID) (location, error), space authority.SpaceID, id item.ID, read func(location) error) error {
	for {
		at, err := find(space, id)
		if err == nil {
			err = read(at)
		}
		if !errors.Is(err, errMoved) {
			return err
		}
	}
}

// Item returns a held item.
func (n *Node) Item(space authority.SpaceID, id item.ID) (it *item.Item, _ error) {
	err := reading(n.locate, space, id, func(at location) (err error) {
		it, err = n.readItem(at)
		return err
	})
	return it, err
}

// Load returns a held item and its blobs, which it fetches if they are not here.
func (n *Node) Load(space authority.SpaceID, id item.ID) (it *item.Item, blobs []byte, _ error) {
	err := reading(n.locateBlobs, space, id, func(at location) (err error) {
		it, blobs, err = n.read(at)
		return err
	})
	return it, blobs, err
}

// Blob returns one blob of an item of a resource, and fetches it if it is not here. An item of another resource is not found.
func (n *Node) Blob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) ([]byte, error) {
	return n.blob(n.locateBlobs, space, resource, id, index)
}

// HeldBlob is Blob, but fetches nothing and does not count as a use of the document.
func (n *Node) HeldBlob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) ([]byte, error) {
	return n.blob(n.locate, space, resource, id, index)
}

func (n *Node) blob(find func(authority.SpaceID, item.ID) (location, error), space authority.SpaceID, resource item.ResourceID, id item.ID, index int) (data []byte, _ error) {
	first := index
	carrier := func(space authority.SpaceID, id item.ID) (at location, err error) {
		var inLimbo bool
		if at, index, inLimbo, err = n.locateBlob(space, resource, id, first); err != nil || inLimbo {
			return at, err
		}
		return find(space, at.entry.id)
	}
	err := reading(carrier, space, id, func(at location) error {
		it, err := n.readItem(at)
		if err != nil {
			return err
		}
		if index < 0 || index >= len(it.Blobs) {
			return fmt.Errorf("blob %w", ErrNotFound)
		}
		data, err = n.readBlob(at, it, index)
		return err
	})
	return data, err
}
