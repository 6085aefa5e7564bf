package control

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/net/wire"
	"harborline/load/plan"
)

const (
	// pieceBytes is how much of a write a relay waits for before it passes that on.
	pieceBytes = 8 << 10
	// redialAfter is the wait for a peer that is not listening yet.
	redialAfter = 250 * time.Millisecond
)

// A frame is a kind, a number and perhaps some bytes.
const (
	// hello has the dialler's PeerID, and is sent back once it is known. The others have a WriteID.
	hello byte = iota
	piece
	lastPiece
	receipt

	headerSize = 5
)

func frameOf(kind byte, number int32, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(number)), data...)
}

// Observer is told what the nodes see, from many goroutines.
type Observer interface {
	Saved(author plan.PeerID, write plan.WriteID)
	Delivered(reader plan.PeerID, write plan.WriteID)
	Failed(peer plan.PeerID, err error)
}

// Network is what the nodes of one process share.
type Network struct {
	plan     *plan.Plan
	content  *plan.Content
	layout   *plan.Layout
	trees    []tree
	observer Observer
}

// New lays out the trees of a plan.
func New(p *plan.Plan, content *plan.Content, layout *plan.Layout, observer Observer) *Network {
	return &Network{p, content, layout, treesOf(p), observer}
}

func (n *Network) treeOf(write plan.WriteID) tree {
	return n.trees[n.plan.Scopes[n.plan.ScopeOf(write)].Space]
}

// Node stands in for one peer.
type Node struct {
	*Network
	id       plan.PeerID
	endpoint *wire.Endpoint
	// disk is where a root saves writes.
	disk *os.File

	mu       sync.Mutex
	outboxes map[plan.PeerID]*outbox
}

// Start runs a node until ctx ends. A community peer's listens, and keeps a file in its home.
func (n *Network) Start(ctx context.Context, id plan.PeerID, network wire.Network, home string) (_ *Node, err error) {
	node := &Node{Network: n, id: id, outboxes: map[plan.PeerID]*outbox{}}
	if node.endpoint, err = wire.New(wire.Config{Device: n.plan.Device(id), Network: network}); err != nil || !n.plan.Community(id) {
		return node, err
	}
	if err := os.MkdirAll(home, 0o700); err != nil {
		return nil, err
	}
	if node.disk, err = os.Create(filepath.Join(home, "writes")); err != nil {
		return nil, err
	}
	listener, err := node.endpoint.Listen(n.layout.Listen(id))
	if err != nil {
		return nil, errors.Join(err, node.disk.Close())
	}
	go func() {
		err := node.endpoint.Serve(ctx, listener, func(c *wire.Conn) { node.receive(c, newOutbox(ctx, c)) })
		if err = errors.Join(err, node.disk.Close()); ctx.Err() == nil {
			n.observer.Failed(id, fmt.Errorf("stopped listening: %w", err))
		}
	}()
	return node, nil
}

// Connect makes all the node's connections, which then stay open.
func (n *Node) Connect(ctx context.Context) error {
	for _, t := range n.trees {
		for _, to := range t.dialledBy(n.id) {
			for n.outbox(to) == nil {
				if err := n.dial(ctx, to); err != nil && await.Sleep(ctx, redialAfter) != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (n *Node) dial(ctx context.Context, to plan.PeerID) error {
	c, err := n.endpoint.Dial(ctx, n.layout.Address(to), wire.Sync, n.plan.Device(to).ID())
	if err != nil {
		return err
	}
	if err = c.WriteFrame(frameOf(hello, int32(n.id), nil)); err == nil {
		_, err = c.ReadFrame()
	}
	if err != nil {
		return errors.Join(err, c.Close())
	}
	out := newOutbox(ctx, c)
	n.meet(to, out)
	go n.receive(c, out)
	return nil
}

func (n *Node) meet(peer plan.PeerID, out *outbox) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.outboxes[peer] = out
}

func (n *Node) outbox(to plan.PeerID) *outbox {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.outboxes[to]
}

// Write sends a write's new blobs to the root of its space.
func (n *Node) Write(id plan.WriteID) {
	root, data := n.outbox(n.treeOf(id).relays[0]), n.content.AppendAdded(nil, id)
	for ; len(data) > pieceBytes; data = data[pieceBytes:] {
		root.add(frameOf(piece, int32(id), data[:pieceBytes]))
	}
	root.add(frameOf(lastPiece, int32(id), data))
}

// passing is a write of which more is to come.
type passing struct {
	data []byte
	next []*outbox
}

// receive follows a connection until it ends. What its end cuts short is reported as never delivered.
func (n *Node) receive(c *wire.Conn, back *outbox) {
	open := map[plan.WriteID]*passing{}
	for {
		frame, err := c.ReadFrame()
		if err != nil || len(frame) < headerSize {
			return
		}
		number := binary.BigEndian.Uint32(frame[1:])
		switch id := plan.WriteID(number); {
		case frame[0] == hello:
			n.meet(plan.PeerID(number), back)
			back.add(frame)
		case int64(number) >= int64(len(n.plan.Writes)):
			n.observer.Failed(n.id, errors.New("a peer plays another plan"))
			return
		case frame[0] == receipt:
			n.observer.Saved(n.id, id)
		default:
			if open[id] == nil {
				open[id] = &passing{make([]byte, 0, n.content.AddedSize(id)), n.nextOf(id)}
			}
			p := open[id]
			for _, out := range p.next {
				out.add(frame)
			}
			if p.data = append(p.data, frame[headerSize:]...); frame[0] == lastPiece {
				delete(open, id)
				n.finish(id, p.data, back)
			}
		}
	}
}

// nextOf returns where this node passes a write on to. It knows from the plan which devices are online and may read it.
func (n *Node) nextOf(id plan.WriteID) (next []*outbox) {
	write := n.plan.Writes[id]
	for _, to := range n.treeOf(id).below(n.id) {
		if !n.plan.Community(to) {
			_, online := plan.Find(n.plan.Peers[to].Sessions, write.At)
			_, permitted := plan.Find(n.plan.Access(n.plan.Peers[to].Person)[n.plan.ScopeOf(id)], write.At)
			if !online || !permitted || to == write.Author {
				continue
			}
		}
		next = append(next, n.outbox(to))
	}
	return slices.DeleteFunc(next, func(out *outbox) bool { return out == nil })
}

// finish has a device compare a whole write with the plan, and a root save it.
func (n *Node) finish(id plan.WriteID, data []byte, back *outbox) {
	switch {
	case !n.plan.Community(n.id):
		if found, _ := n.content.Identify(n.plan.Writes[id].Doc, data, nil); found != id {
			n.observer.Failed(n.id, errors.New("a write came with other bytes than its author sent"))
			return
		}
		n.observer.Delivered(n.id, id)
	case n.id == n.treeOf(id).relays[0]:
		_, err := n.disk.Write(data)
		if err = errors.Join(err, n.disk.Sync()); err != nil {
			n.observer.Failed(n.id, err)
			return
		}
		back.add(frameOf(receipt, int32(id), nil))
	}
}

// outbox is the frames that wait for one connection, so that a slow reader holds up no other.
type outbox struct {
	bell   await.Bell
	mu     sync.Mutex
	frames [][][]byte
}

func newOutbox(ctx context.Context, c *wire.Conn) *outbox {
	o := &outbox{bell: await.NewBell()}
	go func() {
		defer c.Close()
		for {
			select {
			case <-ctx.Done():
				return
			case <-o.bell:
			}
			if c.WriteFrames(o.take()) != nil {
				return
			}
		}
	}()
	return o
}

func (o *outbox) add(frame []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.frames = append(o.frames, [][]byte{frame})
	o.bell.Ring()
}

func (o *outbox) take() (frames [][][]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	frames, o.frames = o.frames, nil
	return frames
}
