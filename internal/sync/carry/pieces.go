package carry

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Split cuts a live version into pieces of whole blobs. It returns nil if there would be only one.
func Split(m *protocol.Item) (pieces []*protocol.Piece) {
	from, start, end := 0, 0, 0
	for i, blob := range m.Item.Blobs {
		if end += int(blob.Size); end-start >= leastPiece && len(m.Payload)-end >= leastPiece/2 {
			pieces = append(pieces, &protocol.Piece{Flags: m.Flags, Item: m.Item, ID: m.Item.ID, From: from, More: true, Payload: m.Payload[start:end]})
			from, start = i+1, end
		}
	}
	if pieces == nil {
		return nil
	}
	return append(pieces, Rest(m, from))
}

// Rest returns the last piece of a version, which has its blobs from an index on.
func Rest(m *protocol.Item, from int) *protocol.Piece {
	return &protocol.Piece{Flags: m.Flags, Item: m.Item, ID: m.Item.ID, From: from, Payload: m.Payload[m.Item.BlobOffset(from):]}
}

// ErrLost reports a piece whose earlier ones are not here. Later ones of the same version are then ignored.
var ErrLost = errors.New("the earlier pieces of a version are missing")

// Assembler puts together the versions that come in pieces on one connection. The zero value has none.
type Assembler struct{ open []*assembly }

// assembly is a version of which some pieces have come. One with no item is being ignored.
type assembly struct {
	id      item.ID
	item    *item.Item
	next    int
	payload [][]byte
}

// Begin expects the pieces of a version whose signature has been checked.
func (a *Assembler) Begin(it *item.Item) { a.add(&assembly{id: it.ID, item: it}) }

// Ignore passes over the pieces of a version.
func (a *Assembler) Ignore(id item.ID) { a.add(&assembly{id: id}) }

func (a *Assembler) add(v *assembly) {
	a.drop(v.id)
	a.open = append(a.open, v)
	for a.bytes() > maxAssembledBytes || len(a.open) > maxAssemblies {
		a.open = slices.Delete(a.open, 0, 1)
	}
}

func (a *Assembler) drop(id item.ID) {
	a.open = slices.DeleteFunc(a.open, func(v *assembly) bool { return v.id == id })
}

func (a *Assembler) bytes() (sum int) {
	for _, v := range a.open {
		if v.item != nil {
			sum += len(v.item.Raw) + v.item.PayloadSize()
		}
	}
	return sum
}

// Add checks a piece against its version, and gives it its Item unless the version is being ignored.
// It returns the index of the next blob, and with the last piece the whole.
func (a *Assembler) Add(p *protocol.Piece) (next int, whole *protocol.Item, err error) {
	i := slices.IndexFunc(a.open, func(v *assembly) bool { return v.id == p.ID })
	if p.Item = nil; !p.More {
		defer a.drop(p.ID)
	}
	if i < 0 || a.open[i].item != nil && a.open[i].next != p.From {
		a.Ignore(p.ID)
		return 0, nil, ErrLost
	}
	v := a.open[i]
	if v.item == nil {
		return 0, nil, nil
	}
	if v.next, err = v.item.CheckBlobs(p.From, p.Payload); err != nil {
		return 0, nil, err
	}
	if v.next == p.From || p.More != (v.next < len(v.item.Blobs)) {
		return 0, nil, fmt.Errorf("%w: a piece is empty, or wrong about being the last", item.ErrMalformed)
	}
	if p.Item, v.payload = v.item, append(v.payload, p.Payload); !p.More {
		whole = &protocol.Item{Flags: p.Flags, Item: v.item, Payload: slices.Concat(v.payload...)}
	}
	return v.next, whole, nil
}
