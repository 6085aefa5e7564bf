package store

// SetSegmentSize lets tests cross many segments with little data.
func (s *Store) SetSegmentSize(n int64) { s.segmentSize = n }

// Buffered returns how many bytes are held in memory, waiting for Flush.
func (s *Store) Buffered() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.buffer.size
}

// Slots returns how many entries' places are held in memory.
func (s *Store) Slots() (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		n += len(seg.slots)
	}
	return n
}

// SetPageSize lets tests cross many pages of an index with little data.
func (s *Store) SetPageSize(n int) { s.pageSize = n }

// FlatIndex returns an index of one page as earlier releases wrote it.
func FlatIndex(file []byte) []byte {
	entries, _ := trimSum(file[directorySize(1):])
	return appendSum(append(file[:8:8], entries...))
}
