package revival

import (
	"bytes"
	"context"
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

func (s *summary) add(version item.ID, t text) { s.adder().add(version, t) }

// adder adds versions to a summary in turn. Each is much like the last, so it counts only where they differ.
type adder struct {
	*summary
	// counts has the words and phrases of last, by their hashes.
	last   text
	counts map[uint32]int32
}

func (s *summary) adder() *adder {
	// A text without words still has the two phrases that lie beyond its ends.
	return &adder{summary: s, counts: map[uint32]int32{hashOf(wordSeed, phrase{}): 2}}
}

// take adds an earlier version, unless it has no words because it may only be waiting for its key.
func (a *adder) take(old oldText) {
	if old.known && len(old.words) > 0 || old.blank {
		a.add(old.version, old.text)
		a.note(old.sum)
	}
}

func (a *adder) add(version item.ID, t text) {
	if a.has(version) {
		return
	}
	a.versions[keyOf(version)] = true
	start, end := sharedEnds(a.last.words, t.words)
	a.last.eachHash(start, end, func(hash uint32) { a.counts[hash]-- })
	t.eachHash(start, end, func(hash uint32) {
		a.counts[hash]++
		a.most[hash] = max(a.most[hash], a.counts[hash])
	})
	a.last = t
	for name := range t.names {
		a.note(hashOf(nameSeed, name))
	}
	for _, detail := range t.details {
		a.note(hashOf(nameSeed, detail))
	}
}

func (s *summary) note(hash uint32) { s.most[hash] = max(s.most[hash], 1) }

// eachHash yields those of a text's words, but for so many at its start and end, and of the phrases that reach between those two parts.
func (t text) eachHash(start, end int, yield func(uint32)) {
	for i := start - 1; i <= len(t.words)-end; i++ {
		if yield(hashOf(wordSeed, t.around(i))); i >= start && i < len(t.words)-end {
			yield(hashOf(wordSeed, t.words[i]))
		}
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
	known.note(hashOfBytes(content))
	if told := s.Memory.story(version.Resource); slices.Equal(version.Parents, []item.ID{told.newest}) {
		last := vault.Revision{Version: version.Version, Path: version.Path, Author: version.Author, Action: version.Action, Written: version.Written}
		s.Memory.keepStory(version.Resource, told.with([]vault.Revision{last}))
	}
}

// ReadAhead takes in a document's history, so that the next question about it need not. What it cannot read is left to that question.
func (s Scope) ReadAhead(ctx context.Context, resource item.ResourceID) {
	known := s.Memory.borrow(resource)
	defer s.Memory.giveBack(resource, known)
	var unread []item.ID
	for _, r := range slices.Backward(s.Node.Reader.History(s.In.Space, resource)) {
		if !known.has(r.ID) {
			unread = append(unread, r.ID)
		}
	}
	adder := known.adder()
	for old, err := range readAll(ctx, unread, maxReadAhead, func(version item.ID) ([]byte, error) { return s.contentOf(resource, version) }) {
		if err == nil && ctx.Err() == nil {
			adder.take(old)
		}
	}
}
