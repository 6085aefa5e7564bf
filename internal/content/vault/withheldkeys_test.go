package vault

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

func TestAKeyFromDuringARevokedGrantIsNotDeliveredUnderTheNext(t *testing.T) {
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
		if _, err := bob.Open(r.root, first.Resource, first.Version); err == nil {
			t.Error("a version from before the second grant opens")
		}
	})
}

func TestTheKeysOfAHandOverReachTheHeirOnlyOnceItTakesEffect(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, heir := r.owner, r.person()
		notes := o.scrap("notes")
		o.letIn(heir, r.withoutHistory(authority.Admin))
		r.settle()
		keyItems := func() int { return heir.count(r.root, item.Epoch) + heir.count(r.root, item.Envelope) }
		before := keyItems()
		ok(o.Bequeath(r.root.Space, []identity.PersonID{heir.device.Person()}, authority.Enactment{}))
		r.settle()
		heir.restart()
		r.settle()
		if heir.cannotOpen(notes); keyItems() != before {
			t.Fatal("the heir was sent keys, though the change may never take effect")
		}

		o.setOffline(true)
		heir.succeed(o)
		r.settle()
		heir.canOpen(notes)
		heir.restart()
		heir.canOpen(notes)
	})
}

func TestKeysThatWereLeftOfflineReachTheHeir(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, heir := r.owner, r.person()
		notes := o.scrap("notes")
		o.letIn(heir, r.withoutHistory(authority.Admin))
		r.settle()
		o.setOffline(true)
		ok(o.Bequeath(r.root.Space, []identity.PersonID{heir.device.Person()}, authority.Enactment{}))
		heir.succeed(o)
		r.settle()
		o.setOffline(false)
		r.settle()
		heir.canOpen(notes)
	})
}

func TestAnOfflineWritersEnvelopesAreSavedAheadOfHerWrite(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, reader, leaver := r.owner, r.hire(authority.Read), r.hire(authority.Read)
		o.put(r.root, "story", "one")
		r.settle()
		o.setOffline(true)
		reader.setOffline(true)
		o.revoke(leaver, r.root)
		second := o.put(r.root, "story", "two")
		o.setOffline(false)
		ok(o.node.Writes.Await(t.Context(), r.root.Space, second.Version, replicate.Saved))
		o.setOffline(true)
		reader.setOffline(false)
		r.settle()
		reader.expect(r.root, "story", "two")
	})
}
