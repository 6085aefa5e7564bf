package publication

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// Earlier releases numbered neither runs nor recalls. This file has what their links are judged by instead.

// askTopic, with a public document's ID, asks an admin to withdraw it. It holds the IDs of the original and of the public version meant.
const askTopic = "withdraw/"

// wasAsked reports whether a writer has asked for a copy's current version to be withdrawn.
func (r Register) wasAsked(link Link, c Copy, trail vault.Trail) bool {
	version := cmp.Or(c.Public.Version, link.Version)
	return slices.ContainsFunc(trail.Docs, func(doc Doc) bool {
		notes, _ := r.Vault.Notes(doc.Scope, askTopic+link.Public.String()) // with none, nobody has
		return slices.ContainsFunc(notes, func(note vault.Note) bool {
			return slices.Equal(note.Value, slices.Concat(doc.Resource[:], version[:])) && r.level(note.Author, doc.Scope) >= authority.Write
		})
	})
}

// withdrawnSince reports whether a copy has been withdrawn since a link was made, and so is up again on another's word.
func (r Register) withdrawnSince(link Link, public vault.Entry) bool {
	log, err := r.Vault.Log(public.Scope, public.Resource)
	since := slices.IndexFunc(log, func(v vault.Revision) bool { return v.Version == link.Version })
	return err != nil || slices.ContainsFunc(log[max(since, 0):], func(v vault.Revision) bool { return v.Deleted && v.Standing.Admitted() })
}

// MayHaveMoved reports whether a copy is due only for a deletion that may have been a move. Release 0.2.0 wrote the two alike.
func (r Register) MayHaveMoved(s Standing) bool {
	return s.Link.Terms == Terms{Public: s.Link.Public} && len(s.Trail.Docs) == 1 && s.Trail.Fate == vault.FateDeleted &&
		!r.Recalled(s.Link) && !r.wasAsked(s.Link, s.Copy, s.Trail)
}

// MovedTo finds the listed document that such moves made of a deleted one.
func (r Register) MovedTo(deletion vault.Entry) (Doc, bool, error) {
	seen := map[item.ResourceID]bool{}
	for deletions := []vault.Entry{deletion}; len(deletions) > 0; deletions = deletions[1:] {
		heirs, err := r.heirsOf(deletions[0])
		if err != nil {
			return Doc{}, false, err
		}
		for _, heir := range heirs {
			switch trail := r.Vault.Trail(heir); {
			case trail.Fate == vault.FateListed:
				return trail.Last(), true, nil
			case trail.Fate == vault.FateDeleted && !seen[heir.Resource]:
				seen[heir.Resource], deletions = true, append(deletions, trail.Current)
			}
		}
	}
	return Doc{}, false, nil
}

// heirsOf returns the documents of other scopes that a deletion's author began with the very bytes and date that it ended.
func (r Register) heirsOf(deletion vault.Entry) (heirs []Doc, _ error) {
	if len(deletion.Parents) == 0 {
		return nil, nil
	}
	last, err := r.Vault.Stat(deletion.Scope, deletion.Resource, deletion.Parents[0])
	if errors.Is(err, vault.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, space := range r.Node.Spaces() {
		for _, id := range r.Catalog.ReadableScopes(space) {
			in := vault.Scope{Space: space, ID: id}
			for _, doc := range r.Node.Reader.Documents(space, id) {
				history := r.Node.Reader.History(space, doc.Resource)
				if in == deletion.Scope || len(history) == 0 || history[0].Author != deletion.Author {
					continue
				}
				first, err := r.Vault.Stat(in, doc.Resource, history[0].ID)
				if err != nil || first.Size != last.Size || !first.Time.Equal(last.Time) {
					continue // One that cannot be read cannot be followed either.
				}
				if same, err := r.sameBytes(first, last); err != nil {
					return nil, err
				} else if same {
					heirs = append(heirs, Doc{Scope: in, Resource: doc.Resource})
				}
			}
		}
	}
	return heirs, nil
}

func (r Register) sameBytes(versions ...vault.Entry) (bool, error) {
	sums := map[[sha256.Size]byte]bool{}
	for _, v := range versions {
		content, err := r.Vault.Open(v.Scope, v.Resource, v.Version)
		hash := sha256.New()
		if err == nil {
			_, err = io.Copy(hash, content)
		}
		if err != nil {
			return false, err
		}
		sums[[sha256.Size]byte(hash.Sum(nil))] = true
	}
	return len(sums) == 1, nil
}
