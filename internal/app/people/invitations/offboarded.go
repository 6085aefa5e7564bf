package invitations

import (
	"strings"
	"time"

	"harborline/internal/app/local/ownlist"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Offboarding signs nothing in a space that has never known the person, so that space's records cannot bar a link to it which they still hold.
// The inviter's own list does, on all their devices and after a restore. It goes by those devices' clocks, and only ever refuses.

// offboardedEntry is the kind of entry in the person's list that says when they last offboarded someone.
const offboardedEntry = "offboarded"

// Bar keeps all the invitations that this person has made so far from admitting someone.
// It drops the entries that no invitation can be as old as.
func (s *Service) Bar(person identity.PersonID) error {
	for key, raw := range s.Mesh.List() {
		var at int64
		if strings.HasPrefix(key, offboardedEntry+"/") && codec.Unmarshal(raw, &at) == nil && time.Since(time.UnixMilli(at)) > maxInvitationLife+invitationMemory {
			s.Mesh.Delete(key)
		}
	}
	if err := s.Mesh.Set(ownlist.Key(offboardedEntry, person), codec.Marshal(time.Now().UnixMilli())); err != nil {
		return err
	}
	s.Mesh.SaveProfile()
	return nil
}

// wasOffboarded reports whether this person has offboarded someone since an invitation was made.
func (s *Service) wasOffboarded(i Invitation, person identity.PersonID) bool {
	var at int64
	raw := s.Mesh.Get(ownlist.Key(offboardedEntry, person))
	return raw != nil && (codec.Unmarshal(raw, &at) != nil || at >= i.Made)
}
