package digest

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// node is a binary radix tree over keys. Its shape depends only on its members:
// up to leafSize of them form a leaf, and more are split at the first bit in
// which they differ. No choice of ranks makes it deeper than a key has bits.
type node struct {
	keys   []key  // of a leaf, sorted
	fork   *fork  // nil for a leaf
	block  *block // set for a leaf that stands for a block, whose keys are then only those in memory
	sum    [32]byte
	summed bool
}

type fork struct {
	child [2]*node
	count int
	bit   int // members agree with model on every bit before this one
	model key
	// overBlock is set if a block is below it, so that it must stay.
	overBlock bool
}

// Leaves and forks are hashed under different tags.
const (
	tagLeaf = iota
	tagFork
)

func (n *node) len() int {
	if n.fork != nil {
		return n.fork.count
	} else if n.block != nil {
		return n.block.count
	}
	return len(n.keys)
}

// add inserts a key that is not a member.
func (n *node) add(k key) {
	for n.fork != nil {
		f := n.fork
		if shared := sharedBits(k, f.model); shared < f.bit {
			n.branch(shared, k, &node{keys: []key{k}})
			return
		}
		f.count++
		n.summed = false
		n = f.child[k.bit(f.bit)]
	}
	if b := n.block; b != nil && BlockOf(k.rank) != b.number {
		n.branch(sharedBits(k, b.model()), k, &node{keys: []key{k}})
		return
	}
	at, _ := slices.BinarySearchFunc(n.keys, k, key.compare)
	n.keys, n.summed = slices.Insert(n.keys, at, k), false
	if n.block != nil {
		n.block.added(k)
	} else if len(n.keys) > leafSize {
		n.split()
	}
}

// branch puts a fork above the node, with a new child on the side of k.
func (n *node) branch(bit int, k key, child *node) {
	above, below := &fork{count: n.len() + child.len(), bit: bit, model: k}, *n
	above.overBlock = n.block != nil || child.block != nil || n.fork != nil && n.fork.overBlock
	above.child[k.bit(bit)], above.child[1-k.bit(bit)] = child, &below
	*n = node{fork: above}
}

func (n *node) split() {
	keys := n.keys
	f := &fork{count: len(keys), bit: sharedBits(keys[0], keys[len(keys)-1]), model: keys[0]}
	at := slices.IndexFunc(keys, func(k key) bool { return k.bit(f.bit) == 1 })
	f.child = [2]*node{{keys: slices.Clone(keys[:at])}, {keys: slices.Clone(keys[at:])}}
	*n = node{fork: f}
}

// remove deletes a member.
func (n *node) remove(k key) {
	n.summed = false
	f := n.fork
	if f == nil {
		if at, found := slices.BinarySearchFunc(n.keys, k, key.compare); found && at == 0 { // A history is erased from its start.
			n.keys = n.keys[1:]
		} else if found {
			n.keys = slices.Delete(n.keys, at, at+1)
		}
		if n.block != nil {
			n.block.removed(k)
		}
		return
	}
	side := k.bit(f.bit)
	f.child[side].remove(k)
	f.count--
	switch {
	case f.overBlock: // A fork that has few members, or an empty side, changes no sum.
	case f.child[side].len() == 0:
		*n = *f.child[1-side]
	case f.count <= leafSize:
		*n = node{keys: n.appendKeys(nil, 0, f.count)}
	}
}

// find returns how many members are at most k, and whether k is one.
func (n *node) find(k key) (upTo int, member bool) {
	for n.fork != nil {
		f := n.fork
		if shared := sharedBits(k, f.model); shared < f.bit {
			return upTo + k.bit(shared)*f.count, false
		}
		side := k.bit(f.bit)
		upTo += side * f.child[0].len()
		n = f.child[side]
	}
	if b := n.block; b != nil {
		if number := BlockOf(k.rank); number < b.number {
			return upTo, false
		} else if number > b.number {
			return upTo + b.count, false
		}
		at, member := n.open().find(k)
		return upTo + at, member
	}
	at, member := slices.BinarySearchFunc(n.keys, k, key.compare)
	if member {
		at++
	}
	return upTo + at, member
}

// leaves visits, in runs, the members at positions i up to j.
func (n *node) leaves(i, j int, visit func([]key)) {
	switch {
	case i >= j:
	case n.block != nil:
		n.open().leaves(i, j, visit)
	case n.fork == nil:
		visit(n.keys[i:j])
	default:
		left := n.fork.child[0].len()
		n.fork.child[0].leaves(i, min(j, left), visit)
		n.fork.child[1].leaves(max(i-left, 0), j-left, visit)
	}
}

func (n *node) appendKeys(keys []key, i, j int) []key {
	n.leaves(i, j, func(run []key) { keys = append(keys, run...) })
	return keys
}

func (n *node) at(i int) key {
	var one [1]key
	return n.appendKeys(one[:0], i, i+1)[0]
}

// hash returns the sum that a tree of only the members at positions i up to j
// would have. Only the nodes along the two edges are hashed afresh.
func (n *node) hash(i, j int) [32]byte {
	if j-i < n.len() {
		return n.rehash(i, j)
	}
	if !n.summed {
		n.sum, n.summed = n.rehash(i, j), true
	}
	return n.sum
}

func (n *node) rehash(i, j int) [32]byte {
	if n.block != nil {
		return n.blockHash(i, j)
	} else if j-i <= leafSize {
		return n.hashFlat(i, j)
	}
	low, high := n.fork.child[0], n.fork.child[1]
	left := low.len()
	switch {
	case j <= left:
		return low.hash(i, j)
	case i >= left:
		return high.hash(i-left, j-left)
	}
	a, b := low.hash(i, left), high.hash(0, j-left)
	text := [1 + 2*sha256.Size]byte{tagFork}
	copy(text[1:], a[:])
	copy(text[1+sha256.Size:], b[:])
	return sha256.Sum256(text[:])
}

func (n *node) hashFlat(i, j int) [32]byte {
	text := [1 + leafSize*keyBits/8]byte{tagLeaf}
	end := 1
	n.leaves(i, j, func(run []key) {
		for _, k := range run {
			binary.BigEndian.PutUint64(text[end:], k.rank)
			copy(text[end+rankBits/8:], k.id[:])
			end += keyBits / 8
		}
	})
	return sha256.Sum256(text[:end])
}
