package peer_test

import (
	"io"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestABundleGivesAGuestNothingThatTheTeamHasChangedSince(t *testing.T) {
	story := testnet.Doc(storyDoc)
	for name, change := range map[string]func(*testing.T, *testnet.Peer){
		"untouched": nil,
		"cut":       func(_ *testing.T, p *testnet.Peer) { p.Write(storyDoc, "One.\n", client.Local) },
		"deleted":   func(t *testing.T, p *testnet.Peer) { must(p.Remove(t.Context(), story, local))(t) },
		"renamed": func(t *testing.T, p *testnet.Peer) {
			must(p.Move(t.Context(), story, testnet.Doc("paper:other.md"), local))(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shareStory(t, client.Read)
			must(s.editor.SetLease(t.Context(), client.LeaseRequest{Space: "paper", Length: client.Duration(time.Hour), Waiting: patiently}))(t)
			for _, p := range []*testnet.Peer{s.gus, s.reporter, s.hosts[0]} {
				p.Stop()
			}
			until(t, "the editor to be out of touch", func() bool { return must(s.editor.Stat(t.Context(), story))(t).Freshness != nil })
			if change != nil {
				change(t, s.editor)
			}
			made, err := s.editor.ExportBundle(t.Context(), client.BundleRequest{Space: "paper", Who: "gus"})
			if change != nil && err != nil {
				return
			}
			defer must(made, err)(t).Close()
			takeBundle(t, s.gus.Start(), must(io.ReadAll(made))(t))
			if text, _ := s.gus.ReadAll(t.Context(), testnet.Doc(s.copy), ""); (string(text) == sharedText) != (change == nil) {
				t.Errorf("the guest reads %q", text)
			}
		})
	}
}
