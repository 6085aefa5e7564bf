package publication

import (
	"bytes"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// learnedTopic, with a public document's ID, holds a version of it that its author learned of before the time that its publisher gave it.
// One of their clocks is wrong. Without the note, that author's later edits would seem to be from before the publication.
const learnedTopic = "learned/"

// NoteLearned writes that note if this device must.
func (r Register) NoteLearned(link Link) error {
	me := r.Catalog.Device.ID()
	if link.author == me || !time.Now().Before(link.Made) || r.level(me, link.Original.Scope) < authority.Write {
		return nil
	} else if latest, _ := r.latest(link.Public); latest.root.Version != link.Version {
		return nil
	}
	learned, err := r.learned(link)
	if _, noted := learned[me]; !noted && err == nil {
		_, err = r.Vault.SetNote(link.Original.Scope, learnedTopic+link.Public.String(), link.Version[:])
	}
	return err
}

// Learned returns when such devices learned of a publication, each by its own clock.
func (r Register) Learned(original Doc, editions []item.ID) (map[identity.DeviceID]time.Time, error) {
	for _, link := range r.linksOf(original) {
		if slices.Contains(editions, link.Version) {
			return r.learned(link)
		}
	}
	return map[identity.DeviceID]time.Time{}, nil
}

func (r Register) learned(link Link) (map[identity.DeviceID]time.Time, error) {
	notes, err := r.Vault.Notes(link.Original.Scope, learnedTopic+link.Public.String())
	learned := map[identity.DeviceID]time.Time{}
	for _, note := range notes {
		if bytes.Equal(note.Value, link.Version[:]) {
			learned[note.Author] = note.Time
		}
	}
	return learned, err
}
