package redacting

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// survey is one look at a story's family. It finds the places to show, and the steps that clear them.
type survey struct {
	*Service
	ctx   context.Context
	words words

	links   *family
	family  []member
	places  []place
	intent  Intent
	similar []string
	// number follows the first blank of each title, unless it is zero.
	number int
	// storyText is the story's own clean text, and goes has every version that is to be erased.
	storyText string
	goes      map[item.ID]bool
	// has marks each version that has the words.
	has map[item.ID]bool
	// texts has each listed document's, with blanks. ownRemarks are those with the words that this device wrote.
	texts      map[item.ResourceID][]string
	ownRemarks map[item.ID]bool
}

func (s *Service) survey(ctx context.Context, story locate.Document, w words) (*survey, error) {
	v := &survey{
		Service: s, ctx: ctx, words: w, links: s.newFamily(),
		goes: map[item.ID]bool{}, has: map[item.ID]bool{}, texts: map[item.ResourceID][]string{}, ownRemarks: map[item.ID]bool{},
	}
	var err error
	unread := s.Vault.WithEveryRead(func() {
		v.family, err = v.links.gather(story)
		v.number = v.freeNumber()
		// A conflict copy or a public one can go for the sake of another document's version.
		slices.SortStableFunc(v.family, func(a, b member) int { return cmp.Compare(a.turn(), b.turn()) })
		for i := 0; i < len(v.family) && err == nil; i++ {
			err = v.look(&v.family[i])
			v.intent.Shown = append(v.intent.Shown, v.family[i].Resource)
		}
	})
	return v, cmp.Or(err, unread)
}

func (m member) turn() int {
	switch {
	case m.relation == schema.RelationPublic:
		return 3
	case m.relation == schema.RelationGuest:
		return 2
	case len(m.log) > 0 && vault.IsConflictName(m.log[0].Path):
		return 1
	}
	return 0
}

// finding is what one document has of the words.
type finding struct {
	*survey
	*member
	level authority.Level
	path  string
	// heads are the versions that it is now, the current one first. With none it has ended, or is not listed.
	heads   []content
	history []trace
	// doomed and suspect are as [doomed] returns them, and pieces are what a suspect version may have.
	doomed, suspect map[item.ID]bool
	pieces          map[string]bool
	// taken has the versions whose work is in the document.
	taken map[item.ID]bool
	step  step
	// isShown is [catalog.Catalog.ShownVersions], and hidden counts the versions that are left out of the log for that.
	isShown func(item.ID) bool
	hidden  int
}

func (s *survey) look(m *member) error {
	f := &finding{survey: s, member: m, taken: map[item.ID]bool{}, step: step{Doc: m.Doc()}}
	f.level, _ = s.Catalog.LevelIn(m.Scope) // An unknown space gives no rights.
	if err := f.read(); err != nil {
		return err
	}
	var err error
	switch {
	case m.relation == schema.RelationPublic:
		err = f.planPublic()
	case m.relation == schema.RelationGuest && f.level < authority.Admin:
		f.leaveToAdmins()
	case f.goesWhole():
		f.step.Whole = true
		f.add(place{part: schema.PartAll, count: len(m.log), fate: schema.FateErased, ids: f.ids(func(trace) bool { return true })})
		for _, t := range f.history {
			f.goes[t.Version] = true
		}
	default:
		if err = f.planHeads(); err == nil {
			err = f.planHistory()
		}
		if err == nil {
			err = f.planRemarks()
		}
		if err == nil {
			err = f.noteSimilarInHistory()
		}
	}
	if m.relation == schema.RelationStory && len(f.heads) > 0 && !f.has[f.heads[0].Version] {
		f.step.Clean = f.heads[0].Version
	}
	if !f.step.isEmpty() {
		s.intent.Steps = append(s.intent.Steps, f.step)
	}
	return err
}

func (f *finding) read() error {
	if len(f.log) == 0 {
		return nil
	}
	current, err := f.Vault.Stat(f.Scope, f.Resource, item.ID{})
	if err != nil && !errors.Is(err, vault.ErrNotFound) {
		return err
	} else if current.Locked {
		return vault.ErrNoKey
	} else if err := current.Dispute(); err != nil {
		return err
	} else if f.log, err = f.Vault.Log(f.Scope, f.Resource); err != nil && !errors.Is(err, vault.ErrNotFound) { // A colleague may have saved since the family was gathered.
		return err
	} else if len(f.log) == 0 {
		return errChanged
	}
	f.path = cmp.Or(current.Path, f.log[len(f.log)-1].Path)
	if err := f.leaveOutHidden(current); err != nil {
		return err
	}
	clean := []string{f.storyText}
	for _, id := range current.Heads {
		if f.taken[id] = !current.OnlySetAside() && !slices.Contains(current.Crossed, id); current.Deleted || !f.taken[id] {
			continue
		}
		head, err := f.survey.read(*f.member, id)
		if err != nil {
			return err
		} else if !head.Deleted {
			text := f.words.Blanked(head.text)
			f.heads, clean, f.texts[f.Resource] = append(f.heads, head), append(clean, text, head.packed), append(f.texts[f.Resource], text)
		}
	}
	if len(f.heads) > 0 {
		f.storyText = cmp.Or(f.storyText, clean[1])
		if f.relation != schema.RelationGuest && f.relation != schema.RelationPublic { // Those follow the story.
			f.noteSimilar(clean[1], f.words.Blanked(f.path))
		}
	}
	f.pieces = f.words.pieces(clean...)
	if f.history, err = f.traces(*f.member, f.pieces); err != nil {
		return err
	}
	for i, t := range f.history {
		f.history[i].has, f.has[t.Version] = t.has || f.goes[t.shows], t.has
	}
	f.doomed, f.suspect = doomed(f.history)
	return nil
}

// leaveOutHidden keeps a preview from testing guesses at versions that its user is not shown. An admin has to search those, to erase them.
// A guest has been given each of theirs, and is told which ones the team has to erase.
func (f *finding) leaveOutHidden(current vault.Entry) (err error) {
	if f.isShown, err = f.Catalog.ShownVersions(f.Doc()); err != nil || f.level == authority.Admin || f.Catalog.IsGuestOf(f.Doc()) {
		return err
	}
	personOf, all := f.Catalog.AuthorsIn(f.Scope.Space), len(f.log)
	f.log = slices.DeleteFunc(f.log, func(r vault.Revision) bool {
		isCurrent := r.Version == current.Version || !current.Deleted && slices.Contains(current.Heads, r.Version)
		return !f.isShown(r.Version) && !isCurrent && personOf(r.Author) != f.Catalog.Device.Person().String()
	})
	f.hidden = all - len(f.log)
	return nil
}

// ids returns those of the versions that pass a test, oldest first.
func (f *finding) ids(test func(trace) bool) (ids []item.ID) {
	for _, t := range f.history {
		if test(t) {
			ids = append(ids, t.Version)
		}
	}
	return ids
}

// goesWhole reports whether a document cannot be kept without the words, and this device may erase it. One that has ended
// cannot be renamed. A conflict copy that not everyone can read would be shown to them by any edit.
func (f *finding) goesWhole() bool {
	ended := len(f.heads) == 0 && len(f.doomed) > 0 && (f.words.In(f.path) || len(f.doomed) == len(f.history)) && !f.isSharedCopy()
	return (ended || f.isClosedCopy()) && f.Erasing.NewBatch(f.ctx).MayEraseWhole(f.Document)
}

func (f *finding) isClosedCopy() bool {
	return len(f.heads) > 0 && f.doomed[f.heads[0].Version] && !f.heads[0].Shows.IsZero() && !f.Vault.AllMayOpen(f.Scope, f.heads[0].Shows.Version)
}

// isGuestCopy reports whether the document is the one that the admins' devices keep in step with the team's.
func (f *finding) isGuestCopy() bool {
	return f.Resource == vault.GuestCopyOf(f.Scope) && f.Catalog.GuestGroup(f.Scope) != nil
}

// isSharedCopy is isGuestCopy while the share lasts.
func (f *finding) isSharedCopy() (is bool) {
	_ = f.Node.Graph(f.Scope.Space, func(g *authority.Graph) { // An unknown space has no grants.
		is = slices.ContainsFunc(g.Grants(), func(grant authority.Grant) bool { return grant.Scope == f.Scope.ID && grant.EndedBy == nil })
	})
	return is && f.isGuestCopy()
}

// leaveToAdmins tells of a guest's copy that this device cannot read, if the team's document has had the words.
func (f *finding) leaveToAdmins() {
	if slices.ContainsFunc(f.places, func(p place) bool { return p.at == f.of }) && f.isGuestCopy() {
		f.add(place{part: schema.PartAll, count: 1, fate: schema.FateStays, why: whyGuest, who: f.of.Scope, needs: authority.Admin})
	}
}

// planHeads gives each head that has the words a clean successor. The others stay, whatever the rules of [doomed] say.
func (f *finding) planHeads() error {
	for _, head := range f.heads {
		i := slices.IndexFunc(f.history, func(t trace) bool { return t.Version == head.Version })
		if i < 0 {
			return errChanged
		} else if f.doomed[head.Version] = f.history[i].has; !f.doomed[head.Version] {
			continue
		}
		b := blanking{Base: head.Version, Text: f.words.Find(head.text), Title: f.words.Find(head.Path), Number: f.number}
		title := titleWith(head.Path, b.Title, b.Number)
		fate := place{fate: schema.FateBlanked}
		switch {
		case f.level < authority.Write:
			fate = place{fate: schema.FateStays, why: whyRights, needs: authority.Write}
		case f.words.In(head.packed):
			fate = place{fate: schema.FateStays, why: whyPacked, needs: authority.Write}
		case f.isClosedCopy(), f.isGuestCopy() && f.relation != schema.RelationGuest && len(b.Title) > 0:
			fate = place{fate: schema.FateStays, why: whyRights, needs: authority.Admin}
		case document.CheckPath(title) != nil:
			fate = place{fate: schema.FateStays, why: whyLongTitle, needs: authority.Write}
		case f.relation == schema.RelationGuest && f.isGuestCopy():
			f.step.Follows = f.of.Doc()
		default:
			var err error
			if b.Answers, err = f.answered(head.Entry); err != nil {
				return err
			}
			f.step.Blankings = append(f.step.Blankings, b)
		}
		f.doomed[head.Version] = fate.fate != schema.FateStays
		packed := f.words.Find(head.packed)
		f.add(fate.in(schema.PartText, len(b.Text)+len(packed), slices.Concat(excerpts(head.text, b.Text), excerpts(head.packed, packed))))
		f.add(fate.in(schema.PartTitle, len(b.Title), nil))
	}
	return nil
}

// answered returns the merges that ask about nothing but the words. Once those are erased, their questions would hold the story back for good.
func (f *finding) answered(head vault.Entry) (merges []item.ID, _ error) {
	open, err := f.Settler.Questions(f.ctx, head)
	for _, q := range open {
		if len(q.Words) > 0 && !slices.ContainsFunc(q.Words, func(word string) bool { return !f.words.cover(word) }) {
			merges = append(append(merges, q.Merge), q.Repeats...)
		}
	}
	return merges, err
}

// planHistory erases what this device may of the doomed versions.
func (f *finding) planHistory() error {
	for _, t := range slices.Backward(f.history) {
		for _, parent := range t.Parents {
			f.taken[parent] = f.taken[parent] || f.taken[t.Version]
		}
	}
	isLast := func(t trace) bool { return t.Deleted && t.Version == f.log[len(f.log)-1].Version }
	all := f.ids(func(t trace) bool { return f.doomed[t.Version] && !isLast(t) })
	if len(f.heads) == 0 && f.words.In(f.path) {
		f.add(place{part: schema.PartTitle, count: 1, fate: schema.FateStays, why: whyRights, needs: authority.Admin})
	}
	erasable, err := f.erasable(all)
	if err != nil {
		return err
	}
	if f.relation == schema.RelationGuest && f.isGuestCopy() && len(erasable) > 0 {
		f.step.Follows = f.of.Doc()
	}
	f.step.Versions = erasable
	for _, id := range erasable {
		f.goes[id] = true
	}
	partOf := func(t trace) schema.RedactionPart {
		switch {
		case !f.taken[t.Version] && t.Standing != standing.Declined && f.relation != schema.RelationGuest:
			return schema.PartUnreviewed
		case t.autosave:
			return schema.PartAutosaves
		}
		return schema.PartVersions
	}
	for _, part := range []schema.RedactionPart{schema.PartVersions, schema.PartAutosaves, schema.PartUnreviewed} {
		gone := f.ids(func(t trace) bool { return partOf(t) == part && f.goes[t.Version] })
		left := f.ids(func(t trace) bool {
			return partOf(t) == part && f.doomed[t.Version] && !f.goes[t.Version] && !isLast(t)
		})
		f.add(place{part: part, count: len(gone), fate: schema.FateErased, ids: gone})
		f.add(place{part: part, count: len(left), fate: schema.FateStays, ids: left, why: whyOthersWork, needs: authority.Admin})
	}
	withheld := len(f.Node.Reader.History(f.Scope.Space, f.Resource)) - len(f.log) - f.hidden
	unread := f.ids(func(t trace) bool { return t.unread && !f.goes[t.Version] })
	f.add(place{part: schema.PartUnread, count: max(0, withheld), fate: schema.FateStays, why: whyWithheld, needs: authority.Admin})
	f.add(place{part: schema.PartUnread, count: f.hidden, fate: schema.FateStays, why: whyHidden, needs: authority.Admin})
	f.add(place{part: schema.PartUnread, count: len(unread), fate: schema.FateStays, why: whyUnread})
	return nil
}

// erasable returns all of some versions for an admin. For a writer it is their own that nobody else has written after.
func (f *finding) erasable(versions []item.ID) ([]item.ID, error) {
	if f.isGuestCopy() && f.level < authority.Admin { // The team's document would send them back.
		return nil, nil
	}
	personOf, latest, own := f.Catalog.AuthorsIn(f.Scope.Space), true, map[item.ID]bool{}
	for _, r := range slices.Backward(f.Node.Reader.History(f.Scope.Space, f.Resource)) {
		latest = latest && personOf(r.Author) == f.Catalog.Device.Person().String()
		own[r.ID] = latest
	}
	for _, some := range [][]item.ID{versions, slices.DeleteFunc(slices.Clone(versions), func(id item.ID) bool { return !own[id] })} {
		if may, err := f.mayErase(f.Resource, some...); may || err != nil {
			return some, err
		}
	}
	return nil, nil
}

func (f *finding) mayErase(resource item.ResourceID, versions ...item.ID) (bool, error) {
	if f.level == authority.Admin || f.level < authority.Write || len(versions) == 0 {
		return f.level == authority.Admin, nil
	}
	err := f.Vault.MayErase(f.ctx, f.Scope, resource, versions)
	if errors.Is(err, replicate.ErrNotAlone) || errors.Is(err, vault.ErrForbidden) {
		return false, nil
	}
	return err == nil, err
}

// planRemarks gives each comment that has the words a stand-in, and erases it.
func (f *finding) planRemarks() error {
	if f.isPublic() || len(f.log) == 0 {
		return nil
	}
	found, unread, err := f.Comments.Find(f.ctx, f.Document, func(text string) []merge.Span {
		blanks := f.words.Find(text)
		f.noteSimilar(merge.Blanked(text, blanks))
		return blanks
	})
	if err != nil {
		return err
	}
	for _, r := range found {
		may, err := f.mayErase(vault.MarginOf(f.Scope, f.Resource), r.ID)
		if err != nil {
			return err
		} else if may {
			f.step.Remarks = append(f.step.Remarks, r.ID)
		}
		f.ownRemarks[r.ID] = r.Author == f.Catalog.Device.ID()
		p := place{part: schema.PartComments, count: 1, fate: schema.FateBlanked, ids: []item.ID{r.ID}, excerpts: excerpts(r.Text, f.words.Find(r.Text))}
		if r.Suggests {
			p.part = schema.PartSuggestions
		}
		switch {
		case !may:
			p.fate, p.why, p.needs = schema.FateStays, whyOthersWork, authority.Admin
		case !r.Shown:
			p.fate = schema.FateErased
		case !f.Vault.AllMayOpen(f.Scope, r.ID):
			p.fate, p.why = schema.FateErased, whyClosed
			f.step.StandIns = append(f.step.StandIns, standIn{Remark: r.ID})
		default:
			f.step.StandIns = append(f.step.StandIns, standIn{r.ID, r.Blanks})
		}
		f.add(p)
	}
	f.add(place{part: schema.PartUnread, count: unread, fate: schema.FateStays, why: whyClosedComments, needs: authority.Admin})
	return nil
}

// planPublic withdraws a public copy that has the words or was made from a version that goes, and erases those of its versions.
// It is not edited, since only a publisher can say what the public is to read.
func (f *finding) planPublic() error {
	if f.link.Remote() {
		if f.link.Up() && slices.ContainsFunc(f.places, func(p place) bool { return p.at == f.of }) {
			f.add(place{at: f.of, part: schema.PartUnread, count: 1, fate: schema.FateStays, why: whyRemote})
		}
		return nil
	}
	sources, err := f.Publishing.Publications().Sources(f.link.Link.Original.Scope)
	if err != nil {
		return err
	}
	named := len(f.ids(func(t trace) bool { return f.words.In(t.Path) })) > 0
	versions := f.ids(func(t trace) bool { return !t.Deleted && (t.has || f.goes[sources[t.Version]]) })
	up := len(f.heads) > 0 && slices.Contains(versions, f.heads[0].Version)
	if len(versions) == 0 && !named {
		return nil
	}
	text := place{part: schema.PartAll, count: 1, fate: schema.FateWithdrawn}
	history := place{part: schema.PartVersions, count: len(versions), ids: versions, fate: schema.FateErased}
	title := place{part: schema.PartTitle, count: 1, fate: schema.FateErased}
	if f.level == authority.Admin && f.link.Proven {
		withdrawals := f.ids(func(t trace) bool { return t.Deleted && t.has && t.Version != f.link.Public.Version })
		f.step.Public, f.step.Versions, f.step.Unname = true, slices.Concat(versions, withdrawals), f.words.In(f.path)
	} else {
		for _, p := range []*place{&text, &history, &title} {
			p.fate, p.why, p.needs = schema.FateStays, whyRights, authority.Admin
		}
		if level, _ := f.Catalog.LevelIn(f.of.Scope); up && level >= authority.Write { // An unknown space gives no rights.
			text.why, f.step.Recall = whyRecalled, f.of.Doc()
		}
	}
	if up {
		f.add(text)
	}
	if f.add(history); named {
		f.add(title)
	}
	return nil
}
