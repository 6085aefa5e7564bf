package peer_test

import (
	"fmt"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/base/cost"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestPublishingAStoryOpensNoOtherPublishedOne(t *testing.T) {
	slow.Test(t)
	testnet.Virtual(t, func(t *testing.T) {
		n, published := paperIn(t), 0
		cost.Start()
		publish := func(count int) (steps uint64) {
			before := cost.OpeningVersion.Total() + cost.Verifying.Total()
			for range count {
				published++
				story := fmt.Sprintf("paper:%d.md", published)
				n.editor.Write(story, "A story.", client.Saved)
				n.publish(story)
			}
			time.Sleep(2 * time.Second)
			return cost.OpeningVersion.Total() + cost.Verifying.Total() - before
		}
		publish(5)
		few := publish(1)
		publish(100)
		if many := publish(1); many > 2*few {
			t.Errorf("the sixth story takes %d steps, and the hundred and seventh %d", few, many)
		}
	})
}
