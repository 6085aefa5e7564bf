package vault

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/sync/item"
)

var copyName = ConflictName("story", "0123abcd")

// endConflict keeps one of two versions, and makes a conflict copy of the other.
func (m *member) endConflict(kept, lost Entry) {
	ctx := m.room.t.Context()
	ok(m.PutCopy(ctx, Write{New: true, Path: copyName, Action: document.Conflicted}, lost))
	ok(m.Amend(ctx, kept.Scope, Write{Resource: kept.Resource, Parents: []item.ID{kept.Version, lost.Version}, Action: document.Conflicted}))
}

func TestAConflictCopyOfALateEditIsListedOnlyIfThatIsAccepted(t *testing.T) {
	for decision, want := range map[string][]string{"accepted": {"story", copyName}, "declined": {"story"}} {
		t.Run(decision, func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				o, leaver, reader := r.owner, r.hire(authority.Write), r.hire(authority.Read)
				o.put(r.root, "story", "innocent")
				r.settle()
				leaver.setOffline(true)
				o.revoke(leaver, r.root)
				r.settle()
				kept, late := o.put(r.root, "story", "cleared"), leaver.put(r.root, "story", "a crook")
				leaver.setOffline(false)
				r.settle()
				o.endConflict(kept, late) // as a colleague's device does that has not heard of the removal
				r.settle()
				reader.lists("story")
				if decision == "accepted" {
					ok(o.Amend(t.Context(), r.root, Write{Resource: kept.Resource, Parents: []item.ID{kept.Version, late.Version}, Action: document.Accepted}))
				} else {
					ok(o.Decline(t.Context(), r.root, late.Resource, late.Version))
				}
				r.settle()
				reader.lists(want...)
				reader.restart()
				reader.lists(want...)
			})
		})
	}
}

func TestAConflictCopyObeysTheLimitsOnHistory(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, narrow, wide := r.owner, r.hire(authority.Write), r.person(), r.person()
		o.put(r.root, "story", "one")
		r.settle()
		writer.setOffline(true)
		kept, lost := o.put(r.root, "story", "an official"), writer.put(r.root, "story", "the clerk")
		writer.setOffline(false)
		r.settle()
		o.endConflict(kept, lost)
		o.letIn(narrow, r.withoutHistory(authority.Read))
		o.letIn(wide, r.toWrite())
		r.settle()
		narrow.lists("story")
		wide.expect(r.root, copyName, "the clerk")

		time.Sleep(10 * time.Minute)
		_, _, err := o.Thin(t.Context(), r.root, kept.Resource, Retention{Now: time.Now(), KeepFor: time.Minute})
		r.check(err)
		r.settle()
		wide.lists("story")
	})
}
