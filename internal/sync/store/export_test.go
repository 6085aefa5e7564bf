package store

// SetSegmentSize lets tests cross many segments with little data.
func (s *Store) SetSegmentSize(n int64) { s.segmentSize = n }

// Buffered returns how many bytes are held in memory, waiting for Flush.
func (s *Store) Buffered() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.buffer.size
}
