package vault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

func (r *newsroom) withoutHistory(level authority.Level) authority.Terms {
	return authority.Terms{Scope: r.root.ID, Level: level, CanShare: true, NoHistory: true}
}

// scrap writes a document and deletes it, so that the next grant needs a horizon.
func (m *member) scrap(path string) (written Entry) {
	written = m.put(m.room.root, path, "the clerk")
	ok(m.Remove(m.room.t.Context(), m.room.root, written.Resource))
	return written
}

// lists checks that a device shows exactly some paths, and waits for nothing.
func (m *member) lists(paths ...string) {
	r := m.room
	r.t.Helper()
	if got := m.paths(r.root); !slices.Equal(got, paths) || m.Locked(r.root) > 0 {
		r.t.Errorf("the device lists %q with %d locked; want %q", got, m.Locked(r.root), paths)
	}
}

// succeed makes a member the only owner, with the owner's approval.
func (m *member) succeed(owner *member) {
	m.record(func(g *authority.Graph) ([]*authority.Record, error) {
		proposal := ok(g.Propose(m.device, authority.Charter{Owners: []identity.PersonID{m.device.Person()}}))
		return g.Enact(m.device, proposal, []authority.Approval{proposal.Approve(owner.recovery)}, nil)
	})
}

// recovered returns a new device of a person who has lost this one.
func (m *member) recovered() *member {
	r := m.room
	m.setOffline(true)
	fresh := r.newMember(m.recovery)
	fresh.start()
	r.host.record(func(g *authority.Graph) ([]*authority.Record, error) {
		record, _ := g.Enrol(fresh.device.Chain())
		return []*authority.Record{record}, nil
	})
	fresh.join()
	r.settle()
	fresh.Recover(fresh.recovery)
	fresh.Recover(nil)
	r.settle()
	fresh.restart()
	return fresh
}

func TestANewOwnerKeepsWhatSheCouldReadAndAsksForTheRest(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, veteran, heir := r.owner, r.hire(authority.Read), r.person()
		first, notes := o.put(r.root, "story", "one"), o.scrap("notes")
		o.put(r.root, "story", "two")
		o.letIn(heir, authority.Terms{Scope: r.root.ID, Level: authority.Admin})
		r.settle()
		o.setOffline(true)
		veteran.setOffline(true)
		heir.succeed(o)
		r.settle()
		heir.restart()
		r.settle()
		heir.lists("story")
		heir.canOpen(first)

		veteran.setOffline(false)
		r.settle()
		heir.canOpen(notes)
	})
}

func TestALeavingOwnerGivesHerSuccessorsRecoveryKeyEverything(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, heir, other := r.owner, r.person(), r.person()
		first, notes := o.put(r.root, "story", "one"), o.scrap("notes")
		o.put(r.root, "story", "two")
		o.letIn(heir, r.withoutHistory(authority.Admin))
		o.letIn(other, r.toWrite())
		r.settle()
		ok(o.Bequeath(r.root.Space, []identity.PersonID{heir.device.Person()}, authority.Enactment{}))
		r.settle()
		other.cannotOpen(notes)
		heir.cannotOpen(first, notes) // The change may never take effect.
		other.setOffline(true)
		o.setOffline(true)
		heir.stop()
		heir.mute = true
		heir.start()
		heir.succeed(o)
		r.settle()
		heir.canOpen(first, notes)
		heir.recovered().canOpen(first, notes)
	})
}

func TestAnOwnerWhoIsNotTheFounderRecoversEverything(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, heir, intern := r.owner, r.hire(authority.Admin), r.person()
		first, notes := o.put(r.root, "story", "one"), o.scrap("notes")
		o.letIn(intern, r.toWrite())
		r.settle()
		intern.setOffline(true)
		o.setOffline(true)
		heir.succeed(o)
		r.settle()
		fresh := heir.recovered()
		fresh.canOpen(first, notes)
		r.settle()
		epochs := r.host.count(r.root, item.Epoch)
		fresh.restart()
		if r.settle(); r.host.count(r.root, item.Epoch) != epochs {
			t.Error("each start seals the keys again")
		}
	})
}

func TestAMissingKeyIsNeverTakenForAnEmptyScope(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, admin, writer := r.owner, r.hire(authority.Admin), r.hire(authority.Write)
		admin.put(r.root, "story", "one")
		r.settle()
		o.revoke(admin, r.root)
		r.settle()
		o.setOffline(true)
		fresh := writer.recovered()
		fresh.Locked(r.root)
		time.Sleep(time.Hour)
		if fresh.Locked(r.root) != 1 || ok(fresh.List(r.root)).Locked != 1 {
			t.Error("the document no longer counts as locked")
		}
		o.setOffline(false)
		r.settle()
		fresh.expect(r.root, "story", "one")
	})
}

func TestASpoiltKeyHoldsUpNothingOnceItsMakerIsRemoved(t *testing.T) {
	for name, claimsOwner := range map[string]bool{"sealed to nobody": false, "sealed with another secret": true} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				o, vandal := r.owner, r.hire(authority.Write)
				var to keySet
				if claimsOwner {
					to.addBoth(o.device.Chain())
				}
				elsewhere := seal.Domain{Purpose: seal.ForPublishing}
				epoch := vandal.forge(r.root, item.Epoch, func(b *item.Body) { b.Sealed = elsewhere.NewSecret().Epoch(nil, to.keys) })
				vandal.forge(r.root, item.Version, func(b *item.Body) { b.Epoch, b.Nonce, b.Sealed = epoch.ID, [32]byte{1}, noise(1, 200) })
				if r.settle(); o.Locked(r.root) != 1 {
					t.Error("a member's key is not waited for")
				}
				o.revoke(vandal, r.root)
				r.settle()
				o.lists()
			})
		})
	}
}

// failingReads is a disk whose reads fail for as long as a test says so.
type failingReads struct {
	store.FS
	fails *atomic.Bool
}

type failingFile struct {
	store.File
	fails *atomic.Bool
}

func (d failingReads) Open(name string) (store.File, error) {
	file, err := d.FS.Open(name)
	return failingFile{file, d.fails}, err
}

func (d failingReads) Create(name string) (store.File, error) {
	file, err := d.FS.Create(name)
	return failingFile{file, d.fails}, err
}

func (f failingFile) ReadAt(p []byte, off int64) (int, error) {
	if f.fails.Load() {
		return 0, syscall.EMFILE
	}
	return f.File.ReadAt(p, off)
}

// flaky restarts a member on such a disk, with nothing read yet.
func (m *member) flaky() *atomic.Bool {
	fails := new(atomic.Bool)
	m.setOffline(true)
	m.stop()
	m.fs = failingReads{m.fs, fails}
	m.start()
	return fails
}

func TestAFailedReadIsNotTakenForAbsence(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, newcomer := r.owner, r.person()
		o.put(r.root, "story", "one")
		ok(o.SetNote(r.root, "name", []byte("Desk")))
		o.scrap("notes")
		o.letIn(newcomer, r.toWrite())
		r.settle()
		for _, m := range []*member{o, newcomer} {
			fails := m.flaky()
			m.drop(r.root)
			fails.Store(true)
			_, listing := m.List(r.root)
			_, paging := m.ListPage(r.root, Page{Limit: 10})
			_, lookup := m.Lookup(r.root, "story")
			_, notes := m.Notes(r.root, "name")
			for _, err := range []error{listing, paging, lookup, notes} {
				if !errors.Is(err, syscall.EMFILE) {
					t.Errorf("while reads fail, the answer is %v", err)
				}
			}
			changes := func(kind EventKind) int { return len(m.saw(func(e Event) bool { return e.Kind == kind })) }
			documents, topics := changes(Changed), changes(NoteChanged)
			fails.Store(false)
			if r.settle(); changes(Changed) == documents || changes(NoteChanged) == topics {
				t.Error("nothing says that the reads work again")
			}
			m.expect(r.root, "story", "one")
			if m.lists("story"); len(ok(m.Notes(r.root, "name"))) != 1 {
				t.Error("the note stays missing")
			}
		}
	})
}

func TestWhatTheGranterCouldNotReadReachesTheNewcomerLater(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, newcomer := r.owner, r.person()
		o.put(r.root, "story", "one")
		notes := o.scrap("notes")
		r.settle()
		fails := o.flaky()
		horizon := o.drawHorizon(r.root)
		r.check(o.Rekey(r.root.Space))
		fails.Store(true)
		r.check(o.TakeInventory(t.Context(), r.root, horizon, true))
		fails.Store(false)
		o.setOffline(false)
		o.grant(newcomer, r.root, authority.Read)
		r.settle()
		newcomer.lists("story")
		newcomer.cannotOpen(notes)
	})
}

func TestAHeadThatWasWithheldForNoReasonIsAskedAbout(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, newcomer := r.owner, r.person()
		story, notes := o.put(r.root, "story", "one"), o.scrap("notes")
		page := seal.Inventory{Horizon: o.drawHorizon(r.root), Pages: 1}
		for _, e := range []Entry{story, ok(o.Stat(r.root, notes.Resource, item.ID{}))} {
			page.Listings = append(page.Listings, seal.Listing{Item: e.Version})
		}
		ok(newStocktake(ok(o.scope(r.root)), nil).publishPage(page, false))
		newcomer.setOffline(true)
		o.grant(newcomer, r.root, authority.Read)
		r.settle()
		o.setOffline(true)
		newcomer.setOffline(false)
		r.settle()
		o.setOffline(false)
		r.settle()
		newcomer.lists("story")
		newcomer.cannotOpen(notes)
	})
}

func TestNothingKeepsALateWriteFromANewcomer(t *testing.T) {
	for name, obstacle := range map[string]func(o *member, notes Entry){
		"an erased deletion": func(o *member, notes Entry) { ok(o.EraseDocument(context.Background(), notes.Scope, notes.Resource)) },
		"a grant that was broken off": func(o *member, _ Entry) {
			o.scrap("draft")
			o.drawHorizon(o.room.root)
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(_ *testing.T, r *newsroom) {
				o, writer, newcomer := r.owner, r.hire(authority.Write), r.person()
				notes := o.scrap("notes")
				r.settle()
				writer.setOffline(true)
				writer.put(r.root, "story", "one")
				o.letIn(newcomer, r.toWrite())
				r.settle()
				obstacle(o, notes)
				r.settle()
				o.setOffline(true)
				writer.setOffline(false)
				r.settle()
				newcomer.lists("story")
			})
		})
	}
}

func TestAReaderWithoutHistoryGetsWhateverBecomesCurrentAndNothingElse(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, narrow, wide := r.owner, r.hire(authority.Write), r.person(), r.person()
		first := o.put(r.root, "story", "one")
		r.settle()
		writer.setOffline(true)
		lost := writer.put(r.root, "story", "the clerk")
		second, third := o.put(r.root, "story", "two"), o.put(r.root, "story", "three")
		fourth := o.put(r.root, "story", "four")
		writer.setOffline(false)
		r.settle()
		o.letIn(narrow, r.withoutHistory(authority.Write))
		o.letIn(wide, r.toWrite())
		r.settle()
		wide.canOpen(first, lost, second, third)
		narrow.cannotOpen(first, lost, second, third)
		if e := ok(narrow.Lookup(r.root, "story")); e.Version != fourth.Version || len(e.Heads) != 1 || e.Locked {
			t.Errorf("the story is %+v", e)
		}

		ok(o.EraseVersions(t.Context(), r.root, first.Resource, []item.ID{fourth.Version}))
		r.settle()
		narrow.expect(r.root, "story", "three")
		narrow.cannotOpen(first, lost, second)
		ok(o.TidyAway(t.Context(), r.root, first.Resource, []item.ID{third.Version}))
		r.settle()
		narrow.expect(r.root, "story", "the clerk")
		narrow.cannotOpen(first, second)
	})
}

func TestAnEditBringsADocumentBackForANewcomerUnlessItMovedAway(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, ctx, writer, newcomer := r.owner, t.Context(), r.hire(authority.Write), r.person()
		story, moved := o.put(r.root, "story", "one"), o.put(r.root, "moved", "the clerk")
		r.settle()
		writer.setOffline(true)
		left := writer.put(r.root, "moved", "the clerk said")
		ok(o.TidyAway(ctx, r.root, story.Resource, []item.ID{story.Version}))
		ok(o.Move(ctx, r.root, moved.Resource, o.group(), "moved"))
		o.letIn(newcomer, r.toWrite())
		r.settle()
		writer.setOffline(false)
		r.settle()
		o.setOffline(true)
		ok(writer.Put(ctx, r.root, Write{Resource: story.Resource, Parents: []item.ID{story.Version}}, strings.NewReader("two")))
		r.settle()
		newcomer.expect(r.root, "story", "two")
		newcomer.lists("story")
		newcomer.cannotOpen(moved, left)
	})
}

func TestHistoryReachesANewcomerWhoeverDrewTheHorizon(t *testing.T) {
	for _, listed := range []string{"by the granter", "when asked for"} {
		t.Run(listed, func(t *testing.T) {
			story(t, func(_ *testing.T, r *newsroom) {
				o, admin, editor := r.owner, r.person(), r.person()
				first := o.put(r.root, "story", "one")
				o.put(r.root, "story", "two")
				o.letIn(admin, r.withoutHistory(authority.Admin))
				r.settle()
				admin.letIn(r.person(), r.withoutHistory(authority.Read))
				r.settle()
				editor.setOffline(true)
				if listed == "by the granter" {
					o.letIn(editor, r.toWrite())
					r.settle()
					o.setOffline(true)
				} else {
					o.grant(editor, r.root, authority.Write)
				}
				editor.setOffline(false)
				r.settle()
				r.settle()
				editor.canOpen(first)
			})
		})
	}
}

func TestAKeyThatWaitsForARevokedGrantIsNotDelivered(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, bob := r.owner, r.person()
		first := o.put(r.root, "story", "the clerk")
		o.put(r.root, "story", "a source")
		bob.setOffline(true)
		o.letIn(bob, r.toWrite())
		r.settle()
		o.revoke(bob, r.root)
		o.letIn(bob, r.withoutHistory(authority.Read))
		bob.setOffline(false)
		r.settle()
		bob.expect(r.root, "story", "a source")
		if _, err := bob.Open(r.root, first.Resource, first.Version); !errors.Is(err, ErrWithheld) {
			t.Errorf("the earlier version: %v", err)
		}
	})
}

func TestAKeyThatAReaderWithoutHistoryMadeOpensNoHistory(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, narrow, wide := r.owner, r.person(), r.person()
		first := o.put(r.root, "story", "the clerk")
		o.put(r.root, "story", "a source")
		narrow.setOffline(true)
		o.letIn(narrow, r.withoutHistory(authority.Read))
		narrow.setOffline(false)
		r.settle()
		o.drawHorizon(r.root)
		r.settle()
		ok(ok(narrow.scope(r.root)).cleanKey(nil, true))
		r.settle()
		r.check(o.TakeInventory(t.Context(), r.root, ok(o.scope(r.root)).latestHorizons()[0].ID(), true))
		o.grant(wide, r.root, authority.Read)
		r.settle()
		wide.canOpen(first)
		narrow.cannotOpen(first)
	})
}

func TestADeletionHoldsThoughTheLinkDropsBeforeItIsSent(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, newcomer := r.owner, r.hire(authority.Write), r.person()
		o.put(r.root, "story", "one")
		o.scrap("notes")
		r.settle()
		writer.setOffline(true)
		r.settle()
		tip := writer.put(r.root, "tip", "the clerk")
		for i := range 400 {
			writer.put(r.root, "draft", string(noise(byte(i), 3000)))
		}
		deletion := ok(writer.Remove(t.Context(), r.root, tip.Resource))
		o.letIn(newcomer, r.toWrite())
		r.settle()
		writer.dropsAt.Store(new(ok(writer.node.Reader.Item(r.root.Space, deletion.Version)).Sealed))
		writer.setOffline(false)
		r.settle()
		if e := ok(o.Stat(r.root, tip.Resource, item.ID{})); e.Deleted {
			t.Fatal("the deletion got out")
		}
		if newcomer.cannotOpen(tip); newcomer.Locked(r.root) > 0 {
			t.Error("the newcomer waits for a key")
		}

		o.put(r.root, "tip", "a source") // This wins over the deletion, whenever that comes.
		o.scrap("draft of a letter")
		next := r.person()
		o.letIn(next, r.toWrite())
		r.settle()
		next.expect(r.root, "tip", "a source")
	})
}

func TestNewTermsDoNotRestOnAGrantThatWasBrokenOff(t *testing.T) {
	story(t, func(_ *testing.T, r *newsroom) {
		o, admin, writer, member, newcomer := r.owner, r.hire(authority.Admin), r.hire(authority.Write), r.hire(authority.Write), r.person()
		o.scrap("notes")
		r.settle()
		writer.setOffline(true)
		writer.put(r.root, "story", "one")
		o.letIn(newcomer, r.toWrite())
		r.settle()
		admin.drawHorizon(r.root)
		r.settle()
		admin.setOffline(true)
		lower := authority.Terms{To: authority.Audience{Person: member.device.Person()}, Scope: r.root.ID, Level: authority.Read}
		o.replace(lower)
		writer.setOffline(false)
		r.settle()
		newcomer.lists("story")
	})
}

func TestAnInventoryThatOvertakesARedactionOpensNothingOlder(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, newcomer := r.owner, r.person()
		r.hire(authority.Write)
		named := o.put(r.root, "story", "the clerk")
		r.settle()
		o.setOffline(true)
		long := string(noise(1, 8<<20))
		redacted := o.put(r.root, "story", long)
		o.letIn(newcomer, r.withoutHistory(authority.Read))
		o.dropsAt.Store(new(ok(o.node.Reader.Item(r.root.Space, redacted.Version)).Sealed))
		o.setOffline(false)
		r.settle()
		if newcomer.count(r.root, item.Note) == 0 || newcomer.count(r.root, item.Version) != 1 {
			t.Fatal("the inventory did not arrive alone")
		}
		if newcomer.cannotOpen(named); newcomer.Locked(r.root) != 1 {
			t.Error("the newcomer does not wait for the story")
		}
		o.dropsAt.Store(nil)
		o.setOffline(false)
		r.settle()
		newcomer.expect(r.root, "story", long)
		newcomer.cannotOpen(named)
	})
}

func TestAnOfflineRedactionHoldsThoughTheLinkDropsBeforeItIsSent(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, newcomer := r.owner, r.hire(authority.Write), r.person()
		o.put(r.root, "story", "one")
		r.settle()
		writer.setOffline(true)
		named := writer.put(r.root, "tip", "the clerk")
		for i := range 400 {
			writer.put(r.root, fmt.Sprint("notes/", i), string(noise(byte(i), 3000)))
		}
		redacted := writer.put(r.root, "tip", "a source")
		o.letIn(newcomer, r.withoutHistory(authority.Read))
		r.settle()
		writer.dropsAt.Store(new(ok(writer.node.Reader.Item(r.root.Space, redacted.Version)).Sealed))
		writer.lag.Store(true)
		writer.setOffline(false)
		r.settle()
		o.expect(r.root, "tip", "the clerk")
		newcomer.cannotOpen(named)
		writer.dropsAt.Store(nil)
		writer.setOffline(false)
		r.settle()
		newcomer.expect(r.root, "tip", "a source")
		newcomer.cannotOpen(named)
	})
}

func TestAFounderWhoTakesASpaceBackOnANewDeviceGetsEverything(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		heir, notes := r.hire(authority.Admin), r.owner.scrap("notes")
		r.settle()
		founder := r.owner.recovered()
		heir.succeed(founder)
		r.settle()
		r.settle()
		heir.letIn(founder, authority.Terms{Scope: r.root.ID, Level: authority.Admin})
		r.settle()
		ok(heir.Bequeath(r.root.Space, []identity.PersonID{founder.device.Person()}, authority.Enactment{}))
		r.settle()
		founder.succeed(heir)
		r.settle()
		founder.canOpen(notes)
	})
}

func TestSomeoneWhoWasGivenTheHistoryLaterGetsThatOfARestoredDocument(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, member := r.owner, r.person()
		first := o.put(r.root, "story", "one")
		second := o.put(r.root, "story", "two")
		o.letIn(member, r.withoutHistory(authority.Read))
		o.letIn(r.person(), r.toWrite())
		ok(o.Remove(t.Context(), r.root, first.Resource))
		o.letIn(member, r.toWrite())
		r.settle()
		member.cannotOpen(first)
		ok(o.Restore(t.Context(), r.root, first.Resource, second.Version))
		r.settle()
		member.restart()
		r.settle()
		member.canOpen(first)
	})
}
