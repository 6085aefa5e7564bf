package peer_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/content/vault"
	"harborline/internal/net/wire"
	"harborline/tools/testnet"
)

func TestAGuestIsNotToldThatWordsWhichTheTeamHasAreErased(t *testing.T) {
	t.Parallel()
	ctx, s := t.Context(), shareStory(t, client.Write)
	slip := s.gus.Write(s.copy, "My client is Ines.\n", client.Saved)
	s.editor.AwaitText(storyDoc, "My client is Ines.\n")
	for _, p := range []*testnet.Peer{s.gus, s.editor} {
		_, err := p.Erase(ctx, eraseOf(s.copy, slip.Version))
		wantCode(t, err, client.CodeForbidden)
	}
}

func TestAnEditOfAGuestsCopyIsTakenInOnlyAfterWordFromTheHosts(t *testing.T) {
	t.Parallel()
	s, network := shareStory(t, client.Write), new(testnet.Network)
	s.gus.Stop()
	s.reporter.Stop()
	s.editor.Stop()
	s.editor.Config.Network = network
	s.editor.Start().Write("paper:back.md", "Back.", client.Replicated)
	original, copied := located(t, s.editor, storyDoc), located(t, s.editor, s.copy)
	testnet.Eventually(t, "the editor to be current", func() error { return s.editor.Running.Guests.Tend(t.Context(), original) })

	resume := network.Silence(wire.Sync)
	defer resume()
	v := s.editor.Running.Guests.Vault
	must(v.Put(t.Context(), copied.Scope, vault.Write{Resource: copied.Resource}, strings.NewReader("Perhaps too late.\n")))(t)
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_ = s.editor.Running.Guests.Tend(brief, original) // it must give up
	if log := must(v.Log(original.Scope, original.Resource))(t); len(log) != 2 {
		t.Errorf("with the hosts silent, the history has become %+v", log)
	}
	resume()
	s.editor.AwaitText(storyDoc, "Perhaps too late.\n")
}
