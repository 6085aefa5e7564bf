package guests_test

import (
	"context"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

func TestARoundWithSomethingToEraseDoublesNoParagraphEither(t *testing.T) {
	s := newHeldShare(t)
	s.carry(t, s.theirs, time.Now(), "A text that the team has erased.\n")
	s.carry(t, s.theirs, time.Now(), bare)
	must(0, s.editor.Running.Guests.SlowRound(t.Context(), s.ours, func() {
		s.editor.Write(original, withOne, client.Saved)
		s.carry(t, s.theirs, time.Now(), withOne)
		s.editor.Write(original, withTwo, client.Saved)
	}))(t)
	if now := must(s.editor.Stat(t.Context(), testnet.Doc(s.his)))(t); len(now.Concurrent) > 0 {
		t.Fatalf("the text was passed on beside %v", now.Concurrent)
	}
	s.release()
	s.gus.AwaitText(s.his, withTwo)
	s.editor.AwaitText(original, withTwo)
}

func TestAnErasureWaitsForNobodyAndLeavesTheCopyAbleToGoOn(t *testing.T) {
	testnet.Virtual(t, testAnErasureWaitsForNobodyAndLeavesTheCopyAbleToGoOn)
}

func testAnErasureWaitsForNobodyAndLeavesTheCopyAbleToGoOn(t *testing.T) {
	s := newHeldShare(t)
	v := s.editor.Running.Guests.Vault
	shared := must(v.Stat(s.ours.Scope, s.ours.Resource, item.ID{}))(t).Version
	s.carry(t, s.ours, time.Now(), withOne) // from another guest, so the hosts must be heard before it is passed on
	s.host.Stop()
	must(v.EraseVersions(t.Context(), s.ours.Scope, s.ours.Resource, []item.ID{shared}))(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := s.editor.Running.Guests.SlowRound(ctx, s.ours, func() {})
	if log := s.logOfCopy(t); err == nil || len(log) != 1 || !log[0].Deleted {
		t.Fatalf("the round ends with %v, and leaves %+v", err, log)
	}
	s.host.Start()
	s.release()
	testnet.Eventually(t, "the share to go on", func() error {
		_, err := s.editor.ShareDocument(t.Context(), client.ShareRequest{Doc: testnet.Doc(original), Who: "gus", Level: client.Write, Confirmed: true})
		return err
	})
	s.gus.AwaitText(s.his, withOne)
}
