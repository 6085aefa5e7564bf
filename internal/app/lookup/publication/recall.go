package publication

import (
	"encoding/binary"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A recall is a writer's word that all of a document's public copies must come down, those that the writer
// has not heard of too. Recalls are numbered, and each applies to the publications that knew only of earlier ones.

// Recall writes one.
func (r Register) Recall(doc Doc) error {
	var latest uint64
	if err := r.Vault.WithEveryRead(func() { latest = r.LatestRecall(doc) }); err != nil { // A number that is too low would recall nothing.
		return err
	}
	_, err := r.Vault.SetNote(doc.Scope, recallTopic+doc.Resource.String(), binary.BigEndian.AppendUint64(nil, latest+1))
	return err
}

// RecallVersion is a recall of one public version and those before it. It spares an update that the writer has not heard of.
func (r Register) RecallVersion(original Doc, public vault.Entry) error {
	_, err := r.Vault.SetNote(original.Scope, versionTopic(original, public), binary.BigEndian.AppendUint64(nil, uint64(public.Serial)))
	return err
}

func versionTopic(original Doc, public vault.Entry) string {
	return recallTopic + original.Resource.String() + "/" + public.Resource.String()[:16]
}

// versionRecalled reports whether a copy's current version has been recalled, anywhere on its original's trail.
func (r Register) versionRecalled(c Copy, trail vault.Trail) bool {
	return !c.Remote() && slices.ContainsFunc(trail.Docs, func(doc Doc) bool {
		notes, err := r.Vault.Notes(doc.Scope, versionTopic(doc, c.Public))
		return err == nil && slices.ContainsFunc(notes, func(note vault.Note) bool { // The vault has noted the failure, so the verdict is not acted on.
			return len(note.Value) == 8 && binary.BigEndian.Uint64(note.Value) >= uint64(c.Public.Serial) &&
				r.Vault.NotedWith(doc.Scope, note, authority.Write) && r.level(note.Author, doc.Scope) >= authority.Write
		})
	})
}

// Recalled reports whether a link's original has been recalled since the link was made.
func (r Register) Recalled(link Link) bool {
	inForce, _ := r.recalls(link.Original)
	return inForce > link.Recalls
}

// RecalledAlong is Recalled, for each place on that original's trail.
func (r Register) RecalledAlong(link Link, trail vault.Trail) bool {
	return r.Recalled(link) || slices.ContainsFunc(trail.Docs[1:], func(doc Doc) bool { return r.Recalled(Link{Original: doc}) })
}

// LatestRecall returns the [Terms.Recalls] of a publication that is made now.
func (r Register) LatestRecall(doc Doc) uint64 {
	_, latest := r.recalls(doc)
	return latest
}

// recalls returns the number of a document's latest recall that is in force, and of the latest of all. That of
// someone who can no longer write is in force if they ended the document, since that shows it to have been in time.
func (r Register) recalls(doc Doc) (inForce, latest uint64) {
	notes, _ := r.Vault.Notes(doc.Scope, recallTopic+doc.Resource.String()) // with none, there has been no recall
	for _, note := range notes {
		if len(note.Value) != 8 || !r.Vault.NotedWith(doc.Scope, note, authority.Write) {
			continue
		}
		number := binary.BigEndian.Uint64(note.Value)
		latest = max(latest, number)
		current, _ := r.Vault.Stat(doc.Scope, doc.Resource, item.ID{}) // one that cannot be read shows nothing
		if current.Deleted && current.Author == note.Author || r.level(note.Author, doc.Scope) >= authority.Write {
			inForce = max(inForce, number)
		}
	}
	return inForce, latest
}
