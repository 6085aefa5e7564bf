package revival

import (
	"hash/maphash"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/sync/item"
)

// Memory spares reading a whole history at each save. It hides no word that comes back. The zero value is empty.
type Memory struct {
	mu    sync.Mutex
	docs  map[item.ResourceID]*summary
	looks *lru.Cache[item.ID, look]
}

// Forget drops all of it, as is due after an erasure.
func (m *Memory) Forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.docs, m.looks = nil, nil
}

func (m *Memory) knownLooks() *lru.Cache[item.ID, look] {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.looks == nil {
		m.looks, _ = lru.New[item.ID, look](maxLooks) // The size is positive.
	}
	return m.looks
}

// borrow takes a document's summary out, until it is given back.
func (m *Memory) borrow(resource item.ResourceID) *summary {
	m.mu.Lock()
	defer m.mu.Unlock()
	if known := m.docs[resource]; known != nil {
		delete(m.docs, resource)
		return known
	}
	return &summary{versions: map[item.ID]bool{}, most: map[uint64]int32{}}
}

func (m *Memory) giveBack(resource item.ResourceID, latest *summary) {
	m.mu.Lock()
	defer m.mu.Unlock()
	size := 0
	for _, other := range m.docs {
		size += len(other.most) + len(other.versions)
	}
	if m.docs == nil || size > maxRemembered {
		m.docs = map[item.ResourceID]*summary{}
	}
	m.docs[resource] = latest
}

// summary has the most times that any of some versions had each word, name and phrase, by its hash.
type summary struct {
	versions map[item.ID]bool
	most     map[uint64]int32
}

var wordSeed, nameSeed = maphash.MakeSeed(), maphash.MakeSeed()

func (s *summary) add(version item.ID, t text) {
	if s.versions[version] {
		return
	}
	s.versions[version] = true
	counts := make(map[uint64]int32, len(t.words))
	for i, word := range t.words {
		counts[maphash.String(wordSeed, word)]++
		counts[maphash.Comparable(wordSeed, t.around(i))]++
	}
	counts[maphash.Comparable(wordSeed, t.around(-1))]++
	counts[maphash.Comparable(wordSeed, t.around(len(t.words)))]++
	for name := range t.names {
		counts[maphash.String(nameSeed, name)]++
	}
	for hash, n := range counts {
		s.most[hash] = max(s.most[hash], n)
	}
}

// clears reports whether an addition brings nothing back from any of the versions.
func (s *summary) clears(a addition) bool {
	most, names := tally{map[string]int{}, map[phrase]int{}}, map[string]bool{}
	for word := range a.words {
		most.words[word], names[word] = int(s.most[maphash.String(wordSeed, word)]), s.most[maphash.String(nameSeed, word)] > 0
	}
	for p := range a.mine.phrases {
		most.phrases[p] = int(s.most[maphash.Comparable(wordSeed, p)])
	}
	for i := range a.file.words {
		if a.returns(i, most, names, func(int) bool { return false }) {
			return false
		}
	}
	return true
}
