package foldersync

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"strings"
	"time"
	"unicode"

	"harborline/internal/app/merging/revival"

	"github.com/cespare/xxhash/v2"
)

// traceHolds finds the uploads that are held files, or may have been made from
// them. Between two looks a file can get another name, other bytes and another
// ID, so it is enough that a new file is like a held one.
func (f *folder) traceHolds(batch []*upload) {
	for _, u := range batch {
		if r := f.index.records[departed][key(u.sum[:])]; r != nil && r.Hold != nil && r.Hold.Back != nil && u.stamp.Size > 0 {
			u.suspects = append(u.suspects, r.Hold.Back.Resource)
		}
	}
	holds := f.index.records[held]
	if len(holds) == 0 {
		return
	}
	bySum, byID := map[sum][]*record{}, map[fileID][]*record{}
	for _, r := range holds {
		if r.Stamp.Size > 0 {
			bySum[r.Sum] = append(bySum[r.Sum], r)
		}
		if r.File.certain() {
			byID[r.File] = append(byID[r.File], r)
		}
	}
	var unknown []*upload
	for _, u := range batch {
		same := slices.Concat(byID[u.id], bySum[u.sum])
		if r := holds[u.key]; r != nil {
			same = append(same, r)
		}
		for _, r := range same {
			u.comesFrom(r)
			if k := f.Naming.key(r.Name); k != u.key && holds[k] == r && f.hasLeft(r) {
				u.wasHeldAs = append(u.wasHeldAs, r) // it has been renamed, and takes its hold along
			}
		}
		if len(same) == 0 && u.isAnotherFile() {
			unknown = append(unknown, u)
		}
	}
	if len(unknown) == 0 {
		return
	}
	kin := f.gatherKin()
	for _, u := range unknown {
		for _, r := range kin.of(u) {
			u.comesFrom(r)
		}
	}
}

// comesFrom gives an upload the reasons for which a file is held.
func (u *upload) comesFrom(r *record) {
	if u.heldOf = cmp.Or(u.heldOf, r.Hold.Of); r.Hold.mayBeErased() {
		u.asked = &revival.Question{Reason: revival.MayBeErased}
	} else if !slices.Contains(u.from, r.From) {
		u.from = append(u.from, r.From)
	}
	if r.Hold.Back != nil && !slices.Contains(u.suspects, r.Hold.Back.Resource) {
		u.suspects = append(u.suspects, r.Hold.Back.Resource)
	}
}

// hasLeft reports whether a held file is known to have left its name.
func (f *folder) hasLeft(r *record) bool {
	_, missing := f.missing[f.Naming.key(r.Name)]
	return missing || r.Hold.Gone != 0
}

// kin finds the held files that another may have been made from.
type kin struct {
	// byStem has them all, by their names without the extension.
	byStem  map[string][]*record
	byWords sketches
	// vanished have just left their names, and edited are open in an office program. Neither kind is text.
	vanished, edited []*record
}

func (f *folder) gatherKin() kin {
	found := kin{byStem: map[string][]*record{}, byWords: sketches{}}
	for _, r := range f.index.records[held] {
		name := loosest.fold(stem(r.Name))
		found.byStem[name] = append(found.byStem[name], r)
		found.byWords.add(r)
		switch {
		case r.Hold.Words != nil:
		case f.hasLeft(r) && (r.Hold.Gone == 0 || time.Since(time.Unix(r.Hold.Gone, 0)) < likeFor):
			found.vanished = append(found.vanished, r)
		case f.locks.counts(r.Name):
			found.edited = append(found.edited, r)
		}
	}
	return found
}

func (k kin) of(u *upload) (alike []*record) {
	for _, r := range k.vanished {
		if strings.EqualFold(path.Ext(r.Name), path.Ext(u.name)) {
			alike = append(alike, r)
		}
	}
	if alike = append(alike, k.byWords.like(u.data)...); u.was != nil {
		return alike
	}
	// "Save as" and "Export" propose the same name, with another extension or an addition.
	name := loosest.fold(path.Base(u.name))
	for end, letter := range name + "." {
		if !isWordPart(letter) {
			alike = append(alike, k.byStem[name[:end]]...)
		}
	}
	return append(alike, k.edited...)
}

// sketches has held files by the phrases of their sketches.
type sketches map[uint64][]*record

func (s sketches) add(r *record) {
	for _, phrase := range r.Hold.Words {
		s[phrase] = append(s[phrase], r)
	}
}

// like returns those of which some content has a third.
func (s sketches) like(content []byte) (alike []*record) {
	if len(s) == 0 {
		return nil
	}
	shared, seen := map[*record]int{}, set[uint64]{}
	for _, length := range []int{phraseWords - 1, phraseWords} {
		for _, phrase := range phrases(content, length) {
			if sources := s[phrase]; len(sources) > 0 && !seen.has(phrase) {
				seen.add(phrase)
				for _, r := range sources {
					shared[r]++
				}
			}
		}
	}
	for r, n := range shared {
		if n*3 >= len(r.Hold.Words) {
			alike = append(alike, r)
		}
	}
	return alike
}

// sketch stands for a text by the least hashes of its phrases. Another text has
// about as large a share of them as it has of the whole.
type sketch []uint64

func sketchOf(content []byte) sketch {
	hashes := phrases(content, phraseWords)
	if len(hashes) == 0 {
		hashes = phrases(content, phraseWords-1)
	}
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	return slices.Clone(hashes[:min(len(hashes), sketchSize)])
}

func isWordPart(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) || unicode.IsMark(r) }

// phrases hashes each run of some words in a text. It returns nil for other content.
func phrases(content []byte, length int) (hashes []uint64) {
	if bytes.IndexByte(content, 0) >= 0 {
		return nil
	}
	words := bytes.FieldsFunc(content, func(r rune) bool { return !isWordPart(r) })
	for i := range max(0, len(words)-length+1) {
		hashes = append(hashes, xxhash.Sum64(bytes.Join(words[i:i+length], []byte{' '})))
	}
	return hashes
}
