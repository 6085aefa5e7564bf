package publication

import (
	"bytes"
	"encoding/binary"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A recall is a writer's word that all of a document's public copies must come down, those that the writer
// has not heard of too. Recalls are numbered, and each applies to the publications that knew only of earlier ones.
// The recall that goes with an erasure of some versions spares an update that was made from the text which replaced them.

// Recall writes one.
func (r Register) Recall(doc Doc) error { return r.RecallBut(doc, nil) }

// RecallBut writes one that spares what is published from some versions, or from their successors.
func (r Register) RecallBut(doc Doc, clean []item.ID) error {
	var latest uint64
	if err := r.Vault.WithEveryRead(func() { latest = r.LatestRecall(doc) }); err != nil { // A number that is too low would recall nothing.
		return err
	}
	number := binary.BigEndian.AppendUint64(nil, latest+1)
	if len(clean) > 0 {
		if _, err := r.Vault.SetNote(doc.Scope, sparedTopic+doc.Resource.String(), appendIDs(slices.Clone(number), clean)); err != nil {
			return err
		}
	}
	_, err := r.Vault.SetNote(doc.Scope, recallTopic+doc.Resource.String(), number)
	return err
}

// sparedTopic, with a document's ID, holds the number of a recall and the versions that it spares.
const sparedTopic = "recall-spares/"

// spares reports whether a recall leaves a publication up. It cannot if the publisher had missed an earlier one too, whose note this one may have replaced.
func (r Register) spares(recall vault.Note, link Link) bool {
	if binary.BigEndian.Uint64(recall.Value) != link.Recalls+1 || link.Source == (item.ID{}) {
		return false
	}
	doc := link.Original
	notes, err := r.Vault.Notes(doc.Scope, sparedTopic+doc.Resource.String())
	return err == nil && slices.ContainsFunc(notes, func(note vault.Note) bool {
		spared, isOfRecall := bytes.CutPrefix(note.Value, recall.Value)
		return isOfRecall && note.Author == recall.Author && r.isMadeFrom(link, spared)
	})
}

// Recalled reports whether a link's original has been recalled since the link was made.
func (r Register) Recalled(link Link) bool {
	inForce, _ := r.recalls(link)
	return inForce > link.Recalls
}

// RecalledAlong is Recalled, for each place on that original's trail.
func (r Register) RecalledAlong(link Link, trail vault.Trail) bool {
	return r.Recalled(link) || slices.ContainsFunc(trail.Docs[1:], func(doc Doc) bool { return r.Recalled(Link{Original: doc}) })
}

// LatestRecall returns the [Terms.Recalls] of a publication that is made now.
func (r Register) LatestRecall(doc Doc) uint64 {
	_, latest := r.recalls(Link{Original: doc})
	return latest
}

// recalls returns the number of the latest recall of a link's original that is in force for it, and of the latest of all. That of
// someone who can no longer write is in force if they ended the document, since that shows it to have been in time.
func (r Register) recalls(link Link) (inForce, latest uint64) {
	doc := link.Original
	notes, _ := r.Vault.Notes(doc.Scope, recallTopic+doc.Resource.String()) // with none, there has been no recall
	for _, note := range notes {
		if len(note.Value) != 8 || !r.Vault.NotedWith(doc.Scope, note, authority.Write) {
			continue
		}
		number := binary.BigEndian.Uint64(note.Value)
		latest = max(latest, number)
		current, _ := r.Vault.Stat(doc.Scope, doc.Resource, item.ID{}) // one that cannot be read shows nothing
		if (current.Deleted && current.Author == note.Author || r.level(note.Author, doc.Scope) >= authority.Write) && !r.spares(note, link) {
			inForce = max(inForce, number)
		}
	}
	return inForce, latest
}
