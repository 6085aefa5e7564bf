package replicate

import (
	"context"
	"errors"
	"fmt"

	"harborline/internal/authority"
	"harborline/internal/sync/history"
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

func stateOf(e *history.Entry) State {
	switch {
	case e.Own() && e.Ref > spaceOf(e.Scope.Space).n.disk.durable:
		return Pending
	case !e.Own() && e.InDoubt(), e.Revoked() && e.Scope.Held && !e.Supported:
		return Local
	case e.Replicated():
		return Replicated
	case e.Saved():
		return Saved
	}
	return Local
}

// ErrCutOff is a write that was not saved while its author could still write.
var ErrCutOff = errors.New("your right to write there ended before it was saved, so it may be set aside for review")

// Writes says how safe a node's writes are.
type Writes struct {
	node *Node
	// awaited fires for an item when its state changes.
	awaited  map[*history.Entry]*broadcast
	settling settling
}

// State returns how safe an item is known to be, even in a scope that has just been lost.
// Another device's counts as saved, unless it is in doubt.
func (ws *Writes) State(space authority.SpaceID, id item.ID) State {
	n := ws.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		if e := s.Item(id); e != nil {
			return stateOf(e)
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
	var e *history.Entry
	var state State
	asked := false
	err := n.wait(ctx, func() (*broadcast, error) {
		if e == nil {
			if s := n.spaces[space]; s != nil {
				e = s.Item(id)
			}
			if e == nil {
				return nil, fmt.Errorf("item %w", ErrNotFound)
			}
		}
		s := spaceOf(e.Scope.Space)
		if state = stateOf(e); state >= want {
			return nil, nil
		}
		if e.Erased { // No receipt will come.
			return nil, fmt.Errorf("item %w, since it has been erased meanwhile", ErrNotFound)
		}
		if state == Pending {
			n.disk.wantSyncTo(e.Ref)
			return ws.awaiting(e), n.disk.err
		}
		if state == Local && e.Revoked() && (!e.Scope.Held || !e.Supported && !e.Scope.StaleSupport) {
			return nil, ErrCutOff
		}
		if e.LacksContent() {
			return nil, ErrContentGone
		}
		if (state == Saved || e.Kind != item.Version) && !asked { // Only a version's first receipt comes unasked.
			if asked = true; !e.Own() {
				s.outbox.track(e)
			}
			s.outbox.retry.Start(s.wakeIn(0))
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
func (ws *Writes) awaiting(e *history.Entry) *broadcast {
	if ws.awaited[e] == nil {
		ws.awaited[e] = &broadcast{}
	}
	return ws.awaited[e]
}

// stopAwaiting ends a wait for an item, which may be nil, and returns what may have held it up.
func (ws *Writes) stopAwaiting(e *history.Entry) error {
	if e == nil {
		return nil
	}
	ws.node.lock()
	defer ws.node.unlock()
	ws.awaited[e].fire() // Anyone else who waits for it makes a new one.
	delete(ws.awaited, e)
	return spaceOf(e.Scope.Space).reporter.trouble()
}

// Unsaved lists this device's versions in a scope that are not saved. Handing one over after the loss of the scope does not save it.
func (ws *Writes) Unsaved(space authority.SpaceID, scope authority.ScopeID) []item.ID {
	n := ws.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		for _, sc := range s.Scopes {
			if sc.ID == scope {
				return unsavedIn(sc)
			}
		}
	}
	return nil
}

func unsavedIn(sc *history.Scope) (list []item.ID) {
	for _, e := range spaceOf(sc.Space).outbox.list {
		if e.Kind == item.Version && !e.Saved() && !e.Erased && e.Scope == sc {
			list = append(list, e.ID)
		}
	}
	for _, st := range spaceOf(sc.Space).unsavedStranded() {
		if st.Item.Scope == sc.ID {
			list = append(list, st.Item.ID)
		}
	}
	return list
}

// wake has those who wait for an item look again.
func (ws *Writes) wake(e *history.Entry) { ws.awaited[e].fire() }
