package copylink

import (
	"crypto/sha256"
	"slices"
	"strings"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// repairTopic, with a copy's resource and a digest of its original's, holds a device's list of [Repair].
const repairTopic = "copy-repair/"

// Repair is a version that took a removed writer's work out of a copy, or deleted the copy for review.
type Repair struct {
	Version item.ID `cbor:"1,keyasint"`
	// Undone is set once that work has been found to count, and has been given back as far as it may be.
	Undone bool `cbor:"2,keyasint,omitzero"`
}

// Repaired is a copy, at the place where it was repaired, and the document that had the work.
type Repaired struct{ Copy, Original vault.Doc }

func (r Repaired) topic() string {
	digest := item.ResourceID(sha256.Sum256(slices.Concat(r.Copy.Resource[:], r.Original.Resource[:])))
	return repairTopic + r.Copy.Resource.String() + "/" + digest.String()
}

// RepairOf returns the copy whose repairs a note holds, if it holds any.
func RepairOf(about string) (copied item.ResourceID, is bool) {
	rest, is := strings.CutPrefix(about, repairTopic)
	name, _, _ := strings.Cut(rest, "/")
	return copied, is && copied.UnmarshalText([]byte(name)) == nil
}

// Repairs returns those that the copy's writers have noted, of the devices that are believed.
func (r Repaired) Repairs(v *vault.Vault, believed func(identity.DeviceID) bool) (all []Repair, _ error) {
	notes, err := v.Notes(r.Copy.Scope, r.topic())
	for _, note := range notes {
		var noted []Repair
		if codec.Unmarshal(note.Value, &noted) == nil && believed(note.Author) && v.NotedWith(r.Copy.Scope, note, authority.Write) {
			all = withRepairs(all, noted...)
		}
	}
	return all, err
}

// Record adds to this device's list.
func (r Repaired) Record(v *vault.Vault, self identity.DeviceID, news Repair) error {
	own, err := r.Repairs(v, func(by identity.DeviceID) bool { return by == self })
	if err == nil {
		_, err = v.SetNote(r.Copy.Scope, r.topic(), codec.Marshal(withRepairs(own, news)))
	}
	return err
}

func withRepairs(all []Repair, more ...Repair) []Repair {
	for _, news := range more {
		if i := slices.IndexFunc(all, func(old Repair) bool { return old.Version == news.Version }); i < 0 {
			all = append(all, news)
		} else if news.Undone {
			all[i] = news
		}
	}
	return all
}
