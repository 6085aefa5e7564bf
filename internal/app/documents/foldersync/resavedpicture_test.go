package foldersync_test

import (
	"errors"
	"testing"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestAPictureThatWasSavedAnewAndRenamedUndoesNoRemoval(t *testing.T) {
	t.Parallel()
	const picture, sound = "\x89PNG\r\n\x1a\n\x00", "ID3\x00"
	const face, brighter, ship = picture + "a face", picture + "the same, but brighter", sound + "a ship"
	withPhoto := func(t *testing.T) (n *newsroom, ann, bob *desk) {
		n, ann, bob = pair(t, files{})
		bob.save(files{"photo.png": face})
		settle(files{"photo.png": face}, ann, bob)
		return n, ann, bob
	}
	for name, removal := range map[string]func(*desk){
		"a blur":     func(bob *desk) { bob.Write("news:photo.png", picture+"a blur", client.Saved) },
		"an erasure": func(bob *desk) { bob.erase("photo.png", "") },
		"a deletion": func(bob *desk) {
			must(bob.Remove(bob.t.Context(), testnet.Doc("news:photo.png"), client.WriteOptions{}))
		},
	} {
		t.Run(name+" that comes later", func(t *testing.T) {
			n, ann, bob := withPhoto(t)
			n.resaveOffline(files{"photo.png": face}, ann, files{"final.png": brighter, "ship.mp3": ship}, func() { removal(bob) })
			ann.awaitReviewOf("news", brighter)
			bob.AwaitText("news:ship.mp3", ship)
		})
		t.Run(name+" that comes first", func(t *testing.T) {
			_, ann, bob := withPhoto(t)
			ann.Stop()
			ann.save(files{"final.png": brighter})
			ann.remove("photo.png")
			removal(bob)
			ann.Start()
			testnet.Eventually(t, "the picture to be held or reviewed", func() error {
				if len(ann.status().Problems) == 0 && len(must(ann.SetAside(t.Context(), "news"))) == 0 {
					return errors.New("it is not")
				}
				return nil
			})
		})
	}
}
