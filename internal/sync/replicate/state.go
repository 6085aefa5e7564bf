package replicate

import (
	"context"
	"errors"
	"fmt"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// State is how safe a write is.
type State uint8

// The states, in ascending order.
const (
	// Pending is not yet durable anywhere that this node knows of.
	Pending State = iota
	// Local is durable on this node.
	Local
	// Saved is also durable on another permitted peer.
	Saved
	// Replicated is also durable on every host of the space.
	Replicated
)

func (st State) String() string { return [...]string{"pending", "local", "saved", "replicated"}[st] }

func (e *entry) state() State {
	switch {
	case e.own() && e.ref > e.scope.s.n.disk.durable:
		return Pending
	case !e.own() && e.inDoubt(), e.cutOff() && e.scope.held && !e.supported:
		return Local
	case e.replicated():
		return Replicated
	case e.saved():
		return Saved
	}
	return Local
}

// ErrCutOff is a write that was not saved while its author could still write.
var ErrCutOff = errors.New("your right to write there ended before it was saved, so it may be set aside for review")

// cutOff reports whether an entry is a version that this device wrote under a grant that has since ended.
func (e *entry) cutOff() bool { return e.kind == item.Version && e.own() && !e.signer.live }

// mayBeSetAside reports whether a receipt says nothing of an unsaved version's fate. Peers take such a version
// to keep it for review. Only a vouch makes it count, and none reaches a device that has lost the scope.
func (e *entry) mayBeSetAside() bool {
	return !e.saved() && e.cutOff() && (!e.scope.held || e.scope.staleSupport)
}

// Writes says how safe a node's writes are.
type Writes struct {
	node *Node
	// awaited fires for an item when its state changes.
	awaited  map[*entry]*broadcast
	settling settling
}

// State returns how safe an item is known to be, even in a scope that has just been lost.
// Another device's counts as saved, unless it is in doubt.
func (ws *Writes) State(space authority.SpaceID, id item.ID) State {
	n := ws.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		if e := s.item(id); e != nil {
			return e.state()
		}
	}
	return Pending
}

// Await waits until an item has reached a state, and returns the state that it is
// in. If the context ends first, the error wraps the context's. If the item is erased first, it wraps [ErrNotFound].
// A version that is [Writes.Remade] is as safe as the one that stands for it.
func (ws *Writes) Await(ctx context.Context, space authority.SpaceID, id item.ID, want State) (State, error) {
	state, err := ws.await(ctx, space, id, want)
	if errors.Is(err, ErrNotFound) {
		if now := ws.Remade(Placed{Version: id}); now.Version != id {
			return ws.Await(ctx, now.Space, now.Version, want)
		}
	}
	return state, err
}

func (ws *Writes) await(ctx context.Context, space authority.SpaceID, id item.ID, want State) (State, error) {
	n := ws.node
	var e *entry
	var state State
	asked := false
	err := n.wait(ctx, func() (*broadcast, error) {
		if e == nil {
			if s := n.spaces[space]; s != nil {
				e = s.item(id)
			}
			if e == nil {
				return nil, fmt.Errorf("item %w", ErrNotFound)
			}
		}
		s := e.scope.s
		if state = e.state(); state >= want {
			return nil, nil
		}
		if e.erased { // No receipt will come.
			return nil, fmt.Errorf("item %w, since it has been erased meanwhile", ErrNotFound)
		}
		if state == Pending {
			n.disk.wantSyncTo(e.ref)
			return ws.awaiting(e), n.disk.err
		}
		if state == Local && e.cutOff() && (!e.scope.held || !e.supported && !e.scope.staleSupport) {
			return nil, ErrCutOff
		}
		if e.lacksContent() {
			return nil, ErrContentGone
		}
		if (state == Saved || e.kind != item.Version) && !asked { // Only a version's first receipt comes unasked.
			if asked = true; !e.own() {
				s.outbox.track(e)
			}
			s.outbox.retry.start(s, 0)
		}
		return ws.awaiting(e), nil
	})
	if trouble := ws.stopAwaiting(e); err != nil {
		err = errors.Join(err, trouble)
	}
	return state, err
}

// wakeAll has every wait look again, after a change that concerns many items.
func (ws *Writes) wakeAll() {
	for _, b := range ws.awaited {
		b.fire()
	}
}

// awaiting returns what fires when an item's state changes.
func (ws *Writes) awaiting(e *entry) *broadcast {
	if ws.awaited[e] == nil {
		ws.awaited[e] = &broadcast{}
	}
	return ws.awaited[e]
}

// stopAwaiting ends a wait for an item, which may be nil, and returns what may have held it up.
func (ws *Writes) stopAwaiting(e *entry) error {
	if e == nil {
		return nil
	}
	ws.node.lock()
	defer ws.node.unlock()
	ws.awaited[e].fire() // Anyone else who waits for it makes a new one.
	delete(ws.awaited, e)
	return e.scope.s.reporter.trouble()
}

// Unsaved lists this device's versions in a scope that are not saved. Handing one over after the loss of the scope does not save it.
func (ws *Writes) Unsaved(space authority.SpaceID, scope authority.ScopeID) []item.ID {
	n := ws.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		for _, sc := range s.scopes {
			if sc.id == scope {
				return sc.unsaved()
			}
		}
	}
	return nil
}

func (sc *scope) unsaved() (list []item.ID) {
	for _, e := range sc.s.outbox.list {
		if e.kind == item.Version && !e.saved() && !e.erased && e.scope == sc {
			list = append(list, e.id)
		}
	}
	for _, st := range sc.s.unsavedStranded() {
		if st.item.Scope == sc.id {
			list = append(list, st.item.ID)
		}
	}
	return list
}
