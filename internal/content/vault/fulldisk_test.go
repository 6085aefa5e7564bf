package vault

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/tools/crashfs"
)

func (m *member) disk() *crashfs.Mem { return m.fs.(*crashfs.Mem) }

// fillDisk leaves the store refusing every entry.
func (m *member) fillDisk() {
	m.room.settle()
	m.disk().SetCapacity(0)
	m.put(m.room.root, "memo", "this finds the disk full")
	m.room.settle()
}

// exported returns what was kept of a path.
func (m *member) exported(path string) string {
	files := ok(filepath.Glob(filepath.Join(m.exports, "*", path)))
	if len(files) != 1 {
		m.room.t.Fatalf("%s was exported as %q", path, files)
	}
	return string(ok(os.ReadFile(files[0])))
}

func TestALostScopeStaysUntilItsUnsavedWorkIsExported(t *testing.T) {
	for name, meanwhile := range map[string]func(*member){"running": func(*member) {}, "restarted": (*member).restart} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				leaver := r.hire(authority.Write)
				leaver.setOffline(true)
				leaver.put(r.root, "interview", "a day's work")
				r.owner.revoke(leaver, r.root)
				r.check(os.Remove(leaver.exports))
				r.check(os.WriteFile(leaver.exports, nil, 0o600)) // Nothing can be written below a file.
				leaver.setOffline(false)
				r.settle()
				meanwhile(leaver)
				r.settle()

				r.check(os.Remove(leaver.exports))
				r.settle()
				r.settle()
				if got := leaver.exported("interview"); got != "a day's work" {
					t.Errorf("it kept %q", got)
				}
				if held := leaver.node.Stats().Items; held > 0 {
					t.Errorf("it still holds %d items", held)
				}
			})
		})
	}
}

func TestTheVersionBeforeADamagedOneIsExported(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		leaver := r.hire(authority.Write)
		leaver.setOffline(true)
		leaver.put(r.root, "draft", "a day's work")
		leaver.rot(leaver.put(r.root, "draft", "and a comma").Version)
		r.owner.revoke(leaver, r.root)
		leaver.setOffline(false)
		r.settle()
		if got, held := leaver.exported("draft"), leaver.node.Stats().Items; got != "a day's work" || held > 0 {
			t.Errorf("it kept %q, and holds %d items", got, held)
		}
	})
}

func TestAnOfflineRedactionHoldsThoughItsWritersDiskIsFull(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, newcomer := r.owner, r.hire(authority.Write), r.person()
		o.put(r.root, "story", "one")
		r.settle()
		writer.setOffline(true)
		named := writer.put(r.root, "tip", "the clerk")
		for i := range 400 {
			writer.put(r.root, "draft", string(noise(byte(i), 3000)))
		}
		redacted := writer.put(r.root, "tip", "a source")
		o.letIn(newcomer, r.withoutHistory(authority.Read))
		writer.fillDisk()
		writer.dropsAt.Store(new(ok(writer.node.Reader.Item(r.root.Space, redacted.Version)).Sealed))
		writer.setOffline(false)
		r.settle()
		if _, err := o.node.Reader.Item(r.root.Space, named.Version); err == nil {
			t.Error("the backlog went without its warning")
		}

		writer.disk().SetCapacity(-1)
		r.settle()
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

func TestADeletionHoldsThoughThereWasNoRoomToWarnOfIt(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, newcomer := r.owner, r.hire(authority.Write), r.person()
		o.put(r.root, "story", "one")
		o.scrap("notes")
		r.settle()
		writer.setOffline(true)
		r.settle()
		held := func() int64 { return writer.node.Status()[0].Bytes }
		tip, pit := writer.put(r.root, "tip", "the clerk"), writer.put(r.root, "pit", "the clerk")
		for i := range 400 {
			writer.put(r.root, "draft", string(noise(byte(i), 3000)))
		}
		sample := ok(writer.node.Reader.Item(r.root.Space, ok(writer.Remove(t.Context(), r.root, pit.Resource)).Version))
		writer.node.SetQuota(0, held()+int64(len(sample.Raw)))
		deletion := ok(writer.Remove(t.Context(), r.root, tip.Resource))
		r.settle()
		writer.node.SetQuota(0, 0)
		writer.dropsAt.Store(new(ok(writer.node.Reader.Item(r.root.Space, deletion.Version)).Sealed))
		writer.setOffline(false)
		r.settle()
		r.settle()
		if e := ok(o.Stat(r.root, tip.Resource, item.ID{})); e.Deleted {
			t.Fatal("the deletion got out")
		}
		o.letIn(newcomer, r.toWrite())
		r.settle()
		newcomer.cannotOpen(tip)
	})
}
