package revival

import (
	"slices"

	"harborline/internal/sync/item"
)

// fingerprint shows that two contents differ, and never that they are the same.
type fingerprint struct {
	size   int64
	sum    uint32
	summed bool
}

// fingerprintOf has no sum unless it is given all of the content.
func fingerprintOf(size int64, content []byte) fingerprint {
	return fingerprint{size, hashOfBytes(content), int64(len(content)) == size}
}

func (p fingerprint) mayEqual(other fingerprint) bool {
	return p.size == other.size && (!p.summed || !other.summed || p.sum == other.sum)
}

// isBefore reports whether an ancestor of a version has the bytes of a file whose text has been read.
func (s Scope) isBefore(file *File, resource item.ResourceID, version item.ID) bool {
	known := s.Memory.borrow(resource)
	defer s.Memory.giveBack(resource, known)
	mine := file.print
	mine.size = file.Size // One that is too large to be read has only that.
	mayEqual := func(version item.ID) bool { return s.noteFingerprint(known, resource, version, mine).mayEqual(mine) }
	mayEqual(version) // so that all of them are counted
	if s.isAll(len(known.prints), resource) && !known.mayHave(mine) {
		return false
	}
	return slices.ContainsFunc(s.before(resource, version), func(old item.ID) bool { return mayEqual(old) && s.Equals(file, resource, old) })
}

// noteFingerprint returns that of a version, with a sum if only that could tell it from another. If it cannot be read, it may equal that one.
func (s Scope) noteFingerprint(known *summary, resource item.ResourceID, version item.ID, other fingerprint) fingerprint {
	key := keyOf(version)
	own, noted := known.prints[key]
	if !noted {
		entry, err := s.Vault.Stat(s.In, resource, version)
		if err != nil {
			return other
		}
		own.size = entry.Size
	}
	if own.size == other.size && other.summed && !own.summed {
		content, _ := s.contentOf(resource, version) // Without all of it there is no sum.
		own = fingerprintOf(own.size, content)
	}
	known.prints[key] = own
	return own
}

func (s *summary) mayHave(file fingerprint) bool {
	for _, version := range s.prints {
		if version.mayEqual(file) {
			return true
		}
	}
	return false
}
