//go:build unix

package check

import (
	"strings"
	"testing"
)

func TestOnlyWholeSyncedPermittedCopiesCountAsOnDisk(t *testing.T) {
	for name, c := range map[string]struct {
		play  func(s *stage, keep func(*dummy))
		disks int
	}{
		"two disks":      {func(s *stage, keep func(*dummy)) { keep(s.writer); keep(s.host) }, 2},
		"a wiped host":   {func(s *stage, keep func(*dummy)) { keep(s.writer); keep(s.host); s.host.wipe() }, 1},
		"a removed peer": {func(s *stage, keep func(*dummy)) { keep(s.writer); keep(s.host); s.cutWriter() }, 1},
		"nobody's fsync": {func(*stage, func(*dummy)) {}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			it := s.version(s.writer)
			c.play(s, func(d *dummy) { d.keep(it); d.sync() })
			s.owner.list(it)
			s.owner.sync()
			s.owner.keep(it) // No fsync covers this.

			m := newMachine(s.dir)
			if err := m.read(); err != nil {
				t.Fatal(err)
			}
			space := m.spaces[keyOf(it.Space)]
			space.build()
			owner, _ := m.stand(space, m.peers[keyOf(s.owner.ID())])
			if got := m.countDisks(space, owner.view)()[m.items[keyOf(it.ID)]]; got != c.disks {
				t.Errorf("it is on %d disks, not %d", got, c.disks)
			}
		})
	}
}

func (d *dummy) wipe() { d.stage.journal.Start(d.ID(), Life{Community: true, Wiped: true}) }

func TestALostVersionIsNotedAheadOfLateOnesAndBothFail(t *testing.T) {
	found := tally{}
	for range 2 * maxNotes {
		found.failUnread(2, "unread")
	}
	r := found[NothingLost]
	if r.decide(); r.Verdict != Fail || r.Late != r.Violations {
		t.Errorf("late versions give %+v", r)
	}
	if found.failUnread(0, "unread"); r.Violations-r.Late != 1 || !strings.HasPrefix(r.Notes[0], "lost") {
		t.Errorf("a lost version behind them gives %+v", r)
	}
}
