package vault

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
)

// These show known issues that the README lists. Each is expected to find its fault, and fails once that is gone.

const noLongerFails = "this known issue is gone: ask for that here, and delete its line in the README"

func TestKnownIssueAKeyFromDuringARevokedGrantOpensOldVersions(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, bob, leaver := r.owner, r.person(), r.person()
		first := o.put(r.root, "story", "the clerk")
		o.letIn(leaver, r.toWrite())
		bob.setOffline(true)
		o.letIn(bob, r.toWrite())
		r.settle()
		o.revoke(leaver, r.root)
		o.put(r.root, "story", "a source") // Its new epoch is sealed to Bob too.
		r.settle()
		o.revoke(bob, r.root)
		o.letIn(bob, r.withoutHistory(authority.Read))
		bob.setOffline(false)
		r.settle()
		bob.expect(r.root, "story", "a source")
		if _, err := bob.Open(r.root, first.Resource, first.Version); err != nil {
			t.Error(noLongerFails, err)
		}
	})
}

func TestKnownIssueTheKeysOfAFailedHandOverCanBeOpened(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, heir := r.owner, r.person()
		notes := o.scrap("notes")
		o.letIn(heir, r.withoutHistory(authority.Admin))
		r.settle()
		ok(o.Bequeath(r.root.Space, []identity.PersonID{heir.device.Person()}))
		r.settle()
		heir.cannotOpen(notes)
		s, opens := ok(heir.scope(r.root)), false
		s.withKeys(func(k *keyring) { // as a changed program would
			for _, b := range k.bequests {
				secret, _ := s.v.openBundle(s.domain(seal.ForEpoch), b.Bundle)
				opens = opens || secret != nil
			}
		})
		if !opens {
			t.Error(noLongerFails)
		}
	})
}
