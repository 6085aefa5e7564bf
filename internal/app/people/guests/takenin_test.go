package guests_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/testnet"
)

// writeOn has a device write a version of the original. The date is in seconds, and is the same for every device.
func (s heldShare) writeOn(t *testing.T, by *testnet.Peer, action document.Action, date int, text string, parents ...item.ID) item.ID {
	w := vault.Write{Resource: s.ours.Resource, Parents: parents, Time: time.Unix(int64(date), 0), Action: action}
	return must(by.Running.Guests.Vault.Put(t.Context(), s.ours.Scope, w, strings.NewReader(text)))(t).Version
}

// takeIn has a device take in a guest's saves on a branch of its own.
func (s heldShare) takeIn(t *testing.T, by *testnet.Peer, tip item.ID, saves ...string) item.ID {
	for i, text := range saves {
		tip = s.writeOn(t, by, document.Mirrored, i+1, text, tip)
	}
	return tip
}

func (s heldShare) current(t *testing.T) item.ID {
	return must(s.editor.Running.Guests.Vault.Stat(s.ours.Scope, s.ours.Resource, item.ID{}))(t).Version
}

func settledText(t *testing.T, by *testnet.Peer) string {
	must(by.Settle(t.Context(), testnet.Doc(original), client.WriteOptions{Wait: client.Local}))(t)
	return string(must(by.ReadAll(t.Context(), testnet.Doc(original), ""))(t))
}

const byline = "\nBy Ana.\n"

func TestSavesThatTwoAdminsEachTookInAndJoinedCountOnce(t *testing.T) {
	for name, saves := range map[string][]string{
		"the second adds a paragraph": {withOne, withTwo},
		"the second rewords it":       {withOne, "One.\n\nThe big crane fell.\n\nThe end.\n"},
		"the second cuts a name":      {"One.\n\nThe crane fell, Petrov says.\n\nThe end.\n", withOne},
		"the second moves it":         {withOne, "The crane fell.\n\n" + bare},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHeldShare(t)
			base := s.current(t)
			s.editor.Write(original, bare+byline, client.Saved)
			team := s.current(t)
			for i, text := range saves {
				s.writeOn(t, s.editor, document.Joined, i+1, text+byline, team, s.takeIn(t, s.editor, base, saves[:i+1]...))
			}
			if got := settledText(t, s.editor); got != saves[1]+byline {
				t.Fatalf("the story reads %q", got)
			}
		})
	}
}

func TestAnAdminWhoCannotReadWhatAnotherTookInDoublesNothing(t *testing.T) {
	s := newHeldShare(t)
	base, newcomer := s.current(t), testnet.Device(t, "newcomer", s.host)
	s.release() // A grant takes in what guests have written.
	granted := must(s.editor.Grant(t.Context(), client.GrantRequest{Who: newcomer.Self.Card, Scope: "paper", Level: client.Write, NoHistory: true}))(t)
	must(newcomer.Join(t.Context(), granted.Link))(t)
	newcomer.AwaitText(original, bare)
	s.editor.Write(original, bare+byline, client.Saved)
	const moved = "The crane fell.\n\n" + bare + byline
	team := s.current(t)
	s.writeOn(t, s.editor, document.Conflicted, 1, moved, team, s.takeIn(t, s.editor, base, withOne))
	newcomer.AwaitText(original, moved)
	s.editor.Stop()
	s.takeIn(t, newcomer, base, withOne)
	if got := settledText(t, newcomer); strings.Count(got, "crane") != 1 {
		t.Fatalf("the story reads %q", got)
	}
}
