package foldersync

import (
	"testing"

	"harborline/internal/app/merging/revival"
)

func TestOneCutTooManyIsNotedAndSparesWhatWasErased(t *testing.T) {
	full := cuts{}.with([]revival.Run{7}, 1).with(make([]revival.Run, maxCuts-1), 1)
	over := full.with([]revival.Run{9}, 1)
	if full.Dropped || !over.Dropped || len(over.Runs) > maxCuts || over.Erased != 1 || over.Runs[0] != 7 || over.Runs[len(over.Runs)-1] != 9 {
		t.Errorf("got %+v", over)
	}
}
