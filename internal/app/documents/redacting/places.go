package redacting

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"harborline/internal/app/lookup/locate"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// place is one line of a preview.
type place struct {
	at       locate.Document
	path     string
	relation schema.Relation
	part     schema.RedactionPart
	fate     schema.RedactionFate
	why      reason
	// needs is the level that it takes to do what this user cannot, in the scope who.
	needs authority.Level
	who   vault.Scope

	count    int
	ids      []item.ID
	excerpts []schema.Excerpt
}

// reason ends a sentence about a place.
type reason string

const (
	whyRights         reason = "you may not change that"
	whyOthersWork     reason = "only an admin can erase what others wrote or built on"
	whyPacked         reason = "words cannot be blanked in this kind of file; save a version without them, and redact again"
	whyLongTitle      reason = "the title would be too long; rename it, and redact again"
	whyHidden         reason = "they are versions that you are not shown; an admin has to redact too"
	whyWithheld       reason = "they are versions from before you were let in; an admin who can read them has to redact too"
	whyClosedComments reason = "they are comments that you cannot read; an admin who can has to redact too"
	whyUnread         reason = "they are versions that are pictures, are too large, are not in UTF-8 or cannot be opened here; look at them, and erase any that has the words"
	whyClosed         reason = "some readers were never given them, so no redacted wording can take their place"
	whyGuest          reason = "it gets the clean text when an admin's device is next online; an admin has to redact its history and its comments"
	whyRecalled       reason = "it comes down when an admin's device is next online"
	whyRemote         reason = "that is a public copy in a space that you are not in, where an admin has to redact it"
	whyUnrelated      reason = "it was not made from this story; redact it by itself"
	whyWithSource     reason = "it was deleted, as by a move to or from a source's space, and nothing ties it to this story; redact it by itself"
	whyUnnamed        reason = "you did not name that part by itself"
	whyLate           reason = "that came meanwhile, or could not be finished; redact again"
)

func (p place) in(part schema.RedactionPart, count int, shown []schema.Excerpt) place {
	p.part, p.count, p.excerpts = part, count, shown
	return p
}

// add lists a place unless it is empty, in one line with any that fares alike.
func (f *finding) add(p place) {
	if p.count == 0 {
		return
	}
	p.at, p.path, p.relation, p.who = cmp.Or(p.at, f.Document), f.path, f.relation, cmp.Or(p.who, f.Scope)
	if i := slices.IndexFunc(f.places, p.isLike); i >= 0 {
		like := &f.places[i]
		like.count, like.ids, like.excerpts = like.count+p.count, slices.Concat(like.ids, p.ids), append(like.excerpts, p.excerpts...)
	} else {
		f.places = append(f.places, p)
	}
}

func (p place) isLike(other place) bool {
	return p.at == other.at && p.part == other.part && p.fate == other.fate && p.why == other.why
}

// shownKey keeps anyone who learns a [survey.shown] from testing guesses at the words.
var shownKey = rand.Text()

// shown stands for all that a yes covers.
func (s *survey) shown() string {
	if len(s.intent.Steps) == 0 {
		return ""
	}
	sum := hmac.New(sha256.New, []byte(shownKey))
	fmt.Fprintf(sum, "%q", s.words.query())
	for _, p := range s.notable() {
		fmt.Fprintf(sum, "%x %q %q %q %q %d %x\n", p.at.Resource[:], p.path, p.part, p.fate, p.why, p.count, p.ids)
		for _, e := range p.excerpts {
			fmt.Fprintf(sum, "%q", e.Words)
		}
	}
	return hex.EncodeToString(sum.Sum(nil)[:16])
}

// notable returns the places without what a colleague's writing adds by itself: autosaves, and the versions after the first that goes.
// A yes covers any number of those, or nobody could give one while a colleague writes. Their work is in the text.
func (s *survey) notable() (places []place) {
	routine := map[item.ID]bool{}
	for _, m := range s.family {
		for _, r := range m.log {
			routine[r.Version] = r.Action == document.Joined || m.relation == schema.RelationGuest && r.Action == document.Mirrored
		}
	}
	for _, p := range s.places {
		if p.part == schema.PartVersions {
			p.ids = slices.DeleteFunc(slices.Clone(p.ids), func(id item.ID) bool { return routine[id] })
			if p.relation != schema.RelationPublic {
				p.ids = p.ids[:min(1, len(p.ids))]
			}
			p.count = len(p.ids)
		}
		if p.part != schema.PartAutosaves && p.count > 0 {
			places = append(places, p)
		}
	}
	return places
}

// describe lists some places. Unless it is a preview, nothing in the list has the words.
func (s *survey) describe(places []place, preview bool) (list []schema.RedactionPlace) {
	for _, p := range places {
		named := p.at
		if group := s.Catalog.GuestGroup(p.at.Scope); group != nil && p.relation == schema.RelationGuest {
			named.Scope = group.Team
		}
		out := schema.RedactionPlace{
			Scope: p.at.Scope.ID.String(), ScopePath: s.Catalog.ScopePath(named.Scope), Resource: p.at.Resource.String(), Path: p.path,
			Relation: p.relation, Part: p.part, Count: p.count, Fate: p.fate, Who: s.whoCan(p),
		}
		if out.Summary = p.summary(out.Who); preview {
			out.Excerpts = p.excerpts[:min(len(p.excerpts), maxExcerpts)]
		} else {
			out.Path, out.ScopePath = s.words.Blanked(out.Path), s.words.Blanked(out.ScopePath)
		}
		list = append(list, out)
	}
	return list
}

func (s *survey) whoCan(p place) (names []string) {
	if p.needs == authority.None {
		return nil
	}
	known := s.Names.In(p.who.Space)
	_ = s.Node.Graph(p.who.Space, func(g *authority.Graph) { // An unknown space has nobody.
		for _, access := range s.Catalog.ViewOf(g).WhoDirectly(g, p.who.ID) {
			if access.Level >= p.needs {
				names = append(names, known.Of(access.Person.String()))
			}
		}
	})
	slices.Sort(names)
	return names[:min(len(names), maxWho)]
}

func counted(n int, one, many string) string {
	if n == 1 {
		return one
	}
	return fmt.Sprintf(many, n)
}

// summary is worded so that it holds before the yes and after it.
func (p place) summary(who []string) string {
	what := map[schema.RedactionPart]string{
		schema.PartText:        counted(p.count, "The text, once", "The text, %d times"),
		schema.PartTitle:       "The title",
		schema.PartVersions:    counted(p.count, "1 version", "%d versions"),
		schema.PartAutosaves:   counted(p.count, "1 autosave", "%d autosaves") + " with the words, whole or half typed",
		schema.PartUnreviewed:  counted(p.count, "1 edit that waits for review", "%d edits that wait for review"),
		schema.PartComments:    counted(p.count, "1 comment", "%d comments"),
		schema.PartSuggestions: counted(p.count, "1 suggestion", "%d suggestions"),
		schema.PartFragment:    "A part of the words that stands alone, as a surname does",
		schema.PartAll:         "All of it",
		schema.PartUnread:      counted(p.count, "1 item", "%d items") + " not searched",
	}[p.part]
	fate := map[schema.RedactionFate]string{
		schema.FateBlanked: merge.Blank + " in place of the words", schema.FateErased: "erased", schema.FateStays: "not changed",
		schema.FateWithdrawn: "withdrawn, until you publish the clean text; outsiders may have kept it",
	}[p.fate]
	if p.part == schema.PartAll && p.fate == schema.FateErased {
		fate = "erased, with its history and its comments, since it cannot be kept without the words"
	}
	sentence := what + ": " + fate
	if p.why != "" {
		sentence += ", since " + string(p.why)
	}
	if len(who) > 0 {
		sentence += ". Who can: " + strings.Join(who, ", ")
	}
	return sentence + "."
}
