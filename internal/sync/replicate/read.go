package replicate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Reader reads a node's items and blobs for its own user. It shows only scopes that the node may hold.
type Reader struct{ node *Node }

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
	return location{e, e.ref, e.apart, int(e.rawSize), e.bare()}
}

// read returns an item and its blobs, checked against the store's checksum. A bare one is checked against its ID, which leaves out the signature.
func (rd *Reader) read(at location) (*item.Item, []byte, error) {
	if at.bare {
		it, err := rd.readItem(at)
		return it, nil, err
	}
	body, err := rd.node.cfg.Store.Read(at.ref)
	if err == nil && len(body) < at.rawSize {
		err = store.ErrCorrupt
	}
	if err != nil {
		return nil, nil, rd.unreadable(at, err)
	}
	raw, payload := body[:at.rawSize:at.rawSize], body[at.rawSize:]
	if at.apart != 0 {
		if payload, err = rd.node.cfg.Store.Read(at.apart); err != nil {
			return nil, nil, rd.unreadable(at, err)
		}
	}
	it, err := rd.parse(at, raw)
	return it, payload, err
}

// readItem returns an item without its blobs, checked against its ID.
func (rd *Reader) readItem(at location) (*item.Item, error) {
	raw, err := rd.node.cfg.Store.ReadAt(at.ref, 0, at.rawSize)
	if err != nil {
		return nil, rd.unreadable(at, err)
	}
	return rd.parse(at, raw)
}

func (rd *Reader) parse(at location, raw []byte) (*item.Item, error) {
	it, err := item.Parse(raw)
	if err != nil || it.ID != at.entry.id {
		return nil, rd.unreadable(at, store.ErrCorrupt)
	}
	return it, nil
}

// readBlob returns one of an item's blobs, checked against its hash.
func (rd *Reader) readBlob(at location, it *item.Item, i int) ([]byte, error) {
	ref, start := at.ref, at.rawSize
	if at.bare {
		return nil, ErrNotHere
	} else if at.apart != 0 {
		ref, start = at.apart, 0
	}
	data, err := rd.node.cfg.Store.ReadAt(ref, start+it.BlobOffset(i), int(it.Blobs[i].Size))
	if err == nil && item.HashBlob(data) != it.Blobs[i].ID {
		err = store.ErrCorrupt
	}
	if err != nil {
		return nil, rd.unreadable(at, err)
	}
	return data, nil
}

// exhausted reports an error that says nothing about the disk. A flood of connections causes it.
func exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// unreadable marks an item as damaged: a disk that cannot return it has lost it. Whatever would read it
// again relies on that, so only a move, a lack of descriptors or the node's end leaves it unmarked.
func (rd *Reader) unreadable(at location, err error) error {
	n := rd.node
	n.lock()
	defer n.unlock()
	switch {
	case n.closed:
		return ErrClosed
	case exhausted(err):
		return err
	case at.entry.ref != at.ref || at.entry.location().apart != at.apart:
		return errMoved
	case at.entry.erased: // It is in no digest, and is not fetched again.
		at.entry.damaged = true
		return fmt.Errorf("item %w", ErrNotFound)
	}
	d := &at.entry.scope.s.damage
	if d.found(at.entry); !d.awaited[at.entry] {
		return fmt.Errorf("%w (%w)", ErrBeyondRepair, err)
	}
	return fmt.Errorf("%w (%w)", ErrDamaged, err)
}

func (rd *Reader) locate(space authority.SpaceID, id item.ID) (location, error) {
	n := rd.node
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

// Holds reports whether an item is here to be read, as far as is known without reading it.
func (rd *Reader) Holds(space authority.SpaceID, id item.ID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, id)
	return err == nil && !e.erased && !e.damaged && !e.stub
}

// Item returns a held item.
func (rd *Reader) Item(space authority.SpaceID, id item.ID) (it *item.Item, _ error) {
	err := reading(rd.locate, space, id, func(at location) (err error) {
		it, err = rd.readItem(at)
		return err
	})
	return it, err
}

// Load returns a held item and its blobs, which it fetches if they are not here.
func (rd *Reader) Load(space authority.SpaceID, id item.ID) (it *item.Item, blobs []byte, _ error) {
	err := reading(rd.locateBlobs, space, id, func(at location) (err error) {
		it, blobs, err = rd.read(at)
		return err
	})
	return it, blobs, err
}

// Blob returns one blob of an item of a resource, and fetches it if it is not here or is damaged. An item of another resource is not found.
func (rd *Reader) Blob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) ([]byte, error) {
	data, err := rd.blob(rd.locateBlobs, space, resource, id, index)
	if errors.Is(err, ErrDamaged) {
		if at, _, _, lost := rd.locateBlob(space, resource, id, index); lost == nil && rd.node.awaitRepair(at.entry) {
			return rd.blob(rd.locateBlobs, space, resource, id, index)
		}
	}
	return data, err
}

// HeldBlob is Blob, but fetches nothing and does not count as a use of the document.
func (rd *Reader) HeldBlob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) ([]byte, error) {
	return rd.blob(rd.locate, space, resource, id, index)
}

func (rd *Reader) blob(find func(authority.SpaceID, item.ID) (location, error), space authority.SpaceID, resource item.ResourceID, id item.ID, index int) (data []byte, _ error) {
	first := index
	carrier := func(space authority.SpaceID, id item.ID) (at location, err error) {
		var inLimbo bool
		if at, index, inLimbo, err = rd.locateBlob(space, resource, id, first); err != nil || inLimbo {
			return at, err
		}
		return find(space, at.entry.id)
	}
	err := reading(carrier, space, id, func(at location) error {
		it, err := rd.readItem(at)
		if err != nil {
			return err
		}
		if index < 0 || index >= len(it.Blobs) {
			return fmt.Errorf("blob %w", ErrNotFound)
		}
		data, err = rd.readBlob(at, it, index)
		return err
	})
	return data, err
}

// Prefetch says that the blobs of some items are about to be read. Those that are not here are asked for at once.
func (rd *Reader) Prefetch(space authority.SpaceID, list []item.ID) {
	n := rd.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		s.blobs.demand(s.entries(list))
	}
}

// AwaitBlobs returns once an item's blobs are here, or fails with ErrNotHere.
func (rd *Reader) AwaitBlobs(space authority.SpaceID, id item.ID) error {
	_, err := rd.locateBlobs(space, id)
	return err
}

// locateBlobs is locate for a reader of blobs. It waits for them if they are not here.
func (rd *Reader) locateBlobs(space authority.SpaceID, id item.ID) (at location, _ error) {
	n := rd.node
	var asked bool
	var failures uint64
	err := n.wait(context.Background(), func() (*broadcast, error) {
		e, err := n.readable(space, id)
		if err != nil {
			return nil, err
		}
		if at = e.location(); e.doc != nil {
			e.doc.use()
		}
		s := e.scope.s
		if !asked {
			asked, failures = true, s.asking.unread
		}
		// Blobs that came may have been dropped again before this reader woke.
		if e.bare() && failures == s.asking.unread && !e.demanded() {
			s.blobs.demand(e.readAhead())
		}
		switch {
		case !e.bare():
			return nil, nil
		case n.cfg.NeverWait || !e.demanded():
			return nil, ErrNotHere
		}
		return &n.fetches.changed, nil
	})
	return at, err
}

// Bare reports whether an item is here without its blobs.
func (rd *Reader) Bare(space authority.SpaceID, id item.ID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, id)
	return err == nil && e.bare()
}

// Arrived reports whether a version is here, and no BlobsAdded is to follow. One that is erased or only previewed is not here.
func (rd *Reader) Arrived(space authority.SpaceID, id item.ID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, id)
	return err == nil && !e.early
}

// Carrier returns the item that has a blob of a resource now, and the blob's position in it.
func (rd *Reader) Carrier(space authority.SpaceID, resource item.ResourceID, blob item.Origin) (*item.Item, int, error) {
	at, index, _, err := rd.locateBlob(space, resource, blob.Item, int(blob.Index))
	if err != nil {
		return nil, 0, err
	}
	it, err := rd.readItem(at)
	return it, index, err
}

// locateBlob finds a blob where it was first carried or, once that item is erased, in a salvage. Failing those, it may be in limbo.
func (rd *Reader) locateBlob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) (_ location, _ int, inLimbo bool, _ error) {
	n := rd.node
	n.lock()
	defer n.unlock()
	d := n.anyDocument(space, resource)
	if d == nil {
		return location{}, 0, false, fmt.Errorf("item %w", ErrNotFound)
	}
	e := d.find(id)
	if gone := e == nil || e.erased || e.stub; gone || e.bare() && d.haunted() {
		copies := d.copiesOf(item.Origin{Item: id, Index: uint16(index)})
		i := slices.IndexFunc(copies, func(p blobAt) bool { return !p.carrier.erased && !p.carrier.bare() })
		if i < 0 && gone && len(copies) > 0 {
			i = max(0, slices.IndexFunc(copies, func(p blobAt) bool { return !p.carrier.erased }))
		}
		if i >= 0 {
			e, index = copies[i].carrier, copies[i].index
		}
	}
	if e == nil && d.haunted() || e != nil && e.erased && e.bare() {
		return location{}, 0, false, ErrContentGone
	} else if e == nil {
		return location{}, 0, false, fmt.Errorf("item %w", ErrNotFound)
	}
	if e.stub {
		return location{}, 0, false, ErrNotHere
	}
	return e.location(), index, e.erased, nil
}

// Envelopes lists the held envelopes of an epoch for one device.
func (rd *Reader) Envelopes(space authority.SpaceID, epoch item.ID, to identity.DeviceID) []item.ID {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, epoch)
	if err != nil {
		return nil
	}
	return ids(e.scope.s.envelopes[address{e, to}])
}
