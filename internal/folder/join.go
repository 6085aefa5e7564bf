package folder

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"path"
	"slices"
	"strings"

	"harborline/internal/document"
	"harborline/internal/item"
	"harborline/internal/merge"
	"harborline/internal/vault"
)

// draft is a version, or what several come to when they are joined.
type draft struct {
	// Entry is the version whose content it has or, if merged, builds on.
	vault.Entry
	merged bool
	text   []byte
}

// joiner works out what concurrent versions of one document come to. The
// outcome depends only on the versions, so it is the same on every device.
type joiner struct {
	*folder
	resource item.ResourceID
	history  merge.History
	oldest   item.ID
	sums     map[item.ID]sum
}

func newJoiner(f *folder, resource item.ResourceID) *joiner {
	j := &joiner{folder: f, resource: resource, history: merge.History{Parents: map[string][]string{}}, sums: map[item.ID]sum{}}
	j.history.Read = j.read
	for i, revision := range f.node().History(f.scope.Space, resource) {
		if j.history.Parents[string(revision.ID[:])] = labels(revision.Parents); i == 0 {
			j.oldest = revision.ID
		}
	}
	return j
}

func labels(ids []item.ID) (list []string) {
	for _, id := range ids {
		list = append(list, string(id[:]))
	}
	return list
}

func (j *joiner) load(version item.ID) (*draft, error) {
	entry, err := j.vault().Stat(j.scope, j.resource, version)
	return &draft{Entry: entry}, err
}

// join returns what versions come to, and those whose content is not part of it.
//
//  1. An edit survives a deletion.
//  2. Each side's change of name or mode is kept. If both changed it, the later save's is.
//  3. Texts merge if they were changed in separate places. Where
//     there have been merges since they parted, a replay must give the same text.
//  4. Otherwise the later save wins, and the other is a loser.
func (j *joiner) join(versions []item.ID, depth int) (joined *draft, losers []*draft, err error) {
	live, deletions, err := j.split(versions)
	if err != nil {
		return nil, nil, err
	} else if len(live) == 0 {
		return deletions[0], nil, nil
	}
	slices.SortFunc(live, byRecency)
	joined, done := new(*live[0]), []item.ID{live[0].Version}
	for _, next := range live[1:] {
		base, err := j.base(done, next.Version, depth)
		if err != nil {
			return nil, nil, err
		}
		if joined.Path == base.Path { // 2
			joined.Path = next.Path
		}
		if joined.Mode == base.Mode {
			joined.Mode = next.Mode
		}
		kept, err := j.takeContent(joined, base, next, append(labels(done), string(next.Version[:])))
		for _, other := range losers {
			if !kept && err == nil {
				kept, err = j.same(other, next)
			}
		}
		switch {
		case err != nil:
			return nil, nil, err
		case kept:
			done = append(done, next.Version)
		default: // 4
			losers = append(losers, next)
		}
	}
	return joined, losers, nil
}

// split applies rule 1. A resolution, or the start of a conflict copy, is no
// edit if it only repeats what was deleted: two devices dealt with one conflict.
func (j *joiner) split(versions []item.ID) (live, deletions []*draft, _ error) {
	for _, id := range versions {
		switch d, err := j.load(id); {
		case errors.Is(err, document.ErrInvalid):
		case err != nil:
			return nil, nil, err
		case d.Deleted:
			deletions = append(deletions, d)
		default:
			live = append(live, d)
		}
	}
	if len(live)+len(deletions) == 0 {
		return nil, nil, errNoHeads
	}
	for _, deletion := range deletions {
		for _, id := range deletion.Parents[:min(len(deletion.Parents), maxHeads)] {
			deleted, err := j.load(id)
			if err != nil {
				continue
			}
			live = slices.DeleteFunc(live, func(d *draft) bool {
				if len(d.Parents) == 1 {
					return false
				}
				same, _ := j.sameState(d, deleted) // in doubt, the version stays
				return same
			})
		}
	}
	return live, deletions, nil
}

// base returns what the versions in done and next were both made from. Several
// nearest ancestors are joined in turn. With none, the document is a conflict
// copy that several devices made, and its first versions are all alike.
func (j *joiner) base(done []item.ID, next item.ID, depth int) (*draft, error) {
	var bases []item.ID
	for _, label := range j.history.Bases(labels(done), labels([]item.ID{next})) {
		bases = append(bases, item.ID([]byte(label)))
	}
	switch {
	case len(bases) == 0:
		bases = []item.ID{j.oldest}
	case len(bases) > 1 && len(bases) <= maxBases && depth < maxBaseDepth:
		joined, _, err := j.join(bases, depth+1)
		return joined, err
	case len(bases) > 1:
		// A wrong base could undo a change. None at all gives a conflict copy.
		return &draft{Entry: vault.Entry{Deleted: true}}, nil
	}
	base, err := j.load(bases[0])
	if errors.Is(err, document.ErrInvalid) {
		return &draft{Entry: vault.Entry{Deleted: true}}, nil
	}
	return base, err
}

// takeContent adds next's change to joined, and reports whether it could (rule 3). The two stand for versions.
func (j *joiner) takeContent(joined, base, next *draft, versions []string) (bool, error) {
	for _, other := range []*draft{joined, base} {
		if same, err := j.same(other, next); same || err != nil {
			return same, err
		}
	}
	if same, err := j.same(base, joined); same || err != nil {
		joined.Version, joined.Parents, joined.Size, joined.merged, joined.text = next.Version, next.Parents, next.Size, false, nil
		return same, err
	}
	var texts [3][]byte
	for i, d := range []*draft{base, joined, next} {
		var err error
		if texts[i], err = j.text(d); err != nil {
			return false, unlessUnmergeable(err)
		}
	}
	three := mergerFor(joined.Path, texts[0])
	if three == nil {
		return false, nil
	}
	result := three(texts[0], texts[1], texts[2])
	if result.Conflicts > 0 {
		return false, nil
	}
	if j.history.Crossed(versions) {
		if replayed, err := j.history.Merge(versions); err != nil || !bytes.Equal(replayed.Text, result.Text) {
			return false, unlessUnmergeable(err)
		}
	}
	joined.merged, joined.text, joined.Size = true, result.Text, int64(len(result.Text))
	return true, nil
}

var errNotText = errors.New("the version is not text")

// unlessUnmergeable drops the errors that every device would meet, to which the answer is a conflict copy.
func unlessUnmergeable(err error) error {
	if errors.Is(err, errNotText) || errors.Is(err, merge.ErrTangled) || errors.Is(err, document.ErrInvalid) {
		return nil
	}
	return err
}

// mergerFor merges prose by words, since a line of it is a whole paragraph, and
// other text by lines. It returns nil for formats that only look like text.
func mergerFor(name string, content []byte) merge.Func {
	if bytes.HasPrefix(content, []byte("%PDF-")) {
		return nil // it holds byte offsets
	}
	switch strings.ToLower(path.Ext(name)) {
	case ".md", ".markdown", ".txt", ".text", ".rst", ".adoc", ".org":
		return merge.Words
	}
	return merge.Lines
}

func (j *joiner) text(d *draft) ([]byte, error) {
	if d.Deleted || d.Size > merge.MaxText {
		return nil, errNotText
	} else if d.merged {
		return d.text, nil
	}
	text := bytes.NewBuffer(make([]byte, 0, d.Size))
	if _, err := j.copyVersion(text, j.resource, d.Version); err != nil {
		return nil, err
	} else if !merge.IsText(text.Bytes()) {
		return nil, errNotText
	}
	return text.Bytes(), nil
}

// read is [merge.History.Read].
func (j *joiner) read(version string) ([]byte, error) {
	d, err := j.load(item.ID([]byte(version)))
	if err != nil || d.Deleted {
		return nil, err
	}
	return j.text(d)
}

func (j *joiner) sum(d *draft) (_ sum, err error) {
	if d.merged {
		return sha256.Sum256(d.text), nil
	}
	content, known := j.sums[d.Version]
	if !known {
		if content, err = j.versionSum(j.resource, d.Version); err == nil {
			j.sums[d.Version] = content
		}
	}
	return content, err
}

// same compares content.
func (j *joiner) same(a, b *draft) (bool, error) {
	if a.Deleted || b.Deleted || a.Size != b.Size {
		return false, nil
	}
	sumA, errA := j.sum(a)
	sumB, errB := j.sum(b)
	err := errors.Join(errA, errB)
	return err == nil && sumA == sumB, err
}

func (j *joiner) sameState(a, b *draft) (bool, error) {
	if a.Path != b.Path || a.Mode != b.Mode {
		return false, nil
	}
	return j.same(a, b)
}

// origin returns the version that first had a draft's content, looking back
// through resolutions, so that a copy's name does not depend on their order.
func (j *joiner) origin(d *draft) (item.ID, error) {
	for range maxCandidates {
		if len(d.Parents) < 2 {
			break
		}
		parent, err := j.load(d.Parents[0])
		if err != nil {
			break
		}
		if same, err := j.same(d, parent); !same {
			return d.Version, err
		}
		d = parent
	}
	return d.Version, nil
}
