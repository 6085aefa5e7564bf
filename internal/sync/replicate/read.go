package replicate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Reader reads a node's items and blobs for its own user. It shows only scopes that the node may hold.
type Reader struct {
	history.Reader
	node *Node
}

// read returns an item and its blobs, checked against the store's checksum. A bare one is checked against its ID, which leaves out the signature.
func (rd *Reader) read(at history.Location) (*item.Item, []byte, error) {
	if at.Bare {
		it, err := rd.readItem(at)
		return it, nil, err
	}
	body, err := rd.node.cfg.Store.Read(at.Ref)
	if err == nil && len(body) < at.RawSize {
		err = store.ErrCorrupt
	}
	if err != nil {
		return nil, nil, rd.unreadable(at, err)
	}
	raw, payload := body[:at.RawSize:at.RawSize], body[at.RawSize:]
	if at.Apart != 0 {
		if payload, err = rd.node.cfg.Store.Read(at.Apart); err != nil {
			return nil, nil, rd.unreadable(at, err)
		}
	}
	it, err := rd.parse(at, raw)
	return it, payload, err
}

// readItem returns an item without its blobs, checked against its ID.
func (rd *Reader) readItem(at history.Location) (*item.Item, error) {
	raw, err := rd.node.cfg.Store.ReadAt(at.Ref, 0, at.RawSize)
	if err != nil {
		return nil, rd.unreadable(at, err)
	}
	return rd.parse(at, raw)
}

func (rd *Reader) parse(at history.Location, raw []byte) (*item.Item, error) {
	it, err := item.Parse(raw)
	if err != nil || it.ID != at.Entry.ID {
		return nil, rd.unreadable(at, store.ErrCorrupt)
	}
	return it, nil
}

// readBlob returns one of an item's blobs, checked against its hash.
func (rd *Reader) readBlob(at history.Location, it *item.Item, i int) ([]byte, error) {
	ref, start := at.Ref, at.RawSize
	if at.Bare {
		return nil, ErrNotHere
	} else if at.Apart != 0 {
		ref, start = at.Apart, 0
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
func (rd *Reader) unreadable(at history.Location, err error) error {
	n := rd.node
	n.lock()
	defer n.unlock()
	switch {
	case n.closed:
		return ErrClosed
	case exhausted(err):
		return err
	case at.Entry.Ref != at.Ref || at.Entry.Location().Apart != at.Apart:
		return errMoved
	case at.Entry.Erased: // It is in no digest, and is not fetched again.
		at.Entry.Damaged = true
		return fmt.Errorf("item %w", ErrNotFound)
	}
	d := &spaceOf(at.Entry.Scope.Space).damage
	if d.found(at.Entry); !d.awaited[at.Entry] {
		return fmt.Errorf("%w (%w)", ErrBeyondRepair, err)
	}
	return fmt.Errorf("%w (%w)", ErrDamaged, err)
}

func (rd *Reader) locate(space authority.SpaceID, id item.ID) (history.Location, error) {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.history.Readable(space, id)
	if err != nil {
		return history.Location{}, err
	}
	return e.Location(), nil
}

// reading finds an item and reads it, again if it moves meanwhile.
func reading(find func(authority.SpaceID, item.ID) (history.Location, error), space authority.SpaceID, id item.ID, read func(history.Location) error) error {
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

// Holds reports whether some items are all here to be read, as far as is known without reading them.
func (rd *Reader) Holds(space authority.SpaceID, ids ...item.ID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	for _, id := range ids {
		if e, err := n.history.Readable(space, id); err != nil || e.Erased || e.Damaged || e.Stub {
			return false
		}
	}
	return true
}

// Item returns a held item.
func (rd *Reader) Item(space authority.SpaceID, id item.ID) (it *item.Item, _ error) {
	err := reading(rd.locate, space, id, func(at history.Location) (err error) {
		it, err = rd.readItem(at)
		return err
	})
	return it, err
}

// Load returns a held item and its blobs, which it fetches if they are not here.
func (rd *Reader) Load(space authority.SpaceID, id item.ID) (it *item.Item, blobs []byte, _ error) {
	err := reading(rd.locateBlobs, space, id, func(at history.Location) (err error) {
		it, blobs, err = rd.read(at)
		return err
	})
	return it, blobs, err
}

// Blob returns one blob of an item of a resource, and fetches it if it is not here or is damaged. An item of another resource is not found.
func (rd *Reader) Blob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) ([]byte, error) {
	data, err := rd.blob(rd.locateBlobs, space, resource, id, index)
	if errors.Is(err, ErrDamaged) {
		if at, _, _, lost := rd.locateBlob(space, resource, id, index); lost == nil && rd.node.awaitRepair(at.Entry) {
			return rd.blob(rd.locateBlobs, space, resource, id, index)
		}
	}
	return data, err
}

// HeldBlob is Blob, but fetches nothing and does not count as a use of the document.
func (rd *Reader) HeldBlob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) ([]byte, error) {
	return rd.blob(rd.locate, space, resource, id, index)
}

func (rd *Reader) blob(find func(authority.SpaceID, item.ID) (history.Location, error), space authority.SpaceID, resource item.ResourceID, id item.ID, index int) (data []byte, _ error) {
	first := index
	carrier := func(space authority.SpaceID, id item.ID) (at history.Location, err error) {
		var inLimbo bool
		if at, index, inLimbo, err = rd.locateBlob(space, resource, id, first); err != nil || inLimbo {
			return at, err
		}
		return find(space, at.Entry.ID)
	}
	err := reading(carrier, space, id, func(at history.Location) error {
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
		s.backfill.demand(s.Entries(list))
	}
}

// AwaitBlobs returns once an item's blobs are here, or fails with ErrNotHere.
func (rd *Reader) AwaitBlobs(space authority.SpaceID, id item.ID) error {
	_, err := rd.locateBlobs(space, id)
	return err
}

// locateBlobs is locate for a reader of blobs. It waits for them if they are not here.
func (rd *Reader) locateBlobs(space authority.SpaceID, id item.ID) (at history.Location, _ error) {
	n := rd.node
	var asked bool
	var failures uint64
	err := n.wait(context.Background(), func() (*broadcast, error) {
		e, err := n.history.Readable(space, id)
		if err != nil {
			return nil, err
		}
		if at = e.Location(); e.Doc != nil {
			useDocument(e.Doc)
		}
		s := spaceOf(e.Scope.Space)
		if !asked {
			asked, failures = true, s.asking.unread
		}
		// Blobs that came may have been dropped again before this reader woke.
		if e.Bare() && failures == s.asking.unread && !isDemanded(e) {
			s.backfill.demand(e.ReadAhead())
		}
		switch {
		case !e.Bare():
			return nil, nil
		case !isDemanded(e) && s.asking.unreadLate:
			return nil, ErrContentLate
		case n.cfg.NeverWait || !isDemanded(e):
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
	e, err := n.history.Readable(space, id)
	return err == nil && e.Bare()
}

// Arrived reports whether a version is here, and no BlobsAdded is to follow. One that is erased or only previewed is not here.
func (rd *Reader) Arrived(space authority.SpaceID, id item.ID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.history.Readable(space, id)
	return err == nil && !e.Early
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
func (rd *Reader) locateBlob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) (_ history.Location, _ int, inLimbo bool, _ error) {
	n := rd.node
	n.lock()
	defer n.unlock()
	d := n.history.AnyDocument(space, resource)
	if d == nil {
		return history.Location{}, 0, false, fmt.Errorf("item %w", ErrNotFound)
	}
	e := d.Find(id)
	if gone := e == nil || e.Erased || e.Stub; gone || e.Bare() && d.Haunted() {
		copies := d.CopiesOf(item.Origin{Item: id, Index: uint16(index)})
		i := slices.IndexFunc(copies, func(p history.BlobAt) bool { return !p.Carrier.Erased && !p.Carrier.Bare() })
		if i < 0 && gone && len(copies) > 0 {
			i = max(0, slices.IndexFunc(copies, func(p history.BlobAt) bool { return !p.Carrier.Erased }))
		}
		if i >= 0 {
			e, index = copies[i].Carrier, copies[i].Index
		}
	}
	switch {
	case e == nil && d.ErasedID(id), e != nil && e.Erased && e.Bare():
		return history.Location{}, 0, false, ErrContentGone
	case e == nil && d.Haunted():
		return history.Location{}, 0, false, ErrContentAway
	case e == nil:
		return history.Location{}, 0, false, fmt.Errorf("item %w", ErrNotFound)
	case e.Stub:
		return history.Location{}, 0, false, ErrNotHere
	}
	return e.Location(), index, e.Erased, nil
}

// Envelopes lists the held envelopes of an epoch for one device.
func (rd *Reader) Envelopes(space authority.SpaceID, epoch item.ID, to identity.DeviceID) []item.ID {
	n := rd.node
	n.lock()
	defer n.unlock()
	e, err := n.history.Readable(space, epoch)
	if err != nil {
		return nil
	}
	return history.IDs(e.Scope.Space.Envelopes[history.Address{Epoch: e, To: to}])
}
