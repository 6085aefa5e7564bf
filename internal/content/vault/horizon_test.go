package vault

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// letIn grants as the peer does, and reports whether that took a horizon.
func (m *member) letIn(to *member, terms authority.Terms) (drawn bool) {
	in := Scope{m.room.root.Space, terms.Scope}
	var horizon authority.RecordID
	if drawn = m.NeedsHorizon(in, !terms.NoHistory); drawn {
		horizon = m.drawHorizon(in)
	}
	m.room.check(m.TakeInventory(m.room.t.Context(), in, horizon, !terms.NoHistory))
	m.record(func(g *authority.Graph) ([]*authority.Record, error) {
		_, all, err := g.GrantCard(m.device, to.device.Card(), terms)
		return all, err
	})
	m.room.check(m.Supply(in.Space, []identity.DeviceID{to.me}))
	to.join()
	return drawn
}

func (m *member) drawHorizon(in Scope) authority.RecordID {
	return m.record(func(g *authority.Graph) ([]*authority.Record, error) {
		horizon, err := g.Horizon(m.device, in.ID)
		return []*authority.Record{horizon}, err
	})[0].ID()
}

func (r *newsroom) toWrite() authority.Terms {
	return authority.Terms{Scope: r.root.ID, Level: authority.Write, CanShare: true}
}

// cannotOpen asks everyone for every key, as a client without scruples would, and then tries all
// that anyone holds for the device: each epoch that it can reach, and each key in an inventory.
func (m *member) cannotOpen(versions ...Entry) {
	r := m.room
	r.t.Helper()
	m.node.NeedKeys(r.root.Space, r.root.ID, m.node.Reader.Items(r.root.Space, r.root.ID, item.Epoch))
	r.settle()
	m.restart()
	r.settle()
	s := ok(m.scope(r.root))
	var keys []seal.Opener
	for _, id := range m.node.Reader.Items(r.root.Space, r.root.ID, item.Epoch) {
		if secret, err := s.secret(id); err == nil {
			keys = append(keys, secret)
		} else if n := len(r.host.node.Reader.Envelopes(r.root.Space, id, m.me)); n > 0 {
			r.t.Errorf("the host has %d envelopes of a closed epoch for the device", n)
		}
	}
	s.withInventory(func(x *inventory) {
		for _, listings := range x.listings {
			for _, l := range listings {
				keys = append(keys, l.Key)
			}
		}
	})
	for _, e := range versions {
		it := ok(m.node.Reader.Item(r.root.Space, e.Version))
		for _, key := range keys {
			if _, err := document.Open(it, key); err == nil {
				r.t.Errorf("a version of %s opens", e.Path)
			}
		}
	}
}

func (m *member) versionsOf(e Entry) int { return len(ok(m.Log(e.Scope, e.Resource))) }

func TestANewcomerHasNoKeyToWhatWasDeletedOrMovedAway(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, ctx := r.owner, t.Context()
		veteran, leaver := r.hire(authority.Admin), r.hire(authority.Read)
		notes, moved, first := o.put(r.root, "notes", "the clerk"), o.put(r.root, "moved", "the judge"), o.put(r.root, "story", "one")
		ok(o.SetNote(r.root, "name", []byte("Desk")))
		if o.letIn(r.person(), r.toWrite()) {
			t.Error("a horizon was drawn with nothing to hide")
		}
		o.put(r.root, "story", "two")
		deletion := ok(o.Remove(ctx, r.root, notes.Resource))
		ok(o.Move(ctx, r.root, moved.Resource, o.group(), "moved"))
		r.settle()

		newcomer, next, invitee := r.person(), r.person(), r.person()
		if !o.letIn(newcomer, r.toWrite()) || o.letIn(next, r.toWrite()) {
			t.Error("want one horizon for both newcomers")
		}
		r.settle()
		newcomer.letIn(invitee, r.toWrite())
		veteran.revoke(leaver, r.root) // A later key must not lead back either.
		veteran.put(r.root, "later", "three")
		r.settle()
		for _, m := range []*member{newcomer, next, invitee} {
			m.cannotOpen(notes, moved, deletion)
			m.expect(r.root, "story", "two")
			m.expect(r.root, "later", "three")
			if len(m.paths(r.root)) != 2 || len(ok(m.ListDeleted(r.root))) > 0 || m.Locked(r.root) > 0 || m.versionsOf(first) != 2 || len(ok(m.Notes(r.root, "name"))) != 1 {
				t.Errorf("the newcomer has %q, %d locked", m.paths(r.root), m.Locked(r.root))
			}
		}

		laptop := r.newMember(veteran.recovery)
		laptop.start()
		veteran.setOffline(true)
		o.record(func(g *authority.Graph) ([]*authority.Record, error) { return g.Admit(laptop.device.Card()) })
		laptop.join()
		r.settle()
		ok(laptop.Restore(ctx, r.root, notes.Resource, notes.Version))
		r.settle()
		newcomer.expect(r.root, "notes", "the clerk")
	})
}

func TestAGrantWithoutHistoryOpensOnlyWhatIsCurrent(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o := r.owner
		first := o.put(r.root, "story", "the clerk said")
		o.put(r.root, "story", "a source said")
		narrow, wide, puppet, terms := r.person(), r.person(), r.person(), r.toWrite()
		terms.NoHistory = true
		o.letIn(narrow, terms)
		o.letIn(wide, r.toWrite())
		r.settle()
		narrow.letIn(puppet, r.toWrite())
		narrow.put(r.root, "story", "a source says")
		r.settle()
		for _, m := range []*member{narrow, puppet} {
			if m.cannotOpen(first); m.versionsOf(first) != 2 {
				t.Errorf("the history has %d versions", m.versionsOf(first))
			}
		}
		if wide.expect(r.root, "story", "a source says"); wide.versionsOf(first) != 3 {
			t.Errorf("with history it has %d versions", wide.versionsOf(first))
		}
	})
}

func TestAWriteFromBehindAHorizonReachesTheNewcomer(t *testing.T) {
	for _, helper := range []string{"the granter", "the writer", "a bystander"} {
		t.Run(helper, func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				o, writer, bystander, newcomer := r.owner, r.hire(authority.Write), r.hire(authority.Read), r.person()
				notes := o.put(r.root, "notes", "the clerk")
				o.put(r.root, "story", "one")
				r.settle()
				writer.setOffline(true)
				bystander.setOffline(true) // Neither hears of the deletion until later.
				ok(o.Remove(t.Context(), r.root, notes.Resource))
				o.letIn(newcomer, r.toWrite())
				r.settle()
				late := writer.put(r.root, "story", "two")
				scrap := writer.put(r.root, "scrap", "the judge")
				ok(writer.Remove(t.Context(), r.root, scrap.Resource))
				o.setOffline(true)
				writer.mute = helper != "the writer"
				writer.restart()
				writer.setOffline(false)
				r.settle()
				if helper != "the writer" {
					if _, err := newcomer.Open(r.root, late.Resource, item.ID{}); !errors.Is(err, ErrNoKey) || newcomer.Locked(r.root) != 2 {
						t.Errorf("before anyone has listed the write: %v", err)
					}
					writer.setOffline(true)
					o.setOffline(helper != "the granter")
					bystander.setOffline(helper != "a bystander")
					for range 10 {
						r.settle()
					}
				}
				newcomer.expect(r.root, "story", "two")
				if newcomer.Locked(r.root) > 0 || newcomer.sawReadable(late.Version) == 0 {
					t.Errorf("%d documents are still locked, or the write was not announced", newcomer.Locked(r.root))
				}
				newcomer.cannotOpen(notes, scrap)
			})
		})
	}
}

func TestAHorizonByARemovedMemberKeepsNoWriteFromANewcomer(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, leaver, newcomer := r.owner, r.hire(authority.Write), r.hire(authority.Read), r.person()
		notes := o.put(r.root, "notes", "the clerk")
		r.settle()
		writer.setOffline(true)
		ok(o.Remove(t.Context(), r.root, notes.Resource))
		o.letIn(newcomer, r.toWrite())
		r.settle()
		leaver.setOffline(true)
		o.revoke(leaver, r.root)
		r.check(o.node.ImportRecords(leaver.record(func(g *authority.Graph) ([]*authority.Record, error) {
			horizon, err := g.Horizon(leaver.device, r.root.ID)
			return []*authority.Record{horizon}, err
		})))
		writer.put(r.root, "story", "one")
		writer.setOffline(false)
		r.settle()
		newcomer.expect(r.root, "story", "one")
		newcomer.cannotOpen(notes)

		next := r.person()
		o.letIn(next, r.toWrite())
		r.settle()
		next.expect(r.root, "story", "one")
		next.cannotOpen(notes)
	})
}

func TestAReaderWhoHasNotHeardOfADeletionListsNothing(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, stale, newcomer := r.owner, r.hire(authority.Write), r.person()
		notes := o.put(r.root, "notes", "the clerk")
		r.settle()
		o.setOffline(true)
		ok(o.Remove(t.Context(), r.root, notes.Resource))
		o.letIn(newcomer, r.toWrite())
		// The records get out, and none of the owner's items.
		var records []*authority.Record
		r.check(o.node.Graph(r.root.Space, func(g *authority.Graph) {
			for i := range g.Len() {
				records = append(records, g.At(i))
			}
		}))
		r.check(stale.node.AddRecords(records))
		stale.put(r.root, "story", "one")
		r.settle()
		newcomer.cannotOpen(notes)
		o.setOffline(false)
		r.settle()
		newcomer.cannotOpen(notes)
		if paths := newcomer.paths(r.root); !slices.Equal(paths, []string{"story"}) || newcomer.Locked(r.root) > 0 {
			t.Errorf("the newcomer has %q, and %d locked", paths, newcomer.Locked(r.root))
		}
	})
}

func TestTwoAdminsLetPeopleInAtOnce(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		admins := []*member{r.owner, r.hire(authority.Admin)}
		notes := r.owner.put(r.root, "notes", "the clerk")
		ok(r.owner.Remove(t.Context(), r.root, notes.Resource))
		r.settle()
		r.host.setOffline(true)
		var newcomers []*member
		for i, admin := range admins {
			newcomers = append(newcomers, r.person())
			admin.letIn(newcomers[i], r.toWrite())
			admin.put(r.root, fmt.Sprint(i), "text")
		}
		r.host.setOffline(false)
		for range 10 {
			r.settle()
		}
		for _, m := range newcomers {
			if m.cannotOpen(notes); len(m.paths(r.root)) != 2 || m.Locked(r.root) > 0 {
				t.Errorf("a newcomer has %q, and %d locked", m.paths(r.root), m.Locked(r.root))
			}
		}
	})
}

func TestAWrongKeyInAnInventoryHidesNothing(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, vandal, newcomer := r.owner, r.hire(authority.Read), r.person()
		story := o.put(r.root, "story", "one")
		ok(o.Remove(t.Context(), r.root, o.put(r.root, "notes", "").Resource))
		o.letIn(newcomer, r.toWrite())
		r.settle()
		lies := seal.Inventory{Listings: []seal.Listing{{Item: story.Version}, {Item: story.Version, Key: seal.MessageKey{1}}}}
		ok(newStocktake(ok(vandal.scope(r.root)), nil).publishPage(lies, false))
		r.settle()
		newcomer.restart()
		newcomer.expect(r.root, "story", "one")
	})
}

func TestAFoldedDocumentIsHistoryUntilItsSurvivorIsDeleted(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, ctx := r.owner, t.Context()
		first, early := o.put(r.root, "story", "one"), o.put(r.root, "stray", "two")
		stray := o.put(r.root, "stray", "three")
		end := ok(o.Supersede(ctx, r.root, stray.Resource, []item.ID{stray.Version}, first.Resource))
		if o.letIn(r.person(), r.toWrite()) {
			t.Error("a horizon was drawn with nothing to hide")
		}
		ok(o.Remove(ctx, r.root, o.put(r.root, "notes", "the clerk").Resource))
		wide, narrow, late, terms := r.person(), r.person(), r.person(), r.toWrite()
		o.letIn(wide, terms)
		r.settle()
		wide.canOpen(early, stray)
		if deleted := ok(wide.ListDeleted(r.root)); len(deleted) != 1 || deleted[0].Version != end.Version {
			t.Errorf("the newcomer lists as ended: %+v", deleted)
		}

		terms.NoHistory = true
		o.letIn(narrow, terms)
		r.settle()
		narrow.cannotOpen(early, stray, end)
		ok(o.Remove(ctx, r.root, first.Resource))
		o.letIn(late, r.toWrite())
		r.settle()
		if late.cannotOpen(first, early, stray, end); narrow.Locked(r.root)+late.Locked(r.root) > 0 {
			t.Error("a newcomer waits for a key")
		}
	})
}

func (m *member) canOpen(versions ...Entry) {
	m.room.t.Helper()
	for _, e := range versions {
		if _, err := m.Open(e.Scope, e.Resource, e.Version); err != nil {
			m.room.t.Errorf("a version of %s does not open: %v", e.Path, err)
		}
	}
}

func TestALateListingDoesNotStandInForAHorizon(t *testing.T) {
	for _, offline := range []bool{false, true} {
		t.Run(fmt.Sprint("deleted offline: ", offline), func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				o, ctx, writer, newcomer := r.owner, t.Context(), r.hire(authority.Write), r.person()
				notes := o.put(r.root, "notes", "the clerk")
				ok(o.Remove(ctx, r.root, o.put(r.root, "scrap", "").Resource))
				r.settle()
				writer.setOffline(true)
				o.letIn(r.person(), r.toWrite())
				ok(map[bool]*member{false: o, true: writer}[offline].Remove(ctx, r.root, notes.Resource))
				writer.put(r.root, "story", "one")
				writer.setOffline(false)
				r.settle()
				o.letIn(newcomer, r.toWrite())
				r.settle()
				newcomer.cannotOpen(notes)
			})
		})
	}
}

func TestALateVersionIsListedThoughAnotherFollowsIt(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, newcomer := r.owner, r.hire(authority.Write), r.person()
		ok(o.Remove(t.Context(), r.root, o.put(r.root, "notes", "the clerk").Resource))
		r.settle()
		writer.setOffline(true)
		o.letIn(newcomer, r.toWrite())
		r.settle()
		late := writer.put(r.root, "story", "one")
		o.setOffline(true)
		writer.mute, newcomer.mute = true, true
		writer.restart()
		writer.setOffline(false)
		r.settle()
		writer.put(r.root, "story", "two")
		r.settle()
		o.setOffline(false)
		r.settle()
		newcomer.canOpen(late)
	})
}
