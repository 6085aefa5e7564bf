package publication

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Link is someone's word that a document has a public copy.
type Link struct {
	Original Doc
	Terms
	// Withdrawn means that the copy was down at the time. Version is then zero.
	Withdrawn bool
	// Made is by its author's clock.
	Made   time.Time
	author identity.DeviceID
}

// Terms are what a link's note holds, once for each copy. The note of an earlier release has one copy, and ends after Public, From or Version.
type Terms struct {
	Public item.ResourceID
	// From is the document that a move made the original of, or zero.
	From item.ResourceID
	// Version and Serial are the copy's when it was published, or zero if they are not known.
	Version item.ID
	Serial  document.Serial
	// Source is the version of the original that was published.
	Source item.ID
	// Recalls is the latest of the original's recalls that the publisher knew of.
	Recalls uint64
}

// write sets this device's link to one copy, and keeps those to the document's other copies.
func (r Register) write(of Doc, terms Terms) error {
	all := []Terms{terms}
	for _, link := range r.linksOf(of) {
		if link.author == r.Catalog.Device.ID() && link.Public != terms.Public && link.Serial != 0 && len(all) < maxCopies {
			all = append(all, link.Terms)
		}
	}
	value, err := binary.Append(nil, binary.BigEndian, all)
	if err == nil {
		_, err = r.Vault.SetNote(of.Scope, copyTopic+of.Resource.String(), value)
	}
	return err
}

// linksOf returns what anyone has said of a document, the newest first.
func (r Register) linksOf(doc Doc) (links []Link) {
	notes, _ := r.Vault.Notes(doc.Scope, copyTopic+doc.Resource.String()) // with none, it was never published
	for _, note := range notes {
		for _, terms := range parseTerms(note.Value) {
			withdrawn := len(note.Value) >= 3*idSize && terms.Version == item.ID{}
			links = append(links, Link{Original: doc, Terms: terms, Withdrawn: withdrawn, Made: note.Time, author: note.Author})
		}
	}
	return links
}

// parseTerms returns none for a malformed note.
func parseTerms(value []byte) []Terms {
	size := binary.Size(Terms{})
	if n := len(value); n > 0 && n <= 3*idSize && n%idSize == 0 {
		value = slices.Concat(value, make([]byte, size-n))
	}
	all := make([]Terms, len(value)/size)
	if len(value)%size != 0 || binary.Read(bytes.NewReader(value), binary.BigEndian, all) != nil {
		return nil
	}
	return all
}

// Sources returns the version that each public one was made from, by its own author's word in a scope. It reads all that scope's notes.
func (r Register) Sources(in vault.Scope) (map[item.ID]item.ID, error) {
	sources := map[item.ID]item.ID{}
	err := r.Vault.EachNote(in, copyTopic, func(note vault.Note) {
		for _, terms := range parseTerms(note.Value) {
			if it, err := r.Node.Latest.Item(in.Space, terms.Version); err == nil && it.Author == note.Author && terms.Source != (item.ID{}) {
				sources[terms.Version] = terms.Source
			}
		}
	})
	return sources, err
}

// linksTo adds to a document's own links those of the documents that it was moved from, since a mover carries only what it has heard of.
func (r Register) linksTo(doc Doc) []Link {
	links := r.linksOf(doc)
	if history := r.Node.Reader.History(doc.Scope.Space, doc.Resource); len(history) > 0 && !history[0].AfterGap {
		if first, err := r.Vault.Stat(doc.Scope, doc.Resource, history[0].ID); err == nil && first.Action != document.MovedHere {
			return links
		}
	}
	for _, link := range r.linksIn(doc.Scope.Space) {
		if slices.Contains(r.Vault.Trail(link.Original).Docs[1:], doc) {
			links = append(links, link)
		}
	}
	return links
}

// linksIn returns what anyone has said of the documents of a space.
func (r Register) linksIn(space authority.SpaceID) (links []Link) {
	for _, id := range r.Catalog.ReadableScopes(space) {
		scope := vault.Scope{Space: space, ID: id}
		for _, topic := range r.Vault.Topics(scope, copyTopic) {
			if resource, err := item.ParseResourceID(topic[len(copyTopic):]); err == nil {
				links = append(links, r.linksOf(Doc{Scope: scope, Resource: resource})...)
			}
		}
	}
	return links
}

// claim is a link that is fit to show, and what bears it out.
type claim struct {
	Link
	// root is the link that the publisher wrote, as far as moves can be followed back to it.
	root Link
	// proven is set if that is an admin's word, or that of someone who published the copy when they were one.
	proven bool
}

// claims weighs some links, and returns those that are fit to show, the strongest first.
func (r Register) claims(links []Link) (claims []claim) {
	for _, link := range links {
		if c := r.weigh(link, map[Doc]bool{}); c.proven || r.level(link.author, link.Original.Scope) >= authority.Write || r.wrote(link.author, link.Original) {
			claims = append(claims, c)
		}
	}
	serial := func(c claim) document.Serial {
		if c.root.Serial != 0 || c.root.Version == (item.ID{}) {
			return c.root.Serial
		}
		public, _ := r.find(c.Public, c.Original.Scope.Space)
		version, _ := r.Vault.Stat(public.Scope, c.Public, c.root.Version) // one that has been erased is older than any
		return version.Serial
	}
	slices.SortStableFunc(claims, func(a, b claim) int {
		if a.proven && !b.proven {
			return -1
		} else if b.proven && !a.proven {
			return 1
		}
		return cmp.Or(cmp.Compare(serial(b), serial(a)), b.root.Made.Compare(a.root.Made))
	})
	return claims
}

func (r Register) weigh(link Link, seen map[Doc]bool) claim {
	public, here := r.find(link.Public, link.Original.Scope.Space)
	// Whoever moved it could as well have edited it, so their word lets them do nothing new.
	if origin, ok := r.find(link.From, link.Original.Scope.Space); here && ok && !seen[origin] && len(seen) < maxMoves && r.wrote(link.author, origin) {
		seen[origin] = true
		var best claim
		for _, earlier := range r.linksOf(origin) {
			if earlier.Public != link.Public {
				continue
			} else if c := r.weigh(earlier, seen); c.proven && (!best.proven || c.root.Serial > best.root.Serial) {
				best = c
			}
		}
		if best.proven {
			return claim{link, best.root, true}
		}
	}
	return claim{link, link, here && (r.level(link.author, public.Scope) == authority.Admin || r.published(link, public))}
}

// published reports whether a link's author wrote a version of the copy, in the run that the link is for.
func (r Register) published(link Link, public Doc) bool {
	standings := r.Vault.Standings(public.Scope, public.Resource)
	for _, v := range r.Node.Reader.History(public.Scope.Space, public.Resource) {
		if v.Author != link.author || !standings.Of(v.ID).Admitted() {
			continue
		} else if version, err := r.Vault.Stat(public.Scope, public.Resource, v.ID); err == nil && version.Serial.Run() == link.Serial.Run() {
			return true
		}
	}
	return false
}
