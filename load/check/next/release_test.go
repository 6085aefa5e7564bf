package main

import (
	"testing"

	"harborline/load/check/overlay"
)

func TestTheNextReleaseStillFitsTheSource(t *testing.T) {
	if _, err := overlay.Apply("../../..", nextRelease); err != nil {
		t.Error(err)
	}
}
