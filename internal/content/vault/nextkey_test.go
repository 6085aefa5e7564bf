package vault

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

func TestAWriterWaitsBrieflyForTheKeyThatFollowsACut(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		var people []identity.PersonID
		for range maxPromptReaders + 2 {
			card := identity.NewDevice(identity.NewRecovery()).Card()
			r.owner.grantCard(card, r.root, authority.Read)
			people = append(people, card.Person)
		}
		r.owner.put(r.root, "first", "text")
		writer := r.hire(authority.Write)
		writer.expect(r.root, "first", "text")

		r.owner.cut(people[0], r.root)
		time.AfterFunc(nextKeyPatience/2, func() { r.check(r.owner.Rekey(r.root.Space)) })
		time.Sleep(nextKeyPatience / 4)
		if !writer.KeyIsComing(r.root) {
			t.Fatal("it expects no key")
		}
		if writer.put(r.root, "second", "text"); len(ok(writer.scope(r.root)).ownTips()) > 0 {
			t.Error("the writer made a key")
		}
		if r.settle(); r.host.count(r.root, item.Epoch) != 2 {
			t.Errorf("there are %d keys after one cut", r.host.count(r.root, item.Epoch))
		}

		r.owner.cut(people[1], r.root) // No key follows this one.
		start := time.Now()
		time.Sleep(nextKeyPatience / 4)
		writer.put(r.root, "third", "text")
		if took := time.Since(start); took > nextKeyPatience+keyTurns+nextKeyPoll {
			t.Errorf("it waited %v", took)
		}
		if r.settle(); r.host.count(r.root, item.Epoch) != 3 {
			t.Errorf("there are %d keys after two cuts", r.host.count(r.root, item.Epoch))
		}
		r.owner.expect(r.root, "third", "text")
	})
}
