package foldersync_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestALightDeviceKeepsTheDocumentsOfItsFolders(t *testing.T) {
	n := newNewsroom(t)
	noise := func() string {
		data := make([]byte, 400_000)
		must(rand.Read(data))
		return string(data)
	}
	bob := n.member("Bob", client.Read, false)
	must(bob.SetSettings(t.Context(), client.Settings{Budget: 1_000_000}))
	want := files{}
	for i := range 6 {
		want[fmt.Sprint(i)] = noise()
	}
	n.ann.save(want)
	settle(want, n.ann, bob.add("news"))

	// With no room for it, this one is left where it is. So the device has chosen what to keep since it had the others.
	must(n.ann.CreateSpace(t.Context(), client.SpaceRequest{Name: "photos"}))
	n.ann.Write("photos:1", noise()+noise()+noise(), client.Saved)
	n.ann.Share(bob.Peer, "photos", client.Read)
	onlineOnly := func(scope string, want bool) {
		testnet.Eventually(t, "the choice of what to keep in "+scope, func() error {
			docs, err := bob.List(t.Context(), scope, client.ListOptions{})
			if err != nil || slices.ContainsFunc(docs, func(d client.Document) bool { return d.OnlineOnly }) != want {
				return fmt.Errorf("%+v (%w)", docs, err)
			}
			return nil
		})
	}
	onlineOnly("photos", true)
	onlineOnly("news", false)
	check(t, bob.RemoveFolder(t.Context(), bob.dir))
	onlineOnly("news", true)
}
