package revival

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Memory spares reading a whole history at each save. It hides no word that comes back. The zero value is empty.
type Memory struct {
	mu   sync.Mutex
	docs map[item.ResourceID]*summary
	// size is that of all the summaries, and turn counts the calls of Forget.
	size, turn int
	stories    map[item.ResourceID]story
}

// Forget drops all of it, as is due after an erasure.
func (m *Memory) Forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.docs, m.stories, m.size, m.turn = nil, nil, 0, m.turn+1
}

func (m *Memory) story(resource item.ResourceID) story {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := m.stories[resource]
	known.turn = m.turn
	return known
}

func (m *Memory) keepStory(resource item.ResourceID, latest story) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if latest.turn != m.turn || latest.versions < minStory {
		return
	} else if m.stories == nil || len(m.stories) == maxStories {
		m.stories = map[item.ResourceID]story{}
	}
	m.stories[resource] = latest
}

// borrow takes a document's summary out, until it is given back.
func (m *Memory) borrow(resource item.ResourceID) *summary {
	m.mu.Lock()
	defer m.mu.Unlock()
	if known := m.docs[resource]; known != nil {
		delete(m.docs, resource)
		m.size -= known.size()
		return known
	}
	return &summary{turn: m.turn, versions: map[uint64]bool{}, most: map[uint32]int32{}, prints: map[uint64]fingerprint{}}
}

func (m *Memory) giveBack(resource item.ResourceID, latest *summary) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if latest.turn != m.turn || m.docs[resource] != nil || latest.size() == 0 {
		return
	} else if m.docs == nil || m.size > maxRemembered {
		m.docs, m.size = map[item.ResourceID]*summary{}, 0
	}
	m.docs[resource], m.size = latest, m.size+latest.size()
}

// summary has the most times that any of some versions had each word, name, phrase and whole content, by its hash.
// Two that share a hash only cause a closer look.
type summary struct {
	turn     int
	versions map[uint64]bool
	most     map[uint32]int32
	// prints are of the versions that have been compared by their bytes alone.
	prints map[uint64]fingerprint
}

var wordSeed, nameSeed, contentSeed = maphash.MakeSeed(), maphash.MakeSeed(), maphash.MakeSeed()

func hashOf[T comparable](seed maphash.Seed, value T) uint32 {
	return uint32(maphash.Comparable(seed, value))
}

func keyOf(version item.ID) uint64 { return maphash.Comparable(wordSeed, version) }

func hashOfBytes(content []byte) uint32 { return uint32(maphash.Bytes(contentSeed, content)) }

func (s *summary) size() int { return len(s.most) + len(s.versions) + 3*len(s.prints) }

func (s *summary) has(version item.ID) bool { return s.versions[keyOf(version)] }

func (s *summary) add(version item.ID, t text) {
	if s.has(version) {
		return
	}
	s.versions[keyOf(version)] = true
	counts := make(map[uint32]int32, len(t.words))
	for i, word := range t.words {
		counts[hashOf(wordSeed, word)]++
		counts[hashOf(wordSeed, t.around(i))]++
	}
	counts[hashOf(wordSeed, t.around(-1))]++
	counts[hashOf(wordSeed, t.around(len(t.words)))]++
	for name := range t.names {
		counts[hashOf(nameSeed, name)]++
	}
	for _, detail := range t.details {
		counts[hashOf(nameSeed, detail)]++
	}
	for hash, n := range counts {
		s.most[hash] = max(s.most[hash], n)
	}
}

// clears reports whether an addition brings nothing back from any of the versions.
func (s *summary) clears(a addition) bool {
	most, names := tally{map[string]int{}, map[phrase]int{}}, map[string]bool{}
	for word := range a.words {
		most.words[word], names[word] = int(s.most[hashOf(wordSeed, word)]), s.most[hashOf(nameSeed, word)] > 0
	}
	for p := range a.mine.phrases {
		most.phrases[p] = int(s.most[hashOf(wordSeed, p)])
	}
	for i := range a.file.words {
		if a.returns(i, most, names, func(int) bool { return false }) {
			return false
		}
	}
	return !slices.ContainsFunc(a.details, func(detail uint64) bool { return s.most[hashOf(nameSeed, detail)] > 0 })
}

// isAll reports whether so many versions of a document are all of them. Their number shows that only where none has ever gone.
func (s Scope) isAll(versions int, resource item.ResourceID) bool {
	doc, here := s.Node.Reader.Document(s.In.Space, resource)
	return here && doc.Versions == versions && !s.Node.Eraser.Any(s.In.Space, s.In.ID)
}

// Wrote spares reading a version of a text again, if it has just been written over another.
func (s Scope) Wrote(version vault.Entry, content []byte) {
	if len(version.Parents) == 0 || int64(len(content)) != version.Size || len(content) > maxNoted || bytes.IndexByte(content, 0) >= 0 || needsParser(content) {
		return
	}
	known := s.Memory.borrow(version.Resource)
	defer s.Memory.giveBack(version.Resource, known)
	known.add(version.Version, splitSource(content))
	known.most[hashOfBytes(content)] = 1
	if told := s.Memory.story(version.Resource); slices.Equal(version.Parents, []item.ID{told.newest}) {
		last := vault.Revision{Version: version.Version, Path: version.Path, Author: version.Author, Action: version.Action, Written: version.Written}
		s.Memory.keepStory(version.Resource, told.with([]vault.Revision{last}))
	}
}
