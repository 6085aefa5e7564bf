package digest

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A set can keep members on disk, in blocks of consecutive ranks. For a block, memory has a count, a sum and the
// members that are not on disk, or not to stay there. Where a member is changes no sum and no message.
//
// Its members are those on disk and those in memory, without those that were removed. So the copy on disk may gain
// any that are in memory, and lose any that were removed or are in memory, at any moment.

// Member is one of a set's.
type Member struct {
	Rank uint64
	ID   [32]byte
}

// BlockOf returns the number of the block that a rank is in.
func BlockOf(rank uint64) uint64 { return rank >> blockBits }

// Block describes one that is on disk.
type Block struct {
	Number uint64
	// Count is how many members are on disk.
	Count int
	// Sum is that of all its members, provided that the others are those of which Others is the hash.
	Sum    [32]byte
	Others [16]byte
}

// Describe returns the description of a block with some members on disk, and the same or others in memory.
func Describe(number uint64, onDisk, inMemory []Member) Block {
	stored := sortedKeys(onDisk)
	others := slices.DeleteFunc(sortedKeys(inMemory), func(k key) bool { return contains(stored, k) })
	tree := build(merged(stored, others))
	return Block{Number: number, Count: len(stored), Sum: tree.hash(0, tree.len()), Others: hashOthers(others)}
}

// Pager reads one set's blocks.
type Pager struct {
	// Read returns the members of a block that are on disk. If it cannot, sums are wrong until the set is made again.
	Read  func(number uint64) []Member
	Cache *Cache
	count int
}

func (p *Pager) reads() int {
	if p == nil {
		return 0
	}
	return p.count
}

// Cache keeps the blocks that were read last. Sets that share one need one lock between them.
type Cache struct {
	open [openBlocks]*block
	next int
}

type block struct {
	pager  *Pager
	number uint64
	count  int
	// gone were removed, and may be on disk still.
	gone map[key]bool
	// sum holds if the members in memory hash to others, unless stale is set.
	sum    [32]byte
	others [16]byte
	stale  bool
	// tree has all the members, while the cache has room.
	tree *node
}

func (b *block) model() key { return key{rank: b.number << blockBits} }

func (b *block) added(k key) {
	b.count++
	if delete(b.gone, k); b.tree != nil {
		b.tree.add(k)
	}
}

func (b *block) removed(k key) {
	if b.gone == nil {
		b.gone = map[key]bool{}
	}
	b.count, b.gone[k], b.stale = b.count-1, true, true
	if b.tree != nil {
		b.tree.remove(k)
	}
}

// open returns a tree of all the members of the node's block.
func (n *node) open() *node {
	b := n.block
	if b.tree != nil {
		return b.tree
	}
	b.pager.count++
	keys := merged(slices.DeleteFunc(sortedKeys(b.pager.Read(b.number)), func(k key) bool { return b.gone[k] }), n.keys)
	for filler := b.model(); len(keys) < b.count; filler.id[len(keys)%32]++ { // Positions must stay valid, whatever the disk did.
		keys = merged(keys, []key{filler})
	}
	c := b.pager.Cache
	if old := c.open[c.next]; old != nil {
		old.tree = nil
	}
	c.open[c.next], c.next = b, (c.next+1)%openBlocks
	b.tree = build(keys[:b.count])
	return b.tree
}

func (n *node) blockHash(i, j int) [32]byte {
	if b := n.block; j-i == b.count && !b.stale && b.others == hashOthers(n.keys) {
		return b.sum
	}
	return n.open().hash(i, j)
}

// SetPager says where the set's blocks are. It comes before any other use of them.
func (s *Set) SetPager(p *Pager) { s.pager = p }

// Restore adds the members of a block that an earlier process left on disk. None of them may be in the set.
func (s *Set) Restore(d Block) {
	b := s.root.blockNode(s.pager, d.Number, d.Count).block
	b.sum, b.others, b.stale = d.Sum, d.Others, false
}

// InMemory readies a block for members to be written to disk, and returns those that are in memory.
func (s *Set) InMemory(number uint64) []Member {
	keys := s.root.blockNode(s.pager, number, 0).keys
	list := make([]Member, len(keys))
	for i, k := range keys {
		list[i] = Member{k.rank, k.id}
	}
	return list
}

// Written follows a change to a block on disk, which has gained some members for good and lost others.
func (s *Set) Written(d Block, gained, lost []Member) {
	n := s.root.blockNode(s.pager, d.Number, 0)
	stored, b := sortedKeys(gained), n.block
	n.keys = slices.Clone(slices.DeleteFunc(n.keys, func(k key) bool { return contains(stored, k) }))
	for _, m := range lost {
		delete(b.gone, key{m.Rank, m.ID})
	}
	if len(b.gone) == 0 {
		b.gone = nil
	}
	b.sum, b.others, b.stale = d.Sum, d.Others, b.gone != nil
}

// Crowded reports whether a rank's block has too many members to be read at once. Honest ranks are spread out.
func (s *Set) Crowded(rank uint64) bool {
	n, k := &s.root, key{rank: rank}
	for n.fork != nil && n.fork.bit < rankBits-blockBits && n.len() > maxBlockMembers {
		n = n.fork.child[k.bit(n.fork.bit)]
	}
	return n.len() > maxBlockMembers
}

// Recall keeps in memory a member that is on disk, and that may be taken off it.
func (s *Set) Recall(m Member) {
	n, k := s.root.blockNode(s.pager, BlockOf(m.Rank), 0), key{m.Rank, m.ID}
	if at, found := slices.BinarySearchFunc(n.keys, k, key.compare); !found && !n.block.gone[k] {
		n.keys = slices.Insert(n.keys, at, k)
	}
}

// blockNode returns the node of a block, which it makes if need be, and counts so many more members in it.
func (n *node) blockNode(p *Pager, number uint64, more int) *node {
	const prefix = rankBits - blockBits
	model := key{rank: number << blockBits}
	fresh := func() *node { return &node{block: &block{pager: p, number: number, stale: true}} }
	switch f := n.fork; {
	case f != nil && sharedBits(model, f.model) < min(f.bit, prefix):
		n.branch(sharedBits(model, f.model), model, fresh())
	case f != nil && f.bit < prefix:
		f.count, f.overBlock, n.summed = f.count+more, true, n.summed && more == 0
		return f.child[model.bit(f.bit)].blockNode(p, number, more)
	case n.block == nil: // A leaf, or a fork within the block.
		keys := n.appendKeys(nil, 0, n.len())
		*n = *fresh()
		for _, k := range keys {
			n.add(k)
		}
	case n.block.number != number:
		n.branch(sharedBits(model, n.block.model()), model, fresh())
	default:
		if more > 0 {
			n.block.count, n.block.tree, n.summed = n.block.count+more, nil, false
		}
		return n
	}
	return n.blockNode(p, number, more)
}

// build returns the tree of some sorted keys, whose memory it takes.
func build(keys []key) *node {
	if len(keys) <= leafSize {
		return &node{keys: slices.Clip(keys)}
	}
	f := &fork{count: len(keys), bit: sharedBits(keys[0], keys[len(keys)-1]), model: keys[0]}
	at, _ := slices.BinarySearchFunc(keys, f.bit, func(k key, bit int) int { return 2*k.bit(bit) - 1 })
	f.child = [2]*node{build(keys[:at]), build(keys[at:])}
	return &node{fork: f}
}

func sortedKeys(list []Member) []key {
	keys := make([]key, len(list))
	for i, m := range list {
		keys[i] = key{m.Rank, m.ID}
	}
	slices.SortFunc(keys, key.compare)
	return keys
}

func contains(sorted []key, k key) bool {
	_, found := slices.BinarySearchFunc(sorted, k, key.compare)
	return found
}

// merged returns the union of two sorted lists, in a new one.
func merged(a, b []key) []key {
	keys := slices.Concat(a, b)
	slices.SortFunc(keys, key.compare)
	return slices.Compact(keys)
}

func hashOthers(keys []key) [16]byte {
	text := make([]byte, 0, len(keys)*keyBits/8)
	for _, k := range keys {
		text = append(binary.BigEndian.AppendUint64(text, k.rank), k.id[:]...)
	}
	sum := sha256.Sum256(text)
	return [16]byte(sum[:])
}
