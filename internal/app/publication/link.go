package publication

import (
	"slices"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Link is someone's word that a document has a public copy. Its note holds Public, from and Version.
// Those of releases up to 0.3.0 end after the first or the second.
type Link struct {
	Original Doc
	Public   item.ResourceID
	// Version is the copy's when the link was made, or zero if that is not known.
	Version item.ID
	// Withdrawn means that the copy was down at the time. The note then has a zero Version.
	Withdrawn bool
	// Made is by its author's clock.
	Made time.Time
	// from is the document that a move made Original of, or zero.
	from   item.ResourceID
	author identity.DeviceID
}

func (r Register) write(link Link) error {
	_, err := r.Vault.SetNote(link.Original.Scope, copyTopic+link.Original.Resource.String(), slices.Concat(link.Public[:], link.from[:], link.Version[:]))
	return err
}

// linksOf returns what anyone has said of a document, the newest first.
func (r Register) linksOf(doc Doc) (links []Link) {
	notes, _ := r.Vault.Notes(doc.Scope, copyTopic+doc.Resource.String()) // with none, it was never published
	for _, note := range notes {
		var ids [3 * idSize]byte
		if n := len(note.Value); n > 0 && n%idSize == 0 && copy(ids[:], note.Value) == n {
			links = append(links, Link{
				Original: doc, Made: note.Time, author: note.Author, Withdrawn: n == len(ids) && item.ID(ids[2*idSize:]) == item.ID{},
				Public: item.ResourceID(ids[:]), from: item.ResourceID(ids[idSize:]), Version: item.ID(ids[2*idSize:]),
			})
		}
	}
	return links
}

// Links returns the links of some scopes that are fit to show, the newest first.
func (r Register) Links(in []vault.Scope) (links []Link) {
	for _, scope := range in {
		for _, topic := range r.Vault.Topics(scope, copyTopic) {
			if resource, err := item.ParseResourceID(topic[len(copyTopic):]); err == nil {
				links = append(links, r.linksOf(Doc{Scope: scope, Resource: resource})...)
			}
		}
	}
	slices.SortFunc(links, func(a, b Link) int { return b.Made.Compare(a.Made) })
	return slices.DeleteFunc(links, func(link Link) bool { return !r.plausible(link) })
}

// Spent reports whether a copy has been withdrawn since a link was made. If it is up again, that is on a later link's word.
func (r Register) Spent(link Link, public vault.Entry) bool {
	log, err := r.Vault.Log(public.Scope, public.Resource)
	since := slices.IndexFunc(log, func(v vault.Revision) bool { return v.Version == link.Version })
	return err != nil || slices.ContainsFunc(log[max(since, 0):], func(v vault.Revision) bool { return v.Deleted && !v.SetAside })
}
