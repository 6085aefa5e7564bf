package vault

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/standing"
	"harborline/internal/sync/item"
)

// declinedWork is two late edits, which a writer has declined before going on with the story.
type declinedWork struct {
	*newsroom
	writer  *member
	late    []Entry
	decline Entry
}

func declineLateWork(r *newsroom) declinedWork {
	leaver, d := r.hire(authority.Write), declinedWork{newsroom: r, writer: r.hire(authority.Write)}
	r.owner.put(r.root, "story", "innocent")
	r.settle()
	leaver.setOffline(true)
	r.owner.revoke(leaver, r.root)
	r.settle()
	d.late = []Entry{leaver.put(r.root, "story", "a suspect"), leaver.put(r.root, "story", "a crook")}
	leaver.setOffline(false)
	r.settle()
	d.decline = ok(d.writer.Decline(r.t.Context(), r.root, d.late[1].Resource, d.late[1].Version))
	d.writer.put(r.root, "story", "cleared")
	r.settle()
	d.wantLateWork(standing.Declined)
	return d
}

func (d declinedWork) wantLateWork(want standing.Standing) {
	d.t.Helper()
	for _, m := range []*member{d.owner, d.writer} {
		for i, late := range d.late {
			if is := m.Standings(d.root, late.Resource).Of(late.Version); is != want {
				d.t.Errorf("late edit %d has standing %d, and not %d", i, is, want)
			}
		}
		m.expect(d.root, "story", "cleared")
	}
}

func (d declinedWork) wantDeclineGone() {
	d.t.Helper()
	d.settle()
	if slices.ContainsFunc(ok(d.writer.Log(d.root, d.decline.Resource)), func(r Revision) bool { return r.Version == d.decline.Version }) {
		d.t.Error("the decline is still there")
	}
}

func TestErasingADeclineLeavesTheEditDeclined(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		d := declineLateWork(r)
		ok(r.owner.EraseVersions(t.Context(), r.root, d.decline.Resource, []item.ID{d.decline.Version}))
		d.wantDeclineGone()
		d.wantLateWork(standing.Declined)
	})
}

func TestLateWorkExpiresWithItsDecline(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		d := declineLateWork(r)
		time.Sleep(10 * time.Minute)
		_, _, err := r.owner.Thin(t.Context(), r.root, d.decline.Resource, Retention{Now: time.Now(), KeepFor: time.Minute})
		r.check(err)
		d.wantDeclineGone()
		d.wantLateWork(standing.Erased)
	})
}
