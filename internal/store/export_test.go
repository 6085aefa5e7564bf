package store

// SetSegmentSize lets tests cross many segments with little data.
func (s *Store) SetSegmentSize(n int64) { s.segmentSize = n }
