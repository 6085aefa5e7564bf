package handouts

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"harborline/tools/crashfs"
)

func refuse(disk *crashfs.Mem, ops ...crashfs.Op) {
	disk.SetFault(func(op crashfs.Op, _ string) error {
		return map[bool]error{true: errors.New("no room")}[slices.Contains(ops, op)]
	})
}

func download(r *Record) error {
	return r.Note(numbered(1, 1).Origin, strings.NewReader("The clerk is called Ines."))
}

func TestADownloadThatAFullDiskNeverTookIsALossAfterARestart(t *testing.T) {
	for _, c := range []struct{ ofAlias, roomInTime bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		disk := crashfs.New(1)
		r, full := open(t, disk), disk
		if c.ofAlias {
			outer := r
			full = crashfs.New(2)
			r = open(t, full)
			r.ShareBacklog(outer)
		}
		if refuse(full, crashfs.Write); download(r) != nil || r.HasLoss() {
			t.Errorf("%+v: a full disk stops reading, or is taken for a loss", c)
		}
		if refuse(full); c.roomInTime {
			add(t, r)
		}
		for range 2 {
			disk.Crash()
			if r = open(t, disk); r.HasLoss() == c.roomInTime {
				t.Errorf("%+v: it has a loss: %v", c, r.HasLoss())
			}
		}
		if err := r.AcceptLoss(); err != nil {
			t.Fatal(err)
		}
		if disk.Crash(); open(t, disk).HasLoss() {
			t.Errorf("%+v: the loss outlasts its acceptance", c)
		}
	}
}

func TestADownloadThatWouldLeaveNoTraceIsRefused(t *testing.T) {
	disk := crashfs.New(1)
	r := open(t, disk)
	if refuse(disk, crashfs.Create, crashfs.Write); download(r) == nil {
		t.Error("it is handed out")
	}
}
