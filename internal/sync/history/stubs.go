package history

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/pace"
)

// A device holds a stub in place of an item that the gate withholds from it. The stub counts in comparisons, but is
// sent to nobody, and what builds on it gets no receipt. The device asks for the item as soon as it is due.

// stubs are those of one scope.
type stubs struct {
	// list may have some that have been erased or replaced since.
	list  []*Entry
	retry pace.Backoff
	// records is how many the space had at the last review.
	records int
}

func (e *Entry) isLiveStub() bool { return e.Stub && !e.Erased }

// under reports whether an item may build on a stub.
func (x *stubs) under(e *Entry) bool {
	return slices.ContainsFunc(x.list, func(stub *Entry) bool { return stub.isLiveStub() && (stub.Doc == nil || stub.Doc == e.Doc) })
}

// reviewStubs follows anything that may have made an item due.
func (sc *Scope) reviewStubs() {
	if len(sc.stubs.list) > 0 {
		sc.stubs.retry.Start(sc.Space.effects.WakeIn(pace.CompareSoon))
	}
}

// TickStubs asks for the items that have become due.
func (sc *Scope) TickStubs() {
	s, x := sc.Space, &sc.stubs
	if len(x.list) == 0 || !sc.Held {
		return
	}
	isHead := func(e *Entry) bool { return e.isLiveStub() && e.Doc != nil && slices.Contains(e.Doc.Heads, e) }
	if x.records != s.auth.Graph().Len() || x.retry.At.IsZero() && slices.ContainsFunc(x.list, isHead) {
		x.records = s.auth.Graph().Len()
		sc.reviewStubs()
	}
	if !s.effects.Due(x.retry.At) {
		return
	}
	x.list, x.retry.At = slices.DeleteFunc(x.list, func(e *Entry) bool { return !e.isLiveStub() }), time.Time{}
	due := slices.DeleteFunc(slices.Clone(x.list), func(e *Entry) bool { return e.WithheldFrom(s.n.self) })
	if len(due) == 0 {
		return
	}
	x.retry.Again(s.effects.WakeIn)
	s.effects.Want(sc, IDs(due))
}

// WithheldFrom asks the gate's rule, by what this node holds. An item that cannot be read is not withheld.
func (e *Entry) WithheldFrom(device identity.DeviceID) bool {
	s := e.Scope.Space
	it, err := s.n.ReadStoredItem(e.ID, e.Ref, e.RawSize)
	return err == nil && gate.View{Graph: s.auth.Graph(), Editions: Editions{s}}.Withholds(device, it)
}

// Withheld reports whether a device is given no item that has one of some blobs of a document.
func (rd *Reader) Withheld(space authority.SpaceID, resource item.ResourceID, blobs []item.Origin, from identity.DeviceID) bool {
	n := rd.node
	n.process.Lock()
	defer n.process.Unlock()
	d, verdicts := n.OpenDocument(space, resource), map[*Entry]bool{nil: false}
	given := func(e *Entry) bool {
		if _, known := verdicts[e]; !known {
			verdicts[e] = !e.Erased && !e.WithheldFrom(from)
		}
		return verdicts[e]
	}
	return d != nil && slices.ContainsFunc(blobs, func(blob item.Origin) bool {
		return !given(d.Find(blob.Item)) && !slices.ContainsFunc(d.CopiesOf(blob), func(at BlobAt) bool { return given(at.Carrier) })
	})
}

// Swap follows the storing of a second copy, and reports whether that is an item in place of its stub, or the reverse.
func (e *Entry) Swap(st layout.Stored) bool {
	if e.Stub == st.Item.Stub {
		return false
	}
	s := e.Scope.Space
	s.account(e, -1)
	e.Stub, e.RawSize, e.Size = st.Item.Stub, st.RawSize, st.Size
	s.account(e, 1)
	if e.Stub {
		e.Scope.stubs.list = append(e.Scope.stubs.list, e)
	} else if e.Kind == item.Salvage {
		e.Doc.addCarrier(e, st.Item)
	}
	e.Scope.Hashes = nil
	return true
}
