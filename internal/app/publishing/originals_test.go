package publishing_test

import (
	"errors"
	"testing"

	"harborline/client"
	"harborline/internal/app/merging/trails"
	"harborline/internal/app/publishing"
	"harborline/tools/testnet"
)

// A verdict is made of many reads. Here its link is from before a change, and it came to "due" on what was read after that.
func TestACopyIsNotWithdrawnOnAVerdictThatNoLongerHolds(t *testing.T) {
	ctx, host, story := t.Context(), testnet.Community(t, 1)[0], testnet.Doc("paper:story.md")
	editor := testnet.Device(t, "Editor", host)
	if _, err := editor.CreateSpace(ctx, client.SpaceRequest{Name: "paper", Hosts: []string{host.Self.Card}}); err != nil {
		t.Fatal(err)
	}
	editor.Write(story.String(), "A story.", client.Replicated)
	if _, err := editor.Publish(ctx, client.PublishRequest{Doc: story, Wait: client.Replicated}); err != nil {
		t.Fatal(err)
	}
	s := editor.Running.Publishing
	register := s.Publications()
	stale := register.Standings(s.Node.Spaces()[0])[0]
	stale.Due = true
	if err := publishing.Tend(s, ctx, register, stale); !errors.Is(err, trails.ErrTooEarly) {
		t.Errorf("the space is not looked at again: %v", err)
	}
	if up, err := editor.Publications(ctx, ""); len(up) != 1 {
		t.Errorf("what is public is %+v, %v", up, err)
	}
}
