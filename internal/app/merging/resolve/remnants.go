package resolve

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/merge"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// A colleague who is offline may have cut a name from a version that is then erased. Without that version, the cut looks like
// the eraser's addition. So the eraser first leaves a note of which words, in the text that stays, the erased version had too.

// remnantTopic is followed by the ID of an erased version.
const remnantTopic = "remnant/"

// remnant is the value of such a note.
type remnant struct {
	In    item.ID       `cbor:"1,keyasint"`
	Words merge.Remnant `cbor:"2,keyasint"`
}

// NoteRemnants comes before the erasure of some versions, the oldest first. It also moves the remnants that lie in those.
func (s Settler) NoteRemnants(ctx context.Context, doc vault.Doc, doomed []item.ID) error {
	j := s.joiner(ctx, doc.Scope, doc.Resource)
	stays := j.survivor(doomed)
	left, err := j.prose(stays)
	if left == "" {
		return err
	}
	note := func(topic string, from item.ID, find func(doomed, text string) merge.Remnant) error {
		text, err := j.prose(from)
		if text != "" {
			_, err = s.Vault.SetNote(doc.Scope, topic, codec.Marshal(remnant{stays, find(text, left)}))
		}
		return err
	}
	for _, topic := range s.Vault.Topics(doc.Scope, remnantTopic) {
		earlier, unread := j.remnants(topic)
		if i := slices.IndexFunc(earlier, func(r remnant) bool { return slices.Contains(doomed, r.In) }); i >= 0 {
			unread = note(topic, earlier[i].In, earlier[i].Words.MovedTo)
		}
		err = errors.Join(err, unread)
	}
	for _, version := range doomed[max(0, len(doomed)-maxRemnants):] {
		err = errors.Join(err, note(remnantTopic+version.String(), version, merge.RemnantOf))
	}
	return err
}

// survivor returns the version that is current once some others have gone, or zero.
func (j *joiner) survivor(doomed []item.ID) (stays item.ID) {
	current, _ := j.load(item.ID{}) // With none, the walk finds nothing.
	j.history.Walk([]item.ID{current.Version}, nil, func(r replicate.Revision) ancestry.Next {
		if slices.Contains(doomed, r.ID) {
			return ancestry.Follow
		}
		stays = r.ID
		return ancestry.Stop
	})
	return stays
}

// prose returns the text of a version in which words can be blanked. For any other, or one that is gone, it returns "".
func (j *joiner) prose(version item.ID) (string, error) {
	if version == (item.ID{}) {
		return "", nil
	}
	var text []byte
	d, err := j.load(version)
	if err == nil && merge.IsProse(d.Path) {
		text, err = j.text(d)
	}
	if isLost(err) || !merge.Mergeable(text) {
		return "", nil
	} else if err != nil {
		return "", unlessUnmergeable(err)
	}
	return string(text), nil
}

// remnants returns those of a topic that a writer has noted.
func (j *joiner) remnants(topic string) (all []remnant, _ error) {
	notes, err := j.Vault.Notes(j.scope, topic)
	err = errors.Join(err, j.Node.Graph(j.scope.Space, func(g *authority.Graph) {
		for _, n := range notes {
			var r remnant
			if g.EverWrote(n.Author, j.scope.ID) && codec.Unmarshal(n.Value, &r) == nil {
				all = append(all, r)
			}
		}
	}))
	return all, err
}

// eachRemnant visits those of the erased versions that a side builds on, with the texts that they lie in.
func (j *joiner) eachRemnant(side, other []item.ID, visit func(words merge.Remnant, text string)) error {
	for _, id := range j.branch(side, other).afterGaps {
		first, _ := j.load(id) // One that does not open has no parents.
		for _, parent := range first.Parents {
			remnants, err := j.remnants(remnantTopic + parent.String())
			if err != nil {
				return err
			}
			for _, r := range remnants {
				text, err := j.prose(r.In)
				if err != nil {
					return err
				}
				visit(r.Words, text)
			}
		}
	}
	return nil
}
