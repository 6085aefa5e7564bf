// Package digest finds the difference between two peers' sets of IDs, at a cost
// that follows the difference and not the sets.
//
// Each ID has a rank that roughly tells when it was made, and a set is a hash
// tree in rank order. A peer that was away holds nearly a prefix of the other's
// set, and one message shows that. Any other difference is found by splitting
// the spans whose hashes differ. Ranks affect only the cost, never the result.
package digest

// Set is a set of (rank, ID) pairs. The zero value is empty and ready for use.
// No method is safe for concurrent use, because even Sum and Step fill caches.
type Set struct {
	root node
	// pager has the members that are not in memory, if there are any.
	pager *Pager
}

// Add inserts a member. Adding it again does nothing.
func (s *Set) Add(rank uint64, id [32]byte) {
	if k := (key{rank, id}); !s.has(k) {
		s.root.add(k)
	}
}

// AddNew is Add for one that is known not to be a member. It reads no block.
func (s *Set) AddNew(rank uint64, id [32]byte) { s.root.add(key{rank, id}) }

// Remove deletes a member, if it is one.
func (s *Set) Remove(rank uint64, id [32]byte) {
	if k := (key{rank, id}); s.has(k) {
		s.root.remove(k)
	}
}

// Len returns the number of members.
func (s *Set) Len() int { return s.root.len() }

// Sum returns a collision-resistant hash of the members, whatever the order in
// which they were added.
func (s *Set) Sum() [32]byte { return s.root.hash(0, s.Len()) }

func (s *Set) has(k key) bool {
	_, member := s.root.find(k)
	return member
}
