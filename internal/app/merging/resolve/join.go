package resolve

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/merge/confined"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// draft is a version, or what several come to when they are joined.
type draft struct {
	// Entry is the version whose content it has or, if merged, builds on.
	vault.Entry
	merged bool
	text   []byte
	// standsFor are the versions that it follows in the document which is being joined, unless that is just its own.
	standsFor []item.ID
	// asked is what the merges that made it have to ask.
	asked asked
	// clearOf is the version with which it was last merged, if it has nothing which that took out but what it asks about.
	clearOf item.ID
	// heldOut are the words for which a merge has left a passage of it out.
	heldOut []string
}

func (d *draft) tips() []item.ID {
	if d.standsFor != nil {
		return d.standsFor
	}
	return []item.ID{d.Version}
}

func (d *draft) setText(text []byte) { d.merged, d.text, d.Size = true, text, int64(len(text)) }

// adopt gives a draft another's content.
func (d *draft) adopt(other *draft) {
	path, mode, date, tips := d.Path, d.Mode, d.Time, d.tips()
	*d = *other
	d.Path, d.Mode, d.Time, d.standsFor = path, mode, date, tips
}

// joiner works out what concurrent versions of one document come to. The
// outcome depends only on the versions, so it is the same on every device.
type joiner struct {
	Settler
	ctx      context.Context
	scope    vault.Scope
	resource item.ResourceID
	history  *ancestry.History
	sums     map[item.ID]sum
	wordings *lru.Cache[item.ID, string]
	// joinedBases has what the bases below the one that is being looked for come to.
	joinedBases map[string]*draft
	// crossed returns [vault.Entry.Crossed].
	crossed func() []item.ID
	// repeats has, for a version that was built on late work, the one that repeats it without that. It is nil until it is needed.
	repeats map[item.ID]repeat
}

type sum [sha256.Size]byte

func (s Settler) joiner(ctx context.Context, in vault.Scope, resource item.ResourceID) *joiner {
	wordings, _ := lru.New[item.ID, string](maxWordings) // only a size below 1 fails
	return &joiner{
		Settler: s, ctx: ctx, scope: in, resource: resource, history: ancestry.Of(&s.Node.Reader, in.Space, resource),
		sums: map[item.ID]sum{}, joinedBases: map[string]*draft{}, wordings: wordings, crossed: sync.OnceValue(func() []item.ID { return s.Vault.Crossed(in, resource) }),
	}
}

func (j *joiner) load(version item.ID) (*draft, error) {
	entry, err := j.Vault.Stat(j.scope, j.resource, version)
	return &draft{Entry: entry}, err
}

// join returns what versions come to, and those whose content is not part of it.
//
//  1. Each side's change of name or mode is kept. If both changed one part of it, [MergePaths] mostly keeps the later save's.
//  2. Prose merges as prose.go says. A side that loses a passage is a loser. Other texts merge if [merge.Files] can merge them.
//  3. Otherwise one wins whole, as [claim.beats] says, or else the later save, and the other is a loser.
//  4. If their base has been erased or thinned, no texts merge, and the side that removed it wins and asks. A mere rename is still kept.
func (j *joiner) join(versions []item.ID, depth int) (joined *draft, losers []*draft, err error) {
	live, deletions, err := j.split(versions)
	if err != nil {
		return nil, nil, err
	} else if len(live) == 0 {
		return deletions[0], nil, nil
	}
	undone, err := j.undoneByRevival(live, deletions)
	if err != nil {
		return nil, nil, err
	}
	live = append(live, undone...)
	slices.SortFunc(live, byRecency)
	live = j.unseenLast(live)
	j.removerFirst(live)
	joined, taken := new(*live[0]), []*draft{live[0]}
	for _, next := range live[1:] {
		seen := append(slices.Clone(joined.tips()), next.Version)
		lost, err := j.add(joined, taken, next, depth)
		if err != nil {
			return nil, nil, err
		}
		if losers, err = j.addDistinct(losers, lost); err != nil {
			return nil, nil, err
		}
		taken = slices.DeleteFunc(append(slices.Clone(taken), next), func(d *draft) bool { return slices.Contains(lost, d) })
		// The losers count too, as they would if this much had been written. Otherwise what they share with a later one would seem to be new.
		winners := versionsOf(taken)
		joined.standsFor = slices.Concat(winners, slices.DeleteFunc(seen, func(id item.ID) bool { return slices.Contains(winners, id) }))
	}
	return joined, losers, nil
}

// add applies the rules to one more version, and returns those that have lost by it: none, that one, the ones taken so far, or all.
func (j *joiner) add(joined *draft, taken []*draft, next *draft, depth int) (lost []*draft, _ error) {
	if same, err := j.sameState(joined, next); same || err != nil { // Rival joins mostly agree, and their base is all of their work over again.
		return nil, err
	}
	done := joined.tips()
	base, err := j.base(done, next.Version, depth)
	if err != nil {
		return nil, err
	}
	joined.takeName(base, next)
	if same, err := j.same(joined, next); same || err != nil {
		return nil, err
	}
	how := joining
	if depth > 0 {
		how = forBase
	}
	if out, err := j.mergeProse(joined, base, next, how); errors.Is(err, errWrongBase) {
		base = noBase()
	} else if out != nil || err != nil {
		return out.losers(taken, next), err
	}
	before := *joined
	switch kept, err := j.takeWhole(joined, base, next); {
	case kept || err != nil:
		return nil, err
	case j.overrules(done, []item.ID{next.Version}):
		return []*draft{next}, j.holdBack(joined, base, next)
	}
	joined.adopt(&before)
	if replaced, err := j.clash(joined, base, next); replaced || err != nil {
		return taken, err
	}
	return []*draft{next}, nil
}

// addDistinct adds to some versions those of more whose content none of them has.
func (j *joiner) addDistinct(versions, more []*draft) ([]*draft, error) {
next:
	for _, d := range more {
		for _, other := range versions {
			if same, err := j.same(other, d); err != nil {
				return nil, err
			} else if same {
				continue next
			}
		}
		versions = append(versions, d)
	}
	return versions, nil
}

// split parts edits from deletions. A resolution, or the start of a conflict copy, is no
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
		for _, id := range deletion.Parents[:min(len(deletion.Parents), MaxHeads)] {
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
	if base := j.standIn(done, []item.ID{next}); base != nil {
		return base, nil
	} else if j.renamesErased(next) { // It gives nothing but its name.
		base, errBase := j.load(next)
		other, errOther := j.load(done[0])
		base.Path = other.Path
		return base, cmp.Or(errBase, errOther)
	}
	bases, err := j.withTakenInTwice(j.history.Bases(j.withRepeats(done), j.withRepeats([]item.ID{next})), done, []item.ID{next})
	if err != nil {
		return nil, err
	}
	bases = codec.SortIDs(bases)
	none := noBase() // A wrong base could undo a change. None at all gives a conflict copy.
	switch lost, _ := j.lostBase(done, []item.ID{next}); {
	case lost, slices.Contains(j.crossed(), next):
		return none, nil
	case len(bases) == 0:
		first, _ := j.history.Find(j.history.Oldest())
		if bases = []item.ID{first.ID}; first.AfterGap {
			return none, nil
		}
	case len(bases) > 1:
		return j.joinedBase(bases, depth)
	}
	base, err := j.load(bases[0])
	if errors.Is(err, document.ErrInvalid) || errors.Is(err, vault.ErrWithheld) {
		return none, nil
	}
	return base, err
}

// joinedBase joins several bases, which are sorted. People who all merge each other's saves meet the same ones again and again, so each is joined once.
func (j *joiner) joinedBase(bases []item.ID, depth int) (*draft, error) {
	if depth == 0 {
		j.joinedBases = map[string]*draft{}
	}
	key := fmt.Sprint(bases)
	if j.joinedBases[key] == nil {
		if len(j.joinedBases) >= maxJoinedBases {
			return noBase(), nil
		}
		j.joinedBases[key] = nil // It counts while it is being joined.
		joined, _, err := j.join(bases, depth+1)
		if err != nil {
			return nil, err
		}
		j.joinedBases[key] = joined
	}
	return new(*j.joinedBases[key]), nil
}

func noBase() *draft { return &draft{Entry: vault.Entry{Deleted: true}} }

// takeName applies rule 1.
func (d *draft) takeName(base, next *draft) {
	d.Path = MergePaths(base.Path, d.Path, next.Path)
	if d.Mode == base.Mode {
		d.Mode = next.Mode
	}
}

// mergeContent merges all of next's content into joined, or none. It looks at no history.
func (j *joiner) mergeContent(joined, base, next *draft) (bool, error) {
	if same, err := j.same(base, next); same || err != nil {
		return same, err
	}
	if same, err := j.same(base, joined); same || err != nil {
		joined.adopt(next)
		return same, err
	}
	texts, err := j.texts(base, joined, next)
	if err != nil {
		return false, unlessUnmergeable(err)
	}
	text, clean, err := confined.Files(j.ctx, joined.Path, texts[0], texts[1], texts[2])
	if !clean {
		return false, err
	}
	joined.setText(text)
	return clean, nil
}

func (j *joiner) texts(drafts ...*draft) (texts [][]byte, _ error) {
	for _, d := range drafts {
		text, err := j.text(d)
		if err != nil {
			return nil, err
		}
		texts = append(texts, text)
	}
	return texts, nil
}

var (
	errNotText = errors.New("the version is not text")
	errNoHeads = fmt.Errorf("%w: none of its concurrent versions can be read", document.ErrInvalid)
)

// byRecency puts the latest save first. It keeps the name, so someone who goes
// on saving from an open editor causes one copy, and not one for each save.
func byRecency(a, b *draft) int {
	return cmp.Or(b.Time.Compare(a.Time), bytes.Compare(a.Version[:], b.Version[:]))
}

// unlessUnmergeable drops the errors that every device would meet, to which the answer is a conflict copy.
func unlessUnmergeable(err error) error {
	if errors.Is(err, errNotText) || errors.Is(err, document.ErrInvalid) {
		return nil
	}
	return err
}

func (j *joiner) text(d *draft) ([]byte, error) {
	if d.Deleted || d.Size > merge.MaxText {
		return nil, errNotText
	} else if d.merged {
		return d.text, nil
	}
	text := bytes.NewBuffer(make([]byte, 0, d.Size))
	err := j.copy(text, d)
	return text.Bytes(), err
}

func (j *joiner) copy(to io.Writer, d *draft) error {
	content, err := j.Vault.Open(d.Scope, d.Resource, d.Version)
	if err == nil {
		_, err = content.WriteTo(to)
	}
	return cmp.Or(err, j.ctx.Err())
}

func (j *joiner) sum(d *draft) (sum, error) {
	if d.merged {
		return sha256.Sum256(d.text), nil
	}
	if _, known := j.sums[d.Version]; !known {
		hash := sha256.New()
		if err := j.copy(hash, d); err != nil {
			return sum{}, err
		}
		j.sums[d.Version] = sum(hash.Sum(nil))
	}
	return j.sums[d.Version], nil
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
	for range maxJoinsCrossed {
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
