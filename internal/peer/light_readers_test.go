package peer_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"harborline/client"
)

func TestALightDeviceServesMoreReadersAtOnceThanItsBudgetHolds(t *testing.T) {
	atDesks(t, map[string]func(*desk){"with a budget": func(d *desk) {
		const files, rounds = 96, 6
		ctx, content := d.Context(), noise(50_000)
		photo := func(i int) client.Doc { return client.Doc{Scope: "desk", Path: fmt.Sprint("photo", i%files)} }
		for i := range files {
			must(d.ana.Put(ctx, photo(i), bytes.NewReader(content), client.WriteOptions{Wait: client.Replicated}))(d.T)
		}
		must(d.ben.SetSettings(ctx, client.Settings{FollowStrangers: true, Budget: 1_000_000}))(d.T)
		d.admit(client.Read)
		var readers sync.WaitGroup
		for i := range files {
			readers.Go(func() {
				for round := range rounds {
					if got, err := d.ben.ReadAll(ctx, photo(i+round*7), ""); err != nil || !bytes.Equal(got, content) {
						d.Errorf("it read %d bytes: %v", len(got), err)
					}
				}
			})
		}
		var done atomic.Bool
		go func() { readers.Wait(); done.Store(true) }()
		for !done.Load() { // Each status has the device choose afresh what to drop.
			must(d.ben.Status(ctx))(d.T)
		}
	}})
}
