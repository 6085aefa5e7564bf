package vault

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestAnOfflineRedactionHoldsHoweverBusyItsWriterIs(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		o, writer, newcomer := r.owner, r.hire(authority.Write), r.person()
		o.put(r.root, "story", "one")
		r.settle()
		writer.setOffline(true)
		named := writer.put(r.root, "tip", "the clerk")
		for i := range 400 {
			writer.put(r.root, fmt.Sprint("notes/", i), string(noise(byte(i), 3000)))
		}
		redacted := writer.put(r.root, "tip", "a source")
		o.letIn(newcomer, r.withoutHistory(authority.Read))
		r.settle()

		// The writer's vault hears of nothing until long after the device is back.
		busy := make(chan struct{})
		resume := sync.OnceFunc(func() { close(busy) })
		defer resume()
		r.mu.Lock()
		writer.onEvent = func(Event) { <-busy }
		r.mu.Unlock()
		writer.put(r.root, "memo", "back soon")
		time.Sleep(time.Second)
		writer.dropsAt.Store(new(ok(writer.node.Reader.Item(r.root.Space, redacted.Version)).Sealed))
		writer.setOffline(false)
		r.settle()
		resume()
		r.settle()
		o.expect(r.root, "tip", "the clerk")
		newcomer.cannotOpen(named)

		writer.dropsAt.Store(nil)
		writer.setOffline(false)
		r.settle()
		newcomer.expect(r.root, "tip", "a source")
		newcomer.cannotOpen(named)
	})
}
